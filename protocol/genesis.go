package protocol

import (
	"cmp"
	"fmt"
	"time"

	"github.com/nalora/nalora/protocol/codec"
)

const (
	maxNetworkNameBytes = 64
	maxUnionKeys        = 32
	maxAllocations      = 1 << 30
	minEpochDuration    = time.Second
	maxEpochDuration    = 366 * 24 * time.Hour
)

// Parameters are the settings of a shard that the union can change at an epoch boundary.
type Parameters struct {
	Fee                 uint64 `json:"fee,string"`
	EpochDurationMicros int64  `json:"epoch_duration_us"`
}

// Code implements codec.Value.
func (p *Parameters) Code(c *codec.Codec) {
	c.Uint64(&p.Fee)
	c.Int64(&p.EpochDurationMicros)
}

// Validate checks the range of each parameter.
func (p *Parameters) Validate() error {
	if p.Fee > MaxAmount {
		return fmt.Errorf("fee %d exceeds %d", p.Fee, uint64(MaxAmount))
	}
	if p.EpochDurationMicros < minEpochDuration.Microseconds() || p.EpochDurationMicros > maxEpochDuration.Microseconds() {
		return fmt.Errorf("epoch duration of %d us is not between %s and %s", p.EpochDurationMicros, minEpochDuration, maxEpochDuration)
	}
	return nil
}

// ComputeEpochEnd returns the first time after instant on the grid of epoch durations that starts at origin.
func (p *Parameters) ComputeEpochEnd(origin, instant Timestamp) Timestamp {
	duration := Timestamp(p.EpochDurationMicros)
	return instant - (instant-origin)%duration + duration
}

// Union is the set of keys of which Threshold must approve a resolution, or as an account's quorum an Order.
type Union struct {
	Threshold uint64      `json:"threshold"`
	Keys      []PublicKey `json:"keys"`
}

// Code implements codec.Value.
func (u *Union) Code(c *codec.Codec) {
	c.Varint(&u.Threshold)
	codec.List(c, &u.Keys, maxUnionKeys, (*PublicKey).Code)
}

// Validate checks that the keys are distinct and that they can reach the threshold.
func (u *Union) Validate() error { return u.validateKeys("union") }

func (u *Union) validateKeys(name string) error {
	distinctKeys := map[PublicKey]bool{}
	for _, key := range u.Keys {
		if key == (PublicKey{}) {
			return fmt.Errorf("%s has a key that is zero, for which anyone can sign", name)
		}
		distinctKeys[key] = true
	}
	if len(u.Keys) > maxUnionKeys || len(distinctKeys) != len(u.Keys) || u.Threshold == 0 || u.Threshold > uint64(len(u.Keys)) {
		return fmt.Errorf("%s has threshold %d and %d keys (%d distinct), expected 1 <= threshold <= distinct keys <= %d",
			name, u.Threshold, len(u.Keys), len(distinctKeys), maxUnionKeys)
	}
	return nil
}

// GenesisValidator is a member of the first committee. Its stake is bonded money that belongs to Owner.
type GenesisValidator struct {
	Owner        Address   `json:"owner"`
	ConsensusKey PublicKey `json:"consensus_key"`
	NodeKey      PublicKey `json:"node_key"`
	Stake        uint64    `json:"stake,string"`
}

// Code implements codec.Value.
func (v *GenesisValidator) Code(c *codec.Codec) {
	v.Owner.Code(c)
	v.ConsensusKey.Code(c)
	v.NodeKey.Code(c)
	c.Uint64(&v.Stake)
}

// Allocation is the initial balance of one account.
type Allocation struct {
	Address Address
	Balance uint64
}

// Allocations are the initial accounts of one shard, in leaf order. They are not public.
type Allocations []Allocation

// Code implements codec.Value.
func (a *Allocations) Code(c *codec.Codec) {
	c.Tag(tagAllocations)
	codec.List(c, (*[]Allocation)(a), maxAllocations, func(allocation *Allocation, c *codec.Codec) {
		allocation.Address.Code(c)
		c.Uint64(&allocation.Balance)
	})
}

// GenesisShard is the initial state of one shard.
type GenesisShard struct {
	UnionAccount    Address            `json:"union_account"` // Receives fees and forfeited bonds.
	Validators      []GenesisValidator `json:"validators"`
	AllocationsHash Hash               `json:"allocations_hash"`
	Supply          uint64             `json:"supply,string"` // The sum of the allocations and the stakes.
}

// Code implements codec.Value.
func (s *GenesisShard) Code(c *codec.Codec) {
	s.UnionAccount.Code(c)
	codec.List(c, &s.Validators, MaxCommitteeSize, (*GenesisValidator).Code)
	s.AllocationsHash.Code(c)
	c.Uint64(&s.Supply)
}

// Genesis is the public root of trust of a network.
type Genesis struct {
	Name       string         `json:"name"`
	Time       Timestamp      `json:"time_us"` // Also the origin of the grid of epoch boundaries.
	Parameters Parameters     `json:"parameters"`
	Union      Union          `json:"union"`
	Shards     []GenesisShard `json:"shards"`
	// Either of the next two fields selects version 2 of the format if it is not zero.
	Currency Currency `json:"currency,omitzero"`
	// RecentKeys, if not 0, replaces MaxRecentKeys by a lower limit, so that a test network soon forgets keys.
	RecentKeys uint64 `json:"recent_keys,omitempty"`
	// CanFreeze gives the union the power to freeze accounts, and selects version 3.
	CanFreeze bool `json:"can_freeze,omitempty"`
}

// Code implements codec.Value.
func (g *Genesis) Code(c *codec.Codec) {
	extensionCount := c.VersionedTag(tagGenesis, g.isExtended(), g.CanFreeze)
	isExtended, canFreeze := extensionCount >= 1, extensionCount >= 2
	c.String(&g.Name, maxNetworkNameBytes)
	g.Time.Code(c)
	g.Parameters.Code(c)
	g.Union.Code(c)
	codec.List(c, &g.Shards, MaxShards, (*GenesisShard).Code)
	if isExtended {
		CodeCurrency(&g.Currency, c)
		c.Varint(&g.RecentKeys)
	}
	if c.IsDecoding() {
		g.CanFreeze = canFreeze
	}
	if !canFreeze && isExtended != g.isExtended() {
		c.Failf("genesis of version 2 has neither a currency nor a limit of recent keys")
	}
}

func (g *Genesis) isExtended() bool { return !g.Currency.IsZero() || g.RecentKeys != 0 }

// ComputeNetworkID hashes the whole genesis; callers keep the result.
func (g *Genesis) ComputeNetworkID() NetworkID {
	digest := HashValue(g)
	return NetworkID(digest[:16])
}

// ComputeIssueLimit returns the amount by which one shard's issues may exceed its redemptions. No shard knows the issues
// of the others, so each has an equal part of the range between the genesis supply and MaxAmount.
func (g *Genesis) ComputeIssueLimit() uint64 {
	remaining := uint64(MaxAmount)
	for index := range g.Shards {
		remaining -= g.Shards[index].Supply
	}
	return remaining / uint64(len(g.Shards))
}

// BuildCommittee returns the committee of shard in epoch 0.
func (g *Genesis) BuildCommittee(shard ShardID) *Committee {
	committee := &Committee{Document: StakeDocument{
		Shard: shard, EndsAt: g.Parameters.ComputeEpochEnd(g.Time, g.Time), ProtocolVersion: 1,
	}}
	for _, validator := range g.Shards[shard].Validators {
		committee.Document.Members = append(committee.Document.Members, Member{validator.ConsensusKey, validator.Stake})
		committee.Directory.NodeKeys = append(committee.Directory.NodeKeys, validator.NodeKey)
	}
	committee.Document.DirectoryHash = HashValue(&committee.Directory)
	return committee
}

// Validate checks everything except the allocations. Errors wrap ErrInvalidGenesis.
func (g *Genesis) Validate() error {
	if len(g.Name) > maxNetworkNameBytes || g.Time < 0 || g.Time >= MaxBlockTime || len(g.Shards) == 0 || len(g.Shards) > MaxShards {
		return fmt.Errorf("%w: expected a name of at most %d bytes, a time_us from 0 to 2^62-1 and 1 to %d shards",
			ErrInvalidGenesis, maxNetworkNameBytes, MaxShards)
	}
	if err := g.validateSettings(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidGenesis, err)
	}
	var supply uint64
	nodeKeys := map[PublicKey]bool{}
	for index, shard := range g.Shards {
		if err := g.validateShard(ShardID(index), nodeKeys); err != nil {
			return fmt.Errorf("%w: shard %d: %w", ErrInvalidGenesis, index, err)
		}
		if shard.Supply > MaxAmount-supply {
			return fmt.Errorf("%w: the supply exceeds %d", ErrInvalidGenesis, uint64(MaxAmount))
		}
		supply += shard.Supply
	}
	return nil
}

func (g *Genesis) validateSettings() error {
	if g.RecentKeys > MaxRecentKeys {
		return fmt.Errorf("recent_keys is %d, expected at most %d", g.RecentKeys, MaxRecentKeys)
	}
	err := cmp.Or(g.Parameters.Validate(), g.Union.Validate())
	if err == nil && !g.Currency.IsZero() {
		return g.Currency.Validate()
	}
	return err
}

func (g *Genesis) validateShard(shard ShardID, nodeKeys map[PublicKey]bool) error {
	if account := g.Shards[shard].UnionAccount; account.Shard != shard {
		return fmt.Errorf("union account %s is on shard %d", account, account.Shard)
	}
	for _, validator := range g.Shards[shard].Validators {
		if validator.Owner.Shard != shard {
			return fmt.Errorf("validator owner %s is on shard %d", validator.Owner, validator.Owner.Shard)
		}
		if validator.NodeKey == (PublicKey{}) || validator.ConsensusKey == (PublicKey{}) {
			return fmt.Errorf("a validator of %s has a node key or a consensus key that is missing or zero", validator.Owner)
		}
		if nodeKeys[validator.NodeKey] {
			return fmt.Errorf("node key %s is repeated", validator.NodeKey)
		}
		nodeKeys[validator.NodeKey] = true
	}
	return g.BuildCommittee(shard).Document.Validate()
}
