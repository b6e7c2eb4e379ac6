package chain

import (
	"errors"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/checkpoint"
	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/storage/store"
)

const (
	// One job re-executes about replayJobCost transactions. A block counts as replayBlockCost more.
	replayJobCost   = 1 << 14
	replayBlockCost = 64
	// replayCheckpointCost is the work after which the progress is saved.
	replayCheckpointCost = 1 << 22
	// About one of replayBaseSpacing checkpoints stays as a replay base.
	replayBaseSpacing = 64
)

// replay is the blocks above base and below end, which are still owed to Config.OnBackfill. Its end identifies it.
type replay struct {
	base checkpoint.Checkpoint
	end  uint64
}

// replayer re-executes stored blocks on a second state for Config.OnBackfill, one replay at a time.
type replayer struct {
	task
	active      replay            // The replay to which state belongs.
	nextHeights map[uint64]uint64 // The height at which each replay has stopped, by its end.
	// While a job runs, it owns the next group.
	state       *checkpoint.SecondState
	unsavedCost int
}

func (r *replayer) closeState() {
	r.state.Close()
	r.state, r.unsavedCost = nil, 0
}

func (r *replayer) getNextHeight(owed *replay) uint64 {
	return max(owed.base.Header.Height+1, r.nextHeights[owed.end])
}

// setReplay adds owed, or replaces the replay with its end.
func (m *manifest) setReplay(owed replay) {
	m.removeReplay(owed.end)
	m.replays = append(m.replays, owed)
}

func (m *manifest) removeReplay(end uint64) {
	m.replays = slices.DeleteFunc(m.replays, func(other replay) bool { return other.end == end })
}

// RequestReplay makes Config.OnBackfill receive the finalized blocks of heights again, unless the first is already
// owed to it. Execution starts at the newest state below them, which may be the genesis.
func (c *Chain) RequestReplay(heights store.Range) {
	if c.replayer.isRunning || slices.ContainsFunc(c.manifest.Load().replays, func(owed replay) bool {
		return c.replayer.getNextHeight(&owed) <= heights.Begin && heights.Begin < owed.end
	}) {
		return
	}
	c.restartReplay(replay{base: c.findReplayBase(heights.Begin), end: heights.End})
}

// keepReplayBase keeps the checkpoint of point if the chain has passed a multiple of replayBaseSpacing intervals since the last one.
func (c *Chain) keepReplayBase(next *manifest, point *restartPoint) {
	limits, previous := &c.config.Limits, &c.maintenance.lastSnapshot
	blockSpacing, byteSpacing := replayBaseSpacing*limits.CheckpointBlocks, replayBaseSpacing*max(limits.CheckpointBytes, point.Bytes)
	if c.config.OnBackfill != nil && (point.Header.Height/blockSpacing > previous.height/blockSpacing ||
		point.replayPosition/byteSpacing > previous.replayPosition/byteSpacing) {
		next.replayBases = append(next.replayBases, point.Checkpoint)
	}
}

// findReplayBase returns the newest checkpoint below height whose successor retention has not deleted, or else the genesis.
func (c *Chain) findReplayBase(height uint64) (found checkpoint.Checkpoint) {
	stored := c.manifest.Load()
	recent := []checkpoint.Checkpoint{c.saved[fallbackManifest].Load().restart.Checkpoint, stored.restart.Checkpoint}
	for _, base := range slices.Concat(stored.replayBases, recent) {
		if baseHeight := base.Header.Height; found.Header.Height < baseHeight && baseHeight < height && baseHeight+1 >= stored.FirstHeight {
			found = base
		}
	}
	return found
}

// restartReplay begins owed at its base. If that is the genesis, the backfill fetches the blocks that retention has deleted.
func (c *Chain) restartReplay(owed replay) {
	c.config.Logger.Info("re-executing blocks", "first_height", owed.base.Header.Height+1, "last_height", owed.end-1)
	delete(c.replayer.nextHeights, owed.end)
	c.updateManifest(true, func(next *manifest) {
		next.setReplay(owed)
		if owed.base.ID != 0 || next.FirstHeight == 1 || c.config.Archive != nil {
			return
		}
		first, deleted := next.FirstHeight, blockstore.Gap{NextHash: next.FirstHeight, NextBlock: 1, End: next.FirstHeight}
		next.Gaps = slices.DeleteFunc(next.Gaps, func(gap blockstore.Gap) bool {
			if gap.End <= first { // It lacks only hashes.
				deleted.NextHash = min(deleted.NextHash, gap.NextHash)
			}
			return gap.End <= first
		})
		next.Gaps, next.FirstHeight, next.backfillEnd = slices.Insert(next.Gaps, 0, deleted), 1, max(next.backfillEnd, first)
		clear(c.maintenance.reclaimedHeights)
	})
	if c.replayer.active.end == owed.end {
		c.replayer.active = replay{}
	}
}

// canReplay reports whether the block at height is stored and not known to be damaged, or should come from the archive.
func (c *Chain) canReplay(stored *manifest, height uint64) bool {
	if !stored.HasBlock(height) {
		return c.config.Archive != nil && c.config.Archive.IsReplayNeeded()
	}
	return !c.damage.IsDamaged(damage.KindBlock + damage.RecordID(height))
}

// selectReplay continues the active replay, unless that waits for a block and another can advance.
func (c *Chain) selectReplay(stored *manifest) (isFound bool) {
	r := &c.replayer
	isReady := func(owed replay) bool { return c.canReplay(stored, r.getNextHeight(&owed)) }
	if !slices.Contains(stored.replays, r.active) {
		r.closeState() // It is finished, has expired or has restarted.
	} else if isReady(r.active) {
		return true
	}
	index := slices.IndexFunc(stored.replays, isReady)
	if index >= 0 {
		r.active = stored.replays[index]
		r.closeState()
	}
	return index >= 0
}

func (c *Chain) startReplay(now time.Time) {
	stored, r := c.manifest.Load(), &c.replayer
	if c.config.OnBackfill == nil || !r.isIdle(now) || !c.selectReplay(stored) {
		return
	}
	id, owed := c.reserveID(), r.active
	c.runTask(&r.task, "re-execute stored blocks", func() error {
		err := ledger.CatchUnreadableState(func() (err error) {
			if err := c.replayBlocks(stored, owed); err != nil || r.unsavedCost < replayCheckpointCost {
				return err
			}
			owed.base, err = (&checkpoint.Job{Store: c.checkpoints, ID: id, Encoder: r.state.EncodeCheckpoint()}).WriteAll()
			return err
		})
		if errors.Is(err, ledger.ErrUnreadableState) {
			r.closeState()
		}
		return err
	}, func(err error) {
		c.releaseID(id)
		if r.state != nil {
			r.nextHeights[owed.end] = r.state.Committed().Header.Height + 1
		}
		switch {
		case !slices.Contains(c.manifest.Load().replays, r.active):
		case r.state == nil && errors.Is(err, store.ErrDamaged):
			c.restartReplay(replay{base: c.findReplayBase(owed.base.Header.Height), end: owed.end})
		case err != nil:
		case r.nextHeights[owed.end] >= owed.end:
			delete(r.nextHeights, owed.end)
			c.updateManifest(true, func(next *manifest) { next.removeReplay(owed.end) })
		case owed.base.ID == id:
			r.active, r.unsavedCost = owed, 0
			c.updateManifest(true, func(next *manifest) { next.setReplay(owed) })
		}
	})
}

func (c *Chain) replayBlocks(stored *manifest, owed replay) (err error) {
	r := &c.replayer
	if r.state == nil {
		if r.state, err = c.checkpoints.LoadSecondState(owed.base); err != nil {
			return err
		}
	}
	maxCost := r.unsavedCost + replayJobCost
	firstHeight := r.state.Committed().Header.Height + 1
	for height := firstHeight; height < owed.end && c.canReplay(stored, height) && r.unsavedCost < maxCost; height++ {
		block, err := c.ReadAnyBlock(height)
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
		if err := r.state.LimitMemory(); err != nil {
			r.closeState()
			return err
		}
		r.unsavedCost += replayBlockCost + len(result.Receipts)
	}
	return nil
}
