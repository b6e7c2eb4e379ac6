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

// demoteLeader makes this validator skip another leader for twice as many turns as the last time.
func (e *Engine) demoteLeader(leader *memberState) {
	if leader.id != e.config.Self {
		leader.demotionTurns = min(max(2*leader.demotionTurns, minDemotionTurns), maxDemotionTurns)
		leader.remainingTurns = leader.demotionTurns
	}
}

// recordCollectionTime stores the time from this validator's vote to the leader's notarization, and
// reports whether the leader was slow in this turn and the one before. It leaves out execution, which
// depends on the size of the block.
func (e *Engine) recordCollectionTime(leader *memberState, duration time.Duration) (isSlow bool) {
	shorter := min(leader.collectionTime, duration)
	leader.collectionTime = duration
	for _, index := range e.epoch.leaderIndexes {
		other := e.epoch.members[index].collectionTime
		if other > 0 && index != e.epoch.selfIndex && shorter > e.timeouts.addViewDelays(slowLeaderFactor*other+slowLeaderMargin) {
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
	// If the certificate comes long after the timeout, or a member is fenced, the quorum was probably missing and nobody was slow.
	wasSlow := hasTimedOut && now.Sub(round.timedOutAt) < e.timeouts.getViewTimeout() && !epoch.hasFencedMember(now)
	if wasSlow {
		e.timeouts.increaseBackoff()
	}
	if vote.Kind != protocol.VoteNullify {
		if vote.View == epoch.view && !round.votedAt.IsZero() && e.recordCollectionTime(leader, now.Sub(round.votedAt)) {
			e.demoteLeader(leader)
		} else if !hasTimedOut {
			leader.demotionTurns, leader.remainingTurns = 0, 0
		}
		return
	}
	e.nullifiedViewCount++
	if wasSlow || round.isRejected {
		e.demoteLeader(leader)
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
