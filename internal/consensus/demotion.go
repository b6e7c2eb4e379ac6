package consensus

import (
	"time"

	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
)

const (
	// A demotion lasts baseDemotionTurns times demotionGrowth to the power of its level.
	baseDemotionTurns = 16
	demotionGrowth    = 4
	maxDemotionLevel  = 3
	// probationTurns is the number of notarized turns after which a demotion is forgotten.
	probationTurns = 256
)

// reputation is what this validator has observed of one leader's turns. It rests on no other leader's turn and on no claim.
type reputation struct {
	debt           time.Duration // The delay of its recent turns beyond their allowance.
	level          int           // The number of its demotions, up to maxDemotionLevel. Zero after the probation.
	remainingTurns int           // The turns in which it is skipped.
	goodTurnCount  int           // Its notarized turns since the last demotion.
}

// inheritReputations keeps a demoted leader from costing another timeout in a new epoch.
func (s *epochState) inheritReputations(previous *epochState) {
	for _, old := range previous.members {
		if index, isMember := s.memberIndexes[old.id]; isMember {
			s.members[index].reputation = old.reputation
		}
	}
}

// demoteLeader skips leader for a growing number of turns. It also skips the other leaders on probation for a short time,
// so that faulty leaders that fail together cost one timeout at a time, and not one each in a row.
func (s *epochState) demoteLeader(leader *reputation) {
	*leader = reputation{level: min(leader.level+1, maxDemotionLevel), remainingTurns: baseDemotionTurns}
	for range leader.level {
		leader.remainingTurns *= demotionGrowth
	}
	for _, index := range s.leaderIndexes {
		if other := &s.members[index].reputation; other.level > 0 {
			other.remainingTurns = max(other.remainingTurns, baseDemotionTurns)
		}
	}
}

// getTurnStart returns the time from which this validator expected the current leader to work.
func (e *Engine) getTurnStart(now time.Time) time.Time {
	round := &e.epoch.round
	expectedAt := peer.PickEarliest(now, round.proposalAt, e.epoch.waitingSince, e.getDueTime())
	return peer.PickLatest(peer.PickLatest(round.enteredAt, e.detector.resumedAt), expectedAt)
}

// computeTurnDebt returns what the current view adds to its leader's debt if it ends now. A quick turn repays some.
func (e *Engine) computeTurnDebt(now time.Time, isNotarized bool) time.Duration {
	round, start, allowance := &e.epoch.round, e.getTurnStart(now), e.timing.getTurnAllowance()
	switch {
	case round.isRejected:
		return allowance
	case !isNotarized: // The time of a skipped view is not the leader's.
		return max(0, peer.PickEarliest(now, round.nullifiedAt).Sub(start))
	}
	delay := now.Sub(start)
	if !round.processingAt.IsZero() { // Execution depends on the size of the block, and on this machine.
		delay -= peer.PickEarliest(now, round.votedAt).Sub(round.processingAt)
	}
	if round.omitsWork {
		return max(delay-allowance, allowance/2)
	}
	return delay - allowance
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
	if leaderIndex := epoch.getLeaderIndex(vote.View); leaderIndex != epoch.selfIndex {
		leader := &epoch.members[leaderIndex].reputation
		leader.remainingTurns = max(leader.remainingTurns-1, 0)
		leader.debt = max(leader.debt+e.computeTurnDebt(now, isNotarized), 0)
		if leader.debt >= e.timing.getTurnAllowance() {
			epoch.demoteLeader(leader)
			e.config.Logger.Info("leader demoted", "leader", epoch.members[leaderIndex].id, "view", vote.View, "turns", leader.remainingTurns,
				"is_notarized", isNotarized, "view_timeout", e.timing.getViewTimeout(), "round_trip", e.timing.roundTrip)
		} else if isNotarized {
			if leader.goodTurnCount++; leader.goodTurnCount >= probationTurns {
				leader.level, leader.remainingTurns = 0, 0
			}
		}
	}
	if isNotarized {
		e.decreaseBackoff(now.Sub(e.getTurnStart(now)))
	}
	e.recordOverdueView(now)
}
