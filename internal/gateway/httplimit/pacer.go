package httplimit

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/fairshare"
)

// pacerRates holds the turns per second and core of a pacer. What a turn costs depends on the certificate, the
// processor and the network stack, so no fixed rate could bound their share of the CPU.
type pacerRates struct {
	minRate, initialRate, maxRate float64
	targetUtilization             float64
	burstDuration                 time.Duration // The time whose turns may be granted at once.
	turnCost                      time.Duration // The estimated CPU time that one turn pays for.
}

var (
	connectionRates = pacerRates{
		minRate: 100, initialRate: 250, maxRate: 4000, targetUtilization: 0.7,
		burstDuration: 4 * time.Millisecond, turnCost: time.Millisecond,
	}
	workRates = pacerRates{
		minRate: 500, initialRate: 5000, maxRate: 50000, targetUtilization: 0.7,
		burstDuration: 20 * time.Millisecond, turnCost: 100 * time.Microsecond,
	}
)

const (
	sampleInterval = 50 * time.Millisecond
	// controllerGain is the fraction of the relative error in utilization that one sample corrects.
	controllerGain = 0.5
	// maxUnusedFactor is how far the limit may exceed the reached rate, which late timers keep below it.
	maxUnusedFactor = 1.5
	// sourceBurst is the CPU time for which a source that has been quiet precedes the busy ones.
	sourceBurst = 16 * time.Millisecond
)

// pacer grants turns to sources by fair queueing, and spaces them so that they use only the CPU time that other work leaves.
type pacer struct {
	rates     pacerRates
	coreCount float64
	queue     *fairshare.Queue // Its only slot guards the fields below.
	// measureUtilization returns the busy fraction of the cores since its last call.
	measureUtilization func(now time.Time) float64
	limiter            *rate.Limiter
	sampledAt          time.Time
	turnCount          int // Since sampledAt.
}

func newPacer(now time.Time, rates pacerRates, coreCount int, measureUtilization func(time.Time) float64) *pacer {
	p := &pacer{
		rates:              rates,
		coreCount:          float64(coreCount),
		queue:              fairshare.NewQueue(1, sourceBurst),
		measureUtilization: measureUtilization,
		limiter:            rate.NewLimiter(0, 1),
		sampledAt:          now,
	}
	p.setRate(now, rates.initialRate)
	return p
}

func (p *pacer) waitForTurn(ctx context.Context, source fairshare.Source) error {
	return p.queue.RunInTurn(ctx, source, func() time.Duration {
		time.Sleep(p.reserveTurn(time.Now()))
		return p.rates.turnCost
	})
}

// reserveTurn returns how long the next turn must wait.
func (p *pacer) reserveTurn(now time.Time) time.Duration {
	if now.Sub(p.sampledAt) >= sampleInterval {
		p.adjustRate(now)
	}
	p.turnCount++
	return p.limiter.ReserveN(now, 1).DelayFrom(now)
}

// adjustRate keeps the limit near the rate that was reached, so that a quiet period does not raise it.
func (p *pacer) adjustRate(now time.Time) {
	reachedRate := float64(p.turnCount) / now.Sub(p.sampledAt).Seconds() / p.coreCount
	headroom := 1 - p.measureUtilization(now)/p.rates.targetUtilization
	nextRate := min(float64(p.limiter.Limit())/p.coreCount, maxUnusedFactor*reachedRate) * (1 + controllerGain*headroom)
	floorRate := max(p.rates.minRate+headroom*(p.rates.initialRate-p.rates.minRate), p.rates.minRate)
	p.setRate(now, min(max(nextRate, floorRate), p.rates.maxRate))
	p.sampledAt, p.turnCount = now, 0
}

func (p *pacer) setRate(now time.Time, ratePerCore float64) {
	limit := ratePerCore * p.coreCount
	p.limiter.SetLimitAt(now, rate.Limit(limit))
	p.limiter.SetBurstAt(now, 1+int(limit*p.rates.burstDuration.Seconds()))
}
