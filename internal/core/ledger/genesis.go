package ledger

import (
	"fmt"

	"github.com/nalora/nalora/internal/core/ledger/staking"
	"github.com/nalora/nalora/protocol"
)

// NewState returns the state of shard at height 0, which is of version 1 in every network. It checks allocations
// against genesis; errors wrap protocol.ErrInvalidGenesis or protocol.ErrUnknownShard.
func NewState(genesis *protocol.Genesis, shard protocol.ShardID, allocations protocol.Allocations) (*State, error) {
	if err := validateShard(genesis, shard); err != nil {
		return nil, err
	}
	registry := staking.NewRegistry(genesis, shard)
	if err := validateAllocations(&genesis.Shards[shard], shard, allocations, registry.SumLocked()); err != nil {
		return nil, fmt.Errorf("%w: shard %d: %w", protocol.ErrInvalidGenesis, shard, err)
	}
	accounts, err := allocateAccounts(shard, allocations)
	if err != nil {
		return nil, fmt.Errorf("%w: shard %d: %w", protocol.ErrInvalidGenesis, shard, err)
	}
	shardCount := len(genesis.Shards)
	version := &Version{
		Header: protocol.Header{
			Network: genesis.ComputeNetworkID(), Shard: shard, Time: genesis.Time,
			BodyHash: (&protocol.Body{IsVersion1: true}).ComputeHash(), Accounts: accounts.computeTree(),
		},
		Registry: registry,
		Channels: make([]protocol.Channel, shardCount), PeerDocuments: make([]*protocol.StakeDocument, shardCount),
		Outboxes: make([]protocol.Frontier, shardCount), Inboxes: make([]protocol.Frontier, shardCount),
	}
	for peer := range protocol.ShardID(shardCount) {
		if committee := genesis.BuildCommittee(peer); peer == shard {
			version.setCommittee(committee)
		} else {
			version.PeerDocuments[peer] = &committee.Document
			version.Channels[peer].PeerDocumentHash = protocol.HashValue(&committee.Document)
		}
	}
	version.completeHeader(nil)
	return &State{genesis: genesis, accounts: accounts, recentKeys: newRecentKeys(genesis, nil), committed: version}, nil
}

func validateShard(genesis *protocol.Genesis, shard protocol.ShardID) error {
	if err := shard.Validate(len(genesis.Shards)); err != nil {
		return err
	}
	return genesis.Validate()
}

func validateAllocations(expected *protocol.GenesisShard, shard protocol.ShardID, allocations protocol.Allocations, bonded uint64) error {
	if hash := protocol.HashValue(&allocations); hash != expected.AllocationsHash {
		return fmt.Errorf("allocations have the hash %s, expected %s", hash, expected.AllocationsHash)
	}
	supply := bonded
	for _, allocation := range allocations {
		if allocation.Address.Shard != shard || allocation.Balance > protocol.MaxAmount-supply {
			return fmt.Errorf("allocation of %d to %s is on another shard or overflows the supply", allocation.Balance, allocation.Address)
		}
		supply += allocation.Balance
	}
	if supply != expected.Supply {
		return fmt.Errorf("allocations and stakes add up to %d, expected the supply %d", supply, expected.Supply)
	}
	return nil
}

func allocateAccounts(shard protocol.ShardID, allocations protocol.Allocations) (*accountTable, error) {
	store := recordStore{shard: shard}
	store.growStore(1 + len(allocations))
	for position, allocation := range allocations {
		*store.getRecord(uint32(1 + position)) = record{keyHash: allocation.Address.KeyHash, balance: allocation.Balance}
	}
	addressHashes := store.listLinkStarts(listIndexes(0, store.size))
	sorted := sortAddresses(addressHashes)
	for position := 1; position < len(sorted); position++ {
		previous, next := sorted[position-1], sorted[position]
		if previous.getPrefix() == next.getPrefix() && addressHashes[previous.index] == addressHashes[next.index] {
			return nil, fmt.Errorf("address %s has more than one allocation", store.getAddress(next.index))
		}
	}
	linkRecords(&store, addressHashes, sorted)
	leaves := make([]protocol.Hash, store.size)
	store.hashRange(leaves, 0)
	return newAccountTable(store, leaves, 1, func() []orderEntry { return sorted }), nil
}
