package chain

import (
	"fmt"
	"math"

	"github.com/nalora/nalora/protocol"
)

// The state's memory has two bounded parts. Resident pages can be evicted at any time. Pinned records wait for a checkpoint that is
// being written, or for a download. Above half their limit a checkpoint is written without pauses, and above the limit no block is added.
const (
	// Config.GetMemoryLimit first reserves reservedMemoryBytes for batches, blocks in flight and the garbage collector's headroom, and
	// absentAccountBytes for each account's share of the roots and locations.
	reservedMemoryBytes = 384 << 20
	absentAccountBytes  = 12
	// Of the rest, resident accounts of about 300 bytes get 3/5. Pinned records have 192 bytes, so checkpoints get 1/8.
	// Downloads can pin as many records as accounts may be resident, and two of theirs displace one of those accounts.
	bytesPerResidentAccount = 512
	bytesPerPinnedRecord    = 1536
	// Building the genesis state or loading a whole checkpoint takes startMemoryBytes, and bytesPerLoadedAccount for each account.
	startMemoryBytes      = 64 << 20
	bytesPerLoadedAccount = 400
	// minRecordLimit exceeds the records that the largest block modifies.
	minRecordLimit = 1 << 17
)

// applyMemoryLimit returns count, or less if Config.GetMemoryLimit does not leave itemBytes for each in every state. It is safe
// off the loop.
func (c *Chain) applyMemoryLimit(count int, itemBytes uint64) int {
	if c.config.GetMemoryLimit == nil {
		return count
	}
	limitBytes, stateCount := c.config.GetMemoryLimit(), 1+uint64(c.secondStateCount.Load())
	reservedBytes := reservedMemoryBytes + c.config.ReservedBytes + stateCount*absentAccountBytes*c.GetCommitted().CountAccounts()
	return int(min(uint64(count), max(minRecordLimit, (limitBytes-min(limitBytes, reservedBytes))/stateCount/itemBytes)))
}

func (c *Chain) getResidentLimit() int {
	return c.applyMemoryLimit(c.config.Limits.ResidentAccounts, bytesPerResidentAccount)
}

// EstimateGenesisBytes returns the memory that the accounts of the genesis state take while it is built.
func (c *Config) EstimateGenesisBytes() uint64 { return c.countAllocations() * bytesPerLoadedAccount }

func (c *Config) countAllocations() uint64 {
	if c.CountAllocations == nil {
		return 0
	}
	return c.CountAllocations()
}

// checkResidentState fails if Config.GetMemoryLimit has no room for a state that holds accountCount accounts in memory. It is safe off
// the loop.
func (c *Chain) checkResidentState(accountCount uint64) error {
	if c.config.GetMemoryLimit == nil || accountCount <= minRecordLimit {
		return nil
	}
	requiredBytes := startMemoryBytes + accountCount*bytesPerLoadedAccount
	if !c.config.isReadOnly && c.secondStateCount.Load() > 0 {
		ownCount := min(c.GetCommitted().CountAccounts(), uint64(c.getResidentLimit()))
		requiredBytes += reservedMemoryBytes - startMemoryBytes + ownCount*bytesPerLoadedAccount
	}
	if limitBytes := c.config.GetMemoryLimit(); requiredBytes > limitBytes {
		return fmt.Errorf("%w: a state of %d accounts without an indexed checkpoint needs %d MiB, or %d MiB more than the limit leaves",
			ErrMemoryLimit, accountCount, requiredBytes>>20+1, (requiredBytes-limitBytes)>>20+1)
	}
	return nil
}

// MayBeAbsent reports whether crediting address can make a node with any memory limit read from its checkpoint. A new account
// does so too, because it is linked to its neighbor in the address order.
func (c *Chain) MayBeAbsent(address *protocol.Address) bool {
	return c.GetCommitted().CountAccounts() > minRecordLimit && c.state.IsNonResident(address)
}

func (c *Chain) getServedLimit() int {
	return c.applyMemoryLimit(c.config.Limits.PinnedRecords, bytesPerResidentAccount)
}

func (c *Chain) countServedRecords() (count int) {
	for _, snapshot := range c.served {
		count += snapshot.state.CountSavedRecords()
	}
	return count
}

// limitResidents applies getResidentLimit, less what downloads take of the same memory.
func (c *Chain) limitResidents() {
	sharedLimit := c.applyMemoryLimit(math.MaxInt32, bytesPerResidentAccount)
	c.state.SetResidentLimit(min(c.config.Limits.ResidentAccounts, max(sharedLimit/2, sharedLimit-c.countServedRecords()/2)))
}

func (c *Chain) getPinnedLimit() int {
	return c.applyMemoryLimit(c.config.Limits.PinnedRecords, bytesPerPinnedRecord)
}

// countPinnedRecords returns the number of records that finishing the due checkpoints would free.
func (c *Chain) countPinnedRecords() (count int) {
	for _, job := range c.maintenance.listJobs() {
		count += job.encoder.CountSavedRecords()
	}
	// Otherwise the state's pinned records are those of unfinalized blocks, which only further blocks can finalize.
	if c.state.Committed().Header.Height > c.manifest.Load().restart.header.Height {
		count += c.state.CountPinnedRecords()
	}
	return count
}

// isCheckpointUrgent reports whether only a finished checkpoint frees the memory that the state is about to need.
func (c *Chain) isCheckpointUrgent() bool {
	canEvict := c.files.accounts != nil
	return c.countPinnedRecords() > c.getPinnedLimit()/2 || (!canEvict && c.state.CountResidentAccounts() > c.getResidentLimit())
}

// checkPinnedRecords fails while the checkpoints must catch up before another block.
func (c *Chain) checkPinnedRecords() error {
	if count, limit := c.countPinnedRecords(), c.getPinnedLimit(); count > limit {
		return fmt.Errorf("%w: %d account records wait for it, the limit is %d", ErrCheckpointBehind, count, limit)
	}
	return nil
}
