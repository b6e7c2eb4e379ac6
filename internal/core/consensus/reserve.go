package consensus

import (
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// This file spends the reserve, which is the part of livenessBound that the term timeouts leave. An honest leader whose quorum is slow
// cannot be told from a faulty one that pretends so. All evidence here can therefore be forged, and only the reserve bounds its effect.

// endedTerm is the interval of a term that counts against the reserve.
type endedTerm struct{ enteredAt, endedAt time.Time }

// getExtendedDeadline returns when to vote nullify. It omits the extension until now reaches the term's deadline.
func (e *Engine) getExtendedDeadline(now time.Time) time.Time {
	deadline := e.getTermDeadline()
	if now.Before(deadline) {
		return deadline
	}
	extension := min(e.computeRequiredExtension(now, deadline), e.computeRemainingReserve())
	return deadline.Add(max(0, extension-e.timing.getBackoff()))
}

// computeRequiredExtension returns the time that the current leader may need beyond deadline, if it is honest.
func (e *Engine) computeRequiredExtension(now, deadline time.Time) time.Duration {
	epoch, firstView := e.epoch, GetFirstView(GetTerm(e.epoch.view))
	if epoch.round.isProcessing || epoch.isRetryingLeader() {
		return maxReserve
	}
	if epoch.executedView < firstView {
		return 0
	}
	// The leader proposed in time, and no pong can show yet that a member has become slow since.
	if view := max(firstView, epoch.finalizedView+1); view <= epoch.executedView && epoch.views[view] != nil {
		if proposalAt := epoch.views[view].proposalAt; !proposalAt.IsZero() && deadline.Sub(proposalAt) > e.timing.getGracePeriod() {
			return maxReserve
		}
	}
	timeout := computeBaseTimeout(e.timing.roundTrip)
	extension := computeBaseTimeout(e.findSlowestResponseTime(now)) - timeout
	if epoch.finalizedView < firstView { // On busy machines, a large first block can be late.
		extension = max(extension, time.Duration(float64(timeout)*min(1, e.pace.sumFillSince(epoch.termEnteredAt)/firstBlockFillShare)))
	}
	return extension
}

// findSlowestResponseTime returns the longest time that an online member needs for a vote, without processingAllowance. The quorum
// may need that member, because any of the faster ones may withhold its vote.
func (e *Engine) findSlowestResponseTime(now time.Time) time.Duration {
	slowest := e.timing.roundTrip + max(0, e.pace.processingTime-processingAllowance)
	for index := range e.epoch.members {
		if member := e.detector.links[e.epoch.members[index].id]; e.isOnline(now, index) {
			slowest = max(slowest, member.roundTrip+max(0, member.processingTime-processingAllowance))
		}
	}
	return slowest
}

// computeRemainingReserve returns what the recent terms have left of the reserve since a block became due.
func (e *Engine) computeRemainingReserve() time.Duration {
	dueAt, termCost := e.getDueTime(), e.timing.getTermTimeout()+e.timing.roundTrip
	var overrun time.Duration
	for _, term := range e.endedTerms {
		overrun = max(0, overrun+term.endedAt.Sub(peer.PickLatest(term.enteredAt, dueAt))-termCost)
	}
	return max(0, e.timing.getReserve(e.epoch.maxTermCount)-overrun)
}

// hasRotationFailed reports whether the terms since the newest finalization include an honest leader's.
func (s *epochState) hasRotationFailed() bool {
	return GetTerm(s.view) >= max(s.resumedTerm, GetTerm(max(1, s.finalizedView)))+uint64(s.maxTermCount)
}

// isRetryingLeader reports whether the current leader has proposed in a failed rotation, perhaps too late, and has not had the reserve
// for that yet. Unlike the back-off, no member can reset this.
func (s *epochState) isRetryingLeader() bool {
	leader := &s.members[s.getLeaderIndex(s.view)]
	return s.hasRotationFailed() && leader.proposedView > s.finalizedView && leader.retriedView <= s.finalizedView
}

// chargeReserve runs when a term ends. It keeps as many terms as can precede a faulty leader's without an honest one among them.
func (e *Engine) chargeReserve(now time.Time) {
	epoch := e.epoch
	if GetTerm(epoch.view) < epoch.resumedTerm {
		return
	}
	if epoch.isRetryingLeader() && e.computeRemainingReserve() > e.timing.getReserve(epoch.maxTermCount)/2 {
		epoch.members[epoch.getLeaderIndex(epoch.view)].retriedView = epoch.view
	}
	ended := endedTerm{enteredAt: epoch.termEnteredAt, endedAt: now}
	// Honest members with a third of the stake have then granted no extension, so only a slow quorum can have prolonged the term.
	if IsFirstView(epoch.view) && !epoch.hasVotesOfThird(epoch.view, protocol.VoteNotarize) && !epoch.hasRotationFailed() {
		ended.endedAt = peer.PickEarliest(now, e.getTermDeadline().Add(e.timing.roundTrip))
	}
	e.endedTerms = append(e.endedTerms, ended)
	e.endedTerms = e.endedTerms[max(0, len(e.endedTerms)-max(0, epoch.maxTermCount-2)):]
}
