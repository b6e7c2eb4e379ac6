package consensus

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

type responderState uint8

const (
	responderSilent responderState = iota
	responderIncomplete
	responderComplete // Restarted, with a complete log.
	responderActive
)

// probeRound collects the replies to one nonce. A member's later reply replaces its earlier one.
type probeRound struct {
	nonce        uint64
	responders   []responderState  // By member index.
	replyViews   []uint64          // The view of each reply, or the one after its SignedView if that is lower, by member index.
	instanceIDs  []peer.InstanceID // The instance that sent each reply, by member index.
	isCounted    []bool            // By member index. See hasCountedQuorum.
	sentAt       time.Time
	stoppedSince time.Time // Zero unless the replies so far show a stopped shard.
}

func (e *Engine) sendProbe(now time.Time) {
	recovery := &e.recovery
	if recovery.probe == nil {
		if !e.pollDeadline(now, recovery.nextProbeAt) {
			return
		}
		recovery.probe = &probeRound{
			nonce:      e.config.Random.Uint64() | 1,
			responders: make([]responderState, len(e.epoch.members)), replyViews: make([]uint64, len(e.epoch.members)),
			instanceIDs: make([]peer.InstanceID, len(e.epoch.members)), isCounted: make([]bool, len(e.epoch.members)),
		}
	}
	probe := recovery.probe
	if !e.pollDeadline(now, probe.sentAt.Add(e.timing.getGracePeriod())) {
		return
	}
	probe.sentAt = now
	// The first ping is outdated by the end of the probe, or was lost, and the first terms would time out over a long round trip.
	payload := e.encodeMessage(&Message{ProbeNonce: probe.nonce, PingTime: e.getPingTime(now)})
	for _, id := range e.epoch.otherMemberIDs {
		e.config.Network.Send(id, peer.TopicConsensus, payload)
	}
}

func (e *Engine) respondToProbe(now time.Time, prober peer.ID, nonce uint64) {
	epoch := e.epoch
	if !epoch.isMember() || e.log.isAheadOf(epoch.number) || hasRespondedRecently(now, epoch.probeRespondedAt[prober]) {
		return
	}
	epoch.probeRespondedAt[prober] = now
	index, isMember := epoch.memberIndexes[prober]
	if !epoch.probers.IsIgnored(now, prober) { // Each prober gets blocks for its recovery at growing intervals.
		epoch.probers.AddPenalty(now, prober)
		epoch.proberFenceView = epoch.view + 1
		if isMember { // The absence of a candidate explains no failed term.
			e.resetBackoff(now, prober)
		}
	}
	reply := &ProbeReply{Nonce: nonce, IsLogComplete: e.isLogTrusted(), SignedView: e.log.signer.View}
	reply.HasGatewayResponse = e.hasGatewayResponse && e.recovery.phase < PhaseActive
	if isMember {
		reply.ProberVote = epoch.members[index].newestVote
	}
	var certificates []*protocol.Certificate
	for _, view := range [...]uint64{epoch.finalizedView, epoch.notarizedView, epoch.openingView} {
		certificates = epoch.appendCertificates(certificates, view)
	}
	e.sendMessage(prober, &Message{Certificates: certificates, Votes: epoch.round.nullifyVotes, ProbeReply: reply})
}

// addProbeReply runs after the certificates of message have been applied.
func (e *Engine) addProbeReply(now time.Time, memberIndex int, message *Message) {
	reply := message.ProbeReply
	vote := reply.ProberVote
	if vote != nil && e.epoch.isMember() && vote.Vote.View >= e.epoch.firstView && e.isForgottenVote(&vote.Vote) &&
		!e.epoch.isBypassedVote(&vote.Vote) && e.verifyVote(e.epoch.selfIndex, vote) {
		e.distrustLog(&vote.Vote)
	}
	probe := e.recovery.probe
	if probe == nil || reply.Nonce != probe.nonce {
		return
	}
	e.epoch.members[memberIndex].hasReplied = true
	e.hasGatewayResponse = e.hasGatewayResponse || (reply.HasGatewayResponse && !e.config.HasOffsiteGateway)
	instanceID, earlierIDs := message.Sender.Instance.ID, e.recovery.earlierInstanceIDs
	probe.replyViews[memberIndex], probe.instanceIDs[memberIndex] = min(message.Sender.View, reply.SignedView+1), instanceID
	probe.isCounted[memberIndex] = reply.IsLogComplete || (earlierIDs != nil && earlierIDs[memberIndex] == instanceID)
	switch {
	case message.Sender.isActiveIn(message.Sender.View):
		probe.responders[memberIndex] = responderActive
		member := e.detector.links[e.epoch.members[memberIndex].id]
		member.hasWithheldNullify = member.hasWithheldNullify || e.isNullifyOverdue(now, memberIndex)
		if member.hasWithheldNullify {
			probe.responders[memberIndex] = responderComplete
		}
	case reply.IsLogComplete:
		probe.responders[memberIndex] = responderComplete
	default:
		probe.responders[memberIndex] = responderIncomplete
	}
	e.recordBypass(memberIndex, message)
}

// ListSilentMembers returns the other members that have replied to no probe of this process in the current epoch. A member whose
// vote log is in a later epoch is among them.
func (e *Engine) ListSilentMembers() []peer.ID {
	return slices.DeleteFunc(slices.Clone(e.epoch.otherMemberIDs), func(id peer.ID) bool {
		return e.epoch.members[e.epoch.memberIndexes[id]].hasReplied
	})
}

// endProbeRound discards the replies, and schedules a probe with a new nonce.
func (e *Engine) endProbeRound(nextProbeAt time.Time) {
	recovery := &e.recovery
	recovery.earlierInstanceIDs, recovery.probe, recovery.nextProbeAt = recovery.probe.instanceIDs, nil, nextProbeAt
}

// hasCountedQuorum reports whether a quorum has replied, without the members with an incomplete log that have not also replied to the
// previous probe. Members that reply to both were incomplete at the same time, so the fault model bounds their stake. A single
// long round could collect members that lost their logs one after the other.
func (e *Engine) hasCountedQuorum() bool {
	epoch, probe := e.epoch, e.recovery.probe
	countedStake := epoch.sumStake(func(index int) bool { return index == epoch.selfIndex || probe.isCounted[index] })
	return protocol.IsQuorum(countedStake, epoch.totalStake)
}

// repeatProbe starts a round with a new nonce as soon as the members, which respond at a limited rate, would reply to it.
func (e *Engine) repeatProbe(now time.Time) {
	if e.pollDeadline(now, e.recovery.probe.sentAt.Add(periodicInterval)) {
		e.endProbeRound(now)
		e.nextTickAt = now
	}
}

// discountOldLogs runs before the replies are counted. A signer of the newest finalization whose reply is not from a later view, or
// whose log ends before that view, has forgotten its vote. It may never learn that, because it can hold a finalization by other signers.
func (e *Engine) discountOldLogs() {
	probe, finalization := e.recovery.probe, e.epoch.getCertificate(e.epoch.finalizedView, protocol.VoteFinalize)
	for index, state := range probe.responders {
		if state == responderComplete && finalization != nil && finalization.HasSigner(index) &&
			probe.replyViews[index] <= finalization.Vote.View {
			probe.responders[index] = responderIncomplete
		}
	}
}

// isNullifyOverdue reports whether a member that claims to be active has let a view outlast its timeout
// without a nullify vote, which a probe reply would carry. Counting it as active would make every probe find the shard running,
// and the fenced validators waiting for ever.
func (e *Engine) isNullifyOverdue(now time.Time, memberIndex int) bool {
	epoch := e.epoch
	waitingSince := peer.PickLatest(e.recovery.caughtUpAt, epoch.round.enteredAt)
	timeout := activeReplyTimeout // Without an active quorum, an active member nullifies at once.
	if !e.isShortOfActiveStake(now) {
		timeout = IdleInterval + e.timing.getTermTimeout()
	} else if GetTerm(epoch.view) > GetTerm(e.recovery.probedView) { // The terms of the fence share that time.
		timeout = max(e.timing.getTermTimeout(), activeReplyTimeout-waitingSince.Sub(e.recovery.caughtUpAt))
	}
	return e.recovery.hasCaughtUp && now.Sub(waitingSince) > timeout && !epoch.hasNullifyVote(memberIndex)
}
