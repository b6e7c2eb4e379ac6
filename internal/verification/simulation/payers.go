package simulation

import (
	"slices"
	"strconv"

	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// payerAccounts lists the account of each payer of a shard. The last payer's keys only displace those of the others.
var payerAccounts = [...]int{0, 0, 0, 1}

// payer is one host that pays by payment keys. Hosts share nothing but their account's signing key.
type payer struct {
	account *account
	// index is a prefix of the account's certified payment keys, and backup is an earlier value of it.
	index, backup []protocol.PaymentKey
}

// attempt is one payer's request to pay or cancel, until it has a final response.
type attempt struct {
	payer   *payer
	content protocol.TransactionContent
	signing *submission // The newest one, or nil.
}

// payerState is the payers of one shard, and the model of its recent keys.
type payerState struct {
	payers   []*payer
	payments []protocol.TransactionContent // Without a point.
	attempts []*attempt
	// keyedHistory holds the executed transactions with a payment key. The shard has forgotten the first forgottenCount.
	keyedHistory   []*submission
	forgottenCount int
}

func (s *shard) startPayers() {
	for _, accountIndex := range payerAccounts {
		s.payers = append(s.payers, &payer{account: s.accounts[accountIndex]})
	}
	s.repeatAtRandom(s.plan.meanBatchGap/2, func() {
		chosen := drawElement(s.random, s.payers...)
		s.disturbIndex(chosen)
		started := &attempt{payer: chosen, content: s.drawPayment(chosen.account)}
		if !s.advanceAttempt(started) {
			s.attempts = append(s.attempts, started)
		}
	})
}

// disturbIndex leaves the index of p as old as it is, or refreshes, saves, restores or loses it.
func (s *shard) disturbIndex(p *payer) {
	switch s.random.IntN(8) {
	case 0, 1, 2:
		p.index = s.ledger.keysByAccount[p.account.address]
	case 3:
		p.backup = p.index
	case 4:
		p.index = p.backup
		s.countEvent("key index restored")
	case 5:
		p.index = nil
		s.countEvent("key index lost")
	}
}

// drawPayment returns a new payment of sender, an overdraft, or for an earlier key a repeat, a cancellation or other content.
func (s *shard) drawPayment(sender *account) protocol.TransactionContent {
	key, err := protocol.HashPaymentKey(sender.address, strconv.Itoa(len(s.payments)))
	requireSuccess(err)
	destination := drawElement(s.random, s.shards...)
	content := protocol.TransactionContent{
		Network: s.networkID, Sender: sender.address, Recipient: drawElement(s.random, destination.accounts...).address,
		Amount: 1 + s.random.Uint64N(1000), ValidUntil: s.getExpiry(), HasMaxFee: true, MaxFee: s.plan.fee, PaymentKey: key,
	}
	earlier := slices.DeleteFunc(slices.Clone(s.payments), func(other protocol.TransactionContent) bool {
		return other.Sender != sender.address
	})
	kind := s.random.IntN(10)
	if kind >= 5 || len(earlier) == 0 {
		if kind == 9 {
			content.Amount = 100 * initialBalance
		}
		s.payments = append(s.payments, content)
		return content
	}
	// The newest payment is likely to be still pending.
	content = drawElement(s.random, earlier[len(earlier)-1], drawElement(s.random, earlier...))
	switch kind {
	case 0:
		content.Kind, content.Recipient, content.Amount = protocol.KindCancel, content.Sender, 0
	case 1:
		content.Amount++
	}
	return content
}

// advanceAttempt signs, signs again after a stale point, and reports whether the attempt has its final response.
func (s *shard) advanceAttempt(a *attempt) (isFinished bool) {
	if a.signing != nil {
		if !s.ledger.isFinal(a.signing) {
			return false
		}
		a.payer.index = s.ledger.keysByAccount[a.content.Sender]
	}
	a.content.KeyPoint = uint64(len(a.payer.index))
	a.content.ValidUntil += protocol.Timestamp(s.random.IntN(2)) // Two payers sign the same bytes or different ones.
	transaction := a.content.Sign(a.payer.account.key)
	if slices.Contains(a.payer.index, a.content.PaymentKey) {
		s.checkResponse(&a.content, lightclient.ClassifyReceipt(transaction, s.ledger.consumptions[newIdentity(&a.content)].receipt))
		return true
	}
	if a.signing != nil {
		s.countEvent("payment signed again after a stale point")
	}
	s.sent = append(s.sent, transaction)
	s.ledger.recordSubmission(s.Now(), transaction)
	a.signing = s.ledger.submissions[transaction.ID]
	s.RunAfter(0, func() { s.submitBatch(transaction) }) // The caller may be a gateway's commit.
	return false
}
