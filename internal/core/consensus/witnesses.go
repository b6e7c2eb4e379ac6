package consensus

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// AddWitnessedFinalization applies a verified finalization that a gateway or another shard has shown. It ignores one of
// another epoch.
func (e *Engine) AddWitnessedFinalization(now time.Time, finalization *protocol.Certificate, source peer.ID) {
	e.followTip(now)
	if vote := &finalization.Vote; e.belongsToEpoch(vote) && vote.View > e.epoch.finalizedView && !e.isAbandonedVote(vote) {
		e.epoch.isBehindWitness = true
		e.addCertificate(now, finalization, source)
	}
}

// InspectLaterCertificate examines an unverified certificate of a later epoch, whose committee is unknown. This validator's own
// signature in it proves that the epoch exists.
func (e *Engine) InspectLaterCertificate(certificate *protocol.Certificate) {
	epoch, vote := e.epoch, &certificate.Vote
	if !epoch.isMember() || vote.Network != e.config.NetworkID || vote.Shard != epoch.committee.Document.Shard ||
		vote.Epoch <= max(epoch.number, e.log.signer.Epoch) || vote.View < epoch.firstView {
		return
	}
	keys, encodedVote := []protocol.PublicKey{epoch.committee.Document.Members[epoch.selfIndex].ConsensusKey}, codec.Encode(vote)
	if e.config.ListLaterKeys != nil {
		keys = slices.Compact(append(keys, e.config.ListLaterKeys(vote.Epoch)...))
	}
	for _, key := range keys {
		if slices.ContainsFunc(certificate.Signatures, func(signed protocol.Signature) bool { return key.Verify(encodedVote, &signed) }) {
			epoch.isBehindWitness, epoch.hasSuccessor = true, true
			e.distrustLog(vote)
			return
		}
	}
}

// ObserveSuccessor takes what other shards show of a later epoch. While isClaimed, no probe finds the shard stopped. Once
// isProved, this validator signs nothing more in the current epoch.
func (e *Engine) ObserveSuccessor(now time.Time, isClaimed, isProved bool) {
	e.followTip(now)
	epoch := e.epoch
	epoch.isSuccessorClaimed = isClaimed
	if isProved && !epoch.hasSuccessor {
		epoch.isBehindWitness, epoch.hasSuccessor, e.recovery = true, true, recoveryState{}
	}
}

// pollWitnesses queries the witnesses until all have responded, or have had activeReplyTimeout to do so. A process waits once, and
// again only after an epoch in which a witness knew more than the committee.
func (e *Engine) pollWitnesses(now time.Time) (isDone bool) {
	if e.witnessDeadline.IsZero() {
		e.witnessDeadline = now.Add(activeReplyTimeout)
	}
	isComplete := e.config.Application.QueryWitnesses()
	e.epoch.isCopyConfirmed = (e.epoch.isCopyConfirmed || isComplete) && !e.epoch.isSuccessorClaimed
	return (isComplete || e.pollDeadline(now, e.witnessDeadline)) && !e.epoch.isSuccessorClaimed
}

// pollGateways reports whether the first fence of this process may rest on a stopped shard. Without a gateway's response that could
// be a rollback, and no client could use the shard anyway. A shard that has certified nothing starts without one.
func (e *Engine) pollGateways() (isDone bool) {
	if e.config.GetGatewayResponse == nil {
		return true
	}
	isListed, hasResponded := e.config.GetGatewayResponse()
	e.hasGatewayResponse = e.hasGatewayResponse || hasResponded
	return e.hasGatewayResponse || e.hasSetFence || !isListed || (e.epoch.number == 0 && e.epoch.notarizedView == 0)
}

// confirmCopyByMembers ends the wait of a copied log for silent witnesses unless the logs that do not count form a quorum by
// themselves. Every quorum of responders then has a member that was not rolled back with them. Nor was an off-site gateway.
func (e *Engine) confirmCopyByMembers(now time.Time) {
	epoch, responders := e.epoch, e.recovery.probe.responders
	uncountedStake := epoch.sumStake(func(index int) bool { return responders[index] == responderIncomplete })
	if e.config.IsCopied && !epoch.isCopyConfirmed && e.recovery.isWitnessed &&
		(!protocol.IsQuorum(uncountedStake, epoch.totalStake) || (e.config.HasOffsiteGateway && e.config.HaveGatewaysResponded())) {
		epoch.isCopyConfirmed = true
		e.scheduleTick(now, now.Add(time.Millisecond))
	}
}

// isLogTrusted reports whether the log counts as complete in a probe. Only the witnesses can tell a moved log from an old backup.
func (e *Engine) isLogTrusted() bool {
	return e.log.signer.IsComplete && (!e.config.IsCopied || e.epoch.isCopyConfirmed || e.recovery.phase >= PhaseActive)
}

// detectForgottenVote examines a valid certificate for a signature of this validator that its log lacks.
func (e *Engine) detectForgottenVote(certificate *protocol.Certificate) {
	if e.epoch.isMember() && certificate.HasSigner(e.epoch.selfIndex) && e.isForgottenVote(&certificate.Vote) {
		e.distrustLog(&certificate.Vote)
	}
}

// isForgottenVote reports whether this validator's signature of vote would contradict its complete log or its fence.
func (e *Engine) isForgottenVote(vote *protocol.Vote) bool {
	recovery := &e.recovery
	isAboveFence := recovery.phase != PhaseProbing && vote.View > recovery.fence
	return e.log.lacksVote(vote) && (isAboveFence || e.log.signer.IsComplete)
}

// distrustLog marks the log as incomplete, and discards a fence that may rest on it.
func (e *Engine) distrustLog(vote *protocol.Vote) {
	e.config.Logger.Warn("the vote log lacks a vote of this validator, so it is an old copy", "epoch", vote.Epoch, "view", vote.View)
	e.log.setComplete(false)
	if e.recovery.phase != PhaseProbing {
		e.recovery = recoveryState{}
	}
}
