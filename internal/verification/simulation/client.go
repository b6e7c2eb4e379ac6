package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/sdk/dispatch"
	"github.com/nalora/nalora/protocol"
)

const (
	// One seed in clientRunInterval of RunSeed also has clients that run the SDK's state machine.
	clientRunInterval, clientRunOffset = 4, 0
	// failoverTimeout is the longest that the SDK leaves a transfer with a faulty gateway.
	failoverTimeout = 6 * time.Second
	stallProofDelay = 4 * time.Second
)

var (
	connectionReset = &dispatch.Failure{}
	pendingRefusal  = &dispatch.Failure{IsRefusal: true, Code: api.RefusalCode_REFUSAL_CODE_PENDING, RetryAfter: resubmitDelay}
	falseRefusals   = []*dispatch.Failure{
		{IsRefusal: true, Code: api.RefusalCode_REFUSAL_CODE_OVERLOADED, RetryAfter: 10 * time.Second},
		{IsRefusal: true, Code: api.RefusalCode_REFUSAL_CODE_OVERLOADED, RetryAfter: time.Millisecond},
		{IsRefusal: true, Code: api.RefusalCode_REFUSAL_CODE_SENDER_LIMIT, RetryAfter: 5 * time.Second},
		{IsRefusal: true, Code: api.RefusalCode_REFUSAL_CODE_ARCHIVE_SKIPPED},
		{IsRefusal: true, Code: api.RefusalCode_REFUSAL_CODE_WRONG_KEY},
	}
)

// endpoint is a gateway as a client sees it. One without a host is faulty: it withholds, refuses or resets each request.
type endpoint struct {
	host      *host
	operator  string
	hasTicket bool
}

func (e *endpoint) GetOperator() string                 { return e.operator }
func (*endpoint) GetRoundTripTime() time.Duration       { return 0 }
func (e *endpoint) HasTicket(time.Time) bool            { return e.hasTicket }
func (*endpoint) GetHistory(time.Time) dispatch.History { return dispatch.History{} }

// client is a dispatch.Driver: a firm's lane, or that of one phone's payment. The ledger's model stands in for its verification.
type client struct {
	shard   *shard
	lane    *dispatch.Lane
	tickAt  time.Duration
	isPhone bool
}

func (s *shard) newClient(profile *dispatch.Profile) *client {
	gateways := []dispatch.Gateway{&endpoint{hasTicket: true}}
	for _, honest := range s.listHonestGateways() {
		gateways = append(gateways, &endpoint{host: honest, operator: honest.name, hasTicket: s.random.IntN(2) == 0})
	}
	c := &client{shard: s}
	c.lane = dispatch.NewLane(c.getTime(), profile, gateways, c, rand.New(rand.NewPCG(s.random.Uint64(), 0)))
	return c
}

func (s *shard) startClients() {
	firm := s.newClient(&dispatch.Submissions)
	s.repeatAtRandom(s.plan.meanBatchGap/2, func() {
		sender := s.accounts[s.random.IntN(accountCount)]
		transaction := s.drawTransfer(sender, drawElement(s.random, s.shards...)).Sign(sender.key)
		if sender.lastNonce++; s.random.IntN(2) == 0 {
			firm.submitTransaction(transaction)
		} else {
			phone := s.newClient(drawElement(s.random, &dispatch.Phone, &dispatch.Browser))
			phone.isPhone = true
			phone.submitTransaction(transaction)
		}
	})
}

// clientWait is a transfer without a result.
type clientWait struct {
	transaction *protocol.Transaction
	since       time.Duration
}

func (c *client) submitTransaction(transaction *protocol.Transaction) {
	wait := &clientWait{transaction, c.shard.Now()}
	c.shard.progress.clientWaits = append(c.shard.progress.clientWaits, wait)
	c.update(func(time.Time) { c.lane.AddTransfer(&dispatch.Transfer{Transaction: transaction, Owner: wait}) })
}

// checkClientWaits allows one failover beyond the bound, and as long again as a stall or a catch-up has lasted, because the hedges double.
func (s *shard) checkClientWaits() {
	for _, wait := range s.progress.clientWaits {
		bound := s.computeBound() + failoverTimeout + max(0, s.progress.stalledAt-wait.since) + s.sumCatchUpTime(wait.since, s.Now())
		s.checkFact(TagLiveness, !s.hasExceeded(bound, wait.since),
			"shard %d has had a connected quorum for %s, but a client has waited for %s since %s",
			s.id, bound, wait.transaction.ID, wait.since)
	}
}

func (c *client) getTime() time.Time { return startTime.Add(c.shard.Now()) }

func (c *client) update(change func(now time.Time)) {
	change(c.getTime())
	if deadline := c.lane.Tick(c.getTime()); !deadline.IsZero() && deadline.Sub(startTime) != c.tickAt {
		tickAt := deadline.Sub(startTime)
		c.tickAt = tickAt
		c.shard.RunAt(tickAt, func() {
			if c.tickAt == tickAt {
				c.update(func(time.Time) {})
			}
		})
	}
}

// deliverEvent applies change after the delay of the client's link.
func (c *client) deliverEvent(change func(now time.Time)) {
	c.shard.RunAfter(drawDuration(c.shard.random, time.Millisecond, 100*time.Millisecond), func() { c.update(change) })
}

// StartAttempt implements dispatch.Driver. In the fault period, an honest gateway's connection can fail too.
func (c *client) StartAttempt(attempt *dispatch.Attempt) {
	s, target := c.shard, attempt.Gateway.(*endpoint).host
	s.countEvent("client attempt")
	c.deliverEvent(func(now time.Time) {
		attempt.HandleConfirmation(now)
		switch fault := s.random.IntN(len(falseRefusals) + 3); {
		case fault == len(falseRefusals) && (target == nil || s.isFaultPeriod()), target != nil && target.process == nil:
			attempt.HandleFailure(now, connectionReset)
		case target != nil:
			c.reportStall(attempt)
			for index, transfer := range attempt.Transfers {
				s.ledger.recordSubmission(s.Now(), transfer.Transaction)
				target.process.gateway.addRequest(&request{transaction: transfer.Transaction, onOutcome: func(isResolved bool) {
					c.deliverEvent(func(now time.Time) { c.handleOutcome(now, attempt, index, isResolved) })
				}})
			}
		case fault < len(falseRefusals):
			for index := range attempt.Transfers {
				c.handleRefusal(now, attempt, index, falseRefusals[fault])
			}
		default:
			c.reportStall(attempt)
		}
	})
}

// reportStall gives a phone's open attempt a stall proof whenever its shard's members would sign one.
func (c *client) reportStall(attempt *dispatch.Attempt) {
	s, delay := c.shard, time.Second
	if !c.isPhone || attempt.IsClosed() {
		return
	}
	if s.Now()-s.progress.committedAt > stallProofDelay && !s.canCertify(s.Now()) {
		s.countEvent("client stall proof")
		delay = single.StallReportInterval
		c.update(func(now time.Time) {
			if attempt.HandleStall(now, now.Add(protocol.StallProofLifetime)) {
				attempt.WatchStall(false)
			}
		})
	}
	s.RunAfter(delay, func() { c.reportStall(attempt) })
}

// StartWatch implements dispatch.Driver. Only an honest gateway reports the end of the stall.
func (c *client) StartWatch(gateway dispatch.Gateway) {
	s := c.shard
	s.RunAfter(time.Second, func() {
		if s.Now()-s.progress.committedAt > stallProofDelay {
			c.StartWatch(gateway)
		} else if gateway.(*endpoint).host != nil {
			c.update(func(now time.Time) { c.lane.HandleWatchEnd(now, gateway, true) })
		}
	})
}

func (c *client) handleOutcome(now time.Time, attempt *dispatch.Attempt, index int, isResolved bool) {
	s := c.shard
	if !isResolved {
		c.handleRefusal(now, attempt, index, pendingRefusal)
	} else if attempt.HandleResult(now, index) {
		position := slices.Index(s.progress.clientWaits, attempt.Transfers[index].Owner.(*clientWait))
		if s.checkFact(TagExactlyOnce, position >= 0, "a client of shard %d has reported a result twice", s.id); position >= 0 {
			s.progress.clientWaits = slices.Delete(s.progress.clientWaits, position, position+1)
		}
	}
}

func (c *client) handleRefusal(now time.Time, attempt *dispatch.Attempt, index int, refusal *dispatch.Failure) {
	c.shard.checkFact(TagLiveness, !attempt.HandleRefusal(now, index, refusal, false),
		"one gateway of shard %d has made a client give up %s", c.shard.id, attempt.Transfers[index].Transaction.ID)
}

// The rest of dispatch.Driver has no effect on the simulated gateways.
func (*client) CloseAttempt(*dispatch.Attempt) {}
func (*client) SearchGateways(bool)            {}
func (*client) IsAwaitingWitnesses() bool      { return false }
