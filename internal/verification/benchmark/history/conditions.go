package history

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/verification/benchmark"
)

// The benchmark does not know its links, so it estimates a download by these figures.
const (
	downloadBytesPerSecond  = 125_000_000 // 1 Gbit/s.
	snapshotBytesPerAccount = 64
	blockBytesPerTransfer   = 200
)

// Condition is the state of a shard in an interval, as far as LIVENESS depends on it.
type Condition struct {
	Interval
	// IsOnline holds if honest members with more than 2/3 of the stake are online and connected.
	IsOnline bool
	// RoundTrip is the shortest injected round trip within which those members are.
	RoundTrip  time.Duration
	IsIsolated bool
	// HealthyGatewayCount and FaultyGatewayCount divide the gateways that the load uses.
	HealthyGatewayCount, FaultyGatewayCount int
}

// diskLoss is a kill fault that leaves its targets with an old or empty disk.
type diskLoss struct {
	*benchmark.Fault
	downloadedAt time.Duration
}

// buildConditions applies the promise's two exceptions. A validator that has lost its disk is not online before it could
// have downloaded its data, nor before it has reached members with complete vote logs and a third of the stake.
func (h *History) buildConditions(shard *Shard) (conditions []Condition) {
	losses, downloadEnds := h.listDiskLosses(shard)
	hasIncompleteLog := map[benchmark.Process]bool{}
	for _, micros := range h.listChanges(shard, downloadEnds...) {
		offset := time.Duration(micros) * time.Microsecond
		isDownloading := func(node benchmark.Process) bool {
			return slices.ContainsFunc(losses, func(loss diskLoss) bool {
				return loss.Targets(node) && loss.At.Duration <= offset && offset < loss.downloadedAt
			})
		}
		for _, member := range h.GetMembers(shard, micros) {
			hasIncompleteLog[member.Process] = hasIncompleteLog[member.Process] || slices.ContainsFunc(losses, func(loss diskLoss) bool {
				return loss.Targets(member.Process) && loss.At.Microseconds() == micros
			})
		}
		hasCompleteLog := func(member benchmark.Process) bool {
			return !hasIncompleteLog[member] && !h.IsByzantineAt(member, micros)
		}
		h.completeLogs(shard, micros, hasCompleteLog, hasIncompleteLog)
		condition := Condition{Interval: Interval{micros, h.EndMicros}}
		condition.RoundTrip, condition.IsOnline = h.findQuorumRoundTrip(shard, micros, func(member benchmark.Process) bool {
			return hasCompleteLog(member) && !isDownloading(member)
		})
		h.describeGateways(shard, &condition, isDownloading)
		if len(conditions) > 0 {
			conditions[len(conditions)-1].EndMicros = micros
		}
		conditions = append(conditions, condition)
	}
	return conditions
}

func (h *History) listDiskLosses(shard *Shard) (losses []diskLoss, downloadEnds []int64) {
	network := &h.Scenario.Network
	for index := range h.Scenario.Faults {
		fault := &h.Scenario.Faults[index]
		if fault.Type != benchmark.FaultKill || fault.Disk == benchmark.DiskCurrent || !slices.Contains(fault.Shards, shard.Index) {
			continue
		}
		transferCount := h.SearchRow(fault.ComputeEnd().Microseconds())
		byteCount := min(network.Accounts*snapshotBytesPerAccount, transferCount*blockBytesPerTransfer) / network.Shards
		loss := diskLoss{fault, fault.ComputeEnd() + time.Duration(byteCount/(downloadBytesPerSecond/1e6))*time.Microsecond}
		losses, downloadEnds = append(losses, loss), append(downloadEnds, loss.downloadedAt.Microseconds())
	}
	return losses, downloadEnds
}

// completeLogs removes from hasIncompleteLog the running members that reach complete logs with a third of the stake.
func (h *History) completeLogs(
	shard *Shard, micros int64, hasCompleteLog func(benchmark.Process) bool, hasIncompleteLog map[benchmark.Process]bool,
) {
	stakeBySide, totalStake := h.sumStakeBySide(shard, micros, hasCompleteLog)
	for member := range hasIncompleteLog {
		side, canReceive := h.findSide(member, micros)
		if canReceive && shard.isRunning(member, micros) && !ExceedsTwoThirds(totalStake-stakeBySide[side], totalStake) {
			delete(hasIncompleteLog, member)
		}
	}
}

// findQuorumRoundTrip treats members as offline for as long as the others are a quorum with a shorter round trip.
func (h *History) findQuorumRoundTrip(shard *Shard, micros int64, isOnline func(benchmark.Process) bool) (_ time.Duration, exists bool) {
	delays := map[benchmark.Process]time.Duration{}
	var limits []time.Duration
	for _, member := range h.GetMembers(shard, micros) {
		for _, fault := range h.listActiveFaults(member.Process, time.Duration(micros)*time.Microsecond, benchmark.FaultDelay) {
			delays[member.Process] += fault.Delay.Duration
		}
		limits = append(limits, delays[member.Process])
	}
	slices.Sort(limits)
	for _, limit := range slices.Compact(limits) {
		if h.hasQuorum(shard, micros, func(member benchmark.Process) bool { return isOnline(member) && delays[member] <= limit }) {
			return 2 * limit, true
		}
	}
	return 0, false
}

func (h *History) describeGateways(shard *Shard, condition *Condition, isDownloading func(benchmark.Process) bool) {
	offset := time.Duration(condition.BeginMicros) * time.Microsecond
	for _, index := range h.Scenario.ListLoadGateways(shard.Index) {
		gateway := benchmark.Process{Role: benchmark.RoleGateway, Shard: shard.Index, Index: index}
		condition.IsIsolated = len(h.listActiveFaults(gateway, offset, benchmark.FaultIsolate)) > 0
		faults := h.listActiveFaults(
			gateway,
			offset,
			benchmark.FaultKill,
			benchmark.FaultPause,
			benchmark.FaultUpgrade,
			benchmark.FaultPartition,
			benchmark.FaultDropInbound,
			benchmark.FaultDelay,
			benchmark.FaultFalsify,
		)
		if len(faults) == 0 && shard.isRunning(gateway, condition.BeginMicros) && !isDownloading(gateway) {
			condition.HealthyGatewayCount++
		} else {
			condition.FaultyGatewayCount++
		}
	}
}

// IsByzantineAt reports whether a byzantine fault that names node is in force at micros.
func (h *History) IsByzantineAt(node benchmark.Process, micros int64) bool {
	return len(h.listActiveFaults(node, time.Duration(micros)*time.Microsecond, benchmark.FaultByzantine)) > 0
}

func (h *History) listActiveFaults(node benchmark.Process, offset time.Duration, types ...benchmark.FaultType) (faults []*benchmark.Fault) {
	for index := range h.Scenario.Faults {
		if fault := &h.Scenario.Faults[index]; slices.Contains(types, fault.Type) && fault.IsActive(offset) && fault.Targets(node) {
			faults = append(faults, fault)
		}
	}
	return faults
}
