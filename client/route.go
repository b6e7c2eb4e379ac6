package client

import (
	"time"

	"github.com/nalora/nalora/internal/sdk/failover"
)

// Bounds of the transfers that one lane has in flight at one gateway.
const (
	minRouteWindow = 256
	maxRouteWindow = 1 << 16
	// The window grows by one for each result within maxUnqueuedLatency, and for windowGrowthDivisor later ones.
	maxUnqueuedLatency  = maxQueueingDelay / 4
	windowGrowthDivisor = 8
	// A result that takes longer than maxQueueingDelay shrinks the window below what is in flight. Otherwise the transfers of many
	// firms would wait at the gateway until their attempts time out, and their repetitions would add to the overload.
	maxQueueingDelay = attemptTimeout / 4
)

// maxBatchDelay bounds the wait for a larger batch. A gateway with a backlog thus keeps delivering results, and does not look silent.
const maxBatchDelay = 500 * time.Millisecond

// lagMargin is the latency that a gateway may have beyond twice that of another.
const lagMargin = 250 * time.Millisecond

// route is one lane's view of one gateway. The lane's mutex guards it.
type route struct {
	connection      *connection
	health          failover.Health
	attempts        []*attempt // The open ones, oldest first.
	inFlightCount   int
	unansweredCount int           // The attempts without a first message.
	window          int           // Shrinks to what an overloaded gateway admitted.
	sentAt          time.Time     // Of the newest attempt.
	progressAt      time.Time     // Of the newest verified result.
	latency         time.Duration // Of that result; zero before the first.
}

func (r *route) isAvailable(now time.Time) bool { return !now.Before(r.health.GetRetryTime()) }

// computeCapacity returns how many transfers the gateway can be sent now. After a failure it gets one
// small attempt at a time until it delivers a result.
func (r *route) computeCapacity(now time.Time) int {
	switch retryAt := r.health.GetRetryTime(); {
	case retryAt.IsZero():
		return r.window - r.inFlightCount
	case now.Before(retryAt) || len(r.attempts) > 0:
		return 0
	}
	return probeSize
}

// computeMinBatchSize paces the requests by the gateway's responses. A request costs it as much as ten transfers, so the clients of
// a busy gateway must send fewer and larger ones. An unloaded one responds before a third request is due, or gets large batches anyway.
func (r *route) computeMinBatchSize(now time.Time) int {
	if !now.Before(r.sentAt.Add(maxBatchDelay)) {
		return 0
	}
	return min(r.unansweredCount*r.unansweredCount*r.unansweredCount, probeSize)
}

// lagsBehind reports whether other is much faster, and can take more transfers. A gateway that trails its shard delivers every
// result late, and so never times out.
func (r *route) lagsBehind(other *route) bool {
	return other.latency > 0 && r.latency > 2*other.latency+lagMargin &&
		other.health.GetRetryTime().IsZero() && other.inFlightCount < other.window
}

// overtakes reports whether the gateway delivers results without a backlog to the lane of waiting, which is at another gateway.
func (r *route) overtakes(now time.Time, waiting *attempt) bool {
	return r != waiting.route && r.health.GetRetryTime().IsZero() && r.progressAt.Add(-r.latency).After(waiting.startedAt) &&
		(len(r.attempts) == 0 || now.Sub(r.attempts[0].startedAt) < overtakenTimeout/2)
}

// recordProgress counts results of an attempt that began at startedAt.
func (r *route) recordProgress(now, startedAt time.Time) {
	r.health.RecordSuccess()
	r.progressAt, r.latency = now, now.Sub(startedAt)
}

// adjustWindow follows recordProgress for resultCount results, which have left inFlightCount.
func (r *route) adjustWindow(resultCount int) {
	switch {
	case r.latency > maxQueueingDelay:
		r.window = min(r.window, r.inFlightCount+resultCount) - resultCount/2
	case r.latency > maxUnqueuedLatency:
		r.window += (resultCount + windowGrowthDivisor - 1) / windowGrowthDivisor
	default:
		r.window += resultCount
	}
	r.window = min(max(r.window, minRouteWindow), maxRouteWindow)
}

func (r *route) recordOverload() { r.window = max(minRouteWindow, min(r.window, r.inFlightCount)) }
