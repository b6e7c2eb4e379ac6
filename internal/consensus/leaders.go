package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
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

// inheritLeaderState keeps a dead or demoted leader from costing another timeout in a new epoch.
func (s *epochState) inheritLeaderState(previous *epochState) {
	if !previous.isMember() {
		return
	}
	for _, previousIndex := range previous.leaderIndexes {
		old := &previous.members[previousIndex]
		if index, isMember := s.memberIndexes[old.id]; isMember {
			member := &s.members[index]
			member.heardAt, member.responsiveAt = old.heardAt, old.responsiveAt
			member.demotionTurns, member.remainingTurns = old.demotionTurns, old.remainingTurns
		}
	}
}

// getSilenceDeadline returns the time from which the member at memberIndex counts as silent.
func (e *Engine) getSilenceDeadline(memberIndex int) time.Time {
	return peer.PickLatest(e.epoch.members[memberIndex].responsiveAt, e.timeouts.resumedAt).Add(e.timeouts.getDetectionInterval())
}

// canLead reports whether the leader at memberIndex is responsive and says that it can propose in view.
func (e *Engine) canLead(now time.Time, memberIndex int, view uint64) bool {
	if memberIndex == e.epoch.selfIndex {
		return e.isActiveIn(view) && !e.epoch.isLagging
	}
	status := &e.epoch.members[memberIndex].status
	return status.CanPropose && status.isActiveIn(view) && now.Before(e.getSilenceDeadline(memberIndex))
}

// findBetterLeader returns the first later leader that is better than that of view, or nil. Without one,
// skipping would only spin through views.
func (e *Engine) findBetterLeader(now time.Time, view uint64) *memberState {
	epoch := e.epoch
	leaderIndex := epoch.getLeaderIndex(view)
	canLead := e.canLead(now, leaderIndex, view)
	if canLead && epoch.members[leaderIndex].remainingTurns == 0 {
		return nil
	}
	lastView := view + uint64(len(epoch.leaderIndexes)) - 1
	if !canLead { // A leader that has just restarted takes its first turn within one rotation after its fence.
		lastView += fenceDistance + 1
	}
	for laterView := view + 1; laterView <= lastView; laterView++ {
		index := epoch.getLeaderIndex(laterView)
		if e.canLead(now, index, laterView) && (!canLead || epoch.members[index].remainingTurns == 0) {
			return &epoch.members[index]
		}
	}
	return nil
}

// shouldSkipLeader reports whether to nullify the current view for a better leader. Once this validator has voted
// for the proposal, finishing the view is faster than another, unless its leader has failed.
func (e *Engine) shouldSkipLeader(now time.Time) bool {
	epoch := e.epoch
	isUnderWay := !epoch.round.votedAt.IsZero() && e.canLead(now, epoch.getLeaderIndex(epoch.view), epoch.view)
	return !isUnderWay && e.findBetterLeader(now, epoch.view) != nil
}

// findNullifyCollector returns the leader that forms the nullification of a skipped view, which saves an
// all-to-all round. It returns nil if other members need to see the votes in order to cast their own.
func (e *Engine) findNullifyCollector(now time.Time, view uint64) *memberState {
	if e.epoch.getLeaderIndex(view) == e.epoch.selfIndex || !e.isActiveIn(view) || e.epoch.hasFencedMember(now) {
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

// ListUpcomingLeaders returns at most count distinct leaders in the order of their turns, starting with the
// current view. It leaves out those that this validator expects to skip, unless that is all of them.
func (e *Engine) ListUpcomingLeaders(now time.Time, count int) []peer.ID {
	epoch := e.epoch
	var usable, skipped []peer.ID
	for view := epoch.view; view < epoch.view+uint64(len(epoch.leaderIndexes)) && len(usable) < count; view++ {
		index := epoch.getLeaderIndex(view)
		if leader := &epoch.members[index]; e.canLead(now, index, view) && leader.remainingTurns == 0 {
			usable = append(usable, leader.id)
		} else {
			skipped = append(skipped, leader.id)
		}
	}
	if len(usable) == 0 {
		return skipped[:min(count, len(skipped))]
	}
	return usable
}
