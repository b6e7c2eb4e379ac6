package simulation

import (
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

const (
	// One seed in firmRunInterval of RunSeed has a firm on each shard.
	firmRunInterval = 4
	firmDailyLimit  = 12_000
	// firstActionNonce lies above the nonces of the turnover's resolutions, and within their window.
	firstActionNonce = 100_000
)

// firm is an account under a 2-of-3 quorum that the union funds, freezes and unfreezes, with the model of its state. It pays
// only firms. A freeze or the limit may hold its transactions for ever, so they are not submissions.
type firm struct {
	account          // With the operating key.
	firstKey         *protocol.PrivateKey
	officers         [3]*protocol.PrivateKey
	submitter        account // Pays the fees of orders and resolutions.
	actionCount      uint64
	balance, spent   uint64
	spentOn          time.Time // The day of spent.
	orderCount       uint64
	isFrozen         bool
	issued, redeemed uint64
	approved         map[protocol.Hash]uint64 // The amount of each unexecuted order, issue and redemption, by its ID.
	uncredited       map[protocol.Hash]uint64 // The amount of each transfer that another firm has paid for.
}

func (s *shard) createFirm() {
	f := &firm{firstKey: s.generateKey(), approved: map[protocol.Hash]uint64{}, uncredited: map[protocol.Hash]uint64{}}
	f.key, f.address = s.generateKey(), protocol.NewAddress(s.id, f.firstKey.PublicKey())
	for index := range f.officers {
		f.officers[index] = s.generateKey()
	}
	f.submitter.key = s.generateKey()
	f.submitter.address = protocol.NewAddress(s.id, f.submitter.key.PublicKey())
	s.firm, s.allocations = f, append(s.allocations, protocol.Allocation{Address: f.submitter.address, Balance: initialBalance})
}

// submitFirmTransaction never waits for an earlier one, so payments, orders and freezes race through different gateways.
func (s *shard) submitFirmTransaction() {
	f, amount, payee := s.firm, 1+s.random.Uint64N(firmDailyLimit/4), drawElement(s.random, s.shards...).firm.address
	switch kind := s.random.IntN(14); {
	case f.orderCount == 0:
		s.submitOrder(f.buildQuorumOperation(), f.address, f.firstKey)
	case kind == 0 || f.issued == 0:
		f.approved[s.submitAs(&f.submitter, s.approveAction(protocol.ActionIssue, 20*amount), f.submitter.address)] = 20 * amount
	case kind == 1:
		s.submitAs(&f.submitter, s.approveAction(protocol.ActionFreeze, 0), f.submitter.address)
	case kind <= 3:
		s.submitAs(&f.submitter, s.approveAction(protocol.ActionUnfreeze, 0), f.submitter.address)
	case kind == 4:
		s.submitOrder(s.approveAction(protocol.ActionRedeem, amount), f.address, f.officers[:2]...)
	case kind == 5:
		s.submitOrder(protocol.Operation{Amount: 10 * amount}, payee, f.officers[s.random.IntN(3):]...)
	case kind == 6: // It must keep what the day has spent.
		s.submitOrder(f.buildQuorumOperation(), f.address, f.officers[:2]...)
	case kind == 7: // It would remove the quorum, so it must be skipped.
		s.submitAs(&f.account, protocol.NewSetAccountKeysOperation(protocol.AccountKeys{Key: f.key.PublicKey()}), f.address)
	default:
		s.submitAs(&f.account, protocol.Operation{Amount: amount}, payee)
	}
}

func (f *firm) buildQuorumOperation() protocol.Operation {
	settings := protocol.QuorumSettings{Quorum: protocol.Union{Threshold: 2}, OperatingKey: f.key.PublicKey(), DailyLimit: firmDailyLimit}
	for _, officer := range f.officers {
		settings.Quorum.Keys = append(settings.Quorum.Keys, officer.PublicKey())
	}
	return protocol.NewSetQuorumOperation(settings)
}

func (s *shard) submitAs(sender *account, operation protocol.Operation, recipient protocol.Address) protocol.Hash {
	sender.lastNonce++
	content := operation.NewContent(s.networkID, sender.address, sender.lastNonce, s.getExpiry())
	content.Recipient, content.HasMaxFee, content.MaxFee = recipient, true, s.plan.fee
	transaction := content.Sign(sender.key)
	s.submitBatch(transaction)
	return transaction.ID
}

func (s *shard) approveAction(kind protocol.ActionKind, amount uint64) protocol.Operation {
	s.firm.actionCount++
	resolution := &protocol.Resolution{ResolutionContent: protocol.ResolutionContent{
		Network: s.networkID, Shard: s.id, Nonce: firstActionNonce + s.firm.actionCount, ValidUntil: s.getExpiry(),
		Action: &protocol.AccountAction{Kind: kind, Account: s.firm.address, Amount: amount, Reference: "bank"},
	}}
	resolution.Approve(s.unionKey)
	return protocol.NewResolutionOperation(resolution)
}

// submitOrder submits the firm's next order twice.
func (s *shard) submitOrder(operation protocol.Operation, recipient protocol.Address, approvers ...*protocol.PrivateKey) {
	f := s.firm
	order := &protocol.Order{OrderContent: protocol.OrderContent{
		Network: s.networkID, Account: f.address, Nonce: f.orderCount + 1, ValidUntil: s.getExpiry(),
	}}
	order.SetOperation(operation)
	order.Recipient = recipient
	for _, key := range approvers {
		order.Approve(key)
	}
	if f.orderCount == 0 || len(approvers) >= 2 {
		f.approved[protocol.HashValue(order)] = order.Amount
	}
	for range 2 {
		s.submitAs(&f.submitter, protocol.NewOrderOperation(order), f.submitter.address)
	}
}

// applyFirmReceipt reports whether receipt belongs to the firm or its submitter, and then checks it.
func (s *shard) applyFirmReceipt(receipt *protocol.Receipt) bool {
	f := s.firm
	if f == nil || (receipt.Account != f.address && receipt.Account != f.submitter.address) {
		return false
	}
	if s.ledger.balances[s.getOwner().address] += receipt.Fee; receipt.Reason != protocol.ReasonNone {
		s.countEvent("firm rejection " + receipt.Reason.String())
	}
	if receipt.Account != f.address {
		return true
	}
	s.countEvent("firm entry " + receipt.GetEntryKind())
	change := receipt.ComputeBalanceChange()
	f.balance += uint64(change)
	s.checkFact(TagExactlyOnce, int64(f.balance) >= 0 && (change >= 0 || !f.isFrozen),
		"the firm of shard %d has frozen=%t, and its balance changes by %d to %d", s.id, f.isFrozen, change, int64(f.balance))
	switch {
	case receipt.Kind == protocol.ReceiptFrozen || receipt.Kind == protocol.ReceiptUnfrozen:
		f.isFrozen = receipt.Kind == protocol.ReceiptFrozen
	case receipt.Kind == protocol.ReceiptCredit:
		s.consumeAmount(f.uncredited, receipt)
	case receipt.Kind == protocol.ReceiptIssued:
		s.consumeAmount(f.approved, receipt)
		f.issued += receipt.Amount
	case receipt.Nonce > protocol.OrderNonceBase:
		s.consumeAmount(f.approved, receipt)
		f.orderCount++
		s.checkFact(TagExactlyOnce, receipt.Nonce == protocol.OrderNonceBase+f.orderCount,
			"order %d of the firm of shard %d has the nonce %d", f.orderCount, s.id, receipt.Nonce)
	default:
		s.checkFact(TagExactlyOnce, receipt.Operation == protocol.KindTransfer,
			"the operating key of shard %d has executed an operation of kind %d", s.id, receipt.Operation)
		f.startDay(receipt.Time)
		exceedsLimit := f.spent+receipt.Fee+receipt.Amount > firmDailyLimit
		f.spent += uint64(-change)
		s.checkFact(TagExactlyOnce, f.spent <= firmDailyLimit && exceedsLimit == (receipt.Reason == protocol.ReasonDailyLimit),
			"the operating key of shard %d has spent %d of %d, and its receipt has the reason %s", s.id, f.spent, firmDailyLimit,
			receipt.Reason)
	}
	if receipt.Kind == protocol.ReceiptDebit && receipt.Operation == protocol.KindTransfer {
		s.shards[receipt.Counterparty.Shard].firm.uncredited[receipt.TransactionID] = receipt.Amount
	} else if receipt.Kind == protocol.ReceiptDebit && receipt.Operation == protocol.KindRedeem {
		f.redeemed += receipt.Amount
	}
	return true
}

// startDay resets what the operating key has spent, if blockTime is on a later day.
func (f *firm) startDay(blockTime protocol.Timestamp) {
	if day := blockTime.Time().Truncate(24 * time.Hour); !day.Equal(f.spentOn) {
		f.spentOn, f.spent = day, 0
	}
}

// consumeAmount requires amounts to hold the amount of receipt under its ID, and removes it.
func (s *shard) consumeAmount(amounts map[protocol.Hash]uint64, receipt *protocol.Receipt) {
	amount, isPresent := amounts[receipt.TransactionID]
	delete(amounts, receipt.TransactionID)
	s.checkFact(TagExactlyOnce, isPresent && amount == receipt.Amount,
		"the firm of shard %d has a repeated or unauthorized %s receipt for %d", s.id, receipt.GetEntryKind(), receipt.Amount)
}

// checkFirmState compares the state of h, if it is the newest finalized one, with the model.
func (s *shard) checkFirmState(h *host, state *ledger.State) {
	if head := state.Head(); head.Hash == s.getFinalizedVersion().Hash {
		var expected firm
		if s.firm != nil {
			expected = *s.firm
		}
		account, _ := state.GetAccount(expected.address)
		s.checkFact(TagExactlyOnce, head.Registry.Issued == expected.issued && head.Registry.Redeemed == expected.redeemed &&
			account.Balance == expected.balance, "%s has issued %d, redeemed %d and the firm's balance %d, expected %d, %d and %d",
			h, head.Registry.Issued, head.Registry.Redeemed, account.Balance, expected.issued, expected.redeemed, expected.balance)
		if blockTime := head.Header.Time; account.Controls.HasQuorum() {
			expected.startDay(blockTime)
			allowance := account.Controls.ComputeAllowance(blockTime)
			s.checkFact(TagExactlyOnce, allowance == firmDailyLimit-expected.spent,
				"%s allows the operating key %d more, expected %d", h, allowance, firmDailyLimit-expected.spent)
		}
	}
}
