package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/nalora/nalora/internal/verification/benchmark"
)

// noData replaces a figure that has no samples.
const noData = "no data"

// table is one section of report.html. Each row has one cell per column.
type table struct {
	Title, Note string
	Columns     []string
	Rows        [][]any
}

func (t *table) addRow(cells ...any) { t.Rows = append(t.Rows, cells) }

func formatMillis(millis Number) string {
	if math.IsInf(float64(millis), 1) {
		return "never"
	}
	return millis.String() + " ms"
}

// formatLatency returns one line per percentile.
func formatLatency(latency Distribution) string {
	return formatIf(latency.Count > 0,
		fmt.Sprintf("p50 %s\np99 %s\nmax %s", formatMillis(latency.P50), formatMillis(latency.P99), formatMillis(latency.Max)))
}

func formatIf(hasSamples bool, figure any) string {
	if !hasSamples {
		return noData
	}
	return fmt.Sprint(figure)
}

// formatComparison returns the same-shard p99 before and during an event.
func formatComparison(comparison *Comparison) string {
	before, during := comparison.Before.SameShard, comparison.During.SameShard
	return formatIf(before.Count+during.Count > 0,
		formatIf(before.Count > 0, formatMillis(before.P99))+" → "+formatIf(during.Count > 0, formatMillis(during.P99)))
}

func joinValues[T any](values []T) string {
	texts := make([]string, len(values))
	for index, value := range values {
		texts[index] = fmt.Sprint(value)
	}
	return strings.Join(texts, ", ")
}

// describeFault returns the fault's type with its parameters.
func describeFault(fault *benchmark.Fault) string {
	text := string(fault.Type) + map[benchmark.FaultType]string{
		benchmark.FaultKill:      ", restart with " + string(fault.Disk) + " disk",
		benchmark.FaultThrottle:  " to " + formatPercent(Number(fault.CPUShare)),
		benchmark.FaultUpgrade:   " to " + cmp.Or(fault.Program, "this program"),
		benchmark.FaultDelay:     " of " + fault.Delay.String(),
		benchmark.FaultFalsify:   ": " + joinValues(fault.Modes),
		benchmark.FaultByzantine: ": " + string(fault.Behavior),
	}[fault.Type]
	if fault.Type == benchmark.FaultKill && len(fault.Loads) > 0 {
		text = string(fault.Type)
	}
	if fault.External {
		text += " (external)"
	}
	return text
}

// describeTargets names the nodes that the fault affects in each of its shards.
func describeTargets(fault *benchmark.Fault, stakes []uint64) string {
	if fault.Type == benchmark.FaultIsolate {
		return "all nodes"
	}
	if fault.Leader {
		return "the leader"
	}
	var parts []string
	if len(fault.Validators) > 0 {
		var stake, totalStake Number
		for index, memberStake := range stakes {
			totalStake += Number(memberStake)
			if slices.Contains(fault.Validators, index) {
				stake += Number(memberStake)
			}
		}
		parts = append(parts, fmt.Sprintf("validators %s (%s%% of the stake)", joinValues(fault.Validators), 100*stake/totalStake))
	}
	if len(fault.Gateways) > 0 {
		parts = append(parts, "gateways "+joinValues(fault.Gateways))
	}
	if len(fault.Loads) > 0 {
		parts = append(parts, "load processes "+joinValues(fault.Loads))
	}
	return strings.Join(parts, "; ")
}

func buildFaultTable(r *Report) table {
	result := table{
		Title: "Faults",
		Note: "The run applied these on purpose. Nodes are named by their index in each listed shard. " +
			"Latencies are those of same-shard transfers during the fault. An arrow leads from the value before it.",
		Columns: []string{"Fault", "Shards", "Nodes", "Time", "Latency on these shards", "p99 on other shards"},
	}
	for index := range r.Faults {
		fault := &r.Faults[index]
		period := fmt.Sprintf("from %.7g s", fault.At.Seconds())
		if fault.Type != benchmark.FaultReplace {
			period += fmt.Sprintf(" to %.7g s", fault.ComputeEnd().Seconds())
		}
		result.addRow(describeFault(&fault.Fault), joinValues(fault.Shards), describeTargets(&fault.Fault, r.Scenario.Network.Stakes),
			period, formatLatency(fault.OwnShards.During.SameShard), formatComparison(&fault.OtherShards))
	}
	return result
}

func buildStallTable(r *Report) table {
	result := table{
		Title: "Stalls",
		Note: "A shard stalls when it has no quorum, which is more than 2/3 of its stake. It must then certify no block. " +
			"The backlog counts the transfers from other shards that waited for their credit when the quorum returned.",
		Columns: []string{"Shard", "Time", "Blocks certified", "Resumed in", "Backlog", "Drained per second", "p99 on other shards"},
	}
	for index := range r.Stalls {
		stall := &r.Stalls[index]
		result.addRow(fmt.Sprint("Shard ", stall.Shard), fmt.Sprintf("from %s s to %s s", stall.Begin, stall.End), stall.BlocksCertified,
			formatMillis(stall.Resume), stall.Backlog, formatIf(stall.Backlog > 0, stall.DrainPerSecond),
			formatComparison(&stall.OtherShards))
	}
	return result
}

func buildShardTable(r *Report) table {
	result := table{
		Title: "Shards",
		Note: "Latencies are by the sender's shard, and include stalls. The longest gap between two certified blocks " +
			"counts only the time with a quorum, because no block is promised during a stall.",
		Columns: []string{
			"Shard", "Same shard", "Cross shard", "Stalled", "Longest gap outside stalls", "Blocks per second", "Epoch changes",
		},
	}
	for _, shard := range r.Shards {
		result.addRow(fmt.Sprint("Shard ", shard.Shard), formatLatency(shard.SameShard), formatLatency(shard.CrossShard),
			shard.StallDuration.String()+" s", formatMillis(shard.MaxCertificationGap), shard.BlocksPerSecond, shard.EpochChanges)
	}
	return result
}

func buildWakeTable(r *Report) table {
	result := table{
		Title:   "Wake-ups",
		Note:    "Wallets that were offline catch up and read their balances together. Their latency includes the queue for a core.",
		Columns: []string{"Time", "Wallets verified", "Latency", "In queue", "In service", "Bytes per wallet", "p99 of transfers"},
	}
	for index := range r.Wakes {
		wake := &r.Wakes[index]
		result.addRow(fmt.Sprintf("At %s s", wake.At), fmt.Sprintf("%d of %d", wake.Verified, wake.Wallets), formatLatency(wake.Latency),
			formatLatency(wake.QueueTime), formatLatency(wake.ServiceTime), wake.BytesPerWallet, formatComparison(&wake.Comparison))
	}
	return result
}
