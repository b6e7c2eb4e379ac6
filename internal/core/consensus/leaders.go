package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// These ranks are worse than that of any demoted leader.
const (
	repeatedTurnRank = 2*maxDemotionLevel + 1 + iota
	unusableRank
)

// ListLeaderIndexes returns the indexes of the heaviest third of the members, by descending stake and then
// ascending index. View v is led by element (v-1) modulo their count. They hold at least a third of the
// stake, so every quorum contains one.
func ListLeaderIndexes(document *protocol.StakeDocument) []int {
	indexes := make([]int, len(document.Members))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(first, second int) int {
		return cmp.Compare(document.Members[second].Stake, document.Members[first].Stake)
	})
	return indexes[:(len(indexes)+2)/3]
}

func (s *epochState) getLeaderIndex(view uint64) int {
	return s.leaderIndexes[(view-1)%uint64(len(s.leaderIndexes))]
}

func (s *epochState) isLeader(memberIndex int) bool {
	return slices.Contains(s.leaderIndexes, memberIndex)
}

// canLead reports whether the leader at memberIndex is online and says that it can propose in view.
func (e *Engine) canLead(now time.Time, memberIndex int, view uint64) bool {
	status := e.getMemberStatus(memberIndex)
	return status.CanPropose && status.isActiveIn(view) && e.isOnline(now, memberIndex)
}

// isRepeatedTurn reports whether the leader of view has had a turn in the previous epoch since the next block became due. An
// epoch restarts the rotation, which would otherwise put the same faulty leaders before an honest one again.
func (e *Engine) isRepeatedTurn(view uint64) bool {
	epoch := e.epoch
	return view <= uint64(len(epoch.leaderIndexes)) && epoch.members[epoch.getLeaderIndex(view)].lastTurnAt.After(e.getDueTime())
}

// rankLeader returns 0 for a leader of view that this validator has no reason to skip, the rank of its reputation for a demoted
// one, and unusableRank for one that cannot lead. Demotions do not count while a block is overdue, so nothing that a
// faulty member controls can keep an honest leader from its turn for longer.
func (e *Engine) rankLeader(now time.Time, view uint64) int {
	index := e.epoch.getLeaderIndex(view)
	switch reputation := &e.epoch.members[index].reputation; {
	case !e.canLead(now, index, view):
		return unusableRank
	case e.isRepeatedTurn(view):
		return repeatedTurnRank
	case reputation.remainingTurns > 0 && !e.isOverdue(now):
		return reputation.getRank()
	}
	return 0
}

// findBetterLeader returns the first later leader of the best rank, if that is better than the rank of the leader
// of view, and otherwise nil. Without a better one, skipping would only spin through views.
func (e *Engine) findBetterLeader(now time.Time, view uint64) (better *memberState) {
	epoch := e.epoch
	bestRank, lastView := e.rankLeader(now, view), view+uint64(len(epoch.leaderIndexes))-1
	if bestRank == unusableRank { // A leader that has just restarted takes its first turn within one rotation after its fence.
		lastView += fenceDistance + 1
	}
	for laterView := view + 1; laterView <= lastView && bestRank > 0; laterView++ {
		if rank := e.rankLeader(now, laterView); rank < bestRank {
			better, bestRank = &epoch.members[epoch.getLeaderIndex(laterView)], rank
		}
	}
	return better
}

// isAwaitingSkip reports whether the current view will probably be skipped. Its proposal is then not executed, because that
// would delay this skip and the next ones, whose leaders' proposals would be executed in turn.
func (e *Engine) isAwaitingSkip(now time.Time) bool {
	epoch := e.epoch
	isRecent := now.Sub(epoch.round.enteredAt) < e.timing.getCollectorWait()+e.timing.roundTrip
	return (isRecent || epoch.isNullifiedByThird(epoch.view)) && e.findBetterLeader(now, epoch.view) != nil
}

// findNullifyCollector returns the leader that forms the nullification of a skipped view, which saves an
// all-to-all round. It returns nil if fenced members need to see the votes in order to cast their own.
func (e *Engine) findNullifyCollector(now time.Time, view uint64) *memberState {
	if !e.isActiveIn(view) || e.isShortOfActiveStake(now) {
		return nil
	}
	return e.findBetterLeader(now, view)
}

// isCollector reports whether the members send vote to this validator alone.
func (e *Engine) isCollector(now time.Time, vote *protocol.Vote) bool {
	if vote.Kind != protocol.VoteNullify {
		return e.epoch.getLeaderIndex(vote.View) == e.epoch.selfIndex
	}
	collector := e.findNullifyCollector(now, vote.View)
	return collector != nil && collector.id == e.config.Self
}

// ListUpcomingLeaders returns the distinct leaders in the order of their turns, starting with the current view. It
// leaves out those that this validator expects to skip.
func (e *Engine) ListUpcomingLeaders(now time.Time) (leaders []peer.ID) {
	epoch, bestRank := e.epoch, unusableRank
	for view := epoch.view; view < epoch.view+uint64(len(epoch.leaderIndexes)); view++ {
		rank := e.rankLeader(now, view)
		if rank < bestRank {
			leaders, bestRank = nil, rank
		}
		if rank == bestRank {
			leaders = append(leaders, epoch.members[epoch.getLeaderIndex(view)].id)
		}
	}
	return leaders
}
