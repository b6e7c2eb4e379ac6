package consensus

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// Members that respond to pings and withhold their votes hide a slow honest member from the round trip. This file gives a leader
// the time that the budget leaves, once failed terms prove that an honest leader may need it.

// reserveState outlives epochs.
type reserveState struct {
	spentTime       time.Duration // By the leaders of epochState.failedStake.
	lateFinalizedAt time.Time     // The arrival of the last finalization that needed the reserve.
	limitedAt       time.Time     // The last call of limitReserve.
	isUsed          bool          // A leader has failed with the reserve since a block was last not due.
	returnedMembers []peer.ID     // Since the newest finalization.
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
//
// Members see different failures, and one that times out alone can deprive an honest leader of its quorum. So a member joins a third
// of the stake that grants the reserve, unless that would be its second use without an honest leader's term in between.
func (e *Engine) getGrantedReserve() time.Duration {
	epoch, granted := e.epoch, e.getOwnGrant()
	if granted > 0 || (e.reserve.isUsed && !epoch.hasReachedHonestLeader()) {
		return granted
	}
	grantingStake := epoch.sumStake(func(index int) bool {
		status := &epoch.members[index].status
		return status.IsGranting && GetTerm(status.View) == GetTerm(epoch.view)
	})
	if !protocol.IntersectsQuorums(grantingStake, epoch.totalStake) {
		return 0
	}
	return e.limitGrant(e.getFullReserve() - e.reserve.spentTime)
}

// getOwnGrant returns the part of the reserve that this member's own evidence grants.
func (e *Engine) getOwnGrant() time.Duration {
	epoch, reserve := e.epoch, &e.reserve
	if lateAt := reserve.lateFinalizedAt; lateAt.After(epoch.termEnteredAt) && epoch.unfinalizedSince.Sub(lateAt) < livenessBound {
		return e.limitGrant(e.getFullReserve() - reserve.spentTime)
	}
	if !epoch.hasReachedHonestLeader() {
		return 0
	}
	granted := e.limitGrant(e.getFullReserve() - reserve.spentTime)
	if !epoch.hasLeaderProposed() || epoch.hasLeaderFailedWith(granted) {
		return 0
	}
	return granted
}

// limitGrant leaves the parts of the reserve that the load allowance and the back-off take. A validator that has not recovered grants
// little, because an epoch change would repeat its probe, which recoveryAllowance does not cover.
func (e *Engine) limitGrant(granted time.Duration) time.Duration {
	if e.recovery.phase != PhaseRecovered {
		granted = min(granted, BaseGracePeriod)
	}
	unusedBudget := timing{roundTrip: e.timing.roundTrip}.getUnusedBudget(e.epoch.maxTermCount) - e.getLoadAllowance()
	return max(0, min(granted, min(e.getFullReserve(), unusedBudget)-e.timing.getBackoff()))
}

// hasLeaderFailedWith reports whether the leader has failed with about as much of the reserve since the newest finalization. It then
// gets none, so faulty leaders cannot keep taking it just before an honest one.
func (s *epochState) hasLeaderFailedWith(granted time.Duration) bool {
	leader := s.getLeader()
	return leader.reserveView > s.finalizedView && granted < leader.failedReserve+minTermTimeout
}

// hasLeaderProposed reports whether the leader has proposed in this term or since the newest finalization.
func (s *epochState) hasLeaderProposed() bool {
	return s.getLeader().proposedView >= min(s.finalizedView+1, GetFirstView(GetTerm(s.view)))
}

// hasUnlockedQuorum reports whether more time could let the current term finalize a block.
func (e *Engine) hasUnlockedQuorum(now time.Time) bool {
	epoch := e.epoch
	return protocol.IsQuorum(epoch.sumStake(func(index int) bool {
		return e.isOnline(now, index) && !epoch.isUnfinalizedInTerm(epoch.members[index].nullifiedView, GetTerm(epoch.view))
	}), epoch.totalStake)
}

// detectLateFinalization runs before a new finalization of view is applied. It keeps spentTime, because the block may omit the due work:
// a faulty leader could otherwise turn any remainder of the reserve into a second use.
func (e *Engine) detectLateFinalization(now time.Time, view uint64) {
	if GetTerm(view) == GetTerm(e.epoch.view) && now.After(e.getBaseDeadline()) && e.getGrantedReserve() > 0 {
		e.reserve.lateFinalizedAt, e.epoch.failedStake = now, 0
	}
	e.reserve.returnedMembers = nil
}

// chargeReserve runs when a term ends.
func (e *Engine) chargeReserve(now time.Time, hasTimedOut bool) {
	epoch := e.epoch
	if overrun := now.Sub(e.getBaseDeadline()) - e.timing.roundTrip; overrun > 0 && e.getGrantedReserve() > 0 {
		epoch.getLeader().reserveView, epoch.getLeader().failedReserve = epoch.view, e.getGrantedReserve()
		if e.reserve.spentTime += overrun; e.reserve.spentTime >= min(minTermTimeout, e.getFullReserve()/2) {
			e.reserve.isUsed, epoch.failedStake = true, 0
			// An honest leader can fail during a recovery, in a wait that livenessBound covers. Its use then counts against the next.
			if epoch.termEnteredAt.Sub(e.reserve.limitedAt) >= recoveryAllowance {
				e.renewReserve()
			}
		}
	} else if epoch.hasReachedHonestLeader() && e.reserve.spentTime >= e.getFullReserve() {
		e.renewReserve()
	}
	// Terms before the first timeout may have been skipped for a fence or a new epoch.
	if hasTimedOut || (epoch.isLockedByTimeout && epoch.isLocked(epoch.view)) || epoch.failedStake > 0 {
		epoch.failedStake = epoch.sumFailedAndCurrentStake()
	}
}

// limitReserve runs when a member starts or returns, because its recovery may need the time.
func (e *Engine) limitReserve(now time.Time) {
	e.reserve.limitedAt = now
	limitedReserve := timing{roundTrip: e.timing.roundTrip}.getLimitedReserve(e.epoch.maxTermCount, e.getLoadAllowance())
	e.reserve.spentTime = max(e.reserve.spentTime, e.getFullReserve()-limitedReserve)
}

// chargeReturn runs when another member returns. One that has returned before since the newest finalization has no block to fetch. If the
// others are an active quorum, its recovery takes only a probe and its fence, so faulty members that restart in turn leave the rest.
func (e *Engine) chargeReturn(now time.Time, returned peer.ID) {
	epoch := e.epoch
	otherStake := epoch.sumStake(func(index int) bool { return epoch.members[index].id != returned && e.isActive(now, index) })
	recoveryTime := periodicInterval + fenceTerms*(e.timing.getTermTimeout()+e.timing.roundTrip)
	switch {
	case !slices.Contains(e.reserve.returnedMembers, returned):
		e.reserve.returnedMembers = append(e.reserve.returnedMembers, returned)
		e.limitReserve(now)
	case !protocol.IsQuorum(otherStake, epoch.totalStake):
		e.limitReserve(now)
	case now.Sub(e.reserve.limitedAt) < livenessBound: // An earlier limit still protects a wait.
		e.reserve.spentTime = max(e.reserve.spentTime, recoveryTime)
	default:
		e.reserve.spentTime = recoveryTime
	}
}

// renewReserve makes the whole reserve available once another third of the stake has led. So an honest leader's term lies between
// any two uses, and no wait that livenessBound covers includes both.
func (e *Engine) renewReserve() { e.epoch.failedStake, e.reserve.spentTime = 0, 0 }

// isRecoveryPending reports whether a member has returned within livenessBound, and one still waits for its fence. The limit then stays.
func (e *Engine) isRecoveryPending(now time.Time) bool {
	return now.Sub(e.reserve.limitedAt) < livenessBound && e.hasFencedMember(now)
}
