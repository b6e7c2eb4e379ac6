package staking

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Reasons for skipping a notice.
var (
	// ErrStaleNotice means that the notice is for another epoch, or that its effect is already recorded.
	ErrStaleNotice = errors.New("notice has no effect")
	// ErrInvalidNotice means that the notice is malformed, wrongly signed or proves nothing.
	ErrInvalidNotice = errors.New("invalid notice")
)

// ApplyNotice verifies and records notice. After an error nothing has changed.
func (t *Transition) ApplyNotice(notice *protocol.Notice) error {
	switch {
	case len(notice.RestartOrder) > 0:
		return t.applyRestartOrder(notice.RestartOrder)
	case (notice.Ready == nil) == (notice.Evidence == nil):
		return fmt.Errorf("%w: expected exactly one statement", ErrInvalidNotice)
	case notice.Ready != nil:
		return t.applyReady(notice.Ready)
	default:
		return t.applyEvidence(notice.Evidence)
	}
}

// applyReady accepts a notice at any time in its epoch: a validator can misstate only its own readiness,
// and a time limit would not prevent that.
func (t *Transition) applyReady(ready *protocol.Ready) error {
	// A lower version was valid in the epoch before an activation.
	isOutdated := ready.Epoch == t.document.Epoch && ready.MaxProtocolVersion < t.document.ProtocolVersion
	if ready.Network != t.network || ready.Shard != t.document.Shard || isOutdated {
		return fmt.Errorf("%w: ready for shard %d of %s with version %d, expected shard %d of %s and at least version %d", ErrInvalidNotice,
			ready.Shard, ready.Network, ready.MaxProtocolVersion, t.document.Shard, t.network, t.document.ProtocolVersion)
	}
	isWithdrawal := t.rules.RequiresActivationStake && t.registry.IsWithdrawal(ready.NodeKey, ready.MaxProtocolVersion)
	if ready.Epoch != t.document.Epoch || (!t.registry.NeedsReady(ready.NodeKey) && !isWithdrawal) {
		return fmt.Errorf("%w: epoch %d awaits no ready from %s for epoch %d", ErrStaleNotice, t.document.Epoch, ready.NodeKey, ready.Epoch)
	}
	validator := t.registry.FindValidator(ready.NodeKey)
	nextKey := ready.NextConsensusKey
	isPinned := validator.PendingConsensusKey != protocol.PublicKey{}
	if (isPinned && nextKey != validator.PendingConsensusKey) ||
		nextKey == (protocol.PublicKey{}) || t.isConsensusKeyTaken(nextKey, validator) {
		return fmt.Errorf("%w: next consensus key %s is zero, in use, or not the key that the owner set", ErrInvalidNotice, nextKey)
	}
	message := codec.Encode(&ready.ReadyContent)
	isSigned := validator.ConsensusKey.Verify(message, &ready.Signature) || (isPinned && nextKey.Verify(message, &ready.Signature))
	if !isSigned || !nextKey.Verify(message, &ready.NextSignature) {
		return fmt.Errorf("%w: %w in the ready of %s", ErrInvalidNotice, protocol.ErrInvalidSignature, ready.NodeKey)
	}
	validator = t.modifyValidator(validator)
	validator.ReadyVersion = ready.MaxProtocolVersion
	if nextKey != validator.ConsensusKey && !isWithdrawal {
		validator.PendingConsensusKey = nextKey
	}
	return nil
}

func (t *Transition) applyEvidence(evidence *protocol.Evidence) error {
	first, second := &evidence.First, &evidence.Second
	if !t.isConflict(&first.Vote, &second.Vote) {
		return fmt.Errorf("%w: evidence does not hold conflicting votes for one view of shard %d", ErrInvalidNotice, t.document.Shard)
	}
	term := t.findTerm(first.Vote.Epoch)
	if term == nil {
		return fmt.Errorf("%w: evidence for epoch %d is not accepted in epoch %d", ErrStaleNotice, first.Vote.Epoch, t.document.Epoch)
	}
	var offenderIndexes []int
	for index := range t.registry.Validators {
		validator := &t.registry.Validators[index]
		memberIndex := slices.Index(term.ValidatorIDs, validator.ID)
		if memberIndex >= 0 && !validator.IsEjected && first.HasSigner(memberIndex) && second.HasSigner(memberIndex) {
			offenderIndexes = append(offenderIndexes, index)
		}
	}
	if len(offenderIndexes) == 0 {
		return fmt.Errorf("%w: evidence for view %d names no validator that is not yet ejected", ErrStaleNotice, first.Vote.View)
	}
	for _, votes := range [...]*protocol.Certificate{first, second} {
		if err := t.verifyVotes(votes, term); err != nil {
			return fmt.Errorf("%w: evidence: %w", ErrInvalidNotice, err)
		}
	}
	for _, index := range offenderIndexes {
		t.modifyRegistry().Validators[index].IsEjected = true
	}
	return nil
}

func (t *Transition) isConflict(first, second *protocol.Vote) bool {
	for _, vote := range [...]*protocol.Vote{first, second} {
		if vote.Network != t.network || vote.Shard != t.document.Shard || vote.Epoch != first.Epoch || vote.View != first.View {
			return false
		}
	}
	switch [...]protocol.VoteKind{first.Kind, second.Kind} {
	case [...]protocol.VoteKind{protocol.VoteNotarize, protocol.VoteNotarize}:
		return first.HeaderHash != second.HeaderHash
	case [...]protocol.VoteKind{protocol.VoteFinalize, protocol.VoteNullify},
		[...]protocol.VoteKind{protocol.VoteNullify, protocol.VoteFinalize}:
		return true
	}
	return false
}

// verifyVotes checks every signature of votes. Finalize and nullify votes must also be a quorum, because
// an honest validator may sign both for one view after a restart.
func (t *Transition) verifyVotes(votes *protocol.Certificate, term *protocol.Term) error {
	if votes.Vote.Kind != protocol.VoteNotarize {
		return votes.Verify(t.network, &protocol.StakeDocument{Shard: t.document.Shard, Epoch: votes.Vote.Epoch, Members: term.Members})
	}
	if err := codec.Decode(codec.Encode(votes), new(protocol.Certificate)); err != nil {
		return err // The signer bitmap does not match the signatures.
	}
	message := codec.Encode(&votes.Vote)
	for memberIndex, signed := range votes.ListSignatures() {
		if memberIndex >= len(term.Members) || !term.Members[memberIndex].ConsensusKey.Verify(message, signed) {
			return fmt.Errorf("%w of member %d", protocol.ErrInvalidSignature, memberIndex)
		}
	}
	return nil
}

// findTerm returns the members of epoch, or nil unless evidence for it is accepted now.
func (t *Transition) findTerm(epoch uint64) *protocol.Term {
	if epoch > t.document.Epoch || t.document.Epoch-epoch > protocol.UnbondingEpochs {
		return nil
	}
	for _, term := range slices.Backward(t.registry.Terms) {
		if term.FirstEpoch <= epoch {
			return &term
		}
	}
	return nil
}
