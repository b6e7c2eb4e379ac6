package report

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

// A process limits its shard from minSaturatedShare of utilization on, and a gateway also if its p90 lag exceeds maxGatewayLagMillis.
const (
	minSaturatedShare   = 0.75
	maxGatewayLagMillis = 500
)

// Utilization describes how close one process is to its limit.
type Utilization struct {
	Name benchmark.Process `json:"name"`
	// OwnShare is its CPU time per core that it may use. MachineShare is the time in which its machine was not idle.
	OwnShare     Number `json:"own_share"`
	MachineShare Number `json:"machine_share"`
	Lag          Number `json:"lag_ms"` // A node's p90 behind the first of its shard, or a load process's p99 behind its schedule.
}

func (u Utilization) getShare() Number { return max(u.OwnShare, u.MachineShare) }

func compareUtilizations(a, b Utilization) int {
	return cmp.Or(cmp.Compare(a.getShare(), b.getShare()), cmp.Compare(a.OwnShare, b.OwnShare))
}

func (u Utilization) String() string {
	return formatIf(u.Name.Role != "",
		fmt.Sprintf("%s: %s / %s / %s", u.Name, formatPercent(u.OwnShare), formatPercent(u.MachineShare), u.Lag))
}

// Bottleneck names what limits one shard.
type Bottleneck struct {
	Shard int    `json:"shard"`
	Cause string `json:"cause"` // "leader", "member", "gateway", "load" or "none". A late load adds " and load" to the first three.
	// Leader led for the longest time, and LeaderCount validators led at all.
	Leader      Utilization `json:"leader,omitzero"`
	LeaderCount int         `json:"leader_count"`
	// Member is the busiest one that a quorum of the least busy needs. Gateway and Load are the busiest of the shard and of its senders.
	Member  Utilization `json:"member,omitzero"`
	Gateway Utilization `json:"gateway,omitzero"`
	Load    Utilization `json:"load,omitzero"`
}

// findBottlenecks needs the nodes, loads and machines of r.
func findBottlenecks(h *history.History, r *Report) []Bottleneck {
	bottlenecks, members := make([]Bottleneck, len(h.Shards)), make([][]Utilization, len(h.Shards))
	measure := func(process benchmark.Process, cpuCores, lag Number, coreLimit int) Utilization {
		host, utilization := h.FindHost(process), Utilization{Name: process, Lag: lag}
		utilization.OwnShare = divide(cpuCores, Number(min(cmp.Or(coreLimit, host.Machine.CoreCount), host.Machine.CoreCount)))
		if index := slices.IndexFunc(r.Time.Machines, func(machine Machine) bool { return machine.Name == host.Name }); index >= 0 {
			utilization.MachineShare = 1 - r.Time.Machines[index].Idle - r.Time.Machines[index].DiskWait
		}
		return utilization
	}
	leaderSampleCounts := make([]int, len(h.Shards))
	for index, node := range r.Nodes {
		shard, sampleCount := node.Name.Shard, h.Nodes[index].LeaderSampleCount
		current := &bottlenecks[shard]
		if !node.Name.IsValidator() {
			gateway := measure(node.Name, node.CPUCores, node.CommitLag.P90, h.Scenario.Network.GatewayCores)
			current.Gateway = selectWorse(current.Gateway, gateway, maxGatewayLagMillis)
			continue
		}
		member := measure(node.Name, node.CPUCores, node.CommitLag.P90, h.Scenario.Network.ValidatorCores)
		members[shard], current.LeaderCount = append(members[shard], member), current.LeaderCount+min(1, sampleCount)
		if sampleCount > leaderSampleCounts[shard] {
			current.Leader, leaderSampleCounts[shard] = member, sampleCount
		}
	}
	for index := range r.Loads {
		load := &r.Loads[index]
		for _, shard := range load.Shards {
			utilization := measure(load.Name, load.CPUCores, load.SendLag.P99, h.Loads[index].ThreadCount)
			bottlenecks[shard].Load = selectWorse(bottlenecks[shard].Load, utilization, maxSendLagP99Millis)
		}
	}
	for shard := range bottlenecks {
		current := &bottlenecks[shard]
		current.Shard, current.Member = shard, findNeededMember(members[shard], h.GetMembers(h.Shards[shard], 0))
		current.Cause = current.nameCause()
	}
	return bottlenecks
}

// selectWorse returns the one that trails more if either exceeds maxLag, and otherwise the busier one.
func selectWorse(a, b Utilization, maxLag Number) Utilization {
	if max(a.Lag, b.Lag) > maxLag {
		return slices.MaxFunc([]Utilization{b, a}, func(a, b Utilization) int { return cmp.Compare(a.Lag, b.Lag) })
	}
	return slices.MaxFunc([]Utilization{b, a}, compareUtilizations)
}

func findNeededMember(validators []Utilization, committee []record.Member) Utilization {
	stakes := map[benchmark.Process]uint64{}
	var stake, totalStake uint64
	for _, member := range committee {
		stakes[member.Process], totalStake = member.Stake, totalStake+member.Stake
	}
	for _, validator := range slices.SortedFunc(slices.Values(validators), compareUtilizations) {
		if stake += stakes[validator.Name]; history.ExceedsTwoThirds(stake, totalStake) {
			return validator
		}
	}
	return Utilization{}
}

// nameCause puts a trailing gateway first, because the phones that wait for it then saturate the load's processes too.
func (b *Bottleneck) nameCause() string {
	candidates := []Utilization{b.Leader, b.Member, b.Gateway}
	cause, busiest := "none", slices.MaxFunc(candidates, compareUtilizations)
	isLoadLate := b.Load.Lag > maxSendLagP99Millis
	switch {
	case b.Gateway.Lag > maxGatewayLagMillis:
		cause = "gateway"
	case busiest.getShare() >= minSaturatedShare:
		cause = [...]string{"leader", "member", "gateway"}[slices.Index(candidates, busiest)]
	case isLoadLate || b.Load.getShare() >= minSaturatedShare:
		return "load"
	}
	if isLoadLate {
		return cause + " and load"
	}
	return cause
}

func buildBottleneckTable(r *Report) table {
	result := table{
		Title: "Bottlenecks",
		Note: "Each process has its share of its own cores / the busy share of its machine / its lag in ms. " +
			"The member is the busiest that a quorum needs. With the cause none, the shard mostly waited for messages and timers.",
		Columns: []string{"Shard", "Transfers", "p99 within / across", "Cause", "Leader", "Leaders", "Member", "Gateway", "Load"},
	}
	for _, b := range r.Time.Bottlenecks {
		shard := &r.Shards[b.Shard]
		result.addRow(b.Shard, shard.SameShard.Count+shard.CrossShard.Count, fmt.Sprint(shard.SameShard.P99, " / ", shard.CrossShard.P99),
			b.Cause, b.Leader, b.LeaderCount, b.Member, b.Gateway, b.Load)
	}
	return result
}
