package chain

import (
	"errors"
	"time"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/protocol"
)

// Archive holds old blocks outside the node. Its methods are safe for concurrent use.
type Archive interface {
	// GetReleasedHeight returns the height below which the node may delete its blocks.
	GetReleasedHeight() uint64
	// GetArchivedHeight returns the height below which the node has verified its stored blocks in independent copies. Before the
	// first call it verifies only those that it is about to delete.
	GetArchivedHeight() uint64
	// HasBlockAbove blocks on the network. It reports whether a copy lists a block above height, and fails if one cannot be listed.
	HasBlockAbove(height uint64) (bool, error)
	// IsDrained reports whether GetReleasedHeight cannot rise before the chain advances.
	IsDrained() bool
	// IsReplayNeeded reports whether Config.OnBackfill needs archived blocks, because no other node has archived their receipts.
	IsReplayNeeded() bool
	// ReadBlock blocks on the network. It verifies the result with trusted.CheckHeaderHash.
	ReadBlock(trusted blockstore.Reader, height uint64) (*protocol.Block, error)
}

// GetArchive returns Config.Archive, which may be nil.
func (c *Chain) GetArchive() Archive { return c.config.Archive }

// startRelease deletes the blocks that the archive has released, except those that a restart replays.
func (c *Chain) startRelease(now time.Time) {
	if c.config.Archive == nil || !c.maintenance.release.isIdle(now) {
		return
	}
	if !c.config.Budget.HasRoom(0) {
		c.reclaimReplayedBlocks()
	}
	stored := c.manifest.Load()
	boundary := retentionBoundary{height: min(c.config.Archive.GetReleasedHeight(), stored.restart.Header.Height+1)}
	if boundary.height = c.signatures.limitDeletion(boundary.height); boundary.height <= stored.FirstHeight {
		return
	}
	c.runTask(&c.maintenance.release, "find the oldest block to keep", func() error {
		record, log, err := c.store.ReadCommitRecord(boundary.height)
		if err == nil && log == c.store.BlockLog {
			boundary.position = record.BlockPosition
		} else if errors.Is(err, ErrUnavailable) { // The next boundary frees the log.
			return nil
		}
		return err
	}, func(err error) {
		if err == nil {
			c.updateManifest(true, func(next *manifest) { c.applyRetention(next, boundary) })
		}
	})
}

// reclaimReplayedBlocks frees the released blocks that only a restart needs, for a node that may get no further block. It drops the
// fallback checkpoint, and asks for a new one if that frees at least a quarter of the usual interval.
func (c *Chain) reclaimReplayedBlocks() {
	stored, releasedHeight := c.manifest.Load(), c.config.Archive.GetReleasedHeight()
	fallback := &c.saved[fallbackManifest].Load().restart
	if id := stored.restart.ID; fallback.ID != id && stored.soleCheckpointID != id && releasedHeight > fallback.Header.Height+1 {
		c.updateManifest(true, func(next *manifest) { next.soleCheckpointID = next.restart.ID })
	}
	if firstHeight := stored.restart.Header.Height + 1; releasedHeight > max(firstHeight, c.maintenance.dueHeight+1) &&
		c.EstimateBytesFrom(firstHeight) >= c.EstimateBytesFrom(releasedHeight)+c.config.Limits.CheckpointBytes/4 {
		c.maintenance.dueHeight = min(releasedHeight-1, c.GetCommitted().Header.Height)
	}
}

// ReadAnyBlock is ReadBlock, but takes a block that the node does not store from Config.Archive.
func (c *Chain) ReadAnyBlock(height uint64) (*protocol.Block, error) {
	if block, err := c.ReadBlock(height); c.config.Archive == nil || !errors.Is(err, ErrUnavailable) {
		return block, err
	}
	return c.config.Archive.ReadBlock(c, height)
}
