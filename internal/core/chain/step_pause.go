package chain

import (
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/pacing"
)

// A low priority does not keep the execution from delaying votes: both share the collector, and a CPU quota has no priorities. So while
// a loaded shard waits for the votes of a slow machine, the steps of its deferred execution get an eighth of the time.

const (
	// A step shows a slow machine if it takes over slowStepTime, and over slowTransferTime for each transaction and credit. A whole core
	// needs about a tenth of the latter.
	slowStepTime, slowTransferTime = 2 * pacing.StepInterval, 25 * time.Microsecond
	maxStepPause                   = 4 * time.Second
	// maxPausedBlocks ends the pauses long before MaxStoredBlocks would make the shard wait for them.
	maxPausedBlocks = MaxStoredBlocks / 4
)

// stepPause is the state of those pauses.
type stepPause struct {
	neededAt, startedAt, endsAt time.Time
	transferCount               int // Of the running step.
}

// ReportNeededVote declares that a loaded shard waits for this validator's vote for a block that it has only stored.
func (c *Chain) ReportNeededVote(now time.Time) { c.deferred.pause.neededAt = now }

// recordStepBlocks runs once the blocks of the step that began at startedAt have been read.
func (p *stepPause) recordStepBlocks(startedAt time.Time, path []*pendingBlock) {
	p.startedAt, p.transferCount = startedAt, 0
	for _, pending := range path {
		if block := pending.block; block != nil {
			p.transferCount += len(block.Body.Transactions) + ledger.CountCredits(&block.Body)
		}
	}
}

func (p *stepPause) recordStepEnd(now time.Time) {
	if duration := now.Sub(p.startedAt); duration > max(slowStepTime, time.Duration(p.transferCount)*slowTransferTime) {
		p.endsAt = now.Add(min(busyPauseFactor*duration, maxStepPause))
	}
}

func (p *stepPause) isActive(now time.Time, deferredBlockCount uint64) bool {
	return now.Before(p.endsAt) && now.Sub(p.neededAt) < busyInterval && deferredBlockCount < maxPausedBlocks
}
