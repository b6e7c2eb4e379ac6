package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora/nalora/protocol"
)

// maxTipAge is the age beyond which the committed state may no longer describe the present.
const maxTipAge = 10 * time.Second

func (r *Replica) isTipRecent(now time.Time) bool {
	return now.Sub(r.chain.State().Committed().Header.Time.Time()).Abs() < maxTipAge // The age of a future block is unknown.
}

// isRetired reports whether this validator is neither a member nor a candidate, and the committee has
// finalized a block without it.
func (r *Replica) isRetired(now time.Time) bool {
	committed := r.chain.State().Committed()
	record := committed.Registry.FindValidator(r.self)
	if record != nil && record.IsCandidate() {
		return false
	}
	isExitFinal := (record == nil || record.Stake == 0) && !committed.Header.IsClosing()
	if r.isTipRecent(now) {
		return isExitFinal
	}
	// Peers stop serving a validator one epoch after its exit. The directory is public, so it stays current.
	newest := &r.directory.GetCommittee(committed.Header.Shard).Document
	hasChainState := record != nil || committed.Header.Height > 0
	knowsCurrentCommittee := (isExitFinal || newest.Epoch > committed.Header.Epoch) && now.Before(newest.EndsAt.Time())
	return hasChainState && knowsCurrentCommittee && !r.isLocalValidator(r.self)
}

// ejection is what the registry says about this validator's ejection.
type ejection struct {
	isEjected    bool
	consensusKey protocol.PublicKey // The last one with which it was a member.
}

// findEjection also finds an ejection whose boundary has passed, for as long as the registry keeps that term. Any
// other former member keeps its record until then, because its bond is locked.
func (r *Replica) findEjection(registry *protocol.Registry) ejection {
	if record := registry.FindValidator(r.self); record != nil {
		return ejection{isEjected: record.IsEjected, consensusKey: record.ConsensusKey}
	}
	for termIndex := len(registry.Terms) - 2; termIndex >= 0; termIndex-- {
		term, next := &registry.Terms[termIndex], &registry.Terms[termIndex+1]
		for memberIndex, id := range term.ValidatorIDs {
			hasID := func(validator protocol.Validator) bool { return validator.ID == id }
			if slices.Contains(next.ValidatorIDs, id) || slices.ContainsFunc(registry.Validators, hasID) {
				continue
			}
			committee, err := r.chain.ReadCommittee(next.FirstEpoch - 1)
			if err != nil {
				r.config.Logger.Error("cannot read the committee of an ejected validator", "epoch", next.FirstEpoch-1, "error", err)
			} else if committee.Directory.NodeKeys[memberIndex] == r.self {
				return ejection{isEjected: true, consensusKey: term.Members[memberIndex].ConsensusKey}
			}
		}
	}
	return ejection{}
}

// applyRetirement starts or ends the handover of this validator's blocks to the newest committee.
func (r *Replica) applyRetirement(now time.Time) {
	var successors *protocol.Committee
	if r.isRetired(now) {
		successors = r.directory.GetCommittee(r.config.Chain.Shard)
	}
	r.syncer.SetSuccessors(successors)
	if r.syncer.IsRefusedBySuccessors() {
		r.eraseRetiredKeys(now) // A validator that peers no longer serve commits no block that would do it.
	}
}

// findRegistration returns the record under which this node has had a consensus key, or nil.
func (r *Replica) findRegistration() *protocol.Validator {
	committed := r.chain.State().Committed()
	record := committed.Registry.FindValidator(r.self)
	if record == nil && r.ejection.isEjected { // The boundary that forfeited its bond has deleted its record.
		record = &protocol.Validator{NodeKey: r.self, ConsensusKey: r.ejection.consensusKey}
	}
	hasMoved := func(validator protocol.Validator) bool { return slices.Contains(validator.FormerNodeKeys, r.self) }
	stored := r.config.Signer.StoredConsensusKey()
	if record == nil && stored != nil && slices.ContainsFunc(committed.Registry.Validators, hasMoved) { // Another node has its record.
		record = &protocol.Validator{NodeKey: r.self, ConsensusKey: stored.PublicKey()}
	}
	if record == nil || record.NodeKey != r.self || record.ConsensusKey == (protocol.PublicKey{}) {
		return nil
	}
	return record
}

// findStoredKey returns the newest consensus key of record that the signer holds. Without one, the key file is newer than the
// committed state, or is already erased.
func (r *Replica) findStoredKey(record *protocol.Validator, includesPending bool) (key protocol.PublicKey, isFound bool) {
	signer, epoch := r.config.Signer, r.chain.State().Committed().Committee.Document.Epoch
	if includesPending && signer.FindConsensusKey(record.PendingConsensusKey, epoch) != nil {
		return record.PendingConsensusKey, true
	}
	return record.ConsensusKey, signer.FindConsensusKey(record.ConsensusKey, epoch) != nil
}

// isErasurePending reports whether a retired validator still stores a key that it must erase.
func (r *Replica) isErasurePending() bool {
	record := r.findRegistration()
	if record == nil || r.erasureErr != nil {
		return r.erasureErr != nil
	}
	_, isFound := r.findStoredKey(record, record.Stake > 0)
	return isFound || r.config.Signer.StoredConsensusKey() != nil
}

// eraseRetiredKeys erases the consensus keys that finalized state has superseded. The next call repeats a failed erasure.
func (r *Replica) eraseRetiredKeys(now time.Time) {
	err := cmp.Or(r.eraseSupersededKeys(now), r.config.Signer.OverwriteUnlinkedFiles())
	if err != nil && r.erasureErr == nil {
		r.config.Logger.Error("cannot erase a retired consensus key", "error", err)
	}
	r.erasureErr = err
}

func (r *Replica) eraseSupersededKeys(now time.Time) (err error) {
	committed, signer, record := r.chain.State().Committed(), r.config.Signer, r.findRegistration()
	if record == nil {
		return nil
	}
	// An old tip alone proves nothing: the validator may have registered again since.
	isRetired, epoch := r.isRetired(now), committed.Committee.Document.Epoch
	isRefused := isRetired && !r.isTipRecent(now) && r.syncer.IsRefusedBySuccessors()
	// The pending key of a state in which it was still a member took effect before the exit.
	key, isFound := r.findStoredKey(record, isRefused && record.Stake > 0)
	switch {
	case isRefused || (isFound && isRetired && r.isTipRecent(now)):
		if isFound {
			err = signer.EraseKeysBefore(key, epoch)
		}
		if err == nil && signer.StoredConsensusKey() != nil {
			err = signer.EraseConsensusKeys()
		}
	// Until a block follows the closing one, a power loss can take its only certificate, and the old key must sign again.
	case isFound && !committed.Header.IsClosing():
		err = signer.EraseKeysBefore(key, epoch)
	}
	return err
}
