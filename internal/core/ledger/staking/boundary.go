package staking

import (
	"cmp"
	"slices"

	"github.com/nalora/nalora/protocol"
)

// Payout is money that leaves the registry at a boundary.
type Payout struct {
	Owner     protocol.Address
	Amount    uint64
	IsForfeit bool // The union account receives the money instead of Owner.
}

// CloseEpoch applies everything that waits for the boundary, and returns the next committee and the
// payouts. The grid of boundaries starts at origin. The Transition accepts no further changes.
func (t *Transition) CloseEpoch(origin, blockTime protocol.Timestamp) (*protocol.Committee, []Payout) {
	registry := t.modifyRegistry()
	registry.Parameters = *cmp.Or(registry.PendingParameters, &registry.Parameters)
	registry.PendingParameters = nil
	registry.Union = *cmp.Or(registry.PendingUnion, &registry.Union)
	registry.PendingUnion = nil
	registry.Currency = cmp.Or(registry.PendingCurrency, registry.Currency)
	registry.PendingCurrency = protocol.Currency{}
	committee := &protocol.Committee{Document: protocol.StakeDocument{
		Shard: t.document.Shard, Epoch: t.document.Epoch + 1, PreviousHash: registry.DocumentHash,
		EndsAt: registry.Parameters.ComputeEpochEnd(origin, blockTime), ProtocolVersion: t.document.ProtocolVersion,
	}}
	document := &committee.Document

	stakes := selectStakes(registry.Validators, t.rules.WaitsForSuccessors)
	if t.canActivateTarget(stakes) {
		document.ProtocolVersion = registry.TargetVersion
	}
	var payouts []Payout
	for index := range registry.Validators {
		validator := &registry.Validators[index]
		if t.rules.RecordsFormerNodeKeys && validator.PendingNodeKey != (protocol.PublicKey{}) {
			retained := validator.FormerNodeKeys[max(0, len(validator.FormerNodeKeys)-protocol.MaxFormerNodeKeys+1):]
			validator.FormerNodeKeys = append(slices.Clip(retained), validator.NodeKey)
		}
		if payout := advanceValidator(validator, stakes[index], document.Epoch); payout.Amount > 0 {
			payouts = append(payouts, payout)
		}
		if validator.Stake > 0 {
			document.Members = append(document.Members, protocol.Member{ConsensusKey: validator.ConsensusKey, Stake: validator.Stake})
			committee.Directory.NodeKeys = append(committee.Directory.NodeKeys, validator.NodeKey)
		}
	}
	registry.Validators = slices.DeleteFunc(registry.Validators, func(validator protocol.Validator) bool {
		return !validator.IsAdmitted && validator.SumLocked() == 0
	})
	document.DirectoryHash = protocol.HashValue(&committee.Directory)
	registry.DocumentHash = protocol.HashValue(document)
	recordTerm(registry, document)
	return committee, payouts
}

// advanceValidator moves validator into epoch with stake, and returns the money that this releases or forfeits.
func advanceValidator(validator *protocol.Validator, stake, epoch uint64) Payout {
	validator.Stake, validator.ReadyVersion = stake, 0
	validator.NodeKey = cmp.Or(validator.PendingNodeKey, validator.NodeKey)
	validator.PendingNodeKey = protocol.PublicKey{}
	validator.ConsensusKey = cmp.Or(validator.PendingConsensusKey, validator.ConsensusKey)
	validator.PendingConsensusKey = protocol.PublicKey{}
	payout := Payout{Owner: validator.Owner}
	if validator.IsEjected {
		if stake == 0 {
			payout.Amount, payout.IsForfeit = validator.SumLocked(), true
			validator.Bond, validator.Withdrawals, validator.IsAdmitted = 0, nil, false
		}
		return payout
	}
	for len(validator.Withdrawals) > 0 && validator.Withdrawals[0].ReleaseEpoch <= epoch {
		payout.Amount += validator.Withdrawals[0].Amount
		validator.Withdrawals = validator.Withdrawals[1:]
	}
	if amount := min(validator.RequestedUnbond, validator.Bond-stake); amount > 0 {
		validator.Bond -= amount
		validator.RequestedUnbond -= amount
		validator.Withdrawals = append(slices.Clip(validator.Withdrawals), protocol.Withdrawal{
			Amount:       amount,
			ReleaseEpoch: epoch + protocol.UnbondingEpochs,
		})
	}
	return payout
}

// recordTerm extends Terms to the epoch of document, and drops the terms for which evidence has expired.
func recordTerm(registry *protocol.Registry, document *protocol.StakeDocument) {
	term := protocol.Term{FirstEpoch: document.Epoch, Members: document.Members}
	for index := range registry.Validators {
		if registry.Validators[index].Stake > 0 {
			term.ValidatorIDs = append(term.ValidatorIDs, registry.Validators[index].ID)
		}
	}
	last := len(registry.Terms) - 1
	continuesLastTerm := last >= 0 && slices.Equal(registry.Terms[last].Members, term.Members) &&
		slices.Equal(registry.Terms[last].ValidatorIDs, term.ValidatorIDs)
	if !continuesLastTerm {
		registry.Terms = append(slices.Clip(registry.Terms), term)
	}
	for len(registry.Terms) > 1 && registry.Terms[1].FirstEpoch+protocol.UnbondingEpochs <= document.Epoch {
		registry.Terms = registry.Terms[1:]
	}
}
