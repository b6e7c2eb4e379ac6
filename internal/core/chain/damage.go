package chain

import (
	"github.com/nalora/nalora/internal/storage/store"
)

// GetHealth returns the counts of storage faults. It is safe off the loop.
func (c *Chain) GetHealth() store.Health {
	state := c.damage.GetState()
	health := store.Health{
		DamagedRecords: state.Damaged.CountMembers(), MissingRecords: state.Missing.CountMembers(),
		RepairedRecords: state.RepairedCount, FailedWrites: c.failedWriteCount.Load(),
	}
	if c.unlinked.lostHeight.Load() != 0 {
		health.DamagedRecords++
		if c.unlinked.isMissing.Load() {
			health.MissingRecords++
		}
	}
	return health
}
