package httplimit

import (
	"time"

	"golang.org/x/time/rate"
)

// Rates of new connections, per second and core. What a connection costs depends on the certificate, the
// processor and the network stack, so no fixed rate could bound their share of the CPU.
const (
	minAcceptRate     = 100
	initialAcceptRate = 250
	maxAcceptRate     = 4000
)

const (
	targetUtilization = 0.7
	sampleInterval    = 50 * time.Millisecond
	// controllerGain is the fraction of the relative error in utilization that one sample corrects.
	controllerGain = 0.5
	// maxUnusedFactor is how far the limit may exceed the reached rate, which late timers keep below it.
	maxUnusedFactor = 1.5
	// acceptBurstDuration covers the resolution of timers.
	acceptBurstDuration = 4 * time.Millisecond
)

// acceptPacer spaces new connections so that they use only the CPU time that other work leaves.
type acceptPacer struct {
	coreCount float64
	// measureUtilization returns the busy fraction of the cores since its last call.
	measureUtilization func(now time.Time) float64
	limiter            *rate.Limiter
	sampledAt          time.Time
	acceptCount        int // Since sampledAt.
}

func newAcceptPacer(now time.Time, coreCount int, measureUtilization func(time.Time) float64) *acceptPacer {
	pacer := &acceptPacer{
		coreCount:          float64(coreCount),
		measureUtilization: measureUtilization,
		limiter:            rate.NewLimiter(0, 1),
		sampledAt:          now,
	}
	pacer.setRate(now, initialAcceptRate)
	return pacer
}

// reserveAccept returns how long the next connection must wait.
func (p *acceptPacer) reserveAccept(now time.Time) time.Duration {
	if now.Sub(p.sampledAt) >= sampleInterval {
		p.adjustRate(now)
	}
	p.acceptCount++
	return p.limiter.ReserveN(now, 1).DelayFrom(now)
}

// adjustRate keeps the limit near the rate that was reached, so that a quiet period does not raise it.
func (p *acceptPacer) adjustRate(now time.Time) {
	reachedRate := float64(p.acceptCount) / now.Sub(p.sampledAt).Seconds() / p.coreCount
	headroom := 1 - p.measureUtilization(now)/targetUtilization
	nextRate := min(float64(p.limiter.Limit())/p.coreCount, maxUnusedFactor*reachedRate) * (1 + controllerGain*headroom)
	floorRate := max(minAcceptRate+headroom*(initialAcceptRate-minAcceptRate), minAcceptRate)
	p.setRate(now, min(max(nextRate, floorRate), maxAcceptRate))
	p.sampledAt, p.acceptCount = now, 0
}

func (p *acceptPacer) setRate(now time.Time, ratePerCore float64) {
	limit := ratePerCore * p.coreCount
	p.limiter.SetLimitAt(now, rate.Limit(limit))
	p.limiter.SetBurstAt(now, 1+int(limit*acceptBurstDuration.Seconds()))
}
