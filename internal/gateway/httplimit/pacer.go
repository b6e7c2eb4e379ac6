package httplimit

import (
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	// Connections are accepted at maxAcceptRate per second and core while the process uses less than
	// acceptCPUShare of its cores, and otherwise at minAcceptRate. What a connection costs depends on the
	// certificate and the processor, so no fixed rate could bound it.
	maxAcceptRate  = 1000
	minAcceptRate  = 100
	acceptCPUShare = 0.5
	acceptBurst    = 4 // Per core.
	// creditWindow is the time over which the use of CPU is averaged.
	creditWindow = 20 * time.Millisecond
)

// acceptPacer spaces new connections so that they use only the CPU time that other work leaves.
type acceptPacer struct {
	coreCount int
	limiter   *rate.Limiter
	sampledAt time.Time
	cpuTime   time.Duration // Of the process, at sampledAt.
	credit    time.Duration // The CPU time by which the process is below its share.
}

func newAcceptPacer(coreCount int) acceptPacer {
	return acceptPacer{coreCount: coreCount, limiter: rate.NewLimiter(rate.Limit(maxAcceptRate*coreCount), acceptBurst*coreCount)}
}

// reserveAccept returns how long the next connection must wait, given the process's total cpuTime at now.
func (p *acceptPacer) reserveAccept(now time.Time, cpuTime time.Duration) time.Duration {
	computeShare := func(elapsed time.Duration) time.Duration {
		return time.Duration(float64(elapsed) * acceptCPUShare * float64(p.coreCount))
	}
	if !p.sampledAt.IsZero() {
		p.credit += computeShare(now.Sub(p.sampledAt)) - (cpuTime - p.cpuTime)
	}
	maxCredit := computeShare(creditWindow)
	p.credit, p.sampledAt, p.cpuTime = min(max(p.credit, -maxCredit), maxCredit), now, cpuTime
	acceptRate := maxAcceptRate
	if p.credit < 0 {
		acceptRate = minAcceptRate
	}
	p.limiter.SetLimitAt(now, rate.Limit(acceptRate*p.coreCount))
	return p.limiter.ReserveN(now, 1).DelayFrom(now)
}

func measureProcessCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
