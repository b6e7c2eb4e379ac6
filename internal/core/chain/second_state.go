package chain

import (
	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/checkpoint"
)

// LoadOldestState returns a new copy of the oldest state from which the stored blocks lead to the tip:
// the genesis state if no block is missing or the archive starts there, and otherwise the checkpoint. It is safe off the loop.
func (c *Chain) LoadOldestState() (*checkpoint.SecondState, error) {
	stored := c.manifest.Load()
	if (c.config.Archive != nil && c.ReadArchiveStart(blockstore.ArchivedBlocks) <= 1) ||
		(stored.FirstHeight == 1 && len(stored.Gaps) == 0) {
		return c.LoadGenesisState()
	}
	return c.checkpoints.LoadSecondState(stored.restart.Checkpoint)
}

// LoadGenesisState returns a new copy of the state at height 0. It is safe off the loop.
func (c *Chain) LoadGenesisState() (*checkpoint.SecondState, error) {
	return c.checkpoints.LoadSecondState(checkpoint.Checkpoint{})
}
