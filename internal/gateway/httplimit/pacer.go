package httplimit

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

// A pacer's rate is the estimated CPU time that it admits per second and core. The real cost depends on the certificate,
// the processor and the network stack, so no fixed rate could bound the CPU use.
const (
	minRate     = 0.06
	initialRate = 0.7
	maxRate     = 5

	targetUtilization = 0.7
	sampleInterval    = 50 * time.Millisecond
	// controllerGain is the fraction of the relative error in utilization that one sample corrects.
	controllerGain = 0.5
	// maxUnusedFactor is how far the limit may exceed the reached rate, which late timers keep below it.
	maxUnusedFactor = 1.5
	// burstDuration is the time whose turns may be granted at once.
	burstDuration = 10 * time.Millisecond
	// sourceBurst is the CPU time for which a source that has been quiet precedes the busy ones.
	sourceBurst = 16 * time.Millisecond

	// minTurnCost amortizes a turn over several small charges.
	minTurnCost = 100 * time.Microsecond
	// maxTurnCost bounds the time for which one turn delays all others.
	maxTurnCost = connectionCost
)

// turn is one admission by a pacer.
type turn struct {
	cost         time.Duration // At most maxTurnCost.
	isConnection bool
}

// pacer grants turns to sources by fair queueing, and spaces them so that they use only the CPU time that other work leaves.
// Connections and requests share one pacer, so that a new source precedes the requests of the busy ones.
type pacer struct {
	coreCount  float64
	queue      *fairshare.Queue // Its only slot guards the fields below.
	measureCPU func(now time.Time) utilization
	limiter    *rate.Limiter // A token is a microsecond.
	sampledAt  time.Time
	// sampleCost is the cost of the turns since sampledAt, and sampleConnectionCost that of the connections among them.
	sampleCost, sampleConnectionCost time.Duration
}

func newPacer(now time.Time, coreCount int, measureCPU func(time.Time) utilization) *pacer {
	p := &pacer{
		coreCount:  float64(coreCount),
		queue:      fairshare.NewQueue(1, sourceBurst),
		measureCPU: measureCPU,
		limiter:    rate.NewLimiter(0, 1),
		sampledAt:  now,
	}
	p.setRate(now, initialRate)
	return p
}

func (p *pacer) waitForTurn(ctx context.Context, source fairshare.Source, next turn) error {
	return p.queue.RunInTurn(ctx, source, func() time.Duration {
		time.Sleep(p.reserveTurn(time.Now(), next))
		return next.cost
	})
}

// reserveTurn returns how long next must wait.
func (p *pacer) reserveTurn(now time.Time, next turn) time.Duration {
	if p.sampleCost += next.cost; next.isConnection {
		p.sampleConnectionCost += next.cost
	}
	if now.Sub(p.sampledAt) >= sampleInterval {
		p.adjustRate(now)
	}
	return p.limiter.ReserveN(now, int(next.cost.Microseconds())).DelayFrom(now)
}

// adjustRate keeps the limit near the rate that was reached, so that a quiet period does not raise it.
func (p *pacer) adjustRate(now time.Time) {
	// The kernel, a tunnel or a proxy can spend more time on a connection than the gateway does. So the rest of the
	// machine counts in proportion to the connections' part of the turns.
	busy, connectionShare := p.measureCPU(now), float64(p.sampleConnectionCost)/float64(p.sampleCost)
	headroom := 1 - (busy.process+connectionShare*max(busy.machine-busy.process, 0))/targetUtilization
	reachedRate := float64(p.sampleCost) / float64(now.Sub(p.sampledAt)) / p.coreCount
	nextRate := min(float64(p.limiter.Limit())/p.computeTokenRate(1), maxUnusedFactor*reachedRate) * (1 + controllerGain*headroom)
	p.setRate(now, min(max(nextRate, headroom*initialRate, minRate), maxRate))
	p.sampledAt, p.sampleCost, p.sampleConnectionCost = now, 0, 0
}

func (p *pacer) computeTokenRate(ratePerCore float64) float64 {
	return ratePerCore * p.coreCount * float64(time.Second/time.Microsecond)
}

func (p *pacer) setRate(now time.Time, ratePerCore float64) {
	limit := p.computeTokenRate(ratePerCore)
	p.limiter.SetLimitAt(now, rate.Limit(limit))
	p.limiter.SetBurstAt(now, int(maxTurnCost.Microseconds())+int(limit*burstDuration.Seconds()))
}
