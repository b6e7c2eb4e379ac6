package consensus

import (
	"time"

	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// canSign reports whether this validator may sign anything at all.
func (e *Engine) canSign() bool {
	return e.epoch.key != nil && e.log.err == nil && e.recovery.hasCaughtUp
}

// isActiveIn reports whether this validator may cast every kind of vote in view.
func (e *Engine) isActiveIn(view uint64) bool { return e.canSign() && view > e.recovery.fence }

// castVote signs a vote unless it conflicts with an earlier one, and sends it once it is durable.
func (e *Engine) castVote(view uint64, kind protocol.VoteKind, parentView uint64, headerHash protocol.Hash) {
	epoch := e.epoch
	if !e.log.recordVote(view, kind) {
		return
	}
	signed := &SignedVote{Vote: protocol.Vote{
		Network: e.config.NetworkID, Shard: epoch.committee.Document.Shard, Epoch: epoch.number,
		View: view, Kind: kind, ParentView: parentView, HeaderHash: headerHash,
	}}
	signed.Signature = epoch.key.Sign(codec.Encode(&signed.Vote))
	message := &Message{Votes: []SignedVote{*signed}}
	if kind == protocol.VoteNullify {
		// With the notarize votes, the members can form the notarization that the leader failed to publish.
		message.Votes = append(message.Votes, epoch.round.sentVotes...)
	}
	e.log.sendAfterSync(e.listVoteRecipients(view, kind), e.encodeMessage(message), func(now time.Time) {
		if e.epoch != epoch {
			return
		}
		if view == epoch.view {
			e.recordSentVote(now, signed)
		}
		if kind == protocol.VoteNotarize && epoch.getLeaderIndex(view) == epoch.selfIndex {
			epoch.ownProposalVote = signed
		}
		if kind == protocol.VoteFinalize {
			epoch.finalizeVotes = append(epoch.finalizeVotes, finalizeVote{signed, now.Add(e.timeouts.addViewDelays(baseResendInterval))})
		}
		e.addVote(now, epoch.selfIndex, signed)
	})
}

// listVoteRecipients returns the member that forms the certificate, or for most nullify votes all members.
func (e *Engine) listVoteRecipients(view uint64, kind protocol.VoteKind) []peer.ID {
	epoch := e.epoch
	collector := &epoch.members[epoch.getLeaderIndex(view)]
	if kind == protocol.VoteNullify {
		collector = epoch.round.nullifyCollector
	}
	switch {
	case collector == nil:
		return epoch.otherMemberIDs
	case collector.id == e.config.Self:
		return nil
	}
	return []peer.ID{collector.id}
}

// recordSentVote runs when a vote of the current view has become durable.
func (e *Engine) recordSentVote(now time.Time, signed *SignedVote) {
	round := &e.epoch.round
	round.sentVotes = append(round.sentVotes, *signed)
	switch {
	case signed.Vote.Kind != protocol.VoteNullify:
		round.votedAt = now
	case round.nullifyCollector != nil:
		round.resendAt = now.Add(e.timeouts.getCollectorWait())
	default:
		round.resendAt = now.Add(e.timeouts.getResendInterval())
	}
}

// finalizeVote is a vote that only the leader of its view has received so far.
type finalizeVote struct {
	*SignedVote
	broadcastAt time.Time
}

// broadcastFinalizeVotes lets every member form a finalization that its leader has failed to publish.
func (e *Engine) broadcastFinalizeVotes(now time.Time) {
	epoch := e.epoch
	for ; len(epoch.finalizeVotes) > 0; epoch.finalizeVotes = epoch.finalizeVotes[1:] {
		oldest := epoch.finalizeVotes[0]
		if oldest.Vote.View <= epoch.finalizedView {
			continue
		}
		if !e.isDue(now, oldest.broadcastAt) {
			return
		}
		certificates := epoch.appendCertificates(nil, oldest.Vote.View)
		e.broadcastMessage(now, &Message{Certificates: certificates, Votes: []SignedVote{*oldest.SignedVote}})
	}
}

func (e *Engine) nullifyIfDue(now time.Time) {
	epoch, round := e.epoch, &e.epoch.round
	switch {
	case !round.resendAt.IsZero():
		if e.isDue(now, round.resendAt) {
			round.resendAt = now.Add(e.timeouts.getResendInterval())
			e.broadcastMessage(now, &Message{Certificates: epoch.appendCertificates(nil, epoch.view-1), Votes: round.sentVotes})
		}
	case !round.hasNullified && e.shouldNullify(now):
		round.hasNullified = true
		round.nullifyCollector = e.findNullifyCollector(now, epoch.view)
		e.castVote(epoch.view, protocol.VoteNullify, 0, protocol.Hash{})
	}
}

func (e *Engine) shouldNullify(now time.Time) bool {
	epoch := e.epoch
	switch {
	case epoch.isNullifiedByThird(epoch.view):
		// The others' timeout counts as this validator's, so that all members demote the same leaders.
		proposalAt := epoch.round.proposalAt
		if e.isActiveIn(epoch.view) && !proposalAt.IsZero() && now.Sub(proposalAt) > baseDetectionInterval {
			epoch.round.timedOutAt = now
		}
		return true
	case !e.isActiveIn(epoch.view):
		return e.recovery.isCold && e.log.signer.IsComplete
	case epoch.round.isRejected || epoch.isAbandonedByLeader() || e.isShortOfActiveStake(now) || e.shouldSkipLeader(now):
		return true
	case e.isDue(now, e.getViewDeadline()):
		epoch.round.timedOutAt = now
		return true
	}
	if leaderIndex := epoch.getLeaderIndex(epoch.view); leaderIndex != epoch.selfIndex {
		e.scheduleTick(now, e.getSilenceDeadline(leaderIndex))
	}
	return false
}

// getViewDeadline leaves an idle leader's wait out of the view timeout.
func (e *Engine) getViewDeadline() time.Time {
	start := e.epoch.round.proposalAt
	if start.IsZero() {
		start = peer.PickLatest(e.epoch.round.enteredAt, e.epoch.notarizedAt.Add(e.epoch.getIdleWait()))
	}
	return start.Add(e.timeouts.getViewTimeout())
}
