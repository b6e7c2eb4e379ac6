package history

import (
	"maps"
	"math/big"
	"slices"
	"strconv"
	"time"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

// Period is an interval in which a shard had a connected quorum throughout, or had none.
type Period struct {
	Interval
	HasQuorum bool
}

// ExceedsTwoThirds repeats the quorum rule in arbitrary precision, independently of the code under test.
func ExceedsTwoThirds(stake, totalStake uint64) bool {
	multiply := func(factor int64, value uint64) *big.Int {
		return new(big.Int).Mul(big.NewInt(factor), new(big.Int).SetUint64(value))
	}
	return multiply(3, stake).Cmp(multiply(2, totalStake)) > 0
}

// listChanges returns the times in the run, with extraChanges, at which a node, a fault or the committee changes.
func (h *History) listChanges(shard *Shard, extraChanges ...int64) []int64 {
	changes := append([]int64{0}, extraChanges...)
	for _, node := range shard.Nodes {
		for _, event := range node.Events {
			changes = append(changes, event.Micros)
		}
	}
	for _, fault := range h.Scenario.Faults {
		if slices.Contains(fault.Shards, shard.Index) {
			changes = append(changes, fault.At.Microseconds(), fault.ComputeEnd().Microseconds())
		}
	}
	for _, committee := range shard.Committees {
		if closing := shard.FindClosingBlock(committee.Epoch - 1); closing != nil {
			changes = append(changes, closing.ObservedMicros)
		}
	}
	slices.Sort(changes)
	return slices.DeleteFunc(slices.Compact(changes), func(micros int64) bool { return micros < 0 || micros >= h.EndMicros })
}

func (h *History) buildPeriods(shard *Shard) (periods []Period) {
	for _, micros := range h.listChanges(shard) {
		hasQuorum := h.hasQuorum(shard, micros, func(benchmark.Process) bool { return true })
		if len(periods) > 0 {
			if periods[len(periods)-1].HasQuorum == hasQuorum {
				continue
			}
			periods[len(periods)-1].EndMicros = micros
		}
		periods = append(periods, Period{Interval{micros, h.EndMicros}, hasQuorum})
	}
	return periods
}

// GetMembers returns the committee in office at micros. Without any log it is the scenario's.
func (h *History) GetMembers(shard *Shard, micros int64) (members []record.Member) {
	for _, committee := range shard.Committees {
		if closing := shard.FindClosingBlock(committee.Epoch - 1); members == nil || (closing != nil && closing.ObservedMicros <= micros) {
			members = committee.Members
		}
	}
	if members == nil {
		for index, stake := range h.Scenario.Network.GetStakes(shard.Index) {
			members = append(members, record.Member{
				Process: benchmark.Process{Role: benchmark.RoleValidator, Shard: shard.Index, Index: index},
				Stake:   stake,
			})
		}
	}
	return members
}

// hasQuorum reports whether running members on one side of every partition hold more than 2/3 of the stake.
func (h *History) hasQuorum(shard *Shard, micros int64, isCounted func(benchmark.Process) bool) bool {
	stakeBySide, totalStake := h.sumStakeBySide(shard, micros, isCounted)
	return ExceedsTwoThirds(slices.Max(slices.AppendSeq([]uint64{0}, maps.Values(stakeBySide))), totalStake)
}

// sumStakeBySide sums the stake of the running members that satisfy isCounted, by the result of findSide.
func (h *History) sumStakeBySide(
	shard *Shard, micros int64, isCounted func(benchmark.Process) bool,
) (stakeBySide map[string]uint64, totalStake uint64) {
	stakeBySide = map[string]uint64{}
	for _, member := range h.GetMembers(shard, micros) {
		totalStake += member.Stake
		side, canReceive := h.findSide(member.Process, micros)
		if canReceive && shard.isRunning(member.Process, micros) && isCounted(member.Process) {
			stakeBySide[side] += member.Stake
		}
	}
	return stakeBySide, totalStake
}

// findSide names the partitions that hold process at micros.
func (h *History) findSide(process benchmark.Process, micros int64) (side string, canReceive bool) {
	for index := range h.Scenario.Faults {
		fault := &h.Scenario.Faults[index]
		if !fault.IsActive(time.Duration(micros)*time.Microsecond) || !fault.Targets(process) {
			continue
		}
		stopsProcess := fault.Type == benchmark.FaultKill || fault.Type == benchmark.FaultPause || fault.Type == benchmark.FaultUpgrade
		if fault.Type == benchmark.FaultDropInbound || (stopsProcess && fault.External) {
			return "", false
		}
		if fault.Type == benchmark.FaultPartition {
			side += strconv.Itoa(index) + " "
		}
	}
	return side, true
}

// isRunning reports whether a process with member's keys was running. A node whose host left no record
// counts as running, which can only make the liveness check stricter.
func (s *Shard) isRunning(member benchmark.Process, micros int64) bool {
	hasRecord := false
	for _, node := range s.Nodes {
		isTwin := node.Process.Role == benchmark.RoleTwin && member.Role == benchmark.RoleValidator && node.Process.Index == member.Index
		if node.Process != member && !isTwin {
			continue
		}
		hasRecord = hasRecord || !isTwin
		if !slices.ContainsFunc(ListDowntimes(node), func(downtime Interval) bool { return downtime.Contains(micros) }) {
			return true
		}
	}
	return !hasRecord
}

// ListDowntimes returns the intervals in which node was not started, stopped or paused. The first has no
// beginning, and the last can have no end.
func ListDowntimes(node *record.Node) []Interval {
	const unbounded = 1 << 60
	downtimes := []Interval{{-unbounded, unbounded}}
	for _, event := range node.Events {
		last := &downtimes[len(downtimes)-1]
		isUp := event.Kind == record.EventStarted || event.Kind == record.EventResumed
		wasUp := last.EndMicros != unbounded
		if isUp && !wasUp {
			last.EndMicros = event.Micros
		} else if !isUp && wasUp {
			downtimes = append(downtimes, Interval{event.Micros, unbounded})
		}
	}
	return downtimes
}

// ListDisturbances returns the intervals in which shard may fail to serve clients or other shards: it had
// no quorum, was isolated or delayed, or had a faulty gateway. Losing a minority of the stake is routine.
func (h *History) ListDisturbances(shard *Shard) (disturbances []Interval) {
	for _, period := range shard.Periods {
		if !period.HasQuorum {
			disturbances = append(disturbances, period.Interval)
		}
	}
	for index := range h.Scenario.Faults {
		fault := &h.Scenario.Faults[index]
		affectsClients := fault.Type == benchmark.FaultIsolate || fault.Type == benchmark.FaultDelay ||
			(len(fault.Gateways) > 0 && fault.Type != benchmark.FaultByzantine)
		if affectsClients && slices.Contains(fault.Shards, shard.Index) {
			disturbances = append(disturbances, Interval{fault.At.Microseconds(), fault.ComputeEnd().Microseconds()})
		}
	}
	for _, node := range shard.Nodes {
		if node.Process.Role == benchmark.RoleGateway {
			isAfterRun := func(downtime Interval) bool { return downtime.BeginMicros >= h.EndMicros }
			disturbances = append(disturbances, slices.DeleteFunc(ListDowntimes(node)[1:], isAfterRun)...)
		}
	}
	return disturbances
}
