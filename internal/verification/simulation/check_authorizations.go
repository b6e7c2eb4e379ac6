package simulation

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

// authorizationModel derives the authorizations of one customer from what was signed and from the finalized receipts.
type authorizationModel struct {
	signedTerms    map[protocol.Hash]*protocol.AuthorizationTerms
	signedCaptures map[protocol.Hash]*signedCapture
	authorizations []*modeledAuthorization
	// undebitedLegs holds the legs of the last capture that its block has yet to debit, and uncreditedLegs those to the shard's merchant.
	undebitedLegs  []protocol.CaptureLeg
	uncreditedLegs map[protocol.Hash]*protocol.Receipt
}

func newAuthorizationModel() authorizationModel {
	return authorizationModel{
		signedTerms: map[protocol.Hash]*protocol.AuthorizationTerms{}, signedCaptures: map[protocol.Hash]*signedCapture{},
		uncreditedLegs: map[protocol.Hash]*protocol.Receipt{},
	}
}

type signedCapture struct {
	protocol.Capture
	number      uint64
	isForbidden bool // It has a wrong key or preimage.
}

type modeledAuthorization struct {
	id                       protocol.AuthorizationID
	terms                    *protocol.AuthorizationTerms
	createdAt                protocol.Timestamp
	createdEpoch             uint64
	capturedByPeriod         map[uint64]uint64
	captureCount, heldAmount uint64
	isClosed                 bool
	// mayClose is set for a mandate, which its payer can revoke, and by a final or exhausting capture.
	mayClose bool
}

func (m *authorizationModel) findOpen(id protocol.AuthorizationID) *modeledAuthorization {
	if index := slices.IndexFunc(m.authorizations, func(other *modeledAuthorization) bool {
		return other.id == id &&
			!other.isClosed
	}); index >= 0 {
		return m.authorizations[index]
	}
	return nil
}

// applyAuthorizationReceipt reports whether receipt belongs to the customer, the merchant or a capture, and then checks it.
func (s *shard) applyAuthorizationReceipt(receipt *protocol.Receipt, epoch uint64) bool {
	c := s.customer
	switch {
	case c == nil:
		return false
	case receipt.Kind == protocol.ReceiptDebit && receipt.Operation == protocol.KindCapture:
		s.applyCapture(receipt, epoch)
		return true
	case receipt.Account == c.merchant.address:
		debit := c.uncreditedLegs[receipt.TransactionID]
		delete(c.uncreditedLegs, receipt.TransactionID)
		s.checkFact(TagExactlyOnce, debit != nil && debit.Amount == receipt.Amount && debit.Account == receipt.Counterparty,
			"shard %d credits the leg %s, which is not debited or is credited already", s.id, receipt.TransactionID)
	case receipt.Account != c.address:
		return false
	case receipt.IsCaptureLeg():
		s.checkFact(TagExactlyOnce, len(c.undebitedLegs) > 0 && c.undebitedLegs[0].Recipient == receipt.Counterparty &&
			c.undebitedLegs[0].Amount == receipt.Amount+receipt.Fee && receipt.Fee == s.plan.fee,
			"shard %d debits a leg that no capture has", s.id)
		c.undebitedLegs = c.undebitedLegs[min(1, len(c.undebitedLegs)):]
		s.shards[receipt.Counterparty.Shard].customer.uncreditedLegs[receipt.TransactionID] = receipt
	default:
		s.applyPayerReceipt(receipt, epoch)
	}
	s.ledger.balances[receipt.Account] += uint64(receipt.ComputeBalanceChange())
	s.ledger.balances[s.getOwner().address] += receipt.Fee
	return true
}

func (s *shard) applyPayerReceipt(receipt *protocol.Receipt, epoch uint64) {
	c := s.customer
	id, hasID := receipt.GetAuthorizationID()
	switch open := c.findOpen(id); {
	case receipt.Kind == protocol.ReceiptRejected:
		s.countEvent("rejection " + receipt.Reason.String())
	case !hasID: // The receipt that follows shows which authorization the payer has released.
		s.countEvent("release by the payer")
	case receipt.Operation == protocol.KindAuthorize:
		terms := c.signedTerms[receipt.TransactionID]
		delete(c.signedTerms, receipt.TransactionID)
		if s.checkFact(TagExactlyOnce, terms != nil && receipt.Amount == terms.GetReservedAmount(), "shard %d repeats an authorization",
			s.id); terms != nil {
			c.authorizations = append(c.authorizations, &modeledAuthorization{
				id: id, terms: terms, createdAt: receipt.Time, createdEpoch: epoch, capturedByPeriod: map[uint64]uint64{},
				heldAmount: receipt.Amount, mayClose: !terms.IsReserved,
			})
			created := c.authorizations[len(c.authorizations)-1]
			s.RunAfter(drawDuration(s.random, time.Millisecond, time.Second), func() { s.startRace(created) })
		}
	case open == nil:
		s.reportViolation(TagExactlyOnce, "shard %d returns %d from the closed authorization %s", s.id, receipt.Amount, id)
	case receipt.Operation == protocol.KindCapture:
		s.checkFact(TagExactlyOnce, receipt.Amount == (&protocol.Capture{Legs: c.undebitedLegs}).SumLegs(),
			"shard %d unreserves %d of %s, which its capture does not pay", s.id, receipt.Amount, id)
		open.heldAmount -= receipt.Amount
	default:
		hasExpired := receipt.Time > open.terms.ExpiresAt
		s.checkFact(TagExactlyOnce, receipt.Amount == open.heldAmount && (open.mayClose || hasExpired),
			"shard %d closes %s with %d of its %d, and it has expired=%t", s.id, id, receipt.Amount, open.heldAmount, hasExpired)
		if open.isClosed = true; hasExpired {
			s.countEvent("expired authorization")
		}
	}
}

func (s *shard) applyCapture(receipt *protocol.Receipt, epoch uint64) {
	c := s.customer
	signed := c.signedCaptures[receipt.TransactionID]
	if signed == nil || signed.isForbidden || c.findOpen(signed.Authorization) == nil || len(c.undebitedLegs) > 0 {
		s.reportViolation(TagExactlyOnce, "shard %d executes the capture %s, which is forbidden or follows the closing", s.id,
			receipt.TransactionID)
		return
	}
	open, period := c.findOpen(signed.Authorization), uint64(0)
	if open.terms.PeriodSeconds > 0 {
		period = uint64(receipt.Time.Time().Sub(open.createdAt.Time()).Seconds()) / open.terms.PeriodSeconds
	}
	open.captureCount++
	open.capturedByPeriod[period] += signed.SumLegs()
	captured := open.capturedByPeriod[period]
	s.checkFact(TagExactlyOnce, signed.number == open.captureCount && captured <= open.terms.Amount &&
		(len(signed.Legs) == 0 || receipt.Time <= open.terms.ExpiresAt),
		"shard %d executes capture %d as number %d of %s at %d, for %d of %d until %d",
		s.id, signed.number, open.captureCount, open.id, receipt.Time, captured, open.terms.Amount, open.terms.ExpiresAt)
	c.undebitedLegs, open.mayClose = signed.Legs, open.mayClose || signed.IsFinal || captured == open.terms.Amount
	for event, hasOccurred := range map[string]bool{
		"capture": true, "capture in a later epoch": epoch > open.createdEpoch, "capture in a later period": period > 0,
		"release by the payee": len(signed.Legs) == 0, "capture in a reused slot": open.id.Generation > 0,
	} {
		if hasOccurred {
			s.countEvent(event)
		}
	}
}

// checkAuthorizations follows the receipts of a finalized block.
func (s *shard) checkAuthorizations(version *ledger.Version) {
	c := s.customer
	if c == nil {
		return
	}
	s.checkFact(TagExactlyOnce, len(c.undebitedLegs) == 0, "shard %d omits %d legs of a capture", s.id, len(c.undebitedLegs))
	for _, modeled := range c.authorizations {
		s.checkFact(TagExactlyOnce, modeled.isClosed || version.Header.Time <= modeled.terms.ExpiresAt,
			"shard %d keeps %s after its expiry", s.id, modeled.id)
	}
	for _, debit := range c.uncreditedLegs {
		s.checkFact(TagExactlyOnce, debit.Account.Shard != s.id && debit.OutboxIndex >= version.Channels[debit.Account.Shard].Inbox.Size,
			"shard %d has passed over the leg %s", s.id, debit.TransactionID)
	}
}
