package consensus

import (
	"time"

	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
)

// fenceDistance is how far above the highest view that a probe finds this validator can have signed. A vote
// in view v needs a certificate for v-1, whose signers all stored one for v-2, and a probe reaches one of them.
const fenceDistance = 2

// recoveryState starts anew in every epoch until it reaches PhaseRecovered.
type recoveryState struct {
	phase       Phase
	fence       uint64
	catchUpView uint64 // The finalized view at the time when the fence was set.
	hasCaughtUp bool   // The tip has reached catchUpView.
	caughtUpAt  time.Time
	isCold      bool // The outcome of the newest probe.
	probe       *probeRound
	nextProbeAt time.Time
}

type responderState uint8

const (
	responderSilent responderState = iota
	responderIncomplete
	responderComplete // Restarted, with a complete log.
	responderActive
)

// probeRound collects the replies to one nonce. A member's later reply replaces its earlier one.
type probeRound struct {
	nonce       uint64
	responders  []responderState // By member index.
	sentAt      time.Time
	broadcastAt time.Time
	coldSince   time.Time // Zero unless the replies so far satisfy the cold condition.
}

func (e *Engine) advanceRecovery(now time.Time) {
	recovery, epoch := &e.recovery, e.epoch
	if recovery.phase >= PhaseActive {
		return
	}
	// A candidate never nullifies, so it has no use for later probes.
	if epoch.isMember() || recovery.phase == PhaseProbing && e.config.Application.IsValidator(e.config.Self) {
		e.sendProbe(now)
		e.evaluateProbe(now)
	}
	if recovery.phase == PhaseFenced && epoch.committedView >= recovery.catchUpView {
		if !recovery.hasCaughtUp {
			recovery.hasCaughtUp, recovery.caughtUpAt = true, now
		}
		if epoch.view > recovery.fence {
			recovery.isCold, recovery.probe = false, nil
			e.setPhase(PhaseActive)
		}
	}
}

func (e *Engine) setPhase(phase Phase) {
	e.recovery.phase = phase
	e.config.Logger.Info("recovery advanced", "phase", phase.String(), "epoch", e.epoch.number, "view", e.epoch.view,
		"fence", e.recovery.fence, "is_cold", e.recovery.isCold, "is_log_complete", e.log.signer.IsComplete)
}

func (e *Engine) sendProbe(now time.Time) {
	recovery := &e.recovery
	if recovery.probe == nil {
		if !e.isDue(now, recovery.nextProbeAt) {
			return
		}
		recovery.probe = &probeRound{nonce: e.config.Random.Uint64() | 1, responders: make([]responderState, len(e.epoch.members))}
	}
	probe := recovery.probe
	if !e.isDue(now, probe.sentAt.Add(e.timeouts.getResendInterval())) {
		return
	}
	probe.sentAt = now
	isBroadcast := now.Sub(probe.broadcastAt) >= probeInterval
	if isBroadcast {
		probe.broadcastAt = now
	}
	payload := e.encodeMessage(&Message{ProbeNonce: probe.nonce})
	for index, responder := range probe.responders {
		if index != e.epoch.selfIndex && (isBroadcast || responder == responderSilent) {
			e.config.Network.Send(e.epoch.members[index].id, peer.TopicConsensus, payload)
		}
	}
}

func (e *Engine) answerProbe(prober peer.ID, nonce uint64) {
	epoch := e.epoch
	if !epoch.isMember() || e.log.isAheadOf(epoch.number) {
		return
	}
	epoch.proberFenceView = epoch.view + fenceDistance
	reply := &ProbeReply{Nonce: nonce, IsLogComplete: e.log.signer.IsComplete}
	if index, isMember := epoch.memberIndexes[prober]; isMember {
		reply.ProberVote = epoch.members[index].newestVote
	}
	certificates := epoch.appendCertificates(epoch.appendCertificates(nil, epoch.finalizedView), epoch.view-1)
	e.sendMessage(prober, &Message{Certificates: certificates, Votes: epoch.round.sentVotes, ProbeReply: reply})
}

// addProbeReply runs after the certificates of message have been applied.
func (e *Engine) addProbeReply(now time.Time, memberIndex int, message *Message) {
	probe, reply := e.recovery.probe, message.ProbeReply
	if e.recovery.phase < PhaseActive && reply.ProberVote != nil && e.epoch.isMember() &&
		e.log.isMissingVote(&reply.ProberVote.Vote) && e.verifyVote(e.epoch.selfIndex, reply.ProberVote) {
		e.config.Logger.Warn("the vote log lacks a vote of this validator, so it is an old copy", "view", reply.ProberVote.Vote.View)
		e.log.setComplete(false)
	}
	if probe == nil || reply.Nonce != probe.nonce {
		return
	}
	switch {
	case message.Sender.isActiveIn(message.Sender.View):
		probe.responders[memberIndex] = responderActive
		if e.detectWithheldNullify(now, memberIndex) {
			probe.responders[memberIndex] = responderComplete
		}
	case reply.IsLogComplete:
		probe.responders[memberIndex] = responderComplete
	default:
		probe.responders[memberIndex] = responderIncomplete
	}
}

// detectWithheldNullify reports whether a member that claims to be active has let a view outlast its timeout
// without a nullify vote, which a probe reply would carry. Counting it as active would keep every probe warm,
// and the fenced validators waiting for ever.
func (e *Engine) detectWithheldNullify(now time.Time, memberIndex int) bool {
	epoch, member := e.epoch, &e.epoch.members[memberIndex]
	waitingSince := peer.PickLatest(e.recovery.caughtUpAt, epoch.round.enteredAt)
	if e.recovery.hasCaughtUp && now.Sub(waitingSince) > IdleInterval+e.timeouts.getViewTimeout() && !epoch.hasNullifyVote(memberIndex) {
		member.hasWithheldNullify = true
	}
	return member.hasWithheldNullify
}

// evaluateProbe ends the probe round if it is warm or cold. The first such round sets the fence.
func (e *Engine) evaluateProbe(now time.Time) {
	recovery, epoch, probe := &e.recovery, e.epoch, e.recovery.probe
	if probe == nil || e.log.isAheadOf(epoch.number) {
		return
	}
	if epoch.isMember() {
		probe.responders[epoch.selfIndex] = responderIncomplete
		if e.log.signer.IsComplete {
			probe.responders[epoch.selfIndex] = responderComplete
		}
	}
	sumStakeFrom := func(lowest responderState) uint64 {
		return epoch.sumStake(func(index int) bool { return probe.responders[index] >= lowest })
	}
	activeStake, repliedStake := sumStakeFrom(responderActive), sumStakeFrom(responderIncomplete)
	isWarm := protocol.IntersectsQuorums(activeStake, epoch.totalStake)
	if !isWarm {
		if !protocol.IsQuorum(repliedStake, epoch.totalStake) || !protocol.IntersectsQuorums(sumStakeFrom(responderComplete), epoch.totalStake) {
			probe.coldSince = time.Time{}
			return
		}
		if probe.coldSince.IsZero() {
			probe.coldSince = now
		}
		if !protocol.IsQuorum(repliedStake-activeStake, epoch.totalStake) && !e.isDue(now, probe.coldSince.Add(warmWait)) {
			return
		}
	}
	recovery.isCold, recovery.probe, recovery.nextProbeAt = !isWarm, nil, now.Add(e.timeouts.getResendInterval())
	if recovery.phase == PhaseProbing {
		recovery.fence, recovery.catchUpView = epoch.view-1+fenceDistance, epoch.finalizedView
		e.setPhase(PhaseFenced)
	}
}

// confirmRecovery runs when the tip has advanced to a block that does not close the current epoch. If its
// view is above the fence, no earlier process of this validator can have reached a later epoch.
func (e *Engine) confirmRecovery() {
	recovery := &e.recovery
	if recovery.phase != PhaseProbing && recovery.phase != PhaseRecovered && e.epoch.committedView > recovery.fence {
		recovery.hasCaughtUp, recovery.isCold, recovery.probe = true, false, nil
		e.log.setComplete(true)
		e.setPhase(PhaseRecovered)
	}
}
