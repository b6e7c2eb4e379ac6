package chain

import (
	"time"

	"github.com/nalora/nalora/internal/ledger"
)

const (
	// One job re-executes about replayJobCost transactions. A block counts as replayBlockCost more.
	replayJobCost   = 1 << 14
	replayBlockCost = 64
	// replayCheckpointCost is the work after which the progress is saved.
	replayCheckpointCost = 1 << 22
)

// replayer re-executes backfilled blocks on a second state for Config.OnBackfill.
type replayer struct {
	task
	// While a job runs, it owns the next group.
	state       *ledger.State
	unsavedCost int
}

func (c *Chain) startReplay(now time.Time) {
	stored, r := c.manifest.Load(), &c.replayer
	if c.config.OnBackfill == nil || !r.isIdle(now) {
		return
	}
	if r.state != nil && (stored.replayEnd == 0 || r.state.Committed().Header.Height < stored.replayBase.header.Height) {
		r.state, r.unsavedCost = nil, 0 // Its range is finished, or has expired.
	}
	if stored.replayEnd == 0 || (r.state != nil && !stored.hasBlock(r.state.Committed().Header.Height+1)) {
		return
	}
	id, base := c.reserveID(), stored.replayBase
	c.runTask(&r.task, "re-execute backfilled blocks", func() (err error) {
		if err := c.replayBlocks(stored); err != nil || r.unsavedCost < replayCheckpointCost {
			return err
		}
		base, err = (&checkpointJob{chain: c, id: id, snapshot: r.state.Snapshot()}).writeAll()
		return err
	}, func(err error) {
		c.releaseID(id)
		switch {
		case err != nil:
		case r.state.Committed().Header.Height+1 >= c.manifest.Load().replayEnd:
			c.updateManifest(true, func(next *manifest) { next.replayBase, next.replayEnd = checkpoint{}, 0 })
		case base.id == id:
			r.unsavedCost = 0
			c.updateManifest(true, func(next *manifest) { next.replayBase = base })
		}
	})
}

func (c *Chain) replayBlocks(stored *manifest) (err error) {
	r := &c.replayer
	if r.state == nil {
		if r.state, err = c.loadCheckpoint(stored.replayBase); err != nil {
			return c.checkRead(err)
		}
	}
	maxCost := r.unsavedCost + replayJobCost
	firstHeight := r.state.Committed().Header.Height + 1
	for height := firstHeight; height < stored.replayEnd && stored.hasBlock(height) && r.unsavedCost < maxCost; height++ {
		block, err := c.ReadBlock(height)
		if err != nil {
			return err
		}
		result, err := r.state.ReplayStored(block)
		if err != nil {
			return err
		}
		if err := c.config.OnBackfill(result); err != nil {
			r.state.Rollback()
			return err
		}
		r.state.Commit()
		r.unsavedCost += replayBlockCost + len(result.Receipts)
	}
	return nil
}
