package report

import (
	"cmp"
	"maps"
	"slices"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
)

const (
	// maxLastNodes bounds the validators, and likewise the gateways, that Time.LastNodes lists.
	maxLastNodes = 3
	// A node has a slower machine if the share of the time in which it could not run exceeds the median by minStarvedExcess, and more
	// work if its CPU time is minWorkRatio times the median.
	minStarvedExcess = 0.1
	minWorkRatio     = 1.5
)

// CommitSpread is the time from the proposal of each block of the load period until some of its shard's nodes had committed it.
type CommitSpread struct {
	First  Distribution `json:"first_ms"`
	Half   Distribution `json:"half_ms"`
	Ninety Distribution `json:"ninety_percent_ms"`
	Last   Distribution `json:"last_ms"`
}

// groupCommits returns, for each block of the load period, the delays of the validators or gateways that committed it.
func groupCommits(h *history.History, isValidator bool) (blocks map[[2]int64]map[benchmark.Process]Number) {
	blocks = map[[2]int64]map[benchmark.Process]Number{}
	for _, node := range h.Nodes {
		offsetMicros := h.FindHost(node.Process).GetClockOffset().OffsetMicros
		for _, commit := range node.Commits {
			if node.Process.IsValidator() != isValidator || !getLoadPeriod(h).Contains(commit.BlockMicros) {
				continue
			}
			key := [2]int64{int64(node.Process.Shard), commit.Height}
			if blocks[key] == nil {
				blocks[key] = map[benchmark.Process]Number{}
			}
			if _, isRepeated := blocks[key][node.Process]; !isRepeated {
				blocks[key][node.Process] = toMillis(commit.ObservedMicros - offsetMicros - commit.BlockMicros)
			}
		}
	}
	return blocks
}

// measureCommitSpread returns the spread of the validators or the gateways, and those that trailed the first of their shard most.
func measureCommitSpread(h *history.History, nodes []Node, isValidator bool) (CommitSpread, []LastNode) {
	var first, half, ninety, last []Number
	lags := map[benchmark.Process][]Number{}
	for _, delaysByNode := range groupCommits(h, isValidator) {
		delays := slices.Sorted(maps.Values(delaysByNode))
		count := len(delays)
		first, half = append(first, delays[0]), append(half, delays[(count-1)/2])
		ninety, last = append(ninety, delays[(count*9-1)/10]), append(last, delays[count-1])
		for process, delay := range delaysByNode {
			lags[process] = append(lags[process], delay-delays[0])
		}
	}
	var candidates []LastNode
	for _, node := range nodes {
		if lag := newDistribution(lags[node.Name]); lag.Count > 0 {
			host := h.FindHost(node.Name)
			activity := host.FindActivity(node.Name)
			candidates = append(candidates, LastNode{
				Name: node.Name, Host: host.Name, Lag: lag, CPUCores: node.CPUCores,
				QueueCores: divide(activity.QueueMicros, activity.LengthMicros), StolenShare: computeStolenShare(&host.Machine),
			})
		}
	}
	spread := CommitSpread{newDistribution(first), newDistribution(half), newDistribution(ninety), newDistribution(last)}
	return spread, selectLastNodes(h, candidates)
}

// LastNode is a node that trailed the first of its role in its shard.
type LastNode struct {
	Name        benchmark.Process `json:"name"`
	Host        string            `json:"host"`
	Lag         Distribution      `json:"lag_ms"`
	CPUCores    Number            `json:"cpu_cores"`
	QueueCores  Number            `json:"run_queue_cores"`
	StolenShare Number            `json:"stolen_share"`
	Cause       string            `json:"cause"`
}

func (n *LastNode) computeStarvedShare() Number {
	return n.StolenShare + n.QueueCores/max(1, n.CPUCores+n.QueueCores)
}

// selectLastNodes returns the candidates with the highest p90 lag, each with the first cause that sets it apart from the median.
func selectLastNodes(h *history.History, candidates []LastNode) []LastNode {
	var starvedShares, cpuCores []Number
	for index := range candidates {
		starvedShares, cpuCores = append(
			starvedShares,
			candidates[index].computeStarvedShare(),
		), append(
			cpuCores,
			candidates[index].CPUCores,
		)
	}
	medianStarvedShare, medianCPUCores := newDistribution(starvedShares).P50, newDistribution(cpuCores).P50
	slices.SortStableFunc(candidates, func(a, b LastNode) int { return cmp.Compare(b.Lag.P90, a.Lag.P90) })
	candidates = candidates[:min(maxLastNodes, (len(candidates)+9)/10)]
	candidates = slices.DeleteFunc(candidates, func(node LastNode) bool { return node.Lag.Max == 0 })
	for index := range candidates {
		node := &candidates[index]
		faultIndex := slices.IndexFunc(h.Scenario.Faults, func(fault benchmark.Fault) bool { return fault.Targets(node.Name) })
		switch {
		case faultIndex >= 0:
			node.Cause = "fault: " + string(h.Scenario.Faults[faultIndex].Type)
		case node.computeStarvedShare() > medianStarvedShare+minStarvedExcess:
			node.Cause = "slower machine"
		case node.CPUCores > medianCPUCores*minWorkRatio:
			node.Cause = "more work"
		default:
			node.Cause = "none stands out: waiting for others"
		}
	}
	return candidates
}
