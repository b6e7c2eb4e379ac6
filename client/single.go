package client

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

const (
	// An attempt is hedged when it stays in one stage for that stage's hedgeDelays plus hedgeRoundTrips round trips of the link.
	// From the third hedge on, these times double up to maxHedgeDelay.
	hedgeRoundTrips = 2
	// maxHedgeDelay exceeds the time for which a gateway holds a request, so a long stall leaves one attempt open.
	maxHedgeDelay = 30 * time.Second
	// singleAttemptTimeout only frees dead connections. Until then the oldest attempt stays open, and can still win. Each valid
	// stall proof restarts it.
	singleAttemptTimeout = 2 * time.Minute
	// overdueDelay is the time within which a shard with a quorum certifies a transfer.
	overdueDelay = 3 * time.Second
	// After immediateRetryCount failures, each retry waits for the gateway's delay, or else for a doubling one.
	immediateRetryCount = 2
	minRetryDelay       = 50 * time.Millisecond
	maxRetryDelay       = 500 * time.Millisecond
	// An overloaded gateway pays for each connection that it refuses, so those delays start higher and quadruple.
	minOverloadDelay = 500 * time.Millisecond
	maxOverloadDelay = 5 * time.Second
	maxDoublings     = 10
	// The first probe replaces the first hedge that would repeat a gateway, within these bounds of its number.
	minProbeHedge, maxProbeHedge = 3, 7
	// overloadSearchDelay postpones the search for other gateways after a sign of overload, which its connections would worsen.
	overloadSearchDelay = 15 * time.Second
	// reuseWindow is the time after a response in which its connection is probably still open.
	reuseWindow = 15 * time.Second
)

// stage is how far a request has come. A browser does not show the second and third.
type stage uint8

const (
	stageConnecting stage = iota
	stageHandshaking
	stageWaiting
	stageDebited // The response will also bring the credit.
)

var hedgeDelays = [...]time.Duration{
	stageConnecting: connectHedgeDelay, stageHandshaking: 450 * time.Millisecond, stageWaiting: time.Second,
	stageDebited: 1500 * time.Millisecond,
}

// singleTransfer pursues a transfer that shares no request with others. It usually needs one request, to a gateway of the sender's
// shard. After a cross-shard debit, further attempts ask the destination's gateways. One goroutine owns it.
type singleTransfer struct {
	*transfer
	client *Client
	ctx    context.Context // Ends with the result.
	events chan singleEvent

	sentStage     stage // From this stage on, the gateway may hold the request.
	startedAt     time.Time
	stall         stallState
	watch         stallWatch
	gatewaySet    *gatewaySet
	gateways      []*connection // Of the shard that is asked, in the order of their use.
	nextIndex     int
	attempts      []*singleAttempt // The open ones, oldest first.
	newest        *singleAttempt
	retryAt       time.Time // If not zero, newest has failed and is replaced then.
	hedgeCount    int
	failureCount  int
	overloadCount int
	hasFailed     bool // A gateway has failed or refused since the last tick of the search timer.
	hasMoved      bool // A released request was repeated within maxMoveDelay.
}

// startSingle reports false if pending must join a batch instead, as in a client that has ever had concurrent transfers.
func (c *Client) startSingle(pending *transfer) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil || canBatch && (c.shards[pending.Transaction.Sender.Shard] != nil || len(c.singles) > 0) {
		return false
	}
	c.singles = append(c.singles, pending)
	c.workers.Go(func() {
		ctx, cancel := context.WithCancel(c.ctx)
		pursued := &singleTransfer{transfer: pending, client: c, ctx: ctx, events: make(chan singleEvent), sentStage: stageWaiting}
		if runtime.GOOS == "js" { // fetch shows no stages.
			pursued.sentStage = stageConnecting
		}
		result := pursued.awaitResult()
		cancel()
		c.removeSingle(pending)
		c.finishTransfer(pending, result)
		c.tickets.saveChanges()
	})
	return true
}

func (c *Client) removeSingle(finished *transfer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.singles = slices.DeleteFunc(c.singles, func(other *transfer) bool { return other == finished })
	if lanes := c.shards[finished.Transaction.Sender.Shard]; canBatch && lanes != nil {
		lanes.submissions.releaseTransfers([]*transfer{finished})
	}
}

func (s *singleTransfer) awaitResult() Result {
	s.startedAt = time.Now()
	s.selectShard(s.Transaction.Sender.Shard)
	s.startAttempt(s.startedAt)
	timer := time.NewTimer(maxHedgeDelay)
	defer timer.Stop()
	searchTicker := time.NewTicker(lightclient.SearchDelay)
	defer searchTicker.Stop()
	var nextCheckAt time.Time    // Of a hedge that the run queue of this process has postponed.
	waitStartedAt := s.startedAt // Of the wait for the debit, and then of that for the credit.
	for {
		timer.Reset(max(time.Until(s.findNextStart()), time.Until(nextCheckAt)))
		select {
		case <-s.ctx.Done():
			s.isExposed = s.isExposed || len(s.attempts) > 0
			return s.newAbandonedResult(context.Cause(s.ctx))
		case <-timer.C:
			if delay := failover.MeasureLocalDelay(s.findNextStart()); delay > 0 && s.retryAt.IsZero() {
				nextCheckAt = time.Now().Add(delay)
			} else {
				s.startHedgeOrRetry(time.Now())
			}
		case <-searchTicker.C:
			switch {
			case s.overloadCount > 0 && time.Since(waitStartedAt) < overloadSearchDelay, s.isExplainedByStall(time.Now()),
				s.isHandshaking() && time.Since(waitStartedAt) < maxSilenceAfterConnect:
			case failover.MeasureLocalDelay(waitStartedAt.Add(lightclient.SearchDelay)) > 0:
			case !s.isWaiting():
				s.client.discovery.startSearch(searchOperatorCount)
			case s.hasFailed:
				s.client.discovery.startSearch(1)
			}
			s.hasFailed = false
		case <-s.gatewaySet.replaced:
			s.selectShard(s.gateways[0].gateway.Shard)
			if !s.retryAt.IsZero() || !slices.Contains(s.gateways, s.newest.gateway) && s.newest.stage != stageDebited {
				s.startAttempt(time.Now())
			}
		case <-s.watch.resumed:
			s.startStandby(time.Now())
		case event := <-s.events:
			previousDebit := s.debit
			if result, isLast := s.handleEvent(time.Now(), event); isLast {
				return result
			}
			if s.debit != previousDebit {
				waitStartedAt = time.Now()
				searchTicker.Reset(lightclient.SearchDelay)
			}
		}
	}
}

func (s *singleTransfer) startHedgeOrRetry(now time.Time) {
	if s.retryAt.IsZero() && s.client.verifier.IsAwaitingWitnesses(s.gateways[0].gateway.Shard) {
		s.scheduleHedge(now, s.newest, s.newest.stage)
		return
	}
	if s.retryAt.IsZero() {
		s.hedgeCount++
	}
	s.spaceHedges(now)
	if s.shouldProbe() {
		s.client.discovery.startSearch(1)
		s.scheduleHedge(now, s.newest, s.newest.stage)
	} else {
		s.startAttempt(now)
	}
}

// isWaiting reports whether a gateway holds the request. The shard is then probably stalled, with many phones that wait.
func (s *singleTransfer) isWaiting() bool {
	return slices.ContainsFunc(s.attempts, func(attempt *singleAttempt) bool { return attempt.stage >= stageWaiting })
}

// isHandshaking reports whether a gateway has accepted a connection, and is probably only slow with its TLS handshake.
func (s *singleTransfer) isHandshaking() bool {
	return slices.ContainsFunc(s.attempts, func(attempt *singleAttempt) bool { return attempt.stage == stageHandshaking })
}

// shouldProbe reports whether a request for the gateway list replaces the hedge that is due. Servers that accept a request and
// never respond look like a stalled shard, in which a phone must send few requests. So every second late hedge is such a probe.
func (s *singleTransfer) shouldProbe() bool {
	return s.retryAt.IsZero() && s.hedgeCount%2 == 1 && s.hedgeCount >= min(max(len(s.gateways), minProbeHedge), maxProbeHedge) &&
		s.isWaiting()
}

// selectShard orders the gateways of shard randomly, except that a ticket or else an open connection comes first, and failing
// gateways last.
func (s *singleTransfer) selectShard(shard protocol.ShardID) {
	s.gatewaySet = s.client.gateways.Load()
	s.gateways = failover.OrderEndpoints(s.gatewaySet.byShard[shard])
	s.nextIndex, s.hedgeCount, s.failureCount, s.overloadCount = 0, 0, 0, 0
	newestAt := time.Now().Add(-reuseWindow).UnixNano()
	for index, gateway := range s.gateways {
		if respondedAt := gateway.respondedAt.Load(); respondedAt > newestAt && gateway.GetHealth().GetRetryTime().IsZero() {
			newestAt, s.nextIndex = respondedAt, index
		}
	}
	for index, gateway := range slices.Backward(s.gateways) {
		if gateway.canUseDatagrams(time.Now()) && gateway.GetHealth().GetRetryTime().IsZero() {
			s.nextIndex = index
		}
	}
}

// findNextStart returns the time of the next retry or hedge.
func (s *singleTransfer) findNextStart() time.Time {
	next := s.retryAt
	if next.IsZero() {
		next = slices.MaxFunc(s.attempts, func(left, right *singleAttempt) int { return left.hedgeAt.Compare(right.hedgeAt) }).hedgeAt
	}
	if s.stall.postponedUntil.After(next) {
		return s.stall.postponedUntil
	}
	return next
}

func (s *singleTransfer) scheduleHedge(now time.Time, attempt *singleAttempt, reached stage) {
	roundTripTime := findShortestRoundTrip(s.gateways)
	delay := (hedgeDelays[reached] + hedgeRoundTrips*roundTripTime) << min(max(0, s.hedgeCount-1), maxDoublings)
	attempt.stage, attempt.hedgeAt = reached, now.Add(min(delay, maxHedgeDelay))
	if reached >= s.sentStage && attempt.overdueAt.IsZero() {
		attempt.overdueAt = now.Add(overdueDelay + hedgeRoundTrips*roundTripTime)
		s.closeOverdueAttempts(now)
	}
}

// closeOverdueAttempts keeps the oldest and the newest attempt. A stall without a proof would otherwise make each waiting
// phone hold a connection per hedge.
func (s *singleTransfer) closeOverdueAttempts(now time.Time) {
	for index, attempt := range slices.Clone(s.attempts) {
		if index > 0 && attempt != s.newest && !attempt.overdueAt.IsZero() && now.After(attempt.overdueAt) {
			s.closeAttempt(attempt)
		}
	}
}

// closeAttempt ends an attempt whose gateway may have received the transaction.
func (s *singleTransfer) closeAttempt(attempt *singleAttempt) {
	attempt.cancel(nil)
	s.removeAttempt(attempt)
	s.isExposed = true
}

func (s *singleTransfer) removeAttempt(attempt *singleAttempt) {
	s.attempts = slices.DeleteFunc(s.attempts, func(other *singleAttempt) bool { return other == attempt })
}

// findAvailableBits returns the gateways that are neither failing nor late with an open attempt.
func (s *singleTransfer) findAvailableBits(now time.Time) (bits uint64) {
	for _, gateway := range s.gateways {
		isLate := func(attempt *singleAttempt) bool { return attempt.gateway == gateway && !now.Before(attempt.hedgeAt) }
		if !now.Before(gateway.GetHealth().GetRetryTime()) && !slices.ContainsFunc(s.attempts, isLate) {
			bits |= gateway.bit
		}
	}
	return bits
}

// startAttempt asks the next gateway. It skips those that are unavailable or have refused, unless all are.
func (s *singleTransfer) startAttempt(now time.Time) {
	index := s.nextIndex
	availableBits := s.findAvailableBits(now) &^ s.getAvoidedBits()
	for availableBits != 0 && availableBits&s.gateways[index].bit == 0 {
		index = (index + 1) % len(s.gateways)
	}
	s.nextIndex = (index + 1) % len(s.gateways)
	ctx, cancel := context.WithCancelCause(s.ctx)
	attempt := &singleAttempt{
		owner: s, gateway: s.gateways[index], debit: s.debit, cancel: cancel, overloadCount: s.overloadCount,
		startsWithDatagrams: s.gateways[index].canUseDatagrams(now) && !slices.ContainsFunc(s.attempts, (*singleAttempt).isUnanswered),
	}
	s.isExposed = s.isExposed || attempt.startsWithDatagrams // A delayed repetition can follow any refusal.
	s.attempts, s.newest, s.retryAt = append(s.attempts, attempt), attempt, time.Time{}
	s.scheduleHedge(now, attempt, stageConnecting)
	s.client.workers.Go(func() { attempt.runAttempt(ctx) })
}

func (s *singleTransfer) handleEvent(now time.Time, event singleEvent) (result Result, isLast bool) {
	attempt := event.attempt
	attempt.hasDatagrams = attempt.hasDatagrams || event.hasDatagrams
	switch {
	case !slices.Contains(s.attempts, attempt): // It was closed.
	case errors.Is(event.err, errReleased) && s.isCurrent(attempt):
		s.recordRelease(now, attempt)
	case event.err != nil:
		return s.handleFailure(now, attempt, event.err)
	case !event.stallExpiresAt.IsZero():
		if s.isCurrent(attempt) && (attempt != s.watch.standby || !s.isHeld()) {
			s.recordStallProof(now, attempt, event.stallExpiresAt)
			s.watchStall(now, attempt, event.stallProof)
		}
	case event.receipt == nil:
		if hedgeAt := attempt.hedgeAt; s.isCurrent(attempt) {
			if s.scheduleHedge(now, attempt, event.stage); event.hasDatagrams && s.hedgeCount == 0 {
				attempt.hedgeAt = hedgeAt // The reply confirms a repeated request, so the result is late already.
			}
		}
	case event.isCredit:
		s.recordWinner(now, attempt)
		return s.newSettledResult(event.receipt), true
	case s.debit == nil:
		s.recordWinner(now, attempt)
		if result = s.classifyReceipt(event.receipt); result.Status != StatusDebited {
			return result, true
		}
		if _, err := s.client.GetCheckpoint(event.receipt.Counterparty.Shard); err != nil { // A cancellation does not name that shard.
			s.recordDebit(result)
			return s.newAbandonedResult(err), true
		}
		for _, other := range s.attempts {
			other.hedgeAt = time.Time{}
		}
		s.newest, s.retryAt = attempt, time.Time{}
		s.watch.stopRequest()
		s.hedgeCount, s.stall, s.watch = 0, stallState{}, stallWatch{}
		s.scheduleHedge(now, attempt, stageDebited)
		s.selectShard(event.receipt.Counterparty.Shard)
		s.recordDebit(result)
	}
	return Result{}, false
}

// isCurrent reports whether attempt went to the shard that is asked now.
func (s *singleTransfer) isCurrent(attempt *singleAttempt) bool { return attempt.debit == s.debit }

// isUnanswered reports whether the attempt waits for the first reply to its datagrams, which the network may block.
func (a *singleAttempt) isUnanswered() bool {
	return a.startsWithDatagrams && a.stage == stageConnecting
}

// recordWinner counts a failure for each gateway that winner has overtaken, so that the next transfer starts elsewhere.
func (s *singleTransfer) recordWinner(now time.Time, winner *singleAttempt) {
	for _, overtaken := range s.attempts[:slices.Index(s.attempts, winner)] {
		if s.isCurrent(overtaken) {
			overtaken.gateway.GetHealth().RecordFailure(now, nil)
		}
		if overtaken.isUnanswered() {
			overtaken.gateway.recordDatagramFailure(now)
		}
	}
	winner.gateway.GetHealth().RecordSuccess()
	winner.gateway.streamErr.Store(nil)
}

func (s *singleTransfer) handleFailure(now time.Time, attempt *singleAttempt, cause error) (result Result, isLast bool) {
	s.removeAttempt(attempt)
	if conflict, isHalted := errors.AsType[*lightclient.ConflictError](cause); isHalted {
		s.isExposed = true
		return s.newAbandonedResult(conflict), true
	}
	s.hasFailed = s.hasFailed || !errors.Is(cause, context.DeadlineExceeded) || attempt.stage < stageWaiting
	s.stall.shortenPostponement(now, attempt, cause)
	var delay time.Duration
	switch refusal, isRefusal := cause.(*RefusalError); { //nolint:errorlint // A wrapped refusal is that of a catch-up.
	case !s.isCurrent(attempt):
	case isRefusal:
		action := s.applyRefusal(now, refusal, attempt.gateway.bit, len(s.gateways), s.findAvailableBits(now))
		if action == endTransfer {
			return s.newRefusedResult(), true
		}
		if refusal.RetryAfter > 0 {
			delay = s.recordFailure(now, attempt, cause)
		}
		if action == retryLater {
			delay = max(delay, s.findRequestedDelay(now, refusal), refusalRetryDelay)
		}
	default:
		s.isExposed = true
		delay = s.recordFailure(now, attempt, cause)
	}
	if nextAt := now.Add(failover.AddJitter(delay)); attempt == s.newest {
		s.retryAt = nextAt
	} else if nextAt.After(s.newest.hedgeAt) { // A hedge has replaced attempt, and the delay postpones the next one.
		s.newest.hedgeAt = nextAt
	}
	return Result{}, false
}

// recordFailure returns the delay before the next attempt.
func (s *singleTransfer) recordFailure(now time.Time, attempt *singleAttempt, cause error) time.Duration {
	attempt.gateway.streamErr.Store(&cause)
	attempt.gateway.GetHealth().RecordFailure(now, cause)
	// A saturated gateway closes a connection before its TLS handshake. In a stall, all waiting phones would retry a failed gateway.
	// One that accepts no connection has no cost from that, and its failures must not delay the requests to the others.
	refusal, isRefusal := errors.AsType[*RefusalError](cause)
	if attempt.stage == stageHandshaking || now.Before(s.stall.expiresAt) && attempt.stage >= s.sentStage ||
		isRefusal && refusal.Code == api.RefusalCode_REFUSAL_CODE_OVERLOADED {
		s.overloadCount = max(s.overloadCount, attempt.overloadCount+1) // Concurrent attempts count once.
		if s.overloadCount == 1 {                                       // Another gateway may have capacity.
			return 0
		}
		return max(s.findRequestedDelay(now, cause), min(minOverloadDelay<<min(2*(s.overloadCount-2), maxDoublings), maxOverloadDelay))
	}
	if s.failureCount++; s.failureCount <= immediateRetryCount {
		return 0
	}
	doubled := minRetryDelay << min(s.failureCount-immediateRetryCount-1, maxDoublings)
	return max(s.findRequestedDelay(now, cause), min(doubled, maxRetryDelay))
}

// findRequestedDelay returns the delay that cause requests, but at most the time until any gateway's backoff ends. A gateway
// can therefore delay only the requests to itself.
func (s *singleTransfer) findRequestedDelay(now time.Time, cause error) time.Duration {
	delay := failover.FindRetryAfter(cause)
	for _, gateway := range s.gateways {
		delay = min(delay, max(0, gateway.GetHealth().GetRetryTime().Sub(now)))
	}
	return delay
}
