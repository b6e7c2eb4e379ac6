package chain

import (
	"errors"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/protocol"
)

// maxSplitGaps is the number of gaps from which BackfillPastHole splits none.
const maxSplitGaps = 1024

// IsHistoryComplete reports whether no gap remains and Config.OnBackfill has received every skipped
// block. It is safe off the loop.
func (c *Chain) IsHistoryComplete() bool {
	stored := c.manifest.Load()
	return len(stored.Gaps) == 0 && len(stored.replays) == 0
}

// BackfillHashes verifies and stores the result of ReadHashRun(gap.NextHash, gap.End) off the loop,
// and then calls done.
func (c *Chain) BackfillHashes(gap blockstore.Gap, run *blockstore.HashRun, done func(now time.Time, err error)) {
	c.startJob(func() error { return c.store.StoreHashes(gap, run) }, func(now time.Time, err error) {
		if err == nil {
			c.advanceGap(blockstore.Gap{NextHash: gap.NextHash + uint64(len(run.Hashes)), End: gap.End}, 0)
		}
		done(now, err)
	})
}

// HasBackfillRoom reports whether Config.Budget has room for runs of byteCount.
func (c *Chain) HasBackfillRoom(byteCount uint64) bool { return c.config.Budget.HasRoom(byteCount) }

// BackfillBlocks verifies and stores consecutive runs that start at gap.NextBlock off the loop, and then calls
// done. With a retention, they may start later if the first block has expired. There must be at least one.
func (c *Chain) BackfillBlocks(gap blockstore.Gap, runs []blockstore.Run, done func(now time.Time, err error)) {
	c.backfillBlocks(gap, runs, false, done)
}

// BackfillPastHole is BackfillBlocks for runs that may start at any height of gap. The heights below them become a gap of their own.
func (c *Chain) BackfillPastHole(gap blockstore.Gap, runs []blockstore.Run, done func(now time.Time, err error)) {
	c.backfillBlocks(gap, runs, len(c.ListGaps()) < maxSplitGaps, done)
}

func (c *Chain) backfillBlocks(gap blockstore.Gap, runs []blockstore.Run, maySplit bool, done func(now time.Time, err error)) {
	var firstHeight, end uint64
	stored := gap
	c.startJob(func() (err error) {
		firstHeight, end, err = c.store.StoreRuns(gap, runs, c.maySkipTo)
		late, isLate := errors.AsType[*blockstore.LateRunError](err)
		if isLate && maySplit && gap.NextBlock < late.Height && late.Height < gap.End {
			stored.NextBlock = late.Height
			firstHeight, end, err = c.store.StoreRuns(stored, runs, c.maySkipTo)
		}
		return err
	}, func(now time.Time, err error) {
		if firstHeight == stored.NextBlock {
			firstHeight = 0
		}
		if err == nil && stored != gap {
			c.splitGap(gap.End, stored.NextBlock)
		}
		if err == nil {
			c.advanceGap(blockstore.Gap{NextBlock: end, End: gap.End}, firstHeight)
		}
		done(now, err)
	})
}

// maySkipTo reports whether the backfill needs no block below header.
func (c *Chain) maySkipTo(header *protocol.Header) bool {
	return c.config.OnBackfill == nil && c.isExpired(header, &c.GetCommitted().Header)
}

// splitGap divides the gap with end at height, if that is within its missing blocks.
func (c *Chain) splitGap(end, height uint64) {
	c.updateManifest(true, func(next *manifest) {
		index := slices.IndexFunc(next.Gaps, func(gap blockstore.Gap) bool { return gap.End == end && gap.NextBlock < height })
		if index >= 0 {
			upper := &next.Gaps[index]
			lower := blockstore.Gap{NextHash: min(upper.NextHash, height), NextBlock: upper.NextBlock, End: height}
			upper.NextHash, upper.NextBlock = max(upper.NextHash, height), height
			next.Gaps = slices.Insert(next.Gaps, index, lower)
		}
	})
}

// advanceGap records progress in the gap with the same End. It gives up the blocks below firstHeight.
func (c *Chain) advanceGap(progress blockstore.Gap, firstHeight uint64) {
	c.updateManifest(progress.NextBlock >= progress.End || progress.NextHash >= progress.End, func(next *manifest) {
		for index := range next.Gaps {
			if gap := &next.Gaps[index]; gap.End == progress.End {
				gap.NextHash = max(gap.NextHash, progress.NextHash)
				gap.NextBlock = max(gap.NextBlock, progress.NextBlock)
			}
		}
		c.applyRetention(next, retentionBoundary{height: firstHeight})
	})
}
