package client

import (
	"time"

	"github.com/nalora/nalora/internal/sdk/failover"
)

// Bounds of the transfers that one lane has in flight at one gateway.
const (
	minRouteWindow = 256
	maxRouteWindow = 1 << 16
	// windowGrowthDivisor makes the window grow by one for this many results.
	windowGrowthDivisor = 8
	// A result that takes longer than maxQueueingDelay shrinks the window instead, down to minDelayedWindow. Otherwise
	// the pools of many gateways hold more than attemptTimeout of work, and moved transfers add to the overload.
	maxQueueingDelay = attemptTimeout / 4
	minDelayedWindow = 1 << 13
)

// route is one lane's view of one gateway. The lane's mutex guards it.
type route struct {
	connection    *connection
	health        failover.Health
	attemptCount  int
	inFlightCount int
	window        int       // Shrinks to what an overloaded gateway admitted.
	progressAt    time.Time // Of the newest verified result.
}

func (r *route) isAvailable(now time.Time) bool { return !now.Before(r.health.GetRetryTime()) }

// computeCapacity returns how many transfers the gateway can be sent now. After a failure it gets one
// small attempt at a time until it delivers a result.
func (r *route) computeCapacity(now time.Time) int {
	switch retryAt := r.health.GetRetryTime(); {
	case retryAt.IsZero():
		return r.window - r.inFlightCount
	case now.Before(retryAt) || r.attemptCount > 0:
		return 0
	}
	return probeSize
}

// recordProgress counts resultCount results of an attempt that began at startedAt.
func (r *route) recordProgress(now, startedAt time.Time, resultCount int) {
	r.health.RecordSuccess()
	r.progressAt = now
	if now.Sub(startedAt) > maxQueueingDelay && r.window >= minDelayedWindow {
		r.window = max(minDelayedWindow, r.window-resultCount/2)
	} else {
		r.window = min(maxRouteWindow, r.window+(resultCount+windowGrowthDivisor-1)/windowGrowthDivisor)
	}
}

func (r *route) recordOverload() { r.window = max(minRouteWindow, min(r.window, r.inFlightCount)) }
