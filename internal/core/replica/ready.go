package replica

import (
	"cmp"
	"time"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// missingKeyLogAttempts is the number of failed attempts per log entry.
const missingKeyLogAttempts = 32

// announceReady adds this validator's Ready notice when it is due, and returns when to check again.
func (r *Replica) announceReady(now time.Time, status *consensus.Status) time.Time {
	committed := r.chain.State().Committed()
	document := &committed.Committee.Document
	dueAt := peer.PickLatest(committed.Registry.ComputeReadyTime(document).Time(), r.readyAttemptAt.Add(status.GracePeriod))
	if now.Before(dueAt) {
		return dueAt
	}
	canVote := status.Phase == consensus.PhaseRecovered && status.Err == nil && r.chain.Err() == nil
	if !canVote || r.notices.contains(noticeKey{sender: r.self}) {
		return time.Time{}
	}
	version, isDue := r.config.Upgrades.SelectReadyVersion(now, document, committed.Registry)
	if !isDue {
		return time.Time{}
	}
	r.readyAttemptAt = now
	r.loadReplacementKey()
	record := committed.Registry.FindValidator(r.self)
	key, nextKey := r.findReadyKeys(record, document.Epoch)
	if key == nil {
		r.missingKeyLog.Do(func() {
			r.config.Logger.Error("cannot announce ready: the signer directory lacks the registered consensus key",
				"consensus_key", record.ConsensusKey, "pending_consensus_key", record.PendingConsensusKey)
		})
		return now.Add(status.GracePeriod)
	}
	content := protocol.ReadyContent{
		Network: committed.Header.Network, Shard: document.Shard, Epoch: document.Epoch,
		NodeKey: r.self, NextConsensusKey: nextKey.PublicKey(), MaxProtocolVersion: version,
	}
	r.notices.addOwn(content.Sign(key, nextKey))
	return now.Add(status.GracePeriod)
}

// lacksNextKey reports whether the signer lacks the key that this validator must announce for the next epoch.
func (r *Replica) lacksNextKey() bool {
	committed := r.chain.State().Committed()
	isMissing := func() bool {
		key, _ := r.findReadyKeys(committed.Registry.FindValidator(r.self), committed.Committee.Document.Epoch)
		return key == nil
	}
	if !committed.Registry.NeedsReady(r.self) {
		return false
	}
	// The node to which the validator moves announces the next key.
	record := committed.Registry.FindValidator(r.self)
	if cmp.Or(record.PendingNodeKey, record.NodeKey) != r.self || !isMissing() {
		return false
	}
	r.loadReplacementKey()
	return isMissing()
}

// findReadyKeys returns the key that signs the Ready notice of epoch, and the key that it announces for the next
// epoch. Both are nil if the signer lacks the key that record names.
func (r *Replica) findReadyKeys(record *protocol.Validator, epoch uint64) (key, nextKey *protocol.PrivateKey) {
	signer := r.config.Signer
	if record.PendingConsensusKey != (protocol.PublicKey{}) {
		key = signer.FindConsensusKey(record.PendingConsensusKey, epoch)
		return key, key
	}
	key = signer.FindConsensusKey(record.ConsensusKey, epoch)
	if key == nil {
		return nil, nil
	}
	return key, signer.GetNextConsensusKey(key, epoch)
}
