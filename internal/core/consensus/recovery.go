package consensus

import (
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// fenceTerms is the number of terms, from that of the probed view, in which this validator can have signed. Its votes needed a
// certificate that opens their view. The signers of that certificate had stored one that opens their own, and a probe reaches one
// of them. So it has signed at most in the view after the probed one, or in the first view of the next term.
const fenceTerms = 2

// recoveryState starts anew in every epoch until it reaches PhaseRecovered.
type recoveryState struct {
	phase          Phase
	fence          uint64
	probedView     uint64 // The view that the probe's highest certificate opens.
	catchUpView    uint64 // The finalized view at the time when the fence was set.
	hasCaughtUp    bool   // The tip has reached catchUpView.
	caughtUpAt     time.Time
	isShardStopped bool // The outcome of the newest probe.
	// lacksCompleteLogs means that a quorum has replied to the current probe, with complete logs below a third of the stake.
	lacksCompleteLogs bool
	incompleteSince   time.Time
	isWitnessed       bool // A quorum has replied to the current probe, and the wait for witnesses has ended.
	awaitsGateway     bool // isWitnessed holds, but no gateway has responded. See pollGateways.
	probe             *probeRound
	nextProbeAt       time.Time
	// earlierInstanceIDs holds, by member index, the instance that replied to the previous probe.
	earlierInstanceIDs []peer.InstanceID
	// probedHash names the block that the current view extended when the fence was set, or is zero if that was unknown.
	probedHash protocol.Hash
}

func (e *Engine) advanceRecovery(now time.Time) {
	recovery, epoch := &e.recovery, e.epoch
	if recovery.phase >= PhaseActive {
		return
	}
	// A candidate never nullifies, so it has no use for later probes.
	if epoch.isMember() || (recovery.phase == PhaseProbing && e.config.Application.IsValidator(e.config.Self)) {
		e.sendProbe(now)
		e.evaluateProbe(now)
	}
	if recovery.phase == PhaseFenced && epoch.committedView >= recovery.catchUpView {
		if !recovery.hasCaughtUp {
			recovery.hasCaughtUp, recovery.caughtUpAt = true, now
		}
		if epoch.isMember() {
			e.fetchParent(now) // The first vote above the fence will probably need that block.
		}
		if epoch.view > recovery.fence {
			recovery.isShardStopped, recovery.probe = false, nil
			e.setPhase(PhaseActive)
		}
	}
}

func (e *Engine) setPhase(phase Phase) {
	e.recovery.phase = phase
	if phase >= PhaseActive {
		e.quorumReachableSince = time.Time{} // Nobody is being probed.
	}
	e.config.Logger.Info("recovery advanced", "phase", phase.String(), "epoch", e.epoch.number, "view", e.epoch.view,
		"fence", e.recovery.fence, "is_shard_stopped", e.recovery.isShardStopped, "is_log_complete", e.log.signer.IsComplete)
}

// evaluateProbe ends the probe round once it finds the shard running or stopped. The first such round sets the fence.
func (e *Engine) evaluateProbe(now time.Time) {
	recovery, epoch, probe := &e.recovery, e.epoch, e.recovery.probe
	if probe == nil || e.instances.isDuplicate {
		return
	}
	e.updateQuorumReachableSince(now)
	if e.log.isAheadOf(epoch.number) {
		e.config.Application.QueryWitnesses() // If no member has the blocks either, a gateway may.
		recovery.incompleteSince = time.Time{}
		return
	}
	e.discountOldLogs()
	if epoch.isMember() {
		probe.responders[epoch.selfIndex] = responderIncomplete
		if e.isLogTrusted() {
			probe.responders[epoch.selfIndex] = responderComplete
		}
	}
	sumStakeFrom := func(lowest responderState) uint64 {
		return epoch.sumStake(func(index int) bool { return probe.responders[index] >= lowest })
	}
	// A third alone can consist of Byzantine members and one stale honest member, whose replies bound no forgotten vote.
	hasQuorum := protocol.IsQuorum(sumStakeFrom(responderIncomplete), epoch.totalStake)
	if hasQuorum && !e.hasCountedQuorum() {
		e.repeatProbe(now)
		return
	}
	isShardRunning := hasQuorum && protocol.IntersectsQuorums(sumStakeFrom(responderActive), epoch.totalStake) && !epoch.hasSuccessor
	hasCompleteThird := protocol.IntersectsQuorums(sumStakeFrom(responderComplete), epoch.totalStake) && !epoch.hasSuccessor
	if !hasQuorum || isShardRunning || hasCompleteThird || recovery.incompleteSince.IsZero() {
		recovery.incompleteSince = now
	}
	recovery.lacksCompleteLogs = now.Sub(recovery.incompleteSince) >= activeReplyTimeout // Outdated replies have been replaced by then.
	if !isShardRunning {
		recovery.isWitnessed = hasQuorum && e.pollWitnesses(now)
		recovery.awaitsGateway = !e.pollGateways() && recovery.isWitnessed
		e.confirmCopyByMembers(now)
		if !hasQuorum || !hasCompleteThird {
			probe.stoppedSince = time.Time{}
			return
		}
		if probe.stoppedSince.IsZero() {
			probe.stoppedSince = now
		}
		if !recovery.isWitnessed || recovery.awaitsGateway ||
			(e.mayFindShardRunning(now) && !e.pollDeadline(now, probe.stoppedSince.Add(activeReplyTimeout))) {
			return
		}
	}
	recovery.isShardStopped, recovery.awaitsGateway = !isShardRunning, false
	recovery.incompleteSince = time.Time{}
	e.endProbeRound(now.Add(e.timing.getGracePeriod()))
	if recovery.phase == PhaseProbing {
		e.setFence()
	}
}

func (e *Engine) setFence() {
	recovery, epoch := &e.recovery, e.epoch
	recovery.catchUpView, e.hasSetFence = epoch.finalizedView, true
	recovery.raiseFence(max(epoch.view, e.log.signer.View)) // A restart vote skips views.
	if parentView, isKnown := epoch.findParentView(); isKnown {
		recovery.probedHash, _ = epoch.getBlockHash(parentView)
	}
	e.setPhase(PhaseFenced)
}

func (r *recoveryState) raiseFence(probedView uint64) {
	r.probedView, r.fence = probedView, GetFirstView(GetTerm(probedView)+fenceTerms)-1
}

// lowerFence ends the fence at a finalization above the probed view. That finalization has passed every view in which an earlier
// process can have signed, or excludes the nullification that would have opened it. It also ends any lock of that process.
func (e *Engine) lowerFence() {
	if recovery := &e.recovery; recovery.phase != PhaseProbing && e.epoch.finalizedView > recovery.probedView {
		recovery.fence = min(recovery.fence, e.epoch.finalizedView)
	}
}

// mayFindShardRunning reports whether the active responders, and the members that may still reply as active, hold a third of the stake.
func (e *Engine) mayFindShardRunning(now time.Time) bool {
	epoch, responders := e.epoch, e.recovery.probe.responders
	return protocol.IntersectsQuorums(epoch.sumStake(func(index int) bool {
		isAwaited := responders[index] == responderSilent && epoch.members[index].status.isActiveIn(epoch.view)
		return responders[index] == responderActive || (isAwaited && !e.hasIgnoredProbes(now, index))
	}), epoch.totalStake)
}

// updateQuorumReachableSince runs in every Tick of a probe round. Silence counts only while a quorum is reachable, because
// otherwise this validator's own connections may be the cause.
func (e *Engine) updateQuorumReachableSince(now time.Time) {
	epoch, oldest := e.epoch, now.Add(-2*e.timing.getGracePeriod())
	reachableStake := epoch.sumStake(func(index int) bool {
		return index == epoch.selfIndex || e.detector.links[epoch.members[index].id].heardAt.After(oldest)
	})
	if e.quorumReachableSince.IsZero() || !protocol.IsQuorum(reachableStake, epoch.totalStake) {
		e.quorumReachableSince = now
	}
}

// hasIgnoredProbes reports whether the member at memberIndex has been silent for activeReplyTimeout while it was being probed. That
// time spans probe rounds and epochs, so the wait for active responders runs while this validator, or another, is catching up.
func (e *Engine) hasIgnoredProbes(now time.Time, memberIndex int) bool {
	silentSince := e.detector.getSilenceStart(e.epoch.members[memberIndex].id)
	return now.Sub(peer.PickLatest(silentSince, e.quorumReachableSince)) >= activeReplyTimeout
}

// confirmRecovery runs when the tip has advanced to a block that does not close the current epoch. If its
// view is above the probed one, no earlier process of this validator can have reached a later epoch.
func (e *Engine) confirmRecovery() {
	if phase := e.recovery.phase; phase != PhaseProbing && phase != PhaseRecovered && e.epoch.committedView > e.recovery.probedView {
		e.finishRecovery()
	}
}

// confirmRecoveryAtClosing runs when closing has ended the current epoch. Every view after a finalization of that block extends
// it. So if the probed view extended another block, no earlier process has seen the epoch end.
func (e *Engine) confirmRecoveryAtClosing(closing *protocol.Certificate) {
	if hash := e.recovery.probedHash; hash != (protocol.Hash{}) && hash != closing.Vote.HeaderHash && !e.epoch.hasSuccessor {
		e.finishRecovery()
	}
}

func (e *Engine) finishRecovery() {
	e.recovery = recoveryState{fence: e.recovery.fence, probedView: e.recovery.probedView, hasCaughtUp: true}
	for _, member := range e.detector.links {
		member.hasWithheldNullify = false
	}
	e.log.setComplete(true)
	e.setPhase(PhaseRecovered)
}
