package chain

import (
	"fmt"
	"math"
	"time"

	"github.com/nalora/nalora/internal/core/chain/checkpoint"
	"github.com/nalora/nalora/protocol"
)

// EstimateGenesisBytes returns the memory that the accounts of the genesis state take while it is built.
func (c *Config) EstimateGenesisBytes() uint64 {
	return c.countAllocations() * checkpoint.BytesPerLoadedAccount
}

func (c *Config) countAllocations() uint64 {
	if c.CountAllocations == nil {
		return 0
	}
	return c.CountAllocations()
}

// MayBeAbsent reports whether crediting address can make a node with any memory limit read from its checkpoint. A new account
// does so too, because it is linked to its neighbor in the address order.
func (c *Chain) MayBeAbsent(address *protocol.Address) bool {
	return c.GetCommitted().CountAccounts() > checkpoint.MinRecordLimit && c.state.IsNonResident(address)
}

func (c *Chain) getServedLimit() int {
	return c.checkpoints.ApplyMemoryLimit(c.config.Limits.PinnedRecords, checkpoint.BytesPerResidentAccount)
}

func (c *Chain) countServedRecords() (count int) {
	for _, snapshot := range c.served {
		count += snapshot.state.CountSavedRecords()
	}
	return count
}

// limitResidents applies GetResidentLimit, less what downloads take of the same memory.
func (c *Chain) limitResidents() {
	c.checkpoints.ReserveRecentKeys(c.state.EstimateRecentKeyBytes())
	sharedLimit := c.checkpoints.ApplyMemoryLimit(math.MaxInt32, checkpoint.BytesPerResidentAccount)
	if c.isGenesisPaged() {
		sharedLimit = sharedLimit * 2 / 5
	}
	c.state.SetResidentLimit(min(c.config.Limits.ResidentAccounts, max(sharedLimit/2, sharedLimit-c.countServedRecords()/2)))
}

// isGenesisPaged reports whether the state has started from genesisScratch, and its first snapshot or the increment after
// it is unfinished. Nothing else frees its modified records, so those get most of the memory of the resident accounts.
func (c *Chain) isGenesisPaged() bool { return c.genesisScratch != nil }

func (c *Chain) getPinnedLimit() int {
	if c.isGenesisPaged() {
		return 4 * c.checkpoints.GetPinnedLimit()
	}
	return c.checkpoints.GetPinnedLimit()
}

// countPinnedRecords returns the number of records that finishing the due checkpoints would free.
func (c *Chain) countPinnedRecords() (count int) {
	for _, job := range c.maintenance.listJobs() {
		count += job.Encoder.CountSavedRecords()
	}
	// Otherwise the state's pinned records are those of unfinalized blocks, which only further blocks can finalize.
	if c.state.Committed().Header.Height > c.manifest.Load().restart.Header.Height {
		count += c.state.CountPinnedRecords()
	}
	return count
}

// isCheckpointUrgent reports whether only a finished checkpoint frees the memory that the state is about to need.
func (c *Chain) isCheckpointUrgent() bool {
	isIndexed := c.accounts != nil
	return c.countPinnedRecords() > c.getPinnedLimit()/2 ||
		(!isIndexed && (c.genesisScratch != nil || c.state.CountResidentAccounts() > c.checkpoints.GetResidentLimit()))
}

// checkPinnedRecords fails while the checkpoints must catch up before another block.
func (c *Chain) checkPinnedRecords() error {
	if c.offLoop.isRunning { // The next step checks it.
		return nil
	}
	if count, limit := c.countPinnedRecords(), c.getPinnedLimit(); count > limit {
		return fmt.Errorf("%w: %d account records wait for it, the limit is %d", ErrCheckpointBehind, count, limit)
	}
	return nil
}

// countAccounts returns the number of committed accounts, or before there is a state that of the genesis. It is safe off the loop.
func (c *Chain) countAccounts() uint64 {
	if view := c.store.GetView(); view != nil {
		return view.Version.CountAccounts()
	}
	return c.config.countAllocations()
}

// checkUnwrittenState fails if the records that only a first checkpoint can free exceed the memory limit.
func (c *Chain) checkUnwrittenState() error {
	if c.accounts != nil {
		return nil
	} else if committed := c.GetCommitted(); c.genesisScratch == nil || (committed.Header.Height > 0 && !committed.SupportsIncrements()) {
		return c.checkpoints.CheckResidentState(committed.CountAccounts())
	}
	return c.checkpoints.CheckResidentState(uint64(c.state.CountResidentAccounts() + c.state.CountPinnedRecords()))
}

// advancePreload reads the next absent accounts if all accounts fit in memory, so that a restart slows later blocks only briefly.
func (c *Chain) advancePreload(now time.Time) {
	m := &c.maintenance
	if !m.preload.isIdle(now) {
		return
	}
	if c.isGenesisPaged() && c.accounts != nil && len(c.served) == 0 && c.countPinnedRecords() <= c.checkpoints.GetPinnedLimit()/2 {
		c.genesisScratch.Delete()
		c.genesisScratch = nil
	}
	if c.state.NeedsPreload() && !m.isRestoring {
		preload := c.state.BeginPreload(c.config.CoreCount - 1)
		c.runTask(&m.preload, "read accounts", func() error {
			preload.Read()
			return nil
		}, func(error) { preload.Install() })
	}
}
