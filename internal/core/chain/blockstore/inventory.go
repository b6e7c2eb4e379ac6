package blockstore

import (
	"slices"

	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/protocol/codec"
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

// ListGaps returns the ranges that remain to be backfilled. The caller must not modify them.
func (s *Store) ListGaps() []Gap { return s.GetInventory().Gaps }

// FindIntactHeight is FindStoredHeight, and also skips the blocks that are known to be damaged.
func (s *Store) FindIntactHeight(minHeight uint64) uint64 {
	height, damaged := s.FindStoredHeight(minHeight), s.Damage.GetState().Damaged
	for damaged.Contains(uint64(damage.KindBlock) + height) {
		height = s.FindStoredHeight(damaged.FindNextRange(uint64(damage.KindBlock)+height).End - uint64(damage.KindBlock))
	}
	return height
}

// HasHeaderHash reports whether height is neither above the tip nor among the header hashes that a gap lacks.
func (s *Store) HasHeaderHash(height uint64) bool {
	return height <= s.GetCommitted().Header.Height &&
		!slices.ContainsFunc(s.GetInventory().Gaps, func(gap Gap) bool { return gap.NextHash <= height && height < gap.End })
}

// CountHeaderHashes returns the number of heights that satisfy HasHeaderHash.
func (s *Store) CountHeaderHashes() uint64 {
	count := s.GetCommitted().Header.Height + 1
	for _, gap := range s.GetInventory().Gaps {
		count -= gap.End - min(gap.NextHash, gap.End)
	}
	return count
}

// Inventory describes which finalized blocks up to its tip a node lacks.
type Inventory struct {
	FirstHeight uint64 // Retention has deleted the blocks below it.
	Gaps        []Gap
}

// Code implements codec.Value.
func (i *Inventory) Code(c *codec.Codec) {
	c.Varint(&i.FirstHeight)
	codec.List(c, &i.Gaps, MaxGaps, (*Gap).Code)
}

// GetInventory returns this node's inventory. The caller must not modify it.
func (s *Store) GetInventory() *Inventory {
	return s.inventory.Load()
}

// SetInventory replaces the inventory by next, which must not be modified afterwards.
func (s *Store) SetInventory(next *Inventory) { s.inventory.Store(next) }

// FindStoredHeight returns the lowest height from minHeight on that is neither deleted nor in a gap. It
// may exceed the tip.
func (s *Store) FindStoredHeight(minHeight uint64) uint64 {
	return s.GetInventory().FindStoredHeight(minHeight)
}

// HasBlockInRange reports whether this node stores a block with a height in [first, end).
func (s *Store) HasBlockInRange(first, end uint64) bool {
	return s.FindStoredHeight(first) < min(end, s.GetCommitted().Header.Height+1)
}

// HasMissingHashes reports whether gap lacks header hashes, and this node stores all of them. It keeps those of deleted blocks too.
func (s *Store) HasMissingHashes(gap Gap) bool {
	return gap.NextHash < gap.End && gap.End <= s.GetCommitted().Header.Height+1 &&
		!slices.ContainsFunc(s.ListGaps(), func(own Gap) bool { return max(own.NextHash, gap.NextHash) < min(own.End, gap.End) })
}

// CanFillGap reports whether this node stores the header hashes or the block with which one of the gaps of other continues.
func (s *Store) CanFillGap(other *Inventory) bool {
	return slices.ContainsFunc(other.Gaps, func(gap Gap) bool {
		first := max(gap.NextBlock, s.GetFirstHeight())
		return s.HasMissingHashes(gap) || s.HasBlockInRange(first, min(first+1, gap.End))
	})
}

// MaxGaps bounds the gaps of an inventory.
const MaxGaps = 1 << 16

// FindStoredHeight returns the lowest height from minHeight on that is neither deleted nor in a gap.
func (i *Inventory) FindStoredHeight(minHeight uint64) uint64 {
	height := max(minHeight, i.FirstHeight)
	for _, gap := range i.Gaps {
		if gap.NextBlock <= height && height < gap.End {
			height = gap.End
		}
	}
	return height
}

// HasBlock reports whether height is neither deleted nor in a gap.
func (i *Inventory) HasBlock(height uint64) bool { return i.FindStoredHeight(height) == height }

// Kinds of the objects in which an archive holds what a node has deleted.
const (
	ArchivedBlocks   = "blocks"
	ArchivedReceipts = "receipts"
)
