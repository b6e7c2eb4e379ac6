package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// countHeaviestThird returns the number of members that holds a third of the stake in every committee of memberCount.
func countHeaviestThird(memberCount int) int { return (memberCount + 2) / 3 }

// ListLeaderIndexes returns the indexes of the leaders, by descending stake and then ascending index. Term t is led by element
// t modulo their count.
func ListLeaderIndexes(document *protocol.StakeDocument) []int {
	indexes := make([]int, len(document.Members))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(first, second int) int {
		return cmp.Compare(document.Members[second].Stake, document.Members[first].Stake)
	})
	leaderCount := countRequiredLeaders(document, indexes)
	// If second terms of the faulty leaders would exceed the bound, further members lead first. They must not lengthen the worst wait.
	if termCount := countTermsToThird(document, indexes[:leaderCount]); leaderCount+termCount > termsPerBound {
		for leaderCount < min(termsPerBound, len(indexes)/2+1) && countTermsToThird(document, indexes[:leaderCount+1]) == termCount {
			leaderCount++
		}
	}
	return indexes[:extendToHalf(document, indexes, leaderCount)]
}

// extendToHalf returns the number of leaders, from leaderCount on, that hold half of the stake. Every majority of members that keep up
// then includes a leader. It returns leaderCount if more terms than those of the heaviest third could then lack an honest leader.
func extendToHalf(document *protocol.StakeDocument, sortedIndexes []int, leaderCount int) int {
	halfCount, otherStake := 0, document.SumStake()
	for ; otherStake > document.SumStake()/2; halfCount++ {
		otherStake -= document.Members[sortedIndexes[halfCount]].Stake
	}
	if halfCount > leaderCount && countTermsToThird(document, sortedIndexes[:halfCount]) <= countHeaviestThird(len(sortedIndexes)) {
		return halfCount
	}
	return leaderCount
}

// countRequiredLeaders returns the fewest members at the start of sortedIndexes that hold a third of the stake without any one of them.
// Two are then honest, so one that misses a deadline does not give the faulty ones a second term. If that takes more than one member
// beyond the heaviest third, it returns the size of that third, which includes an honest one.
func countRequiredLeaders(document *protocol.StakeDocument, sortedIndexes []int) int {
	thirdCount, lightestStake := countHeaviestThird(len(sortedIndexes)), uint64(0)
	for rank := 1; rank < min(thirdCount+1, len(sortedIndexes)); rank++ {
		if lightestStake += document.Members[sortedIndexes[rank]].Stake; protocol.IntersectsQuorums(lightestStake, document.SumStake()) {
			return rank + 1
		}
	}
	return thirdCount
}

// countTermsToHonestLeader returns the fewest consecutive terms whose leaders always hold a third of the stake.
func countTermsToHonestLeader(document *protocol.StakeDocument) int {
	return countTermsToThird(document, ListLeaderIndexes(document))
}

// countTermsToThird is countTermsToHonestLeader for a rotation of leaderIndexes.
func countTermsToThird(document *protocol.StakeDocument, leaderIndexes []int) (termCount int) {
	totalStake := document.SumStake()
	for first := range leaderIndexes {
		count := 0
		for stake := uint64(0); !protocol.IntersectsQuorums(stake, totalStake); count++ {
			stake += document.Members[leaderIndexes[(first+count)%len(leaderIndexes)]].Stake
		}
		termCount = max(termCount, count)
	}
	return termCount
}

// GetLeader returns the member of committee that leads view. For the view of a closing certificate and the next committee, it is the
// first leader of the new epoch, which continues the rotation.
func GetLeader(committee *protocol.Committee, view uint64) peer.ID {
	indexes := ListLeaderIndexes(&committee.Document)
	return committee.Directory.NodeKeys[indexes[GetTerm(view)%uint64(len(indexes))]]
}

func (s *epochState) getLeaderIndex(view uint64) int {
	return s.leaderIndexes[GetTerm(view)%uint64(len(s.leaderIndexes))]
}

func (s *epochState) getLeader() *memberState { return &s.members[s.getLeaderIndex(s.view)] }

func (s *epochState) isLeader(memberIndex int) bool {
	return slices.Contains(s.leaderIndexes, memberIndex)
}

// canLead reports whether the leader at memberIndex is online and says that it can propose in view.
func (e *Engine) canLead(now time.Time, memberIndex int, view uint64) bool {
	status := e.getMemberStatus(memberIndex)
	return status.CanPropose && status.isActiveIn(view) && e.isOnline(now, memberIndex)
}

// shouldSkipLeader reports whether the current term precedes that of the previous epoch's last leader, or whether its leader
// cannot lead and a later one can. Without such a leader, skipping would only spin through terms.
func (e *Engine) shouldSkipLeader(now time.Time) bool {
	epoch, term := e.epoch, GetTerm(e.epoch.view)
	if term < epoch.resumedTerm && epoch.finalizedView == 0 { // Members that hold different closing certificates may disagree.
		return true
	}
	if e.canLead(now, epoch.getLeaderIndex(epoch.view), epoch.view) {
		return false
	}
	// A leader that has just restarted has its first term within one rotation after its fence.
	for offset := range uint64(len(epoch.leaderIndexes) + fenceTerms) {
		if view := GetFirstView(term + 1 + offset); e.canLead(now, epoch.getLeaderIndex(view), view) {
			return true
		}
	}
	return false
}

// ListUpcomingLeaders returns the leaders in the order of their terms, starting with the current one. It leaves out those that
// cannot lead, unless none can.
func (e *Engine) ListUpcomingLeaders(now time.Time) []peer.ID {
	epoch := e.epoch
	all, able := make([]peer.ID, 0, len(epoch.leaderIndexes)), make([]peer.ID, 0, len(epoch.leaderIndexes))
	for offset := range uint64(len(epoch.leaderIndexes)) {
		view := max(epoch.view, GetFirstView(GetTerm(epoch.view)+offset))
		index := epoch.getLeaderIndex(view)
		if all = append(all, epoch.members[index].id); e.canLead(now, index, view) {
			able = append(able, epoch.members[index].id)
		}
	}
	if len(able) == 0 {
		return all
	}
	return able
}

// ListNonLeaders returns the members that never lead, in the order of the stake document. The element of one that is offline,
// recovering or behind is zero.
func (e *Engine) ListNonLeaders(now time.Time) []peer.ID {
	epoch := e.epoch
	ids := make([]peer.ID, 0, len(epoch.members)-len(epoch.leaderIndexes))
	for index := range epoch.members {
		switch {
		case epoch.isLeader(index):
		case e.canLead(now, index, epoch.view):
			ids = append(ids, epoch.members[index].id)
		default:
			ids = append(ids, peer.ID{})
		}
	}
	return ids
}
