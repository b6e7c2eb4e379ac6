package consensus

import (
	"time"

	"github.com/nalora/nalora/protocol"
)

// Members that respond to pings and withhold their votes hide a slow honest member from the round trip. This file gives a leader
// the time that the budget leaves, once failed terms prove that an honest leader may need it.

// reserveState outlives epochs.
type reserveState struct {
	spentTime       time.Duration // By the leaders of epochState.failedStake.
	lateFinalizedAt time.Time     // The arrival of the last finalization that needed the reserve.
}

// hasReachedHonestLeader reports whether the current leader and the failed ones hold a third of the stake. Either an honest one has
// failed, so the conditions of livenessBound did not hold, or the current one is honest, and its timeout adds nothing to a wait.
func (s *epochState) hasReachedHonestLeader() bool {
	return s.failedStake > 0 && protocol.IntersectsQuorums(s.sumFailedAndCurrentStake(), s.totalStake)
}

func (s *epochState) sumFailedAndCurrentStake() uint64 {
	return s.failedStake + min(s.getLeader().stake, s.totalStake-s.failedStake)
}

// getFullReserve ignores the back-off, which replaces a part of the reserve instead of adding to it.
func (e *Engine) getFullReserve() time.Duration {
	return timing{roundTrip: e.timing.roundTrip}.getReserve(e.epoch.maxTermCount)
}

// getGrantedReserve returns the time that the current leader has beyond the term timeout.
func (e *Engine) getGrantedReserve() time.Duration {
	epoch, lateAt, granted := e.epoch, e.reserve.lateFinalizedAt, e.getFullReserve()
	if isStillNeeded := lateAt.After(epoch.termEnteredAt) && epoch.unfinalizedSince.Sub(lateAt) < livenessBound; !isStillNeeded {
		granted -= e.reserve.spentTime
		if !epoch.hasReachedHonestLeader() || !epoch.isLeaderEligible() {
			return 0
		}
	}
	return max(0, min(granted, e.getFullReserve()-e.getEarnedSpareTime()-e.timing.getBackoff()))
}

// isLeaderEligible reports whether the leader has proposed in this term or since the newest finalization, and has not failed with the
// reserve since then. So faulty leaders cannot keep taking it just before an honest one.
func (s *epochState) isLeaderEligible() bool {
	leader := s.getLeader()
	hasProposed := leader.proposedView >= min(s.finalizedView+1, GetFirstView(GetTerm(s.view)))
	return hasProposed && leader.reserveView <= s.finalizedView
}

// hasUnlockedQuorum reports whether more time could let the current term finalize a block.
func (e *Engine) hasUnlockedQuorum(now time.Time) bool {
	epoch := e.epoch
	return protocol.IsQuorum(epoch.sumStake(func(index int) bool {
		return e.isOnline(now, index) && !epoch.isUnfinalizedInTerm(epoch.members[index].nullifiedView, GetTerm(epoch.view))
	}), epoch.totalStake)
}

// detectLateFinalization runs before a new finalization of view is applied.
func (e *Engine) detectLateFinalization(now time.Time, view uint64) {
	if e.getGrantedReserve() > 0 && GetTerm(view) == GetTerm(e.epoch.view) && now.After(e.getBaseDeadline()) {
		e.reserve.lateFinalizedAt = now
		e.renewReserve()
	}
}

// chargeReserve runs when a term ends.
func (e *Engine) chargeReserve(now time.Time, hasTimedOut bool) {
	epoch := e.epoch
	if overrun := now.Sub(e.getBaseDeadline()) - e.timing.roundTrip; overrun > 0 && e.getGrantedReserve() > 0 {
		epoch.getLeader().reserveView = epoch.view
		if e.reserve.spentTime += overrun; e.reserve.spentTime >= min(minTermTimeout, e.getFullReserve()/2) {
			e.renewReserve()
		}
	}
	if hasTimedOut || epoch.failedStake > 0 { // Earlier terms may have been skipped for a fence or a new epoch.
		epoch.failedStake = epoch.sumFailedAndCurrentStake()
	}
}

// limitReserve runs when a member starts or returns, because its recovery may need the rest.
func (e *Engine) limitReserve() {
	e.reserve.spentTime = max(e.reserve.spentTime, e.getFullReserve()-BaseGracePeriod)
}

// renewReserve makes the whole reserve available once another third of the stake has led. So an honest leader's term lies between
// any two uses, and no wait that livenessBound covers includes both.
func (e *Engine) renewReserve() { e.epoch.failedStake, e.reserve.spentTime = 0, 0 }
