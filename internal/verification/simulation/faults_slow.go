package simulation

import (
	"time"

	"github.com/nalora/nalora/protocol"
)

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
}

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
			s.logEvent("fault on shard %d: %s is slow for %s: %+v", s.id, h, duration, h.slow)
		}
	}
}

// hasFastMajority reports whether the members that have been healthy and fast since that time hold over half of the stake. The
// liveness promise covers slow members only beside those.
func (s *shard) hasFastMajority(committee *protocol.Committee, since time.Duration) bool {
	isFast := func(index int) bool {
		h := s.hostsByID[committee.Directory.NodeKeys[index]][0]
		return h.isHealthy() && max(h.healthySince, h.slow.recoveredAt) <= since
	}
	var stake uint64
	for index, member := range committee.Document.Members {
		if isFast(index) {
			stake += member.Stake
		}
	}
	return stake > committee.Document.SumStake()/2
}

// computeExecutor is the peer.Executor of a process for CPU-bound work.
type computeExecutor struct{ process *process }

func (e computeExecutor) Go(work func(), done func(now time.Time)) {
	p := e.process
	switch s, slow := p.host.shard, &p.host.slow; {
	case p.core != nil:
		p.core.runJob(threadCompute, work, done)
	case s.Now() < slow.until:
		s.RunAt(min(s.Now()+slow.verificationDelay, slow.until), func() { p.Go(work, done) })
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
		s.RunAfter(slow.executionDelay/2, func() { p.Go(work, done) }) // A step has two jobs.
	default:
		p.Go(work, done)
	}
}
