package simulation

import "time"

const (
	// One seed in slowRunInterval has slow members.
	slowRunInterval = 4
	// A slow member needs up to maxSlowVerification for a signature check of its pool, and maxSlowExecution for a step of stored blocks.
	maxSlowVerification = 5 * time.Second
	maxSlowExecution    = 400 * time.Millisecond
)

// slowState describes a host that lacks the CPU time to verify and execute. It stays healthy, so the liveness checks count on its votes.
type slowState struct {
	until                             time.Duration
	verificationDelay, executionDelay time.Duration
	// recoveredAt is when its last slow job has ended.
	recoveredAt time.Duration
	// busyIntervals holds the times at which it had an unfinished slow job. They are disjoint and ascending.
	busyIntervals []interval
}

type interval struct{ start, end time.Duration }

// injectSlowMembers makes a random set of validators slow.
func (s *shard) injectSlowMembers() {
	duration := s.limitDuration(drawDuration(s.random, time.Second, 10*time.Second))
	s.countEvent("fault slow_members")
	for _, h := range s.drawValidators() {
		if s.Now() >= h.slow.recoveredAt {
			h.slow.until = s.Now() + duration
			h.slow.verificationDelay = drawDuration(s.random, 100*time.Millisecond, maxSlowVerification)
			h.slow.executionDelay = drawDuration(s.random, 10*time.Millisecond, maxSlowExecution)
			h.slow.recoveredAt = h.slow.until + maxSlowExecution
			s.logEvent("fault on shard %d: %s is slow for %s, with verificationDelay=%s and executionDelay=%s",
				s.id, h, duration, h.slow.verificationDelay, h.slow.executionDelay)
		}
	}
}

// delayJob runs the job after delay, which is time that the host needs to catch up.
func (p *process) delayJob(delay time.Duration, work func(), done func(now time.Time)) {
	s, slow := p.host.shard, &p.host.slow
	if last := len(slow.busyIntervals) - 1; last >= 0 && slow.busyIntervals[last].end >= s.Now() {
		slow.busyIntervals[last].end = max(slow.busyIntervals[last].end, s.Now()+delay)
	} else {
		slow.busyIntervals = append(slow.busyIntervals, interval{s.Now(), s.Now() + delay})
	}
	s.RunAfter(delay, func() { p.Go(work, done) })
}

// computeExecutor is the peer.Executor of a process for CPU-bound work.
type computeExecutor struct{ process *process }

func (e computeExecutor) Go(work func(), done func(now time.Time)) {
	p := e.process
	switch s, slow := p.host.shard, &p.host.slow; {
	case p.core != nil:
		p.core.runJob(threadCompute, work, done)
	case s.Now() < slow.until:
		p.delayJob(min(slow.verificationDelay, slow.until-s.Now()), work, done)
	default:
		p.Go(work, done)
	}
}

// lowPriorityExecutor is the chain.Config.LowPriority of a process.
type lowPriorityExecutor struct{ process *process }

func (e lowPriorityExecutor) Go(work func(), done func(now time.Time)) {
	p := e.process
	switch s, slow := p.host.shard, &p.host.slow; {
	case p.core != nil:
		p.core.runJob(threadLowPriority, work, done)
	case s.Now() < slow.until:
		s.countEvent("slow job with a low priority")
		p.delayJob(slow.executionDelay/2, work, done) // A step has two jobs.
	default:
		p.Go(work, done)
	}
}
