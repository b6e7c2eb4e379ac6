package chain

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	hashesPerRun = 1 << 14
	// maxSplitGaps is the number of gaps from which BackfillPastHole splits none.
	maxSplitGaps = 1024
)

// Gap is a range of heights that a snapshot skipped. The header hashes from NextHash and the blocks
// from NextBlock are missing, up to End-1. Hashes come first: they are small, wallets need them to
// connect old checkpoints to the tip, and every node keeps them whatever its retention.
type Gap struct {
	NextHash, NextBlock, End uint64
}

// Code implements codec.Value.
func (g *Gap) Code(c *codec.Codec) {
	c.Varint(&g.NextHash)
	c.Varint(&g.NextBlock)
	c.Varint(&g.End)
}

// HashRun holds consecutive header hashes, and the proof of the rest of a history tree.
type HashRun struct {
	Hashes    []protocol.Hash
	Remainder protocol.Proof
}

// Code implements codec.Value.
func (r *HashRun) Code(c *codec.Codec) {
	codec.List(c, &r.Hashes, hashesPerRun, (*protocol.Hash).Code)
	r.Remainder.Code(c)
}

// ListGaps returns the ranges that remain to be backfilled. The caller must not modify them.
func (c *Chain) ListGaps() []Gap { return c.manifest.Load().gaps }

// IsHistoryComplete reports whether no gap remains and Config.OnBackfill has received every skipped
// block. It is safe off the loop.
func (c *Chain) IsHistoryComplete() bool {
	stored := c.manifest.Load()
	return len(stored.gaps) == 0 && len(stored.replays) == 0
}

// ReadHashRun returns header hashes from firstHeight on, proved in the tree of the first treeSize
// hashes. It is safe off the loop.
func (c *Chain) ReadHashRun(firstHeight, treeSize uint64) (*HashRun, error) {
	if firstHeight >= treeSize || treeSize > c.GetCommitted().Header.Height+1 {
		return nil, fmt.Errorf("%w: header hashes from height %d to %d", ErrUnavailable, firstHeight, treeSize)
	}
	run, end, history := new(HashRun), min(firstHeight+hashesPerRun, treeSize), c.getAccumulator(kindHistoryNode)
	var err error
	if run.Hashes, err = history.readNodes(0, firstHeight, end); err == nil {
		run.Remainder, err = history.proveRange(end, treeSize)
	}
	return run, err
}

// BackfillHashes verifies and stores the result of ReadHashRun(gap.NextHash, gap.End) off the loop,
// and then calls done.
func (c *Chain) BackfillHashes(gap Gap, run *HashRun, done func(now time.Time, err error)) {
	c.startJob(func() error { return c.storeHashes(gap, run) }, func(now time.Time, err error) {
		if err == nil {
			c.advanceGap(Gap{NextHash: gap.NextHash + uint64(len(run.Hashes)), End: gap.End}, 0)
		}
		done(now, err)
	})
}

func (c *Chain) storeHashes(gap Gap, run *HashRun) error {
	if expected := min(gap.End-gap.NextHash, hashesPerRun); uint64(len(run.Hashes)) != expected {
		return fmt.Errorf("%w: %d header hashes, expected %d", protocol.ErrInvalidProof, len(run.Hashes), expected)
	}
	prefix, err := c.getAccumulator(kindHistoryNode).readFrontier(gap.NextHash)
	if err != nil {
		return err
	}
	trusted, err := c.getAccumulator(kindHistoryNode).readFrontier(gap.End)
	if err != nil {
		return err
	}
	extended := prefix.Extend(run.Hashes...)
	if err := extended.VerifyPrefix(trusted.ComputeTree(), run.Remainder); err != nil {
		return err
	}
	for _, hash := range run.Hashes {
		c.getAccumulator(kindHistoryNode).appendLeaf(&prefix, hash)
	}
	return c.files.history.Sync()
}

// HasBackfillRoom reports whether Config.Budget has room for runs of byteCount.
func (c *Chain) HasBackfillRoom(byteCount uint64) bool { return c.config.Budget.HasRoom(byteCount) }

// BackfillBlocks verifies and stores consecutive runs that start at gap.NextBlock off the loop, and then calls
// done. With a retention, they may start later if the first block has expired. There must be at least one.
func (c *Chain) BackfillBlocks(gap Gap, runs []Run, done func(now time.Time, err error)) {
	c.backfillBlocks(gap, runs, false, done)
}

// BackfillPastHole is BackfillBlocks for runs that may start at any height of gap. The heights below them become a gap of their own.
func (c *Chain) BackfillPastHole(gap Gap, runs []Run, done func(now time.Time, err error)) {
	c.backfillBlocks(gap, runs, len(c.ListGaps()) < maxSplitGaps, done)
}

func (c *Chain) backfillBlocks(gap Gap, runs []Run, maySplit bool, done func(now time.Time, err error)) {
	var firstHeight, end uint64
	stored := gap
	c.startJob(func() (err error) {
		firstHeight, end, err = c.storeRuns(gap, runs)
		if late, isLate := errors.AsType[*lateRunError](err); isLate && maySplit && gap.NextBlock < late.height && late.height < gap.End {
			stored.NextBlock = late.height
			firstHeight, end, err = c.storeRuns(stored, runs)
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
			c.advanceGap(Gap{NextBlock: end, End: gap.End}, firstHeight)
		}
		done(now, err)
	})
}

// splitGap divides the gap with end at height, if that is within its missing blocks.
func (c *Chain) splitGap(end, height uint64) {
	c.updateManifest(true, func(next *manifest) {
		if index := slices.IndexFunc(next.gaps, func(gap Gap) bool { return gap.End == end && gap.NextBlock < height }); index >= 0 {
			upper := &next.gaps[index]
			lower := Gap{NextHash: min(upper.NextHash, height), NextBlock: upper.NextBlock, End: height}
			upper.NextHash, upper.NextBlock = max(upper.NextHash, height), height
			next.gaps = slices.Insert(next.gaps, index, lower)
		}
	})
}

// lateRunError means that a verified run starts at another height than the expected one.
type lateRunError struct{ height, expectedHeight uint64 }

func (e *lateRunError) Error() string {
	return fmt.Sprintf("%v: the run starts at height %d, expected %d", ErrUnavailable, e.height, e.expectedHeight)
}

func (*lateRunError) Unwrap() error { return ErrUnavailable }

// FindIntactHeight is FindStoredHeight, and also skips the blocks that are known to be damaged.
func (c *Chain) FindIntactHeight(minHeight uint64) uint64 {
	height, damaged := c.FindStoredHeight(minHeight), c.damage.state.Load().damaged
	for damaged.Contains(uint64(kindBlock) + height) {
		height = c.FindStoredHeight(damaged.FindNextRange(uint64(kindBlock)+height).End - uint64(kindBlock))
	}
	return height
}

// storeRuns returns the range of heights that it has made durable.
func (c *Chain) storeRuns(gap Gap, runs []Run) (firstHeight, end uint64, err error) {
	firstHeight, end, err = c.storeBlocks(gap, &runs[0], c.config.OnBackfill == nil)
	for index := 1; err == nil && index < len(runs) && end < gap.End; index++ {
		_, end, err = c.storeBlocks(Gap{NextBlock: end, End: gap.End}, &runs[index], false)
	}
	if err != nil {
		return 0, 0, err
	}
	if err := c.files.backfill.Sync(); err != nil {
		return 0, 0, err
	}
	return firstHeight, end, c.files.heightIndex.Sync()
}

// storeBlocks returns the range of heights that it has written.
func (c *Chain) storeBlocks(gap Gap, run *Run, maySkipExpired bool) (firstHeight, end uint64, err error) {
	committee, err := c.ReadCommittee(run.Last.Certified.Header.Epoch)
	if err != nil {
		return 0, 0, err
	}
	blocks, err := run.Verify(c.network, &committee.Document)
	if err != nil {
		return 0, 0, err
	}
	firstHeight = blocks[0].Header.Height
	maySkip := maySkipExpired && c.isExpired(&blocks[0].Header, &c.GetCommitted().Header)
	if firstHeight < gap.NextBlock || (firstHeight > gap.NextBlock && !maySkip) {
		return 0, 0, &lateRunError{height: firstHeight, expectedHeight: gap.NextBlock}
	}
	if firstHeight >= gap.End { // The loop checks no block, but this one justifies giving up the whole gap.
		if err := c.CheckHeaderHash(&blocks[0].Header); err != nil {
			return 0, 0, err
		}
	}
	firstHeight = min(firstHeight, gap.End)
	for index, block := range blocks[:min(uint64(len(blocks)), gap.End-firstHeight)] {
		// A retired quorum can sign any block of its epoch, so the certificate alone is not enough.
		if err := c.CheckHeaderHash(&block.Header); err != nil {
			return 0, 0, err
		}
		record := commitRecord{header: block.Header}
		if index == len(blocks)-1 && run.Last.Ancestor == nil {
			record.certificate = &run.Last.Certified.Certificate
		}
		if err := c.appendBackfill(rawRecord(run.Blocks[index]), &record); err != nil {
			return 0, 0, err
		}
	}
	return firstHeight, min(firstHeight+uint64(len(blocks)), gap.End), nil
}

// appendBackfill writes block and its commit record to the backfill log, and points the height index to them.
func (c *Chain) appendBackfill(block codec.Value, record *commitRecord) (err error) {
	begin := c.files.backfill.GetEnd()
	defer func() { c.config.Budget.RecordWrite(c.files.backfill.GetEnd() - begin) }()
	if record.blockPosition, err = c.files.backfill.Append(block); err != nil {
		return err
	}
	position, err := c.files.backfill.Append(record)
	if err == nil {
		c.files.heightIndex.Put(record.header.Height, location{position: position, isBackfilled: true}.encodeRow())
	}
	return err
}

// HasHeaderHash reports whether height is neither above the tip nor among the header hashes that a gap lacks. It is safe off the loop.
func (c *Chain) HasHeaderHash(height uint64) bool {
	return height <= c.GetCommitted().Header.Height &&
		!slices.ContainsFunc(c.manifest.Load().gaps, func(gap Gap) bool { return gap.NextHash <= height && height < gap.End })
}

// CountHeaderHashes returns the number of heights that satisfy HasHeaderHash. It is safe off the loop.
func (c *Chain) CountHeaderHashes() uint64 {
	count := c.GetCommitted().Header.Height + 1
	for _, gap := range c.manifest.Load().gaps {
		count -= gap.End - min(gap.NextHash, gap.End)
	}
	return count
}

// ReadHeaderHash returns the hash of the finalized header at height. It needs no block, and is safe off the loop.
func (c *Chain) ReadHeaderHash(height uint64) (protocol.Hash, error) {
	if tipHeight := c.GetCommitted().Header.Height; height > tipHeight {
		return protocol.Hash{}, fmt.Errorf("%w: header hash at height %d, the tip is at %d", ErrUnavailable, height, tipHeight)
	}
	return c.readNode(kindHistoryNode + RecordID(computeNodeRow(0, height)))
}

// CheckHeaderHash fails unless header is finalized. It needs no block, and is safe off the loop.
func (c *Chain) CheckHeaderHash(header *protocol.Header) error {
	hash, err := c.ReadHeaderHash(header.Height)
	if err != nil {
		return err
	}
	if hash != protocol.HashValue(header) {
		return fmt.Errorf("%w: height %d", ErrConflict, header.Height)
	}
	return nil
}

// advanceGap records progress in the gap with the same End. It gives up the blocks below firstHeight.
func (c *Chain) advanceGap(progress Gap, firstHeight uint64) {
	c.updateManifest(progress.NextBlock >= progress.End || progress.NextHash >= progress.End, func(next *manifest) {
		for index := range next.gaps {
			if gap := &next.gaps[index]; gap.End == progress.End {
				gap.NextHash = max(gap.NextHash, progress.NextHash)
				gap.NextBlock = max(gap.NextBlock, progress.NextBlock)
			}
		}
		c.applyRetention(next, retentionBoundary{height: firstHeight})
	})
}
