package chain

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/protocol"
)

// IsCoveredBy reports whether the node with the inventory other stores, up to its tip, every block and header hash that this
// node does. Blocks that it has deleted count as stored if this node has verified them in the archive.
func (c *Chain) IsCoveredBy(other *blockstore.Inventory) bool {
	if slices.ContainsFunc(other.Gaps, func(gap blockstore.Gap) bool {
		return c.store.HasMissingHashes(gap) || c.store.HasBlockInRange(min(gap.NextHash, gap.NextBlock), gap.End)
	}) {
		return false
	}
	return !c.store.HasBlockInRange(0, other.FirstHeight) ||
		(c.config.Archive != nil && !c.store.HasBlockInRange(c.config.Archive.GetArchivedHeight(), other.FirstHeight))
}

// HaveBlocksExpired reports whether the stored blocks below endHeight are older at now than this node's retention.
func (c *Chain) HaveBlocksExpired(now time.Time, endHeight uint64) bool {
	if !c.HasRetention() {
		return false
	}
	newest, err := c.ReadHeader(min(c.FindStoredHeight(endHeight-1), c.GetCommitted().Header.Height))
	return err == nil && newest.Time.Add(c.config.Retention) < protocol.NewTimestamp(now)
}
