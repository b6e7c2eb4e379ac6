package simulation

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

// identity is what at most one transaction may use: a nonce or a payment key of a sender.
type identity struct {
	sender protocol.Address
	nonce  uint64
	key    protocol.PaymentKey
}

func newIdentity(content *protocol.TransactionContent) identity {
	return identity{sender: content.Sender, nonce: content.Nonce, key: content.PaymentKey}
}

// consumption is the transaction that used an identity, with its sender's receipt.
type consumption struct {
	submitted *submission
	receipt   *protocol.Receipt
}

// submission is a correctly signed transaction as its client sees it.
type submission struct {
	*protocol.Transaction
	submittedAt           time.Duration
	isDebited, isCredited bool
	debitEpoch            uint64
}

// ledgerModel recomputes all balances from the submitted transactions and the kinds of their receipts.
type ledgerModel struct {
	balances     map[protocol.Address]uint64
	submissions  map[protocol.Hash]*submission
	unsettled    []*submission
	consumptions map[identity]*consumption
	// keysByAccount holds the payment keys in the order of execution. Its slices only grow, so payers share their prefixes.
	keysByAccount   map[protocol.Address][]protocol.PaymentKey
	forgottenCounts map[protocol.Address]uint64
}

func newLedgerModel() ledgerModel {
	return ledgerModel{
		balances:        map[protocol.Address]uint64{},
		submissions:     map[protocol.Hash]*submission{},
		consumptions:    map[identity]*consumption{},
		keysByAccount:   map[protocol.Address][]protocol.PaymentKey{},
		forgottenCounts: map[protocol.Address]uint64{},
	}
}

func (m *ledgerModel) recordSubmission(now time.Duration, transaction *protocol.Transaction) {
	if m.submissions[transaction.ID] == nil {
		submitted := &submission{Transaction: transaction, submittedAt: now}
		m.submissions[transaction.ID] = submitted
		m.unsettled = append(m.unsettled, submitted)
	}
}

// isFinal reports whether the transaction has settled, was rejected, has lost its nonce or key to another, or has a stale point.
func (m *ledgerModel) isFinal(submitted *submission) bool {
	if submitted.isDebited && submitted.Kind == protocol.KindTransfer {
		return submitted.isCredited
	}
	return m.consumptions[newIdentity(&submitted.TransactionContent)] != nil ||
		(!submitted.PaymentKey.IsZero() && submitted.KeyPoint < m.forgottenCounts[submitted.Sender])
}

func (s *shard) applyReceipts(result *ledger.Result) {
	balances := s.ledger.balances
	for index := range result.Receipts {
		if s.applyFirmReceipt(&result.Receipts[index]) || s.isRestartMarker(&result.Receipts[index]) ||
			s.applyAuthorizationReceipt(&result.Receipts[index], result.Version.Header.Epoch) {
			continue
		}
		if driver := s.plan.upgrade; driver != nil && driver.checkReceipt(s, result, &result.Receipts[index]) {
			continue
		}
		switch receipt := &result.Receipts[index]; receipt.Kind {
		case protocol.ReceiptDebit, protocol.ReceiptRejected, protocol.ReceiptCancelled, protocol.ReceiptCredit:
			submitted := s.ledger.submissions[receipt.TransactionID]
			s.checkFact(TagExactlyOnce, submitted != nil,
				"shard %d has a %s receipt for a transaction that nobody signed", s.id, receipt.Kind)
			if submitted == nil {
				return
			}
			if receipt.Kind == protocol.ReceiptCredit {
				s.applyCredit(submitted)
			} else {
				s.applyDebit(submitted, receipt, result.Version.Header.Epoch)
			}
		case protocol.ReceiptForfeit, protocol.ReceiptRelease:
			balances[receipt.Account] += receipt.Amount
		default:
		}
	}
	s.wallet.balances = append(s.wallet.balances, balances[s.accounts[0].address])
	s.wallet.finalizedAt = append(s.wallet.finalizedAt, s.Now())
	s.checkAcknowledgements(result.Version)
	s.checkAuthorizations(result.Version)
	s.forgetKeys()
	s.advancePayers()
}

// isRestartMarker reports whether receipt credits nothing, for the restart notice of a final block of its source.
func (s *shard) isRestartMarker(receipt *protocol.Receipt) bool {
	return receipt.Kind == protocol.ReceiptCredit && receipt.Amount == 0 &&
		slices.ContainsFunc(s.shards[receipt.Counterparty.Shard].history, func(block *ledger.Result) bool {
			notices := block.Block.Body.Notices
			return len(notices) > 0 && notices[0].RestartOrderHash != nil && *notices[0].RestartOrderHash == receipt.TransactionID
		})
}

func (s *shard) applyDebit(submitted *submission, receipt *protocol.Receipt, epoch uint64) {
	model, used, isRejected := &s.ledger, newIdentity(&submitted.TransactionContent), receipt.Kind == protocol.ReceiptRejected
	s.checkFact(TagExactlyOnce, model.consumptions[used] == nil && submitted.Sender.Shard == s.id,
		"shard %d uses nonce %d or payment key %s of %s again", s.id, used.nonce, used.key, used.sender)
	model.consumptions[used] = &consumption{submitted, receipt}
	if !used.key.IsZero() {
		s.recordKey(submitted, receipt)
	}
	model.balances[submitted.Sender] -= s.plan.fee
	isCovered := model.balances[submitted.Sender] >= submitted.Amount
	s.checkFact(TagExactlyOnce, isRejected != isCovered, "shard %d: transaction %s of kind %s has rejected=%t and covered=%t",
		s.id, submitted.ID, submitted.Kind, isRejected, isCovered)
	model.balances[s.getOwner().address] += s.plan.fee
	if !isRejected {
		model.balances[submitted.Sender] -= submitted.Amount
		submitted.isDebited, submitted.debitEpoch = true, epoch
	}
}

func (s *shard) applyCredit(submitted *submission) {
	s.checkFact(TagExactlyOnce, submitted.isDebited && !submitted.isCredited && submitted.Recipient.Shard == s.id,
		"shard %d credits transfer %s, which has debited=%t and credited=%t", s.id, submitted.ID, submitted.isDebited, submitted.isCredited)
	submitted.isCredited = true
	s.ledger.balances[submitted.Recipient] += submitted.Amount
	source := s.shards[submitted.Sender.Shard]
	changeCount := 0
	for epoch := submitted.debitEpoch + 1; epoch < uint64(len(source.committees)); epoch++ {
		if source.committees[epoch].Document.DirectoryHash != source.committees[epoch-1].Document.DirectoryHash {
			changeCount++
		}
	}
	if changeCount >= 1 {
		s.countEvent("credit after a committee change")
	}
	if changeCount >= 3 {
		s.countEvent("credit after three committee changes")
	}
}

// checkAcknowledgements checks that the source releases no entry before its destination has certified it.
func (s *shard) checkAcknowledgements(version *ledger.Version) {
	for _, destination := range s.shards {
		var cursor uint64
		if len(destination.history) > 0 {
			cursor = destination.getFinalizedVersion().Channels[s.id].Inbox.Size
		}
		acknowledged := version.Channels[destination.id].Acknowledged
		s.checkFact(TagExactlyOnce, acknowledged <= cursor, "shard %d has released %d entries, but shard %d has credited %d",
			s.id, acknowledged, destination.id, cursor)
	}
}

// checkForgedSlice executes a forged slice on state, which it leaves as it was.
func (s *shard) checkForgedSlice(state *ledger.State) {
	head := state.Head()
	if forged := s.forgeSlice(head); forged != nil {
		result, err := state.Execute(head.Header.Time+1, &protocol.Body{Slices: []protocol.Slice{*forged}})
		requireSuccess(err)
		state.Rollback()
		source := forged.Source.Header.Shard
		s.checkFact(TagExactlyOnce, result.Version.Channels[source] == head.Channels[source],
			"shard %d accepts a forged or replayed slice of shard %d", s.id, source)
	}
}

// checkFinalBalances compares every running node's accounts with the model, after convergence.
func (s *shard) checkFinalBalances() {
	for _, h := range s.hosts {
		if h.shard != s || h.process == nil || s.violation != nil || !s.needsToFollow(h) {
			continue
		}
		state := h.process.replica.Chain().State()
		isAtTip := state.Head().Hash == s.getFinalizedVersion().Hash
		for address, expected := range s.ledger.balances {
			// An ejection may pay the owner in a block that this node has not reached, and an expiry or a late capture may change the
			// customer or the merchant. checkReserve compares those two after each commit.
			if address.Shard == s.id && ((address != s.getOwner().address && !s.customer.hasAddress(address)) || isAtTip) {
				actual, _ := state.GetAccount(address)
				s.checkFact(TagExactlyOnce, actual.Balance == expected,
					"%s has the balance %d for %s, expected %d", h, actual.Balance, address, expected)
			}
		}
	}
}
