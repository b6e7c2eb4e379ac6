package devnet

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/nalora/nalora/protocol"
)

// deriveKey returns the key for one purpose and one list of indexes.
func deriveKey(seed uint64, purpose string, indexes ...int) *protocol.PrivateKey {
	input := binary.BigEndian.AppendUint64(append(append(make([]byte, 0, 64), "nalora devnet "...), purpose...), seed)
	for _, index := range indexes {
		input = binary.BigEndian.AppendUint64(input, uint64(index))
	}
	return protocol.NewPrivateKey(sha256.Sum256(input))
}

// DeriveAccountKey returns the key of the account at index, which is on shard index mod Spec.ShardCount.
func DeriveAccountKey(seed uint64, index int) *protocol.PrivateKey {
	return deriveKey(seed, "account", index)
}

// DeriveUnionKeys returns the keys of the union, of which UnionThreshold approve an operation.
func DeriveUnionKeys(seed uint64) (unionKeys []*protocol.PrivateKey) {
	for index := range unionKeyCount {
		unionKeys = append(unionKeys, deriveKey(seed, "union", index))
	}
	return unionKeys
}

// DeriveUnionAccountKey returns the key of the accounts that receive fees, one per shard.
func DeriveUnionAccountKey(seed uint64) *protocol.PrivateKey { return deriveKey(seed, "union account") }

// ValidatorKeys are the keys of one validator. Consensus is its key before any step.
type ValidatorKeys struct {
	Owner, Node, Consensus *protocol.PrivateKey
}

// DeriveValidatorKeys returns the keys of the validator of shard at slot. Generation 0 is in the
// genesis; later generations are the candidates that replace it.
func DeriveValidatorKeys(seed uint64, shard protocol.ShardID, slot, generation int) ValidatorKeys {
	return ValidatorKeys{
		Owner:     deriveKey(seed, "owner", int(shard), slot, generation),
		Node:      deriveKey(seed, "node", int(shard), slot, generation),
		Consensus: deriveKey(seed, "consensus", int(shard), slot, generation),
	}
}
