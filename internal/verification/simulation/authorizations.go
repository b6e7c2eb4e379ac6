package simulation

import (
	"crypto/sha256"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

// One seed in authorizationRunInterval of RunSeed has a customer and a merchant on each shard.
const authorizationRunInterval = 4

var simulatedPreimage = protocol.Hash{1}

// customer gives holds and mandates to the merchant of its shard, whose captures pay the merchants of all shards. A capture that loses
// a race never executes, so none of these transactions is a submission.
type customer struct {
	account
	merchant account
	authorizationModel
}

func (s *shard) createCustomer() {
	s.customer = &customer{authorizationModel: newAuthorizationModel()}
	for _, created := range []*account{&s.customer.account, &s.customer.merchant} {
		created.key = s.generateKey()
		created.address = protocol.NewAddress(s.id, created.key.PublicKey())
	}
	s.allocations = append(s.allocations, protocol.Allocation{Address: s.customer.address, Balance: initialBalance})
	s.ledger.balances[s.customer.address] = initialBalance
}

// hasAddress accepts a nil c.
func (c *customer) hasAddress(address protocol.Address) bool {
	return c != nil && (address == c.address || address == c.merchant.address)
}

func (s *shard) getTimestamp() protocol.Timestamp {
	return protocol.NewTimestamp(startTime.Add(s.Now()))
}

// submitAuthorizationTransactions creates an authorization, or starts a race for a recent one, which may have closed.
func (s *shard) submitAuthorizationTransactions() {
	c := s.customer
	if len(c.authorizations) == 0 || s.random.IntN(3) == 0 {
		s.submitAuthorization()
		return
	}
	s.startRace(c.authorizations[max(0, len(c.authorizations)-1-s.random.IntN(4))])
}

func (s *shard) startRace(target *modeledAuthorization) {
	c := s.customer
	s.submitCapture(target, 1+s.random.IntN(3))
	switch s.random.IntN(5) {
	case 0:
		s.submitCapture(target, 0)
	case 1:
		s.submitAs(&c.account, protocol.NewReleaseOperation(target.id), c.address)
	case 2:
		s.submitCapture(target, protocol.MaxCaptureLegs)
	case 3:
		delay := target.terms.ExpiresAt.Time().Sub(s.getTimestamp().Time()) - drawDuration(s.random, time.Millisecond,
			2*s.plan.roundTrip+time.Millisecond)
		s.RunAfter(max(0, delay), func() { s.submitCapture(target, 1) })
	}
}

func (s *shard) submitAuthorization() {
	c := s.customer
	terms := &protocol.AuthorizationTerms{
		CaptureKey: c.merchant.key.PublicKey(), Amount: 100 + s.random.Uint64N(200), IsReserved: s.random.IntN(3) > 0,
		ExpiresAt: s.getTimestamp().Add(drawDuration(s.random, time.Second, 15*time.Second)),
	}
	if !terms.IsReserved {
		terms.PeriodSeconds = s.random.Uint64N(2)
	} else if s.random.IntN(4) == 0 {
		terms.HashLock = sha256.Sum256(simulatedPreimage[:])
	}
	c.signedTerms[s.submitAs(&c.account, protocol.NewAuthorizeOperation(terms), c.address)] = terms
}

// submitCapture signs the next capture of target twice, and sends each signing to any gateway. Without legs it is a release.
func (s *shard) submitCapture(target *modeledAuthorization, legCount int) {
	c := s.customer
	signed := &signedCapture{Capture: protocol.Capture{Authorization: target.id, IsFinal: legCount == 0 || s.random.IntN(4) == 0}}
	for range legCount {
		payee := drawElement(s.random, s.shards...).customer.merchant.address
		signed.Legs = append(signed.Legs, protocol.CaptureLeg{Recipient: payee, Amount: s.plan.fee + 1 +
			s.random.Uint64N(uint64(150/legCount))})
	}
	key := c.merchant.key
	if s.random.IntN(8) == 0 {
		key, signed.isForbidden = c.key, true
	}
	if !target.terms.HashLock.IsZero() && legCount > 0 {
		if signed.Preimage = &simulatedPreimage; s.random.IntN(3) == 0 {
			signed.Preimage, signed.isForbidden = new(protocol.Hash), true
		}
	}
	signed.number = target.captureCount + 1
	for offset := range protocol.Timestamp(2) {
		transaction := signed.NewContent(s.networkID, signed.number, s.plan.fee, s.getExpiry()+offset).Sign(key)
		c.signedCaptures[transaction.ID] = signed
		s.submitBatch(transaction)
	}
}

// checkReserve compares the state of a host, if it is the newest finalized one, with the model.
func (s *shard) checkReserve(h *host, state *ledger.State) {
	if s.customer == nil || state.Head().Hash != s.getFinalizedVersion().Hash {
		return
	}
	var heldAmount uint64
	var openCount int
	for _, modeled := range s.customer.authorizations {
		if !modeled.isClosed {
			heldAmount, openCount = heldAmount+modeled.heldAmount, openCount+1
		}
	}
	for _, address := range []protocol.Address{s.customer.address, s.customer.merchant.address} {
		actual, _ := state.GetAccount(address)
		s.checkFact(TagExactlyOnce, actual.Balance == s.ledger.balances[address],
			"%s has the balance %d for %s, expected %d", h, actual.Balance, address, s.ledger.balances[address])
	}
	record, _ := state.GetAccount(protocol.ComputeReserveAddress(s.customer.address))
	reserve := protocol.Reserve(record.Attachment)
	s.checkFact(TagExactlyOnce, reserve.GetHeldAmount() == heldAmount && reserve.CountSlots() == openCount,
		"%s reserves %d in %d authorizations, expected %d in %d", h, reserve.GetHeldAmount(), reserve.CountSlots(), heldAmount, openCount)
}
