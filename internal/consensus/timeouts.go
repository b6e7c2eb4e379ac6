package consensus

import "time"

const (
	maxBackoffLevel   = 3               // Each level adds half of a base interval.
	maxLatenessSample = 2 * time.Second // So that one long pause is forgotten within seconds.
	latenessWeight    = 8               // The number of samples that the moving average spans.
	// A view passes through about this many scheduling delays, on the leader and on a voter.
	delaysPerView = 8
)

// timeoutPolicy adapts the intervals. The back-off is capped, so that a quorum that returns after a stall
// makes progress at once. Only measured scheduling delay of this process extends an interval further,
// which keeps an overloaded machine from timing out in every view.
type timeoutPolicy struct {
	backoffLevel int
	lateness     time.Duration // The moving average of how late the periodic work runs.
	// resumedAt is the end of the last long gap in this process. Messages may have been waiting during
	// it, so silence counts from then.
	resumedAt time.Time
}

func (p *timeoutPolicy) recordLateness(now time.Time, lateness time.Duration) {
	p.lateness += (min(lateness, maxLatenessSample) - p.lateness) / latenessWeight
	if lateness > baseDetectionInterval/2+2*p.lateness {
		p.resumedAt = now
	}
}

func (p *timeoutPolicy) increaseBackoff() { p.backoffLevel = min(p.backoffLevel+1, maxBackoffLevel) }

func (p *timeoutPolicy) decreaseBackoff() { p.backoffLevel = max(p.backoffLevel-1, 0) }

func (p *timeoutPolicy) applyBackoff(base time.Duration) time.Duration {
	return base * time.Duration(2+p.backoffLevel) / 2
}

// addViewDelays extends base by the scheduling delays of a whole view.
func (p *timeoutPolicy) addViewDelays(base time.Duration) time.Duration {
	return base + delaysPerView*p.lateness
}

func (p *timeoutPolicy) getViewTimeout() time.Duration {
	return p.addViewDelays(p.applyBackoff(baseViewTimeout))
}

func (p *timeoutPolicy) getDetectionInterval() time.Duration {
	return p.applyBackoff(baseDetectionInterval) + delaysPerView/2*p.lateness
}

func (p *timeoutPolicy) getResendInterval() time.Duration {
	return baseResendInterval + delaysPerView/2*p.lateness
}

func (p *timeoutPolicy) getCollectorWait() time.Duration {
	return baseCollectorWait + delaysPerView/2*p.lateness
}
