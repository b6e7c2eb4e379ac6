package staking

import (
	"slices"

	"github.com/nalora/nalora/protocol"
)

// NewRegistry returns the registry of shard at height 0. Each genesis validator's stake is its bond.
func NewRegistry(genesis *protocol.Genesis, shard protocol.ShardID) *protocol.Registry {
	document := &genesis.BuildCommittee(shard).Document
	registry := &protocol.Registry{
		DocumentHash: protocol.HashValue(document), Parameters: genesis.Parameters, Union: genesis.Union,
		TargetVersion: document.ProtocolVersion, Currency: genesis.Currency,
	}
	for _, validator := range genesis.Shards[shard].Validators {
		appendValidator(registry, protocol.Validator{
			Owner: validator.Owner, NodeKey: validator.NodeKey, ConsensusKey: validator.ConsensusKey,
			Stake: validator.Stake, Bond: validator.Stake, IsAdmitted: true,
		})
	}
	recordTerm(registry, document)
	return registry
}

func appendValidator(registry *protocol.Registry, validator protocol.Validator) {
	validator.ID = registry.NextValidatorID
	registry.NextValidatorID++
	registry.Validators = append(registry.Validators, validator)
}

// Transition is the changes of one block to a registry. It copies the registry before the first change.
type Transition struct {
	network  protocol.NetworkID
	document *protocol.StakeDocument
	registry *protocol.Registry
	isCopied bool
	rules    *protocol.Rules
}

// NewTransition starts a block of the epoch of document on registry, which it never modifies.
func NewTransition(
	network protocol.NetworkID, document *protocol.StakeDocument, registry *protocol.Registry, rules *protocol.Rules,
) *Transition {
	return &Transition{network: network, document: document, registry: registry, rules: rules}
}

// GetRegistry returns the registry with all changes so far: the original pointer if there are none.
func (t *Transition) GetRegistry() *protocol.Registry { return t.registry }

// copyRegistry returns a copy whose fields and validators can be assigned. Other slices stay shared.
func copyRegistry(registry *protocol.Registry) *protocol.Registry {
	copied := *registry
	copied.Validators = slices.Clone(registry.Validators)
	return &copied
}

func (t *Transition) modifyRegistry() *protocol.Registry {
	if !t.isCopied {
		t.registry, t.isCopied = copyRegistry(t.registry), true
	}
	return t.registry
}

// modifyValidator returns the writable record of validator, which may be a record of the original registry.
func (t *Transition) modifyValidator(validator *protocol.Validator) *protocol.Validator {
	return t.modifyRegistry().FindValidator(validator.NodeKey)
}

// isConsensusKeyTaken reports whether a validator other than claimant has key as its current or pending key.
func (t *Transition) isConsensusKeyTaken(key protocol.PublicKey, claimant *protocol.Validator) bool {
	return slices.ContainsFunc(t.registry.Validators, func(other protocol.Validator) bool {
		return other.ID != claimant.ID && (other.ConsensusKey == key || other.PendingConsensusKey == key)
	})
}
