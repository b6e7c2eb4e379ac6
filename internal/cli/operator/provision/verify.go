package provision

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/protocol"
)

// Verification is what an operator compares with the other operators before the first start.
type Verification struct {
	Network    protocol.NetworkID         `json:"network"`
	Shard      protocol.ShardID           `json:"shard"`
	TotalStake uint64                     `json:"total_stake,string"`
	Fee        uint64                     `json:"fee,string"`
	Currency   protocol.Currency          `json:"currency,omitzero"`
	CanFreeze  bool                       `json:"can_freeze"`
	Validator  *protocol.GenesisValidator `json:"validator,omitempty"` // Nil for a gateway.
}

// VerifyNode checks that the allocations of a node belong to its genesis, and that the genesis names
// its keys if it is a validator.
func VerifyNode(settings *config.Node) (*Verification, error) {
	loaded, err := genesis.Load(settings.Genesis)
	if err != nil {
		return nil, err
	}
	if int(settings.Shard) >= len(loaded.Shards) {
		return nil, fmt.Errorf("%w %d: the genesis has %d shards", protocol.ErrUnknownShard, settings.Shard, len(loaded.Shards))
	}
	shard := &loaded.Shards[settings.Shard]
	allocations, err := genesis.OpenAllocations(settings.Allocations)
	if err != nil {
		return nil, err
	}
	rebuilt, err := genesis.BuildShard(shard.UnionAccount, shard.Validators, allocations)
	if err != nil || rebuilt.AllocationsHash != shard.AllocationsHash || rebuilt.Supply != shard.Supply {
		return nil, fmt.Errorf("%s does not match the allocations hash and supply of shard %d in the genesis",
			settings.Allocations, settings.Shard)
	}
	signer, err := keys.LoadSigner(vfs.Default, settings.SignerDirectory)
	if err != nil {
		return nil, err
	}
	document := &loaded.BuildCommittee(settings.Shard).Document
	result := &Verification{
		Network: loaded.ComputeNetworkID(), Shard: settings.Shard, TotalStake: document.SumStake(),
		Fee: loaded.Parameters.Fee, Currency: loaded.Currency, CanFreeze: loaded.CanFreeze,
	}
	if key := signer.StoredConsensusKey(); key != nil {
		index := document.FindMember(key.PublicKey())
		if index < 0 || shard.Validators[index].NodeKey != signer.NodeKey().PublicKey() {
			return nil, fmt.Errorf("the genesis of shard %d has no validator with the keys in %s", settings.Shard, settings.SignerDirectory)
		}
		result.Validator = &shard.Validators[index]
	}
	return result, nil
}
