package consensus

import (
	"time"

	"github.com/nalora/nalora/internal/core/peer"
)

// A member decides by its own measurements whether it is short of CPU time, so no leader can make it drop its background work.

const (
	// overrunTime applies to the smallest block limit. On one core, the measured times of its checks and its execution overlap.
	overrunTime = 2 * processingAllowance
	// overrunViewCount finalized views, and at least paceWindow, after its last overrun, a member tries to execute again.
	overrunViewCount = 16
	// maxLeaderOverruns is the number of consecutive overruns after which a leader gives up its term.
	maxLeaderOverruns = 4
)

// overrunState describes the work that has taken too long since the last block that did not.
type overrunState struct {
	count          int // Of executions.
	at             time.Time
	remainingViews int
	slowView uint64
}

// ReportOverrun tells the engine that a signature check or a Tick has taken too long.
func (e *Engine) ReportOverrun(now time.Time) {
	e.overrun.at, e.overrun.remainingViews = now, overrunViewCount
}

// isOverrunRecent ends by itself in a stall, so faulty leaders cannot prolong it.
func (e *Engine) isOverrunRecent() bool {
	return e.epoch.isExecutionLagging || e.tickedAt.Sub(e.overrun.at) < paceWindow
}

// isBehindInput is what this validator tells the others, whatever they say of themselves.
func (e *Engine) isBehindInput() bool { return e.isOverrunRecent() || e.overrun.remainingViews > 0 }

// isShortOfCPU reports whether this validator leaves the verification and the execution to faster members. If those are no majority,
// the whole shard is overloaded, and that would only keep it from working ahead. One whose execution lags can execute no proposal anyway.
func (e *Engine) isShortOfCPU() bool {
	return e.epoch.isExecutionLagging || (e.isBehindInput() && e.hasFastMajority())
}

// hasFastMajority reports whether the other active members that are not short of CPU time hold over half of the stake.
func (e *Engine) hasFastMajority() bool {
	epoch := e.epoch
	return epoch.isMajority(epoch.sumStake(func(index int) bool {
		return index != epoch.selfIndex && !epoch.members[index].status.IsShortOfCPU && e.isActive(e.tickedAt, index)
	}))
}

// IsMemberShortOfCPU reports whether the member with id says so of itself.
func (e *Engine) IsMemberShortOfCPU(id peer.ID) bool {
	index, isMember := e.epoch.memberIndexes[id]
	return isMember && e.epoch.members[index].status.IsShortOfCPU
}

// isTooSlowToLead lets an established leader have a few slow blocks.
func (e *Engine) isTooSlowToLead() bool {
	epoch := e.epoch
	isEstablished := epoch.getLeaderIndex(epoch.view) == epoch.selfIndex && !epoch.establishedAt.Before(epoch.termEnteredAt)
	return e.isOverrunRecent() && e.isShortOfCPU() && (!isEstablished || epoch.isExecutionLagging || e.overrun.count >= maxLeaderOverruns)
}

// finishExecutions ends the executions of the previous Tick, and reports an overrun if they took too long.
func (e *Engine) finishExecutions(now time.Time) {
	var verificationTime, executionTime time.Duration
	var size float64
	for index := len(e.pace.blocks) - 1; index >= 0 && e.pace.blocks[index].finishedAt.IsZero(); index-- {
		block := &e.pace.blocks[index]
		block.finishedAt, executionTime = now, now.Sub(block.startedAt)
		if block.RelativeCost > 0 { // The others are empty.
			verificationTime, size = verificationTime+block.VerificationTime, size+max(1, block.RelativeCost)
		}
	}
	switch {
	case size == 0:
	case (verificationTime + executionTime).Seconds() > size*overrunTime.Seconds():
		e.overrun.count++
		e.ReportOverrun(now)
	default:
		e.overrun = overrunState{}
		if peer.Has("O") && (verificationTime+executionTime).Seconds() > size*processingAllowance.Seconds()/2 {
			e.overrun.slowView = e.epoch.view
		}
	}
}
