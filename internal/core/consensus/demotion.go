package consensus

import (
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

const (
	// A demotion lasts baseDemotionTurns times demotionGrowth to the power of its level.
	baseDemotionTurns = 16
	demotionGrowth    = 4
	maxDemotionLevel  = 3
	// lastLeaderDebtFactor multiplies the debt that demotes the only leader in good standing. It has every turn, so every pause of
	// the committee falls into one of them.
	lastLeaderDebtFactor = 4
	// probationTurns is the number of quick turns after which a demotion is forgotten.
	probationTurns = 256
)

// reputation is what this validator has observed of one leader's turns. It rests on no other leader's turn and on no claim.
type reputation struct {
	debt           time.Duration // The delay of its recent turns beyond their allowance.
	level          int           // From 1 to maxDemotionLevel from a demotion to the end of the probation, and otherwise zero.
	remainingTurns int           // The turns in which it is skipped.
	// lastDelay is the duration of its last turn if that has demoted it, and otherwise zero.
	lastDelay     time.Duration
	hasFailed     bool // It was demoted for a turn without a useful block, and has had none since.
	goodTurnCount int  // Its quick turns since the last demotion.
	// suspectedView, unless zero, is its last turn, which began at suspectedAt and may have failed for lack of a quorum.
	suspectedView uint64
	suspectedAt   time.Time
}

// inheritReputations keeps a leader that is demoted, or has just had its turn, from costing another timeout in a new epoch.
func (s *epochState) inheritReputations(previous *epochState) {
	for _, old := range previous.members {
		if index, isMember := s.memberIndexes[old.id]; isMember {
			old.reputation.suspectedView = 0
			s.members[index].reputation, s.members[index].lastTurnAt = old.reputation, old.lastTurnAt
		}
	}
}

// getRank orders demoted leaders: one that is merely slow is better than one that has failed, and then the level decides.
func (r *reputation) getRank() int {
	if r.hasFailed {
		return maxDemotionLevel + r.level
	}
	return r.level
}

// demoteLeader skips leader for a number of turns that grows with each failure after a demotion has ended. It does not grow
// for slow turns, which a gateway's flood can cause. It also skips the other leaders on probation for a short time, so that
// faulty leaders that fail together cost one timeout at a time, and not one each in a row.
func (s *epochState) demoteLeader(leader *reputation, hasFailed bool) {
	level, turnCount := max(leader.level, 1), baseDemotionTurns*demotionGrowth
	if hasFailed {
		if leader.remainingTurns == 0 {
			level = min(leader.level+1, maxDemotionLevel)
		}
		for range level - 1 {
			turnCount *= demotionGrowth
		}
	}
	*leader = reputation{level: level, remainingTurns: max(turnCount, leader.remainingTurns), hasFailed: hasFailed}
	for _, index := range s.leaderIndexes {
		if other := &s.members[index].reputation; other.level > 0 {
			other.remainingTurns = max(other.remainingTurns, baseDemotionTurns)
		}
	}
}

// getTurnStart returns the time from which this validator expected the current leader to work.
func (e *Engine) getTurnStart(now time.Time) time.Time {
	round := &e.epoch.round
	expectedAt := peer.PickEarliest(now, round.proposalAt, round.execution.BusySince, e.epoch.waitingSince, e.getDueTime())
	return peer.PickLatest(peer.PickLatest(round.enteredAt, e.detector.resumedAt), expectedAt)
}

// computeTurnDebt returns what the current view adds to its leader's debt if it ends now. A quick turn repays some.
func (e *Engine) computeTurnDebt(now time.Time, isNotarized bool) time.Duration {
	round, start, allowance := &e.epoch.round, e.getTurnStart(now), e.timing.getTurnAllowance()
	switch {
	case round.isRejected || round.execution.OmitsWork:
		return allowance
	case !isNotarized: // The time of a skipped view is not the leader's.
		return max(0, peer.PickEarliest(now, round.nullifiedAt).Sub(start))
	}
	delay := now.Sub(start)
	if !round.processingAt.IsZero() { // Execution depends on the size of the block, and on this machine.
		delay -= peer.PickEarliest(now, round.votedAt).Sub(round.processingAt)
	}
	return delay - allowance
}

// isLastLeader reports whether every leader but that of the current view is demoted or unable.
func (e *Engine) isLastLeader(now time.Time) bool {
	epoch := e.epoch
	for view := epoch.view + 1; view < epoch.view+uint64(len(epoch.leaderIndexes)); view++ {
		if index := epoch.getLeaderIndex(view); e.canLead(now, index, view) && epoch.members[index].reputation.remainingTurns == 0 {
			return false
		}
	}
	return true
}

func (e *Engine) recordTurn(now time.Time, leader *memberState, isNotarized bool) {
	record, allowance := &leader.reputation, e.timing.getTurnAllowance()
	record.remainingTurns, record.lastDelay, record.suspectedView = max(record.remainingTurns-1, 0), 0, 0
	turnDebt, isUseful := e.computeTurnDebt(now, isNotarized), isNotarized && !e.epoch.round.execution.OmitsWork
	record.hasFailed = record.hasFailed && !isUseful
	record.debt = max(record.debt+turnDebt, 0)
	if isNotarized && turnDebt <= 0 { // If this validator has skipped the leader, the others have not.
		record.remainingTurns = 0
		if record.goodTurnCount++; record.goodTurnCount >= probationTurns {
			record.level = 0
		}
	}
	if record.debt < allowance || (record.debt < lastLeaderDebtFactor*allowance && record.remainingTurns == 0 && e.isLastLeader(now)) {
		return
	}
	wasDemoted, start := record.remainingTurns > 0, e.getTurnStart(now)
	if !wasDemoted && !isNotarized && !e.epoch.round.isRejected && e.mayHaveLackedQuorum(e.epoch.view, start) {
		record.debt, record.suspectedView, record.suspectedAt, e.nextPingAt = 0, e.epoch.view, start, now
		return
	}
	e.epoch.demoteLeader(record, !isUseful)
	if wasDemoted {
		return
	}
	e.config.Logger.Info("leader demoted", "leader", leader.id, "view", e.epoch.view, "turns", record.remainingTurns,
		"view_timeout", e.timing.getViewTimeout(), "round_trip", e.timing.roundTrip)
	if delay := now.Sub(start); delay > allowance { // The cause may be that the round trip has grown.
		record.lastDelay = delay
	}
}

// mayHaveLackedQuorum reports whether a member was fenced in view, and the active ones that have been heard since startedAt
// are no quorum. Fenced members can complete a nullification before the failure detector misses a dead one.
func (e *Engine) mayHaveLackedQuorum(view uint64, startedAt time.Time) bool {
	epoch := e.epoch
	isActive := func(index int) bool { return new(e.getMemberStatus(index)).isActiveIn(view) }
	heardStake := epoch.sumStake(func(index int) bool {
		return isActive(index) && (index == epoch.selfIndex || e.detector.links[epoch.members[index].id].heardAt.After(startedAt))
	})
	return epoch.sumStake(isActive) < epoch.totalStake && !protocol.IsQuorum(heardStake, epoch.totalStake)
}

// reviseDemotions runs after a pong. It undoes the newest demotions if their turns were within the allowance for the current
// round trip, and demotes the suspected leaders that had a quorum after all.
func (e *Engine) reviseDemotions() {
	for _, index := range e.epoch.leaderIndexes {
		switch record := &e.epoch.members[index].reputation; {
		case record.lastDelay > 0 && record.lastDelay < e.timing.getTurnAllowance():
			*record = reputation{level: record.level - 1}
		case record.suspectedView != 0 && !e.mayHaveLackedQuorum(record.suspectedView, record.suspectedAt):
			e.epoch.demoteLeader(record, true)
		}
	}
}

// recordViewOutcome updates the back-off and the leader's reputation when a certificate for vote ends the current view.
func (e *Engine) recordViewOutcome(now time.Time, vote *protocol.Vote) {
	epoch, isNotarized := e.epoch, vote.Kind != protocol.VoteNullify
	if !isNotarized {
		e.nullifiedViewCount++
	}
	if vote.View != epoch.view || !e.isActiveIn(vote.View) { // This validator has not observed that view.
		return
	}
	leader := &epoch.members[epoch.getLeaderIndex(vote.View)]
	hasBuiltBlock := isNotarized && epoch.round.execution.Header != nil // It has not merely repeated the closing block.
	if hasBuiltBlock || epoch.timedOutAt.After(epoch.round.enteredAt) {
		leader.lastTurnAt = epoch.round.enteredAt
	}
	if leader.id != e.config.Self {
		e.recordTurn(now, leader, isNotarized)
	}
	if isNotarized {
		e.decreaseBackoff(now.Sub(e.getTurnStart(now)))
	}
	e.recordOverdueView(now)
}
