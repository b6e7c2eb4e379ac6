package consensus

import "time"

// Under load, the duration of a view is that of the slowest member that its quorum needs, and says little about the leader. So the
// timeouts of a loaded shard use the part of livenessBound that those of an idle one leave.

// loadMeter sums the Workload.FillShare of recent blocks, up to 1. It decays with a time constant of livenessBound, but only when
// a block arrives, so the backlog after a stall meets the timeouts of the load before it.
type loadMeter struct {
	level     float64
	updatedAt time.Time
}

func (m *loadMeter) recordBlock(now time.Time, fillShare float64) {
	elapsed := min(now.Sub(m.updatedAt), IdleInterval)
	m.level, m.updatedAt = min(1, m.level*(1-elapsed.Seconds()/livenessBound.Seconds())+fillShare), now
}

// getLoadAllowance returns the time that load adds to the longest wait. The grace period takes half of it, and the terms up to that of
// an honest leader share the rest.
func (e *Engine) getLoadAllowance() time.Duration {
	return time.Duration(e.load.level * float64(e.timing.getMaxLoadAllowance(e.epoch.maxTermCount)))
}

func (e *Engine) getLoadedGracePeriod() time.Duration {
	return e.timing.getGracePeriod() + e.getLoadAllowance()/2
}

func (e *Engine) getLoadedTermTimeout() time.Duration {
	return e.timing.getTermTimeout() + e.getLoadAllowance()/time.Duration(2*e.epoch.maxTermCount)
}
