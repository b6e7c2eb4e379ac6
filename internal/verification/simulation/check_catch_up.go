package simulation

import (
	"cmp"
	"slices"
	"time"
)

// The promises add the time that slow members need to catch up, while the others hold no more than half of the stake.

// sumCatchUpTime returns for how long after since the members without an unfinished slow job held no more than half of the stake.
// Only members that have been healthy since healthySince count.
func (s *shard) sumCatchUpTime(since, healthySince time.Duration) (total time.Duration) {
	type change struct {
		at    time.Duration
		stake int64
	}
	var changes []change
	var idleStake int64
	committee := s.getCommittee()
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
			total += changes[index].at - changes[index-1].at
		}
	}
	return total
}
