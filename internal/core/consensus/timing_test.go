package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// gatewayAllowance is the time that a gateway needs to batch a transfer and to learn its result.
const gatewayAllowance = 100 * time.Millisecond

func TestTimingBudgetAddsUpToLessThanTheLivenessBound(t *testing.T) {
	assert.Equal(t, promisedLeaderCount, countHeaviestThird(len(equalStakes)))
	for roundTrip := time.Duration(0); roundTrip <= promisedRoundTrip+promisedWriteLatency; roundTrip += time.Millisecond {
		for leaderCount := 1; leaderCount <= promisedLeaderCount; leaderCount++ {
			intervals := timing{roundTrip: roundTrip}
			worstWait := intervals.computeWorstWait(leaderCount) + intervals.getMaxLoadAllowance(leaderCount)
			assert.Less(t, worstWait+gatewayAllowance, livenessBound, roundTrip)
		}
		assert.Equal(t, 3*time.Second, ComputeLivenessBound(roundTrip))
	}
	for roundTrip := promisedRoundTrip; roundTrip <= time.Second; roundTrip += time.Millisecond {
		for leaderCount := 1; leaderCount <= promisedLeaderCount; leaderCount++ {
			intervals := timing{roundTrip: roundTrip}
			worstWait := intervals.computeWorstWait(leaderCount) + intervals.getMaxLoadAllowance(leaderCount)
			assert.LessOrEqual(t, worstWait, ComputeLivenessBound(roundTrip))
		}
	}
	assert.Equal(t, 8200*time.Millisecond, ComputeLivenessBound(200*time.Millisecond), "the example of the documentation")
}

func TestIntervalsKeepTheirRelations(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 10 * time.Millisecond, promisedRoundTrip, 200 * time.Millisecond, time.Second} {
		intervals := timing{roundTrip: roundTrip}
		assert.GreaterOrEqual(t, intervals.getTermTimeout(), 3*roundTrip+processingAllowance, "a first view has six hops")
		assert.Greater(t, intervals.getGracePeriod(), roundTrip, "a finalization arrives before the next block is due")
		assert.Greater(t, intervals.getSilenceTimeout(leaderHeartbeatInterval), 2*leaderHeartbeatInterval+roundTrip/2,
			"one heartbeat may be lost")
	}
	assert.Less(t, periodicInterval, leaderHeartbeatInterval, "a pause that could look like silence delays the periodic work")
	assert.Less(t, BaseGracePeriod+promisedRoundTrip, activeReplyTimeout/2, "a probe is repeated within the wait for active responders")
	assert.Less(t, BaseGracePeriod, IdleInterval)
}
