package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora/nalora/protocol"
)

// The promises add the time that slow members need to catch up, while the others hold no more than half of the stake.

// sumCatchUpTime returns for how long after since the members without an unfinished slow job held no more than half of the stake of the
// committee in office. Only current members that have been healthy since healthySince count.
func (s *shard) sumCatchUpTime(since, healthySince time.Duration) (total time.Duration) {
	for _, catchUp := range slices.Concat(s.progress.pastCatchUps, s.listCatchUps(s.getCommittee(), healthySince)) {
		total += max(0, catchUp.end-max(catchUp.start, since))
	}
	return total
}

// recordCatchUps runs when committee leaves office, because a wait can outlast it.
func (s *shard) recordCatchUps(committee *protocol.Committee) {
	healthySince := max(s.progress.committeeSince, s.Now()-certificationLimit)
	s.progress.pastCatchUps = append(s.progress.pastCatchUps, s.listCatchUps(committee, healthySince)...)
	s.progress.committeeSince = s.Now()
}

// listCatchUps returns the intervals of sumCatchUpTime since committee took office.
func (s *shard) listCatchUps(committee *protocol.Committee, healthySince time.Duration) (catchUps []interval) {
	type change struct {
		at    time.Duration
		stake int64
	}
	var changes []change
	var idleStake int64
	since := s.progress.committeeSince
	for index, member := range committee.Document.Members {
		if h := s.hostsByID[committee.Directory.NodeKeys[index]][0]; h.isHealthy() && h.healthySince <= healthySince {
			stake := int64(member.Stake)
			idleStake += stake
			for _, busy := range h.slow.busyIntervals {
				if busy.end > since {
					changes = append(changes, change{max(busy.start, since), -stake}, change{min(busy.end, s.Now()), stake})
				}
			}
		}
	}
	slices.SortFunc(changes, func(first, second change) int { return cmp.Compare(first.at, second.at) })
	for index := 1; index < len(changes); index++ {
		if idleStake += changes[index-1].stake; idleStake <= int64(committee.Document.SumStake()/2) {
			catchUps = append(catchUps, interval{changes[index-1].at, changes[index].at})
		}
	}
	return catchUps
}
