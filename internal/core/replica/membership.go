package replica

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// isLocalValidator reports whether id is a member of this shard's newest or previous committee, or a candidate.
func (r *Replica) isLocalValidator(id peer.ID) bool {
	shard, isMember := r.directory.FindShard(id)
	return (isMember && shard == r.config.Chain.Shard) || r.directory.IsCandidate(id)
}

// isMajority reports whether the members among ids hold more than half of the stake.
func (r *Replica) isMajority(ids []peer.ID) bool {
	committee := r.chain.State().Committed().Committee
	var stake uint64
	for index, id := range committee.Directory.NodeKeys {
		if slices.Contains(ids, id) {
			stake += committee.Document.Members[index].Stake
		}
	}
	return stake > committee.Document.SumStake()/2
}

// mayReadChain reports whether id may read blocks and snapshots, which hold account data.
func (r *Replica) mayReadChain(id peer.ID) bool {
	return r.isLocalValidator(id) || r.directory.IsFollower(id)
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

// GetConsensusKey returns the key with which the validator is a member of document, or nil.
// It also finds a replacement key that the operator wrote after this process started.
func (r *Replica) GetConsensusKey(document *protocol.StakeDocument) *protocol.PrivateKey {
	r.loadReplacementKey()
	return r.config.Signer.GetConsensusKey(document)
}

func (r *Replica) loadReplacementKey() {
	if err := r.config.Signer.LoadReplacementKeys(); err != nil {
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
		r.ejection = r.findEjection(committed.Registry)
	}
}
