package chain

import (
	"errors"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/checkpoint"
	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/core/chain/repair"
	"github.com/nalora/nalora/internal/storage/store"
)

func limitRecords(ids store.Range) store.Range {
	return store.Range{Begin: ids.Begin, End: min(ids.End, ids.Begin+repair.MaxRecords)}
}

// startRecompute repairs damaged records from this node's other data, and leaves the rest to BeginRepair.
func (c *Chain) startRecompute(now time.Time) {
	unexamined := c.damage.GetState().Unexamined
	if len(unexamined) == 0 || !c.maintenance.recompute.isIdle(now) {
		return
	}
	ids := limitRecords(unexamined[0])
	c.damage.UpdateState(func(next *damage.State) { next.Unexamined = next.Unexamined.RemoveRange(ids.Begin, ids.End) })
	isDamagedBase := func(base checkpoint.Checkpoint) bool {
		return c.damage.IsDamaged(damage.KindCheckpoint + damage.RecordID(base.ID))
	}
	if slices.ContainsFunc(c.manifest.Load().replayBases, isDamagedBase) { // A replay can start from the previous base.
		c.updateManifest(true, func(next *manifest) { next.replayBases = slices.DeleteFunc(next.replayBases, isDamagedBase) })
	}
	if end := damage.RecordID(ids.End); end > damage.KindBlock {
		c.extendBackfill(end.GetIndex(), true)
	}
	c.runTask(&c.maintenance.recompute, "repair stored data", func() error {
		archive := c.config.Archive
		return c.repairRecords(ids, func(id damage.RecordID) error {
			if id.GetKind() == damage.KindManifest {
				return c.rewriteManifest(id.GetIndex())
			}
			err := c.repairer.RecomputeRecord(id) // isSnapshotDue replaces a checkpoint.
			if archive == nil || id.GetKind() != damage.KindBlock || !errors.Is(err, ErrUnavailable) ||
				!c.damage.GetState().Missing.Contains(uint64(id)) {
				return err
			}
			block, readErr := archive.ReadBlock(c, id.GetIndex())
			if readErr != nil {
				archive = nil // The later blocks of this job do not wait for it again.
				return err
			}
			return c.repairer.StoreRecoveredBlock(block)
		})
	}, func(err error) {
		c.damage.UpdateState(func(next *damage.State) {
			if err != nil {
				next.Unexamined = next.AddDamaged(next.Unexamined, ids)
			} else if damage.RecordID(ids.Begin) >= damage.KindHistoryNode {
				next.Unfetched = next.AddDamaged(next.Unfetched, ids).RemoveSet(next.Missing)
			}
		})
	})
}

// repairRecords calls repair for each damaged record of ids, and makes the results durable. repair returns
// ErrUnavailable if it lacks data. A record counts as repaired once it can be read, or is no longer needed.
func (c *Chain) repairRecords(ids store.Range, repair func(damage.RecordID) error) (err error) {
	var repaired store.RangeSet
	for id := damage.RecordID(ids.Begin); id < damage.RecordID(ids.End) && err == nil; id++ {
		if !c.damage.IsDamaged(id) {
			continue
		}
		if _, err = c.verifyRecord(id); errors.Is(err, store.ErrDamaged) {
			if err = repair(id); err == nil {
				_, err = c.verifyRecord(id)
			}
		} else if errors.Is(err, ErrUnavailable) {
			err = nil
		}
		if err == nil {
			repaired = repaired.AddRange(uint64(id), uint64(id)+1)
		} else if errors.Is(err, ErrUnavailable) {
			err = nil
		}
	}
	if len(repaired) == 0 {
		return err
	}
	if err := c.store.SyncAll(); err != nil {
		return err
	}
	c.damage.MarkRepaired(repaired)
	c.config.Logger.Info("repaired stored data",
		"first_record", damage.RecordID(repaired[0].Begin).String(), "count", repaired.CountMembers())
	return err
}

// rewriteManifest replaces the directory of a manifest, which may have lost the file that its log has open.
func (c *Chain) rewriteManifest(index uint64) error {
	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
	path := c.store.GetPath(manifestNames[index])
	_, err := store.SetAside(c.config.FS, path)
	if err := errors.Join(err, c.manifestLogs[index].Abandon()); err != nil {
		return err
	}
	log, _, err := store.OpenLog(c.config.FS, path)
	if err != nil {
		return err
	}
	c.manifestLogs[index] = log
	return c.writeManifest(index, c.saved[index].Load())
}

// extendBackfill keeps retention from deleting the blocks below endHeight with the backfill log.
func (c *Chain) extendBackfill(endHeight uint64, shouldSave bool) {
	if endHeight > c.manifest.Load().backfillEnd {
		c.updateManifest(shouldSave, func(next *manifest) { next.backfillEnd = endHeight })
	}
}

// startReclaim skips the blocks at the start of a gap that this node still stores: those that followed a lost block
// when a snapshot overtook them, and those of a backfill whose progress was not saved.
func (c *Chain) startReclaim(now time.Time) {
	m := &c.maintenance
	if !m.reclaim.isIdle(now) {
		return
	}
	for _, gap := range c.ListGaps() {
		if gap.NextHash < gap.End || m.reclaimedHeights[gap.End] == gap.NextBlock {
			continue
		}
		height := gap.NextBlock
		c.runTask(&m.reclaim, "search the stored blocks", func() error {
			for height < min(gap.End, gap.NextBlock+repair.MaxRecords) && c.repairer.IsBlockIntact(height) {
				height++
			}
			return nil
		}, func(error) {
			if m.reclaimedHeights[gap.End] = gap.NextBlock; height > gap.NextBlock {
				c.advanceGap(blockstore.Gap{NextBlock: height, End: gap.End}, 0)
			}
		})
		return
	}
}
