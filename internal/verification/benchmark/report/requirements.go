package report

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/protocol"
)

// Requirement compares one figure with its upper limit. A figure without samples misses it.
type Requirement struct {
	Name     string `json:"name"`
	Measured Number `json:"measured"`
	Limit    Number `json:"limit"`
	IsMet    bool   `json:"met"`
	Detail   string `json:"detail,omitempty"`
}

var noSamples = Number(math.Inf(1))

// checkRequirements evaluates the table require of the scenario. It needs every other figure of r.
func checkRequirements(h *history.History, r *Report) []Requirement {
	requirements, limits := []Requirement{}, &h.Scenario.Require
	if *limits == (benchmark.Requirements{}) {
		return requirements
	}
	addMillis := func(name string, limit benchmark.Duration, measure func() (Number, string)) {
		if limit.Duration > 0 {
			measured, detail := measure()
			requirements = append(requirements,
				Requirement{Name: name + ", ms", Measured: measured, Limit: toMillis(limit.Microseconds()), Detail: detail})
		}
	}
	inWorstShard := func(getFigure func(*Shard) (figure Number, sampleCount int)) func() (Number, string) {
		return func() (Number, string) { return findWorstShard(r.Shards, getFigure) }
	}
	addMillis("same_shard_p99", limits.SameShardP99,
		inWorstShard(func(s *Shard) (Number, int) { return s.SameShard.P99, s.SameShard.Count }))
	addMillis("cross_shard_p99", limits.CrossShardP99,
		inWorstShard(func(s *Shard) (Number, int) { return s.CrossShard.P99, s.CrossShard.Count }))
	addMillis("certification_gap", limits.CertificationGap,
		inWorstShard(func(s *Shard) (Number, int) { return findLongestGap(h, []int{s.Shard}, getLoadPeriod(h)), 1 }))
	addMillis("same_shard_p50", limits.SameShardP50, selectPercentile(r.Batched.SameShard.P50, r.Batched.SameShard.Count))
	addMillis("cross_shard_p50", limits.CrossShardP50, selectPercentile(r.Batched.CrossShard.P50, r.Batched.CrossShard.Count))
	addMillis("balance_read_p99", limits.BalanceReadP99, selectPercentile(r.BalanceReads.Latency.P99, r.BalanceReads.Latency.Count))
	addMillis("settlement_p9999", limits.SettlementP9999, func() (Number, string) { return measureSettlementTail(h, r.Stalls) })
	addMillis("stall_resume", limits.StallResume, func() (Number, string) {
		return findWorstStall(r.Stalls, func(stall *Stall) Number { return stall.Resume })
	})
	addMillis("stall_drain", limits.StallDrain, func() (Number, string) { return findWorstStall(r.Stalls, (*Stall).getLongestWait) })
	requirements = append(requirements, countUnsettled(h)...)
	if len(h.Scenario.Faults) > 0 {
		missing := listMissingFaults(h, r)
		requirements = append(requirements,
			Requirement{Name: "faults that did not happen", Measured: Number(len(missing)), Detail: joinValues(missing)})
	}
	for index := range requirements {
		requirements[index].IsMet = requirements[index].Measured <= requirements[index].Limit
	}
	return requirements
}

func selectPercentile(percentile Number, sampleCount int) func() (Number, string) {
	if sampleCount == 0 {
		percentile = noSamples
	}
	return func() (Number, string) { return percentile, fmt.Sprint(sampleCount, " samples") }
}

func findWorstShard(shards []Shard, getFigure func(*Shard) (figure Number, sampleCount int)) (worst Number, detail string) {
	worst = noSamples
	for index := range shards {
		if figure, sampleCount := getFigure(&shards[index]); sampleCount > 0 && (detail == "" || figure > worst) {
			worst, detail = figure, fmt.Sprint("shard ", index)
		}
	}
	return worst, detail
}

func findWorstStall(stalls []Stall, getFigure func(*Stall) Number) (worst Number, detail string) {
	if len(stalls) == 0 {
		return noSamples, "no shard stalled"
	}
	for index := range stalls {
		if stall := &stalls[index]; getFigure(stall) >= worst {
			worst, detail = getFigure(stall), fmt.Sprintf("shard %d at %s s", stall.Shard, stall.End)
		}
	}
	return worst, detail
}

// getLongestWait returns the time from the end of the stall until every transfer that waited for it had its result.
func (s *Stall) getLongestWait() (longest Number) {
	for _, waiting := range s.Waiting {
		longest = max(longest, waiting.Max)
	}
	return longest
}

// measureSettlementTail returns the p99.99 of the transfers between running shards. A shard is not running from one limit before a
// planned stall until it has drained, which counts for at most require.stall_drain. A stall that no fault plans excuses nothing.
func measureSettlementTail(h *history.History, stalls []Stall) (Number, string) {
	limits, outages := &h.Scenario.Require, make([][]history.Interval, len(h.Shards))
	for index := range stalls {
		stall := &stalls[index]
		outage := history.Interval{BeginMicros: int64(stall.Begin * 1e6), EndMicros: int64(stall.End * 1e6)}
		isPlanned := func(span benchmark.Span) bool { return newInterval(span.Begin, span.End).Overlaps(outage) }
		if slices.ContainsFunc(h.Scenario.ListPlannedStalls(stall.Shard), isPlanned) {
			outage.BeginMicros -= limits.SettlementP9999.Microseconds()
			outage.EndMicros += int64(min(1e3*stall.getLongestWait(), Number(limits.StallDrain.Microseconds())))
			outages[stall.Shard] = append(outages[stall.Shard], outage)
		}
	}
	samples := collectSamples(h, wholeRun, func(index int) bool {
		source, destination := h.GetRoute(index)
		isDown := func(outage history.Interval) bool { return outage.Contains(h.GetScheduledMicros(index)) }
		return !slices.ContainsFunc(outages[source], isDown) && !slices.ContainsFunc(outages[destination], isDown)
	})
	latencies, lateCount := append(samples.sameShard, samples.crossShard...), 0 //nolint:gocritic // samples is not used again.
	if len(latencies) == 0 {
		return noSamples, ""
	}
	for _, latency := range latencies {
		if latency > float32(limits.SettlementP9999.Microseconds()) {
			lateCount++
		}
	}
	return selectRanks(latencies, len(latencies)-len(latencies)/10_000-1)[0] / 1e3, fmt.Sprintf("%d of %d late", lateCount, len(latencies))
}

// countUnsettled requires every valid transfer to settle, and lists the forwards of verified credits by themselves.
func countUnsettled(h *history.History) []Requirement {
	var unsettledCount, forwardCount, rejectedCount Number
	for index := range h.Rows {
		result := h.Outcomes[index].Result
		if result != record.ResultSettled && h.IsValid(index) {
			unsettledCount++
		}
		if h.Rows[index].Kind == workload.KindForward && h.IsFundedForward(index) {
			if forwardCount++; result == record.ResultRejected || h.Outcomes[index].Reason == int64(protocol.ReasonInsufficientFunds) {
				rejectedCount++
			}
		}
	}
	requirements := []Requirement{{Name: "valid transfers that did not settle", Measured: unsettledCount}}
	if h.Scenario.Load.ForwardHops > 0 {
		if forwardCount == 0 {
			rejectedCount = noSamples
		}
		requirements = append(requirements,
			Requirement{Name: "rejected forwards of verified credits", Measured: rejectedCount, Detail: fmt.Sprint("of ", forwardCount)})
	}
	return requirements
}

// listMissingFaults describes the faults that depend on the network's behavior, and that the records do not show.
func listMissingFaults(h *history.History, r *Report) (missing []string) {
	if count := r.Turnover.ReplacementsRequested - r.Turnover.ReplacementsCompleted; count > 0 {
		missing = append(missing, fmt.Sprint(count, " replacements"))
	}
	for _, fault := range h.Scenario.Faults {
		if fault.Type == benchmark.FaultByzantine && fault.Behavior != byzantine.All && h.ByzantineCounts[fault.Behavior] == 0 {
			missing = append(missing, "behavior "+string(fault.Behavior))
		}
		for _, shard := range fault.Shards {
			isStoppedByFault := func(node *record.Node) bool {
				return node.Process.IsValidator() && slices.ContainsFunc(history.ListDowntimes(node), func(downtime history.Interval) bool {
					return newInterval(fault.At.Duration, fault.At.Duration+time.Second).Contains(downtime.BeginMicros)
				})
			}
			if fault.Leader && !slices.ContainsFunc(h.Shards[shard].Nodes, isStoppedByFault) {
				missing = append(missing, fmt.Sprint("the loss of the leader of shard ", shard))
			}
		}
	}
	return missing
}

func (q *Requirement) describeResult() string {
	if q.IsMet {
		return "met"
	}
	return "MISSED"
}

func buildRequirementTable(r *Report) table {
	result := table{
		Title: "Requirements", Note: "The scenario's limits, besides the promises.",
		Columns: []string{"Figure", "Measured", "Limit", "Result", "Detail"},
	}
	for index := range r.Requirements {
		requirement := &r.Requirements[index]
		result.addRow(requirement.Name, requirement.Measured, requirement.Limit, requirement.describeResult(), requirement.Detail)
	}
	return result
}

func (r *Report) meetsRequirements() bool {
	return !slices.ContainsFunc(r.Requirements, func(requirement Requirement) bool { return !requirement.IsMet })
}
