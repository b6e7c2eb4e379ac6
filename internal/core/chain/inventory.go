package chain

import (
	"slices"
	"time"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Every method in this file is safe off the loop.

// BlockInventory describes which finalized blocks up to its tip a node lacks.
type BlockInventory struct {
	FirstHeight uint64 // Retention has deleted the blocks below it.
	Gaps        []Gap
}

// Code implements codec.Value.
func (i *BlockInventory) Code(c *codec.Codec) {
	c.Varint(&i.FirstHeight)
	codec.List(c, &i.Gaps, maxGaps, (*Gap).Code)
}

// GetInventory returns this node's inventory. The caller must not modify it.
func (c *Chain) GetInventory() *BlockInventory {
	stored := c.manifest.Load()
	return &BlockInventory{FirstHeight: stored.firstHeight, Gaps: stored.gaps}
}

// FindStoredHeight returns the lowest height from minHeight on that is neither deleted nor in a gap. It
// may exceed the tip.
func (c *Chain) FindStoredHeight(minHeight uint64) uint64 {
	return c.manifest.Load().findStoredHeight(minHeight)
}

// hasBlockInRange reports whether this node stores a block with a height in [first, end).
func (c *Chain) hasBlockInRange(first, end uint64) bool {
	return c.FindStoredHeight(first) < min(end, c.GetCommitted().Header.Height+1)
}

// hasMissingHashes reports whether gap lacks header hashes, and this node stores all of them. It keeps those of deleted blocks too.
func (c *Chain) hasMissingHashes(gap Gap) bool {
	return gap.NextHash < gap.End && gap.End <= c.GetCommitted().Header.Height+1 &&
		!slices.ContainsFunc(c.ListGaps(), func(own Gap) bool { return max(own.NextHash, gap.NextHash) < min(own.End, gap.End) })
}

// CanFillGap reports whether this node stores the header hashes or the block with which one of the gaps of other continues.
func (c *Chain) CanFillGap(other *BlockInventory) bool {
	return slices.ContainsFunc(other.Gaps, func(gap Gap) bool {
		first := max(gap.NextBlock, c.GetFirstHeight())
		return c.hasMissingHashes(gap) || c.hasBlockInRange(first, min(first+1, gap.End))
	})
}

// IsCoveredBy reports whether the node with the inventory other stores, up to its tip, every block and header hash that this
// node does. Blocks that it has deleted count as stored if this node has verified them in the archive.
func (c *Chain) IsCoveredBy(other *BlockInventory) bool {
	if slices.ContainsFunc(other.Gaps, func(gap Gap) bool {
		return c.hasMissingHashes(gap) || c.hasBlockInRange(min(gap.NextHash, gap.NextBlock), gap.End)
	}) {
		return false
	}
	return !c.hasBlockInRange(0, other.FirstHeight) ||
		(c.config.Archive != nil && !c.hasBlockInRange(c.config.Archive.GetArchivedHeight(), other.FirstHeight))
}

// HaveBlocksExpired reports whether the stored blocks below endHeight are older at now than this node's retention.
func (c *Chain) HaveBlocksExpired(now time.Time, endHeight uint64) bool {
	if !c.HasRetention() {
		return false
	}
	newest, err := c.ReadHeader(min(c.FindStoredHeight(endHeight-1), c.GetCommitted().Header.Height))
	return err == nil && newest.Time.Add(c.config.Retention) < protocol.NewTimestamp(now)
}
