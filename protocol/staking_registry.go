package protocol

import (
	"slices"
	"time"

	"github.com/nalora/nalora/protocol/codec"
)

// Staking limits.
const (
	// UnbondingEpochs is the number of whole epochs for which unbonded stake stays locked and can be forfeited.
	UnbondingEpochs = 64
	// MaxRegisteredValidators bounds the members, candidates and unbonding validators of one shard.
	MaxRegisteredValidators = 4096
	// MaxFormerNodeKeys bounds Validator.FormerNodeKeys. A validator with this many cannot change its node key again.
	MaxFormerNodeKeys = UnbondingEpochs
	// minReadyPeriod leaves time for a few blocks to include the Ready notices of a short epoch.
	minReadyPeriod = 2 * time.Second
)

var tagRegistry = codec.Tag{Domain: "RG", Version: 1}

// Withdrawal is unbonded money that returns to the owner in the closing block before ReleaseEpoch.
type Withdrawal struct {
	Amount       uint64
	ReleaseEpoch uint64
}

// Code implements codec.Value.
func (w *Withdrawal) Code(c *codec.Codec) {
	c.Varint(&w.Amount)
	c.Varint(&w.ReleaseEpoch)
}

// Validator is the record of a member, a candidate, or a former member whose bond is still locked.
type Validator struct {
	ID           uint64 // Never reused within a shard. Transactions name a validator by NodeKey.
	Owner        Address
	NodeKey      PublicKey
	ConsensusKey PublicKey // Zero between admission and registration.
	// PendingNodeKey and PendingConsensusKey replace the keys at the next boundary. Zero means no change.
	PendingNodeKey      PublicKey
	PendingConsensusKey PublicKey
	Stake               uint64 // The voting stake in the current committee, or 0. At most Bond.
	Bond                uint64
	RequestedUnbond     uint64 // The part of Bond that becomes a Withdrawal once it is no longer Stake.
	Withdrawals         []Withdrawal
	ReadyVersion        uint64 // The MaxProtocolVersion of its Ready notice in this epoch, or 0 without one.
	IsAdmitted          bool   // False after leaving or removal.
	IsEjected           bool   // Evidence was accepted: the next boundary forfeits the bond.
	// FormerNodeKeys, oldest first, still name it in a removal, which the union signs long before it executes.
	// Registry.Code encodes them.
	FormerNodeKeys []PublicKey
}

// Code implements codec.Value.
func (v *Validator) Code(c *codec.Codec) {
	c.Varint(&v.ID)
	v.Owner.Code(c)
	v.NodeKey.Code(c)
	v.ConsensusKey.codeOptional(c)
	v.PendingNodeKey.codeOptional(c)
	v.PendingConsensusKey.codeOptional(c)
	c.Varint(&v.Stake)
	c.Varint(&v.Bond)
	c.Varint(&v.RequestedUnbond)
	codec.List(c, &v.Withdrawals, UnbondingEpochs+1, (*Withdrawal).Code)
	c.Varint(&v.ReadyVersion)
	c.Bool(&v.IsAdmitted)
	c.Bool(&v.IsEjected)
}

// ComputeTargetStake returns the stake that v holds in the next epoch unless its change is deferred.
func (v *Validator) ComputeTargetStake() uint64 {
	if !v.IsAdmitted || v.IsEjected {
		return 0
	}
	return v.Bond - v.RequestedUnbond
}

// IsCandidate reports whether v is outside the committee and joins it once it is ready.
func (v *Validator) IsCandidate() bool { return v.Stake == 0 && v.ComputeTargetStake() > 0 }

// SumLocked returns the bond and the withdrawals of v.
func (v *Validator) SumLocked() uint64 {
	amount := v.Bond
	for _, withdrawal := range v.Withdrawals {
		amount += withdrawal.Amount
	}
	return amount
}

// Term is a run of epochs with one list of members. It attributes the signatures in Evidence.
type Term struct {
	FirstEpoch   uint64
	Members      []Member
	ValidatorIDs []uint64 // In the order of Members.
}

// Code implements codec.Value.
func (t *Term) Code(c *codec.Codec) {
	c.Varint(&t.FirstEpoch)
	codec.List(c, &t.Members, MaxCommitteeSize, (*Member).Code)
	codec.List(c, &t.ValidatorIDs, MaxCommitteeSize, func(id *uint64, c *codec.Codec) { c.Varint(id) })
}

// Registry is the staking and governance state of one shard. Its hash is Header.RegistryHash.
type Registry struct {
	testRegistryFields
	// DocumentHash names the stake document in force: that of the next epoch after a closing block.
	DocumentHash Hash
	Parameters   Parameters
	Union        Union
	// PendingParameters and PendingUnion take effect at the next boundary. Nil means no change.
	PendingParameters *Parameters
	PendingUnion      *Union
	// TargetVersion is the protocol version that takes effect once members with IsActivationStake announce it.
	TargetVersion   uint64
	UnionNonces     Nonces // The nonces of the executed resolutions.
	NextValidatorID uint64
	Validators      []Validator // In ascending order of ID, which is also the order of a document's members.
	Terms           []Term      // The current epoch and the UnbondingEpochs before it, oldest first.
	// Either currency, or a former node key, selects version 2 of the format. PendingCurrency takes effect at the next
	// boundary, unless it is zero.
	Currency        Currency
	PendingCurrency Currency
	// Issued and Redeemed are the totals of this shard's resolutions. Each is at most MaxAmount, and selects version 3 unless it is 0.
	Issued, Redeemed uint64
	// RestartView is 0, or the view of the newest restart order that has taken effect, and selects version 4. Every later epoch begins
	// with that view, so no vote of an abandoned epoch belongs to it. RestartHeight is the height of the order's block.
	RestartView, RestartHeight uint64
	// ExecutedOrders holds every restart order of any shard that a block of this shard has executed, whether or not it has taken
	// effect. It selects version 5 unless it is empty.
	ExecutedOrders []ExecutedOrder
}

// Code implements codec.Value.
func (r *Registry) Code(c *codec.Codec) {
	r.codeTestFields(c)
	extensionCount := c.VersionedTag(tagRegistry, r.isExtended(), r.Issued|r.Redeemed != 0, r.RestartView != 0, len(r.ExecutedOrders) > 0)
	isExtended, hasTotals, hasRestart, hasOrders := extensionCount >= 1, extensionCount >= 2, extensionCount >= 3, extensionCount >= 4
	r.DocumentHash.Code(c)
	r.Parameters.Code(c)
	r.Union.Code(c)
	codec.Optional(c, &r.PendingParameters, (*Parameters).Code)
	codec.Optional(c, &r.PendingUnion, (*Union).Code)
	c.Varint(&r.TargetVersion)
	r.UnionNonces.Code(c)
	c.Varint(&r.NextValidatorID)
	codec.List(c, &r.Validators, MaxRegisteredValidators, (*Validator).Code)
	codec.List(c, &r.Terms, UnbondingEpochs+1, (*Term).Code)
	if isExtended {
		CodeCurrency(&r.Currency, c)
		CodeCurrency(&r.PendingCurrency, c)
		for index := range r.Validators {
			codec.List(c, &r.Validators[index].FormerNodeKeys, MaxFormerNodeKeys, (*PublicKey).Code)
		}
	}
	if hasTotals {
		c.Varint(&r.Issued)
		if c.Varint(&r.Redeemed); r.Issued|r.Redeemed == 0 && !hasRestart {
			c.Failf("registry of version 3 has neither issued nor redeemed")
		}
	} else if isExtended != r.isExtended() {
		c.Failf("registry of version 2 has no currency and no former node key")
	}
	if hasRestart {
		c.Varint(&r.RestartHeight)
		if c.Varint(&r.RestartView); r.RestartView == 0 && !hasOrders {
			c.Failf("registry of version 4 has no restart view")
		}
	}
	if hasOrders {
		if codec.List(c, &r.ExecutedOrders, MaxExecutedOrders, (*ExecutedOrder).Code); len(r.ExecutedOrders) == 0 {
			c.Failf("registry of version 5 has no executed restart order")
		}
	}
}

func (r *Registry) isExtended() bool {
	hasFormerNodeKey := func(validator Validator) bool { return len(validator.FormerNodeKeys) > 0 }
	return !r.Currency.IsZero() || !r.PendingCurrency.IsZero() || slices.ContainsFunc(r.Validators, hasFormerNodeKey)
}

// ComputeSupply returns the supply for which the shard accounts, modulo 2^64: it can redeem what other shards have issued.
func (r *Registry) ComputeSupply(genesis *GenesisShard) uint64 {
	return genesis.Supply + r.Issued - r.Redeemed
}

// FindValidator returns the validator whose current or pending node key is nodeKey, or nil.
func (r *Registry) FindValidator(nodeKey PublicKey) *Validator {
	if nodeKey == (PublicKey{}) {
		return nil // The zero key stands for an absent PendingNodeKey.
	}
	for index := range r.Validators {
		if validator := &r.Validators[index]; validator.NodeKey == nodeKey || validator.PendingNodeKey == nodeKey {
			return validator
		}
	}
	return nil
}

// ListCandidates returns the node keys that are outside the committee and may enter it at the next
// boundary: those of candidates, and pending node keys.
func (r *Registry) ListCandidates() (nodeKeys []PublicKey) {
	for index := range r.Validators {
		validator := &r.Validators[index]
		if validator.IsCandidate() {
			nodeKeys = append(nodeKeys, validator.NodeKey)
		}
		if validator.PendingNodeKey != (PublicKey{}) {
			nodeKeys = append(nodeKeys, validator.PendingNodeKey)
		}
	}
	return nodeKeys
}

// ListUnbonding returns the node keys of the former members whose bonds are still locked.
func (r *Registry) ListUnbonding() (nodeKeys []PublicKey) {
	for index := range r.Validators {
		if validator := &r.Validators[index]; validator.Stake == 0 && len(validator.Withdrawals) > 0 {
			nodeKeys = append(nodeKeys, validator.NodeKey)
		}
	}
	return nodeKeys
}

// SumLocked returns the bonds and the withdrawals of all validators.
func (r *Registry) SumLocked() (amount uint64) {
	for index := range r.Validators {
		amount += r.Validators[index].SumLocked()
	}
	return amount
}

// ComputeReadyTime returns when validators announce Ready in the epoch of document: at the start of
// its last tenth, or two seconds before its end if that is earlier.
func (r *Registry) ComputeReadyTime(document *StakeDocument) Timestamp {
	return document.EndsAt - Timestamp(max(r.Parameters.EpochDurationMicros/10, minReadyPeriod.Microseconds()))
}

// NeedsReady reports whether nodeKey belongs to a member or candidate without a Ready notice in this epoch.
func (r *Registry) NeedsReady(nodeKey PublicKey) bool {
	validator := r.FindValidator(nodeKey)
	return validator != nil && validator.ReadyVersion == 0 && !validator.IsEjected && (validator.Stake > 0 || validator.IsCandidate())
}
