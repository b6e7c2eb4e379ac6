package replica

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/consensus"
	"github.com/nalora/nalora/internal/ledger"
	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
)

const (
	// maxTipAge is the age beyond which the committed state may no longer describe the present.
	maxTipAge          = 10 * time.Second
	readyRetryInterval = time.Second
)

// isLocalValidator reports whether id is a member of this shard's newest or previous committee, or a candidate.
func (r *Replica) isLocalValidator(id peer.ID) bool {
	shard, isMember := r.directory.FindShard(id)
	return isMember && shard == r.config.Chain.Shard || r.directory.IsCandidate(id)
}

// mayReadChain reports whether id may read blocks and snapshots, which hold account data.
func (r *Replica) mayReadChain(id peer.ID) bool {
	return r.isLocalValidator(id) || slices.Contains(r.config.Directory.Followers, id)
}

func (r *Replica) listSyncSources() []peer.ID {
	return r.directory.ListSyncSources(r.chain.GetCommitted().Committee.Document.Epoch)
}

// listFormerSources returns the other members of the previous committee, which after a turnover may
// alone hold the blocks that a joiner backfills.
func (r *Replica) listFormerSources() []peer.ID {
	if epoch := r.chain.State().Committed().Committee.Document.Epoch; epoch != r.formerSourcesEpoch {
		previous, err := r.chain.ReadCommittee(epoch - 1)
		if err != nil {
			r.config.Logger.Error("cannot read the previous committee", "epoch", epoch-1, "error", err)
			return nil
		}
		r.formerSources, r.formerSourcesEpoch = r.listOtherMembers(previous), epoch
	}
	return r.formerSources
}

func (r *Replica) listOtherMembers(committee *protocol.Committee) []peer.ID {
	return slices.DeleteFunc(slices.Clone(committee.Directory.NodeKeys), func(id peer.ID) bool { return id == r.self })
}

// getConsensusKey also finds a replacement key that the operator wrote after this process started.
func (r *Replica) getConsensusKey(document *protocol.StakeDocument) *protocol.PrivateKey {
	r.loadReplacementKey()
	return r.config.Signer.GetConsensusKey(document)
}

func (r *Replica) loadReplacementKey() {
	if err := r.config.Signer.LoadReplacementKey(); err != nil {
		r.config.Logger.Error("cannot read the replacement consensus key", "error", err)
	}
}

// applyMembership tells the directory about the committed state.
func (r *Replica) applyMembership(committed *ledger.Version) {
	r.directory.ObserveCommitted(committed.PeerDocuments)
	if committed.Registry != r.appliedRegistry {
		r.appliedRegistry = committed.Registry
		r.directory.SetCandidates(committed.Registry.ListCandidates())
		r.directory.SetFormerMembers(committed.Registry.ListUnbonding())
	}
}

func (r *Replica) isTipRecent(now time.Time) bool {
	return now.Sub(r.chain.State().Committed().Header.Time.Time()) < maxTipAge
}

// isRetired reports whether this validator is neither a member nor a candidate, and the committee has
// finalized a block without it.
func (r *Replica) isRetired(now time.Time) bool {
	committed := r.chain.State().Committed()
	record := committed.Registry.FindValidator(r.self)
	if record != nil && record.IsCandidate() {
		return false
	}
	if r.isTipRecent(now) {
		return (record == nil || record.Stake == 0) && !committed.Header.IsClosing()
	}
	// Peers stop serving a validator one epoch after its exit. The directory is public, so it stays current.
	newest := &r.directory.GetCommittee(committed.Header.Shard).Document
	return (record != nil || committed.Header.Height > 0) && newest.Epoch > committed.Header.Epoch &&
		now.Before(newest.EndsAt.Time()) && !r.isLocalValidator(r.self)
}

// applyRetirement starts or ends the handover of this validator's blocks to the newest committee.
func (r *Replica) applyRetirement(now time.Time) {
	var successors []peer.ID
	if r.isRetired(now) {
		successors = r.directory.GetCommittee(r.config.Chain.Shard).Directory.NodeKeys
	}
	r.syncer.SetSuccessors(successors)
	if r.syncer.IsRefusedBySuccessors() {
		r.eraseRetiredKeys(now) // A validator that peers no longer serve commits no block that would do it.
	}
}

// eraseRetiredKeys erases the consensus keys that finalized state has superseded.
func (r *Replica) eraseRetiredKeys(now time.Time) {
	committed, signer := r.chain.State().Committed(), r.config.Signer
	record, epoch := committed.Registry.FindValidator(r.self), committed.Committee.Document.Epoch
	if record == nil || record.NodeKey != r.self {
		return
	}
	key := signer.FindConsensusKey(record.ConsensusKey, epoch)
	var err error
	switch {
	case key == nil: // The key file is newer than this state, or is already erased.
	// An old tip alone proves nothing: the validator may have registered the same key again since.
	case (!record.IsAdmitted || record.Stake > 0) && r.isRetired(now) && (r.isTipRecent(now) || r.syncer.IsRefusedBySuccessors()):
		err = signer.EraseConsensusKeys()
	case key != signer.StoredConsensusKey():
		err = signer.EraseKeysBefore(record.ConsensusKey, epoch)
	}
	if err != nil {
		r.config.Logger.Error("cannot erase a retired consensus key", "error", err)
	}
}

// announceReady adds this validator's Ready notice when it is due, and returns when to check again.
func (r *Replica) announceReady(now time.Time, status *consensus.Status) time.Time {
	committed := r.chain.State().Committed()
	document := &committed.Committee.Document
	if dueAt := peer.PickLatest(committed.Registry.ComputeReadyTime(document).Time(), r.readyAttemptAt.Add(readyRetryInterval)); now.Before(dueAt) {
		return dueAt
	}
	if status.Phase != consensus.PhaseRecovered || status.Err != nil || r.chain.Err() != nil ||
		r.notices.contains(noticeKey{sender: r.self}) || !committed.Registry.NeedsReady(r.self) {
		return time.Time{}
	}
	r.readyAttemptAt = now
	r.loadReplacementKey()
	record, signer := committed.Registry.FindValidator(r.self), r.config.Signer
	key := signer.FindConsensusKey(record.ConsensusKey, document.Epoch)
	var nextKey *protocol.PrivateKey
	if record.PendingConsensusKey != (protocol.PublicKey{}) {
		nextKey = signer.FindConsensusKey(record.PendingConsensusKey, document.Epoch)
		key = nextKey
	} else if key != nil {
		nextKey = signer.GetNextConsensusKey(key, document.Epoch)
	}
	if key == nil {
		r.config.Logger.Error("cannot announce ready: the signer directory lacks the registered consensus key",
			"consensus_key", record.ConsensusKey, "pending_consensus_key", record.PendingConsensusKey)
		return now.Add(readyRetryInterval)
	}
	content := protocol.ReadyContent{
		Network: committed.Header.Network, Shard: document.Shard, Epoch: document.Epoch,
		NodeKey: r.self, NextConsensusKey: nextKey.PublicKey(), MaxProtocolVersion: protocol.Version,
	}
	r.notices.addOwn(content.Sign(key, nextKey))
	return now.Add(readyRetryInterval)
}
