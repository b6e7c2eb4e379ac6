package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/sdk/failover"
)

// A gateway is replaced when it delivers no verified result for latencyFactor times the lane's usual
// latency, within the bounds below. Heartbeats do not count, because they prove nothing.
const (
	initialLatency     = 500 * time.Millisecond
	latencyFactor      = 3
	latencySmoothing   = 8
	minProgressTimeout = 500 * time.Millisecond
	maxProgressTimeout = 2 * time.Second
	// attemptTimeout moves transfers that a gateway leaves unresolved while it responds to others.
	attemptTimeout = 6 * time.Second
	// overtakenTimeout replaces it if another gateway has no backlog, so that the move cannot add to an overload of the shard.
	overtakenTimeout = 1500 * time.Millisecond
	// A silence of all gateways adds to each of these timeouts, up to maxLinkDelay, since the link may be slower than they are.
	maxLinkDelay = 30 * time.Second
	// usualResponseDelay is the time in which a gateway on a fast link sends a result or a heartbeat.
	usualResponseDelay = api.HeartbeatInterval + 200*time.Millisecond
	// stalledTimeoutCount is the number of rounds of timeouts after which a shard is taken to be stalled.
	stalledTimeoutCount = 2
)

var (
	errNoProgress     = errors.New("no verified result within the timeout")
	errAttemptTimeout = errors.New("transfers are unresolved after the attempt timeout")
)

// laneProgress tells a silent gateway from a silent shard. The lane's mutex guards it.
type laneProgress struct {
	latency    time.Duration // A moving average of the time to an attempt's first result.
	progressAt time.Time     // Of the newest result from any gateway.
	// isSilent is set while several gateways deliver nothing, as while the shard replaces a leader.
	isSilent  bool
	resumedAt time.Time // When isSilent was last cleared.
	// timeoutCount counts the rounds of timeouts since progressAt. The newest ended at timeoutAt.
	timeoutCount int
	timeoutAt    time.Time
	// linkDelay doubles when an attempt times out without any message from any gateway. A quick message lowers it, and no
	// message raises it, so one gateway cannot.
	linkDelay time.Duration
	messageAt time.Time // Of the newest message from any gateway.
}

// isStalled reports whether only one probe per gateway may be in flight, however many transfers wait.
func (p *laneProgress) isStalled() bool { return p.timeoutCount >= stalledTimeoutCount }

// watchProgress cancels the attempt at its deadline, which the gateway's results on other streams extend.
func (a *attempt) watchProgress(ctx context.Context, cancel context.CancelCauseFunc) {
	if ctx.Err() != nil {
		return
	}
	switch remaining, lifetime := a.computeRemainingTime(); {
	case remaining <= 0:
		cancel(errNoProgress)
	case time.Since(a.startedAt) >= lifetime:
		cancel(errAttemptTimeout)
	default:
		time.AfterFunc(min(remaining, minProgressTimeout), func() { a.watchProgress(ctx, cancel) })
	}
}

func (a *attempt) computeRemainingTime() (remaining, lifetime time.Duration) {
	l, now := a.lane, time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	timeout := max(latencyFactor*l.latency, minProgressTimeout) << l.timeoutCount
	silence := min(now.Sub(a.startedAt), now.Sub(a.route.progressAt)) - l.linkDelay
	if l.parent != nil {
		return archiveTimeout<<l.timeoutCount - silence, archiveTimeout << maxArchiveTimeoutCount
	}
	remaining = timeout - min(silence, now.Sub(l.resumedAt))
	if remaining <= 0 && now.Sub(l.progressAt) > timeout/2 && l.attemptCount > len(a.route.attempts) {
		// Sending the transfers to another silent gateway would only give the validators duplicates.
		l.isSilent, remaining = true, maxProgressTimeout
	}
	return min(remaining, maxProgressTimeout-silence), a.selectLifetime(now) + l.linkDelay
}

// selectLifetime requires the mutex. An attempt must be overtaken at two checks, because gateways do not deliver the first results
// after a gap between blocks at the same moment.
func (a *attempt) selectLifetime(now time.Time) time.Duration {
	switch {
	case !slices.ContainsFunc(a.lane.routes, func(other *route) bool { return other.overtakes(now, a) }):
		a.overtakenAt = time.Time{}
	case a.overtakenAt.IsZero():
		a.overtakenAt = now
	case now.Sub(a.overtakenAt) >= minProgressTimeout:
		return overtakenTimeout
	}
	return attemptTimeout
}

// markAnswered requires the mutex.
func (a *attempt) markAnswered() {
	if !a.hasMessage {
		a.hasMessage = true
		if a.route.unansweredCount--; a.lane.countUnsentTransfers() > 0 {
			a.lane.wakeDispatcher()
		}
	}
}

// recordMessage measures the link by the time until the attempt's first result or heartbeat.
func (a *attempt) recordMessage() {
	if a.hasMessage {
		return
	}
	l, now := a.lane, time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	a.markAnswered()
	l.messageAt, l.linkDelay = now, min(l.linkDelay, 2*max(0, now.Sub(a.startedAt)-usualResponseDelay))
}

func (a *attempt) recordProgress(resultCount int) {
	l, now := a.lane, time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !a.hasResult {
		l.latency += (now.Sub(a.startedAt) - l.latency) / latencySmoothing
	}
	if l.isSilent {
		l.resumedAt = now
	}
	a.route.connection.streamErr.Store(nil)
	a.hasResult = true
	l.isSilent = false
	if l.parent == nil {
		l.timeoutCount = 0
	}
	l.progressAt = now
	a.route.inFlightCount -= resultCount
	a.route.recordProgress(now, a.startedAt)
	if !a.followsSilence {
		a.route.adjustWindow(resultCount)
	}
}

// errShardSilent gives a gateway no backoff, so that a probe is waiting when its shard resumes.
var errShardSilent = &RefusalError{RetryAfter: time.Nanosecond}

// errAllGatewaysFailing replaces the growing backoff while it favors no other gateway, and would only delay the
// transfers after an outage.
var errAllGatewaysFailing = &RefusalError{RetryAfter: 500 * time.Millisecond}

// recordFailure requires the mutex.
func (a *attempt) recordFailure(now time.Time, cause error) {
	l := a.lane
	if errors.Is(cause, errAttemptTimeout) {
		return
	}
	if errors.Is(cause, errNoProgress) && l.parent != nil {
		if !a.startedAt.Before(l.timeoutAt) {
			l.timeoutCount, l.timeoutAt = min(l.timeoutCount+1, maxArchiveTimeoutCount), now
		}
	} else if errors.Is(cause, errNoProgress) && l.progressAt.Before(a.startedAt.Add(now.Sub(a.startedAt)/2)) {
		if l.isSilent || l.timeoutCount > 0 {
			cause = errShardSilent
		}
		if !a.startedAt.Before(l.timeoutAt) {
			l.timeoutCount, l.timeoutAt = min(l.timeoutCount+1, stalledTimeoutCount), now
			if l.messageAt.Before(a.startedAt) && now.Sub(a.startedAt) > usualResponseDelay {
				l.linkDelay = min(2*l.linkDelay+time.Second, maxLinkDelay)
			}
		}
	}
	isWorking := func(other *route) bool { return other != a.route && other.health.GetRetryTime().IsZero() }
	if failover.FindRetryAfter(cause) == 0 && !a.route.health.GetRetryTime().IsZero() && !slices.ContainsFunc(l.routes, isWorking) {
		cause = errAllGatewaysFailing
	}
	a.route.health.RecordFailure(now, cause)
}
