package staking

import (
	"slices"

	"github.com/nalora/nalora/protocol"
)

// ApplyTransaction executes a valid transaction on a validator whose sender can pay its debit
// amount. Unless it returns protocol.ReasonNone it changes nothing.
func (t *Transition) ApplyTransaction(transaction *protocol.TransactionContent) protocol.RejectionReason {
	decoded, _ := transaction.DecodePayload() // Validate has decoded the same bytes.
	var nodeKey protocol.PublicKey
	var proof *protocol.KeyProof
	switch payload := decoded.(type) {
	case *protocol.KeyProof:
		nodeKey, proof = payload.NodeKey, payload
	case *protocol.KeyChange:
		nodeKey, proof = payload.NodeKey, &payload.Next
	case *protocol.PublicKey:
		nodeKey = *payload
	}
	validator := t.registry.FindValidator(nodeKey)
	switch {
	case validator == nil:
		return protocol.ReasonUnknownValidator
	case validator.Owner != transaction.Sender:
		return protocol.ReasonNotOwner
	case transaction.Kind == protocol.KindChangeValidatorKeys && validator.Stake > 0:
		// A member whose exit is deferred must still be able to replace a stolen key.
		return t.changeKeys(validator, proof)
	case !validator.IsAdmitted || validator.IsEjected:
		return protocol.ReasonNotAdmitted
	}
	return t.applyOwnerOperation(transaction, validator, proof)
}

func (t *Transition) applyOwnerOperation(
	transaction *protocol.TransactionContent, validator *protocol.Validator, proof *protocol.KeyProof,
) protocol.RejectionReason {
	switch kind := transaction.Kind; {
	case kind == protocol.KindRegister:
		return t.registerValidator(validator, proof, transaction.Amount)
	case kind == protocol.KindLeave:
		revokeAdmission(t.modifyValidator(validator))
	case validator.ConsensusKey == protocol.PublicKey{},
		// A former member has erased its consensus key, so it returns only with a key proof.
		kind == protocol.KindBond && validator.Stake == 0 && !validator.IsCandidate() && t.rules.ProtectsValidatorKeys:
		return protocol.ReasonNotRegistered
	case kind == protocol.KindChangeValidatorKeys:
		return t.changeKeys(validator, proof)
	case kind == protocol.KindBond:
		return t.increaseBond(validator, transaction.Amount)
	case transaction.Amount >= validator.ComputeTargetStake():
		return protocol.ReasonInsufficientBond
	default:
		t.modifyValidator(validator).RequestedUnbond += transaction.Amount
	}
	return protocol.ReasonNone
}

func revokeAdmission(validator *protocol.Validator) {
	validator.IsAdmitted, validator.RequestedUnbond = false, validator.Bond
}

func (t *Transition) registerValidator(validator *protocol.Validator, proof *protocol.KeyProof, amount uint64) protocol.RejectionReason {
	if validator.Stake > 0 {
		return protocol.ReasonAlreadyMember
	}
	if proof.ConsensusKey == validator.ConsensusKey && !validator.IsCandidate() && t.rules.ProtectsValidatorKeys {
		return protocol.ReasonKeyInUse // Its node has erased the key with which it left, or is about to.
	}
	if reason := t.checkKeyProof(validator, proof); reason != protocol.ReasonNone {
		return reason
	}
	if reason := t.increaseBond(validator, amount); reason != protocol.ReasonNone {
		return reason
	}
	validator = t.modifyValidator(validator)
	validator.ConsensusKey = proof.ConsensusKey
	validator.PendingConsensusKey = protocol.PublicKey{}
	validator.ReadyVersion = 0
	return protocol.ReasonNone
}

// increaseBond refuses a bond of 1/3 or more of the largest total that the next committee can have.
// CloseEpoch applies the same limit to the actual total.
func (t *Transition) increaseBond(validator *protocol.Validator, amount uint64) protocol.RejectionReason {
	stake := validator.ComputeTargetStake() + amount
	totalStake := stake
	for index := range t.registry.Validators {
		if other := &t.registry.Validators[index]; other.ID != validator.ID {
			totalStake += max(other.Stake, other.ComputeTargetStake())
		}
	}
	if stake > validator.Stake && protocol.IntersectsQuorums(stake, totalStake) {
		return protocol.ReasonStakeLimit
	}
	t.modifyValidator(validator).Bond += amount
	return protocol.ReasonNone
}

func (t *Transition) checkKeyProof(validator *protocol.Validator, proof *protocol.KeyProof) protocol.RejectionReason {
	holder := findByAnyNodeKey(t.registry, proof.NodeKey)
	if (holder != nil && holder.ID != validator.ID) || t.isConsensusKeyTaken(proof.ConsensusKey, validator) {
		return protocol.ReasonKeyInUse
	}
	if !proof.Verify(t.network, validator.Owner) {
		return protocol.ReasonInvalidKeyProof
	}
	return protocol.ReasonNone
}

// changeKeys overrides the key of an earlier Ready notice, and pins the key of a later one: the owner
// has authority over a consensus key that may be stolen.
func (t *Transition) changeKeys(validator *protocol.Validator, proof *protocol.KeyProof) protocol.RejectionReason {
	if reason := t.checkKeyProof(validator, proof); reason != protocol.ReasonNone {
		return reason
	}
	if proof.NodeKey != validator.NodeKey && len(validator.FormerNodeKeys) >= protocol.MaxFormerNodeKeys && t.rules.ProtectsValidatorKeys {
		return protocol.ReasonNodeKeyLimit // A signed removal may name the oldest former key.
	}
	validator = t.modifyValidator(validator)
	validator.PendingNodeKey = protocol.PublicKey{}
	validator.PendingConsensusKey = proof.ConsensusKey
	validator.ReadyVersion = 0
	if proof.NodeKey != validator.NodeKey {
		validator.PendingNodeKey = proof.NodeKey
	}
	return protocol.ReasonNone
}

// ApplyResolution is ApplyTransaction for a valid resolution. Of its Action it records only the amount.
func (t *Transition) ApplyResolution(resolution *protocol.Resolution, blockTime protocol.Timestamp) protocol.RejectionReason {
	switch {
	case !t.registry.UnionNonces.CanUse(resolution.Nonce):
		return protocol.ReasonResolutionNonce
	case resolution.ValidUntil < blockTime:
		return protocol.ReasonResolutionExpired
	case resolution.VerifyApprovals(&t.registry.Union) != nil:
		return protocol.ReasonNotApproved
	case resolution.ProtocolVersion != 0 && resolution.ProtocolVersion < t.document.ProtocolVersion:
		return protocol.ReasonVersionDowngrade
	}
	registry := copyRegistry(t.registry)
	if reason := t.changeAdmissions(registry, &resolution.ResolutionContent); reason != protocol.ReasonNone {
		return reason
	}
	if resolution.Parameters != nil {
		registry.PendingParameters = resolution.Parameters
	}
	if resolution.Union != nil {
		registry.PendingUnion = resolution.Union
	}
	if !resolution.Currency.IsZero() {
		registry.PendingCurrency = resolution.Currency
	}
	if resolution.ProtocolVersion != 0 {
		registry.TargetVersion = resolution.ProtocolVersion
	}
	if action := resolution.Action; action != nil && action.Kind == protocol.ActionIssue {
		registry.Issued += action.Amount
	} else if action != nil && action.Kind == protocol.ActionRedeem {
		registry.Redeemed += action.Amount
	}
	registry.UnionNonces.Unused = slices.Clone(registry.UnionNonces.Unused)
	registry.UnionNonces.Use(resolution.Nonce)
	t.registry, t.isCopied = registry, true
	return protocol.ReasonNone
}

// findByAnyNodeKey is Registry.FindValidator that also accepts a former node key.
func findByAnyNodeKey(registry *protocol.Registry, nodeKey protocol.PublicKey) *protocol.Validator {
	if validator := registry.FindValidator(nodeKey); validator != nil {
		return validator
	}
	for index := range registry.Validators {
		if validator := &registry.Validators[index]; slices.Contains(validator.FormerNodeKeys, nodeKey) {
			return validator
		}
	}
	return nil
}

func (t *Transition) changeAdmissions(registry *protocol.Registry, resolution *protocol.ResolutionContent) protocol.RejectionReason {
	for _, nodeKey := range resolution.Removals {
		validator := findByAnyNodeKey(registry, nodeKey)
		if validator == nil {
			return protocol.ReasonUnknownValidator
		}
		revokeAdmission(validator)
		// Earlier versions admitted former node keys, so one key can name several validators.
		for index := range registry.Validators {
			if other := &registry.Validators[index]; t.rules.ProtectsValidatorKeys && slices.Contains(other.FormerNodeKeys, nodeKey) {
				revokeAdmission(other)
			}
		}
	}
	for _, admission := range resolution.Admissions {
		switch validator := registry.FindValidator(admission.NodeKey); {
		case validator != nil && validator.Owner != admission.Owner,
			validator == nil && t.rules.ProtectsValidatorKeys && findByAnyNodeKey(registry, admission.NodeKey) != nil:
			return protocol.ReasonKeyInUse
		case validator != nil:
			validator.IsAdmitted = true
		case len(registry.Validators) >= protocol.MaxRegisteredValidators:
			return protocol.ReasonRegistryFull
		default:
			appendValidator(registry, protocol.Validator{Owner: admission.Owner, NodeKey: admission.NodeKey, IsAdmitted: true})
		}
	}
	return protocol.ReasonNone
}
