package chain

import (
	"cmp"
	"fmt"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// A slow machine needs hundreds of milliseconds for a block, during which the event loop must store newer ones and vote. So while it
// does that, a job with a low priority executes the deferred blocks. The job has exclusive access to the accounts: the loop reads only
// the state's versions, and postpones the callbacks of other jobs and all maintenance that needs the accounts.

// offLoopReplay is the state of that job.
type offLoopReplay struct {
	yieldedAt time.Time
	isRunning bool
	callbacks []func(now time.Time) // Each task has at most one job, which bounds them.
}

// YieldExecution declares that the caller stores new blocks, for which a slow machine must leave it most of the time.
func (c *Chain) YieldExecution(now time.Time) { c.offLoop.yieldedAt = now }

func (c *Chain) isYielding(now time.Time) bool { return now.Sub(c.offLoop.yieldedAt) < busyInterval }

func (c *Chain) selectExecutor(now time.Time) peer.Executor {
	if c.isYielding(now) {
		return cmp.Or(c.config.LowPriority, c.config.Executor)
	}
	return c.config.Executor
}

// replayOffLoop executes the blocks of step that are not executed yet, commits them all, and calls finishDeferredStep.
func (c *Chain) replayOffLoop(now time.Time, step *protocol.CertifiedHeader) {
	path, err := c.findPath(step.Certificate.Vote.HeaderHash)
	if err != nil || len(path) == 0 || c.isExecuted(path[len(path)-1]) {
		c.finishDeferredStep(now, step, c.finalizeNow(now, &step.Certificate))
		return
	}
	blocks, err := c.loadBlocks(c.rollBackToPath(path))
	if err != nil {
		c.finishDeferredStep(now, step, err)
		return
	}
	var run []*ledger.Result
	detached := c.state.Detach()
	c.offLoop.isRunning = true
	c.selectExecutor(now).Go(func() {
		err = c.runGuarded(func() (err error) {
			run, err = detached.ReplayRun(blocks)
			return err
		})
	}, func(now time.Time) {
		if c.isClosed.Load() {
			return
		}
		callbacks := c.offLoop.callbacks
		c.offLoop.isRunning, c.offLoop.callbacks = false, nil
		if c.state.Attach(detached); err == nil {
			err = c.commitRun(now, run, step)
		}
		for _, callback := range callbacks {
			callback(now)
		}
		c.finishDeferredStep(now, step, err)
	})
}

// commitRun commits the result of ledger.State.ReplayRun, which must be committed or rolled back as a whole.
func (c *Chain) commitRun(now time.Time, run []*ledger.Result, step *protocol.CertifiedHeader) error {
	previousLength := len(c.speculative)
	c.speculative = append(c.speculative, run...)
	err := c.finalizeNow(now, &step.Certificate)
	if c.state.Committed().Hash == step.Certificate.Vote.HeaderHash {
		return nil
	}
	c.rollBackToLength(previousLength)
	return cmp.Or(err, fmt.Errorf("%w: the finalization at height %d is obsolete", ErrConflict, step.Header.Height))
}
