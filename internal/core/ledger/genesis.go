package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/internal/core/ledger/staking"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// NewState returns the state of shard at height 0, which is of version 1 in every network. It uses at most coreCount cores, and checks
// allocations against genesis; errors wrap protocol.ErrInvalidGenesis or protocol.ErrUnknownShard.
func NewState(genesis *protocol.Genesis, shard protocol.ShardID, allocations protocol.Allocations, coreCount int) (*State, error) {
	if err := validateShard(genesis, shard); err != nil {
		return nil, err
	}
	registry := staking.NewRegistry(genesis, shard)
	var table *accounts.Table
	var validationErr, allocationErr error
	parallel.Run(coreCount,
		func() {
			validationErr = validateAllocations(&genesis.Shards[shard], shard, allocations, registry.SumLocked())
		},
		func() { table, allocationErr = accounts.AllocateAccounts(shard, allocations, coreCount) },
	)
	if err := cmp.Or(validationErr, allocationErr); err != nil {
		return nil, fmt.Errorf("%w: shard %d: %w", protocol.ErrInvalidGenesis, shard, err)
	}
	shardCount := len(genesis.Shards)
	version := &Version{
		Header: protocol.Header{
			Network: genesis.ComputeNetworkID(), Shard: shard, Time: genesis.Time,
			BodyHash: (&protocol.Body{Version: protocol.Version1}).ComputeHash(), Accounts: table.ComputeTree(),
		},
		Registry: registry,
		Channels: make([]protocol.Channel, shardCount), PeerDocuments: make([]*protocol.StakeDocument, shardCount),
		Outboxes: make([]protocol.Frontier, shardCount), Inboxes: make([]protocol.Frontier, shardCount),
	}
	for peer := range protocol.ShardID(shardCount) {
		if committee := genesis.BuildCommittee(peer); peer == shard {
			version.SetCommittee(committee)
		} else {
			version.PeerDocuments[peer] = &committee.Document
			version.Channels[peer].PeerDocumentHash = protocol.HashValue(&committee.Document)
		}
	}
	version.CompleteHeader(nil)
	return &State{genesis: genesis, accounts: table, recentKeys: recentkeys.NewIndex(genesis, nil), committed: version}, nil
}

func validateShard(genesis *protocol.Genesis, shard protocol.ShardID) error {
	if err := shard.Validate(len(genesis.Shards)); err != nil {
		return err
	}
	return genesis.Validate()
}

func validateAllocations(expected *protocol.GenesisShard, shard protocol.ShardID, allocations protocol.Allocations, bonded uint64) error {
	if hash := hashAllocations(allocations); hash != expected.AllocationsHash {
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

// hashAllocations is protocol.HashValue without a buffer for the whole encoding.
func hashAllocations(allocations protocol.Allocations) protocol.Hash {
	hasher, empty := sha256.New(), codec.Encode(new(protocol.Allocations))
	hasher.Write(binary.AppendUvarint(empty[:len(empty)-1], uint64(len(allocations))))
	var buffer []byte
	for batch := range slices.Chunk(allocations, 512) {
		for index := range batch {
			buffer = binary.BigEndian.AppendUint64(batch[index].Address.AppendEncoding(buffer), batch[index].Balance)
		}
		hasher.Write(buffer)
		buffer = buffer[:0]
	}
	return protocol.Hash(hasher.Sum(nil))
}
