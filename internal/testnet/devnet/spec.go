package devnet

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/internal/testnet/historygen"
	"github.com/nalora/nalora/protocol"
)

const (
	// UnionThreshold is the number of union keys that approve an operation.
	UnionThreshold = 2
	unionKeyCount  = 3
	// ownerReserve is what a validator's owner holds beyond its stake, for fees and further bonds.
	ownerReserve        = 1_000_000_000_000
	maxAccountCount     = 1_000_000_000
	maxGatewaysPerShard = 256
	accountsPerTask     = 4096
)

// ValidatorID identifies a validator. Generation 0 is the member at index Slot of the first
// committee; a higher generation is a candidate with the same stake.
type ValidatorID struct {
	Shard      protocol.ShardID `toml:"shard"`
	Slot       int              `toml:"slot"`
	Generation int              `toml:"generation"`
}

// Spec describes a network. The genesis is a pure function of it.
type Spec struct {
	Seed             uint64    `toml:"seed"`
	GenesisTime      time.Time `toml:"genesis_time"`
	ShardCount       int       `toml:"shards"`
	Stakes           []uint64  `toml:"stakes"` // One per validator, the same in every shard that is not light.
	GatewaysPerShard int       `toml:"gateways_per_shard"`
	AccountCount     int       `toml:"accounts"`
	FirmCount        int       `toml:"firms"` // The accounts with the lowest indexes hold FirmBalance.
	FirmBalance      uint64    `toml:"firm_balance"`
	WalletBalance    uint64    `toml:"wallet_balance"`
	Fee              uint64    `toml:"fee"`
	// LightShards have LightStakes, and only those of their accounts whose indexes are below LightAccountCount.
	LightShards       []int    `toml:"light_shards,omitempty"`
	LightStakes       []uint64 `toml:"light_stakes,omitempty"`
	LightAccountCount int      `toml:"light_accounts,omitempty"`
	// Currency, RecentKeys and CanFreeze are the fields of protocol.Genesis.
	Currency   protocol.Currency `toml:"currency,omitempty"`
	RecentKeys uint64            `toml:"recent_keys,omitempty"`
	CanFreeze  bool              `toml:"can_freeze,omitempty"`
	// EpochDuration is stored in nanoseconds.
	EpochDuration time.Duration `toml:"epoch_duration_ns"`
	// History describes the epochs that have closed by GenesisTime. Generation 0 is the committee after them.
	History historygen.Schedule `toml:"history,omitempty"`
	// Candidates have keys, a directory and a funded owner, but are not in the genesis committee.
	Candidates []ValidatorID `toml:"candidates,omitempty"`
	// Twins are second processes with the keys of these validators.
	Twins []ValidatorID `toml:"twins,omitempty"`
	// InjectLatency and AllowFaults set the testing keys of every node. The region of shard i is i.
	InjectLatency bool `toml:"inject_latency"`
	AllowFaults   bool `toml:"allow_faults"`
	// AllocationsHashes, if set, is the result of ComputeAllocationsHashes. A host then derives only the
	// accounts of the shards on which it has nodes.
	AllocationsHashes []protocol.Hash `toml:"allocations_hashes,omitempty"`
}

// Validate checks the counts and indexes. BuildGenesis checks amounts and parameters.
func (s *Spec) Validate() error {
	switch {
	case s.ShardCount < 1 || s.ShardCount > protocol.MaxShards:
		return fmt.Errorf("shards is %d, expected 1 to %d", s.ShardCount, protocol.MaxShards)
	case len(s.Stakes) < 1 || len(s.Stakes) > protocol.MaxCommitteeSize:
		return fmt.Errorf("a shard has %d validators, expected 1 to %d", len(s.Stakes), protocol.MaxCommitteeSize)
	case s.GatewaysPerShard < 1 || s.GatewaysPerShard > maxGatewaysPerShard:
		return fmt.Errorf("gateways_per_shard is %d, expected 1 to %d", s.GatewaysPerShard, maxGatewaysPerShard)
	case s.FirmCount < 0 || s.FirmCount > s.AccountCount || s.AccountCount > maxAccountCount:
		return fmt.Errorf("firms is %d and accounts is %d, expected 0 <= firms <= accounts <= %d",
			s.FirmCount, s.AccountCount, maxAccountCount)
	case len(s.AllocationsHashes) != 0 && len(s.AllocationsHashes) != s.ShardCount:
		return fmt.Errorf("allocations_hashes has %d entries for %d shards", len(s.AllocationsHashes), s.ShardCount)
	}
	return errors.Join(s.History.Validate(), s.validateIDs("candidates", s.Candidates, 1), s.validateIDs("twins", s.Twins, 0))
}

func (s *Spec) validateIDs(key string, ids []ValidatorID, minGeneration int) error {
	seenIDs := map[ValidatorID]bool{}
	for _, id := range ids {
		if int(id.Shard) >= s.ShardCount || id.Slot < 0 || id.Slot >= len(s.getStakes(id.Shard)) ||
			id.Generation < minGeneration || seenIDs[id] {
			return fmt.Errorf("%s has the repeated or out-of-range entry %+v", key, id)
		}
		seenIDs[id] = true
	}
	return nil
}

// DeriveKeys returns the keys of a validator or candidate.
func (s *Spec) DeriveKeys(id ValidatorID) ValidatorKeys {
	return DeriveValidatorKeys(s.Seed, id.Shard, id.Slot, id.Generation)
}

// DeriveAccount returns the key and address of the account at index.
func (s *Spec) DeriveAccount(index int) (*protocol.PrivateKey, protocol.Address) {
	key := DeriveAccountKey(s.Seed, index)
	return key, protocol.NewAddress(protocol.ShardID(index%s.ShardCount), key.PublicKey())
}

// GetInitialBalance returns the balance of the account at index in the genesis.
func (s *Spec) GetInitialBalance(index int) uint64 {
	if index < s.FirmCount {
		return s.FirmBalance
	}
	return s.WalletBalance
}

// listValidators returns the genesis validators of shard and then its candidates.
func (s *Spec) listValidators(shard protocol.ShardID) (ids []ValidatorID) {
	for slot := range s.getStakes(shard) {
		ids = append(ids, ValidatorID{Shard: shard, Slot: slot})
	}
	for _, id := range s.Candidates {
		if id.Shard == shard {
			ids = append(ids, id)
		}
	}
	return ids
}

// BuildAllocations returns the accounts of shard by ascending index, followed by the validators' owners.
func (s *Spec) BuildAllocations(shard protocol.ShardID) protocol.Allocations {
	allocations := make(protocol.Allocations, s.countAccounts(shard))
	var tasks errgroup.Group
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for begin := 0; begin < len(allocations); begin += accountsPerTask {
		tasks.Go(func() error {
			for position := begin; position < min(begin+accountsPerTask, len(allocations)); position++ {
				index := position*s.ShardCount + int(shard)
				allocations[position].Balance = s.GetInitialBalance(index)
				_, allocations[position].Address = s.DeriveAccount(index)
			}
			return nil
		})
	}
	_ = tasks.Wait() // No task fails.
	return append(allocations, s.buildOwnerAllocations(shard)...)
}

func (s *Spec) getStakes(shard protocol.ShardID) []uint64 {
	if slices.Contains(s.LightShards, int(shard)) {
		return s.LightStakes
	}
	return s.Stakes
}

func (s *Spec) countAccounts(shard protocol.ShardID) int {
	if slices.Contains(s.LightShards, int(shard)) {
		return s.countAccountsBelow(shard, s.LightAccountCount)
	}
	return s.countAccountsBelow(shard, s.AccountCount)
}

func (s *Spec) countAccountsBelow(shard protocol.ShardID, limit int) int {
	return (limit + s.ShardCount - 1 - int(shard)) / s.ShardCount
}

// summarizeAllocations returns a few allocations with the same sum as BuildAllocations, or with one that exceeds every limit.
func (s *Spec) summarizeAllocations(shard protocol.ShardID) protocol.Allocations {
	multiply := func(count int, balance uint64) protocol.Allocation {
		if overflow, product := bits.Mul64(uint64(count), balance); overflow == 0 {
			return protocol.Allocation{Balance: product}
		}
		return protocol.Allocation{Balance: math.MaxUint64}
	}
	firmCount := s.countAccountsBelow(shard, s.FirmCount)
	walletCount := s.countAccounts(shard) - firmCount
	return append(s.buildOwnerAllocations(shard), multiply(firmCount, s.FirmBalance), multiply(walletCount, s.WalletBalance))
}

func (s *Spec) buildOwnerAllocations(shard protocol.ShardID) (allocations protocol.Allocations) {
	for _, id := range s.listValidators(shard) {
		owner := protocol.Allocation{Address: protocol.NewAddress(shard, s.DeriveKeys(id).Owner.PublicKey()), Balance: ownerReserve}
		if id.Generation > 0 {
			owner.Balance += s.getStakes(shard)[id.Slot]
		}
		allocations = append(allocations, owner)
	}
	return allocations
}

// ComputeAllocationsHashes returns the value for AllocationsHashes. It does not depend on GenesisTime.
func (s *Spec) ComputeAllocationsHashes() (hashes []protocol.Hash) {
	for shard := range protocol.ShardID(s.ShardCount) {
		allocations := s.BuildAllocations(shard)
		hashes = append(hashes, protocol.HashValue(&allocations))
	}
	return hashes
}

// BuildGenesis returns the genesis, and the allocations of each shard that it had to derive: all of
// them without AllocationsHashes, and otherwise none.
func (s *Spec) BuildGenesis() (*protocol.Genesis, map[protocol.ShardID]protocol.Allocations, error) {
	if err := s.Validate(); err != nil {
		return nil, nil, err
	}
	result := &protocol.Genesis{
		Name: "devnet", Time: s.computeGenesisTime(), Union: protocol.Union{Threshold: UnionThreshold},
		Parameters: protocol.Parameters{Fee: s.Fee, EpochDurationMicros: s.EpochDuration.Microseconds()},
		Currency:   s.Currency, RecentKeys: s.RecentKeys, CanFreeze: s.CanFreeze,
	}
	for _, key := range DeriveUnionKeys(s.Seed) {
		result.Union.Keys = append(result.Union.Keys, key.PublicKey())
	}
	derivedAllocations := map[protocol.ShardID]protocol.Allocations{}
	for shard := range protocol.ShardID(s.ShardCount) {
		var validators []protocol.GenesisValidator
		generations := s.History.ListFirstGenerations(shard, len(s.getStakes(shard)))
		for slot, stake := range s.getStakes(shard) {
			keys := s.deriveHistoryKeys(shard, slot, generations[slot])
			validators = append(validators, protocol.GenesisValidator{
				Owner:        protocol.NewAddress(shard, keys.Owner.PublicKey()),
				ConsensusKey: keys.Consensus.PublicKey(),
				NodeKey:      keys.Node.PublicKey(),
				Stake:        stake,
			})
		}
		allocations := s.summarizeAllocations(shard)
		if len(s.AllocationsHashes) == 0 {
			allocations = s.BuildAllocations(shard)
		}
		entry, err := genesis.BuildShard(protocol.NewAddress(shard, DeriveUnionAccountKey(s.Seed).PublicKey()), validators, allocations)
		if err != nil {
			return nil, nil, err
		}
		if len(s.AllocationsHashes) == 0 {
			derivedAllocations[shard] = allocations
		} else {
			entry.AllocationsHash = s.AllocationsHashes[shard]
		}
		result.Shards = append(result.Shards, entry)
	}
	return result, derivedAllocations, result.Validate()
}
