package consensus

import (
	"time"

	"github.com/nalora/nalora/internal/core/peer"
)

// A member decides by its own measurements whether it is short of CPU time, so no leader can make it drop its background work.

const (
	// overrunViewCount finalized views, and at least paceWindow, after its last overrun, a member tries to execute again.
	overrunViewCount = 16
	// maxLeaderOverruns is the number of consecutive overruns after which a member does not lead.
	maxLeaderOverruns = 4
)

// overrunState describes the work that has exceeded processingAllowance since the last block that did not.
type overrunState struct {
	count          int // Of executions.
	at             time.Time
	remainingViews int
	isMeasured     bool // False if the process has only been paused, which says nothing about its speed.
}

// ReportOverrun tells the engine that a signature check has taken too long.
func (e *Engine) ReportOverrun(now time.Time) {
	e.recordBacklog(now)
	e.overrun.isMeasured = true
}

// recordBacklog also runs after a long pause, when the process's input holds what it lacks.
func (e *Engine) recordBacklog(now time.Time) {
	if !e.isShortOfCPU() {
		e.overrun.isMeasured = false
	}
	e.overrun.at, e.overrun.remainingViews = now, overrunViewCount
}

// isKnownToBeSlow is what this validator tells the others.
func (e *Engine) isKnownToBeSlow() bool {
	return e.epoch.isExecutionLagging || (e.overrun.isMeasured && e.isShortOfCPU())
}

// isShortOfCPU reports whether this validator cannot verify and execute in time.
func (e *Engine) isShortOfCPU() bool {
	return e.epoch.isExecutionLagging || e.overrun.remainingViews > 0 || e.tickedAt.Sub(e.overrun.at) < paceWindow
}

// IsMemberShortOfCPU reports whether the member with id says so of itself.
func (e *Engine) IsMemberShortOfCPU(id peer.ID) bool {
	index, isMember := e.epoch.memberIndexes[id]
	return isMember && e.epoch.members[index].status.IsShortOfCPU
}

// isTooSlowToLead is stricter than isShortOfCPU, because one slow block must not end a term.
func (e *Engine) isTooSlowToLead() bool {
	return e.epoch.isExecutionLagging || (e.isShortOfCPU() && e.overrun.count >= maxLeaderOverruns)
}

// finishExecutions ends the executions of the previous Tick, and compares their time with processingAllowance.
func (e *Engine) finishExecutions(now time.Time) {
	var verificationTime, executionTime time.Duration
	var size float64
	for index := len(e.pace.blocks) - 1; index >= 0 && e.pace.blocks[index].finishedAt.IsZero(); index-- {
		block := &e.pace.blocks[index]
		block.finishedAt, executionTime = now, now.Sub(block.startedAt)
		if block.RelativeCost > 0 { // The others are empty, or early executions.
			verificationTime, size = verificationTime+block.VerificationTime, size+max(1, block.RelativeCost)
		}
	}
	switch {
	case size == 0:
	case (verificationTime + executionTime).Seconds() > size*processingAllowance.Seconds():
		e.overrun.count++
		e.ReportOverrun(now)
	default:
		e.overrun = overrunState{}
	}
}
