package genesis

import (
	"fmt"

	"github.com/nalora/nalora/protocol"
)

// BuildShard returns the genesis entry of the shard of unionAccount, with its supply and allocations hash.
func BuildShard(
	unionAccount protocol.Address, validators []protocol.GenesisValidator, allocations protocol.AllocationReader,
) (protocol.GenesisShard, error) {
	shard := protocol.GenesisShard{UnionAccount: unionAccount, Validators: validators}
	isOverflowing := false
	addSupply := func(amount uint64) {
		isOverflowing = isOverflowing || amount > protocol.MaxAmount-shard.Supply
		shard.Supply += amount
	}
	for _, validator := range validators {
		addSupply(validator.Stake)
	}
	hasher := protocol.NewAllocationsHasher(allocations.CountAllocations())
	err := protocol.VisitAllocations(allocations, func(allocation *protocol.Allocation) error {
		addSupply(allocation.Balance)
		hasher.AddAllocation(allocation)
		return nil
	})
	if shard.AllocationsHash = hasher.ComputeHash(); isOverflowing {
		return shard, fmt.Errorf("%w: the balances and stakes of shard %d exceed %d",
			protocol.ErrInvalidGenesis, unionAccount.Shard, uint64(protocol.MaxAmount))
	}
	return shard, err
}
