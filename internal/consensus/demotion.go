package consensus

import (
	"time"

	"github.com/nalora/nalora/protocol"
)

// A leader is slow if it collects votes in slowLeaderFactor times the fastest leader's time plus slowLeaderMargin.
const (
	slowLeaderFactor = 3
	slowLeaderMargin = 80 * time.Millisecond
)

// demote makes this validator skip the leader for twice as many turns as the last time.
func (m *memberState) demote() {
	m.demotionTurns = min(max(2*m.demotionTurns, minDemotionTurns), maxDemotionTurns)
	m.remainingTurns = m.demotionTurns
}

// recordCollectionTime stores the time from this validator's vote to the leader's notarization, and
// reports whether the leader was slow in this turn and the one before. It leaves out execution, which
// depends on the size of the block.
func (e *Engine) recordCollectionTime(leader *memberState, duration time.Duration) (isSlow bool) {
	shorter := min(leader.collectionTime, duration)
	leader.collectionTime = duration
	for _, index := range e.epoch.leaderIndexes {
		other := e.epoch.members[index].collectionTime
		if other > 0 && index != e.epoch.selfIndex && shorter > slowLeaderFactor*other+slowLeaderMargin+delaysPerView*e.timeouts.lateness {
			return true
		}
	}
	return false
}

// recordViewOutcome updates demotions and the back-off when a certificate for vote ends the current view.
func (e *Engine) recordViewOutcome(now time.Time, vote *protocol.Vote) {
	epoch, round := e.epoch, &e.epoch.round
	leader := &epoch.members[epoch.getLeaderIndex(vote.View)]
	hasTimedOut := vote.View == epoch.view && !round.timedOutAt.IsZero()
	if hasTimedOut {
		e.timeouts.increaseBackoff()
	}
	if vote.Kind != protocol.VoteNullify {
		if vote.View == epoch.view && !round.votedAt.IsZero() && e.recordCollectionTime(leader, now.Sub(round.votedAt)) {
			leader.demote()
		} else if !hasTimedOut {
			leader.demotionTurns, leader.remainingTurns = 0, 0
		}
		return
	}
	e.nullifiedViewCount++
	// A nullification long after the timeout shows that the quorum was missing, not the leader.
	if hasTimedOut && now.Sub(round.timedOutAt) < e.timeouts.getViewTimeout() || round.isRejected {
		leader.demote()
	} else if leader.remainingTurns > 0 {
		leader.remainingTurns--
	}
	// Two rotations without a block mean that the members disagree about which leaders are usable.
	if (vote.View-epoch.notarizedView)%uint64(2*len(epoch.leaderIndexes)+1) == 0 {
		e.timeouts.increaseBackoff()
		for _, index := range epoch.leaderIndexes {
			epoch.members[index].remainingTurns = 0
		}
	}
}
