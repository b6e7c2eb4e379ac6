package ledger

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/execution"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/internal/core/ledger/staking"
	"github.com/nalora/nalora/protocol"
)

// NewState returns the state of shard at height 0, which is of version 1 in every network. It uses at most coreCount cores, and checks
// allocations against genesis; those errors wrap protocol.ErrInvalidGenesis or protocol.ErrUnknownShard.
func NewState(genesis *protocol.Genesis, shard protocol.ShardID, allocations protocol.AllocationReader, coreCount int) (*State, error) {
	return newGenesisState(genesis, shard, allocations, coreCount, func() (*accounts.Table, error) {
		return accounts.NewGenesisTable(shard, allocations, protocol.Version5.GetRules().Layout, coreCount)
	})
}

// NewPagedState is NewState for accounts that do not fit in memory. It stores them with writer, from whose storage the state reads
// until UsePageTable. It needs 24 bytes for each account, and 80 MiB. A block of version 1 makes the next migration load all accounts.
func NewPagedState(
	genesis *protocol.Genesis, shard protocol.ShardID, allocations protocol.AllocationReader, coreCount int, writer RecordWriter,
) (*State, error) {
	return newGenesisState(genesis, shard, allocations, coreCount, func() (*accounts.Table, error) {
		return accounts.WriteGenesisTable(shard, allocations, protocol.Version5.GetRules().Layout, coreCount, writer)
	})
}

func newGenesisState(
	genesis *protocol.Genesis, shard protocol.ShardID, allocations protocol.AllocationReader, coreCount int,
	buildAccounts func() (*accounts.Table, error),
) (*State, error) {
	if err := validateShard(genesis, shard); err != nil {
		return nil, err
	}
	var table *accounts.Table
	var validationErr, err error
	parallel.Run(coreCount, func() { validationErr = VerifyAllocations(genesis, shard, allocations) },
		func() { table, err = buildAccounts() })
	if errors.Is(err, accounts.ErrDuplicateAllocation) {
		err = fmt.Errorf("%w: shard %d: %w", protocol.ErrInvalidGenesis, shard, err)
	}
	if err := cmp.Or(validationErr, err); err != nil {
		return nil, err
	}
	version := execution.NewGenesisVersion(genesis, shard, table.ComputeTree())
	return newState(genesis, version, table, recentkeys.NewIndex(genesis, nil, 1)), nil
}

func validateShard(genesis *protocol.Genesis, shard protocol.ShardID) error {
	if err := shard.Validate(len(genesis.Shards)); err != nil {
		return err
	}
	return genesis.Validate()
}

// VerifyAllocations checks the hash, the shards and the sum of allocations against genesis, which must be valid and have shard.
func VerifyAllocations(genesis *protocol.Genesis, shard protocol.ShardID, allocations protocol.AllocationReader) error {
	expected, supply := &genesis.Shards[shard], staking.NewRegistry(genesis, shard).SumLocked()
	hasher := protocol.NewAllocationsHasher(allocations.CountAllocations())
	var err error
	readErr := protocol.VisitAllocations(allocations, func(allocation *protocol.Allocation) error {
		if hasher.AddAllocation(allocation); err == nil &&
			(allocation.Address.Shard != shard || allocation.Balance > protocol.MaxAmount-supply) {
			err = fmt.Errorf("allocation of %d to %s is on another shard or overflows the supply", allocation.Balance, allocation.Address)
		}
		supply += allocation.Balance
		return nil
	})
	switch hash := hasher.ComputeHash(); {
	case readErr != nil:
		return readErr
	case hash != expected.AllocationsHash:
		err = fmt.Errorf("allocations have the hash %s, expected %s", hash, expected.AllocationsHash)
	case err == nil && supply != expected.Supply:
		err = fmt.Errorf("allocations and stakes add up to %d, expected the supply %d", supply, expected.Supply)
	case err == nil:
		return nil
	}
	return fmt.Errorf("%w: shard %d: %w", protocol.ErrInvalidGenesis, shard, err)
}
