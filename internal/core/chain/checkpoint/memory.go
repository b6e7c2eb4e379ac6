package checkpoint

import (
	"fmt"
)

// The state's memory has two bounded parts. Resident pages can be evicted at any time. Pinned records wait for a checkpoint that is
// being written, or for a download. Above half their limit a checkpoint is written without pauses, and above the limit no block is added.
const (
	// Config.GetMemoryLimit first reserves reservedMemoryBytes for batches, blocks in flight and the garbage collector's headroom, and
	// absentAccountBytes for each account's share of the roots and locations.
	reservedMemoryBytes = 384 << 20
	absentAccountBytes  = 14
	// Of the rest, resident accounts of 240 more bytes get 3/5. Pinned records have 184 bytes, so checkpoints get 1/8.
	// Downloads can pin as many records as accounts may be resident, and two of theirs displace one of those accounts.
	BytesPerResidentAccount = 400
	bytesPerPinnedRecord    = 1536
	// Building the genesis state or loading a whole checkpoint takes startMemoryBytes, and BytesPerLoadedAccount for each account.
	startMemoryBytes      = 64 << 20
	BytesPerLoadedAccount = 340
	// A genesis that stays on disk takes bytesPerPagedAllocation instead.
	bytesPerPagedAllocation = 36
	// MinRecordLimit exceeds the records that the largest block modifies.
	MinRecordLimit = 1 << 17
)

// ApplyMemoryLimit returns count, or less if Config.GetMemoryLimit does not leave itemBytes for each in every state. It is safe
// off the loop.
func (s *Store) ApplyMemoryLimit(count int, itemBytes uint64) int {
	if s.config.GetMemoryLimit == nil {
		return count
	}
	limitBytes, stateCount := s.config.GetMemoryLimit(), 1+uint64(s.secondStateCount.Load())
	reservedBytes := reservedMemoryBytes + s.config.ReservedBytes +
		stateCount*(absentAccountBytes*s.config.CountAccounts()+s.recentKeyBytes.Load())
	return int(min(uint64(count), max(MinRecordLimit, (limitBytes-min(limitBytes, reservedBytes))/stateCount/itemBytes)))
}

// ReserveRecentKeys makes ApplyMemoryLimit reserve byteCount for the recent payment keys of each state.
func (s *Store) ReserveRecentKeys(byteCount uint64) { s.recentKeyBytes.Store(byteCount) }

// GetResidentLimit returns the number of accounts that may stay in memory.
func (s *Store) GetResidentLimit() int {
	return s.ApplyMemoryLimit(s.config.ResidentAccounts, BytesPerResidentAccount)
}

// CheckResidentState fails if Config.GetMemoryLimit has no room for a state that holds accountCount accounts in memory. It is safe off
// the loop.
func (s *Store) CheckResidentState(accountCount uint64) error {
	return s.checkMemory(accountCount, BytesPerLoadedAccount)
}

func (s *Store) checkMemory(accountCount, accountBytes uint64) error {
	if s.config.GetMemoryLimit == nil || accountCount <= MinRecordLimit {
		return nil
	}
	requiredBytes := startMemoryBytes + accountCount*accountBytes
	if !s.config.IsReadOnly && s.secondStateCount.Load() > 0 {
		ownCount := min(s.config.CountAccounts(), uint64(s.GetResidentLimit()))
		requiredBytes += reservedMemoryBytes - startMemoryBytes + ownCount*BytesPerLoadedAccount
	}
	if limitBytes := s.config.GetMemoryLimit(); requiredBytes > limitBytes {
		return fmt.Errorf("%w: a state of %d accounts without an indexed checkpoint needs %d MiB, or %d MiB more than the limit leaves",
			ErrMemoryLimit, accountCount, requiredBytes>>20+1, (requiredBytes-limitBytes)>>20+1)
	}
	return nil
}

// GetPinnedLimit returns the number of account records that may wait for a checkpoint.
func (s *Store) GetPinnedLimit() int {
	return s.ApplyMemoryLimit(s.config.PinnedRecords, bytesPerPinnedRecord)
}

// GetReaderCount returns the argument of ledger.State.SetReaderCount.
func (s *Store) GetReaderCount() int { return min(maxReaderCount, readersPerCore*s.config.CoreCount) }
