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

// shouldSkipLeader reports whether a later view has a better leader than the current one. If none has,
// skipping would only spin through views.
func (e *Engine) shouldSkipLeader(now time.Time) bool {
	epoch := e.epoch
	leaderIndex := epoch.getLeaderIndex(epoch.view)
	canLead := e.canLead(now, leaderIndex, epoch.view)
	if canLead && epoch.members[leaderIndex].remainingTurns == 0 {
		e.isDue(now, e.getSilenceDeadline(leaderIndex))
		return false
	}
	for view := epoch.view + 1; view <= epoch.view+uint64(len(epoch.leaderIndexes)); view++ {
		index := epoch.getLeaderIndex(view)
		if e.canLead(now, index, view) && (!canLead || epoch.members[index].remainingTurns == 0) {
			return true
		}
	}
	return false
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
