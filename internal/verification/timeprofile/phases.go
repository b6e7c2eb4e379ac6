package main

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/testnet/latency"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/protocol"
)

// transfer holds the boundaries of one transfer's phases, from its scheduled time to its verified result.
type transfer struct {
	boundaryMicros []int64
	limitMillis    float64
	source         int
}

func (t transfer) getPhaseMillis(index int) float64 {
	return float64(t.boundaryMicros[index+1]-t.boundaryMicros[index]) / 1e3
}

func (t transfer) getTotalMillis() float64 {
	return float64(t.boundaryMicros[len(t.boundaryMicros)-1]-t.boundaryMicros[0]) / 1e3
}

func getDelayMillis(h *history.History, source, destination int) float64 {
	if h.Scenario.Network.Latency != benchmark.LatencyRegions {
		return 0
	}
	from, to := latency.GetShardRegion(protocol.ShardID(source)), latency.GetShardRegion(protocol.ShardID(destination))
	return latency.GetOneWayDelay(from, to).Seconds() * 1e3
}

// printTransfers prints the phases of the transfers that were scheduled after the warm-up and settled.
func printTransfers(h *history.History, fsyncMillis float64) {
	getFinalMicros := func(shard int, blockMicros int64) int64 {
		return h.Shards[shard].Blocks[h.Shards[shard].SearchBlockTime(blockMicros)].ObservedMicros
	}
	var sameShard, crossShard []transfer
	for index := h.SearchRow(warmupDuration.Microseconds()); index < len(h.Rows); index++ {
		outcome := &h.Outcomes[index]
		if outcome.Result != record.ResultSettled || outcome.SourceBlockMicros == record.Never {
			continue
		}
		source, destination := h.GetRoute(index)
		localMillis := getDelayMillis(h, source, source)
		boundaries := []int64{h.Rows[index].OffsetMicros, outcome.SourceBlockMicros, getFinalMicros(source, outcome.SourceBlockMicros)}
		if source == destination {
			sameShard = append(sameShard, transfer{append(boundaries, outcome.FinalMicros), 7*localMillis + 2*fsyncMillis, source})
			continue
		}
		boundaries = append(boundaries, outcome.CreditBlockMicros,
			getFinalMicros(destination, outcome.CreditBlockMicros), outcome.FinalMicros)
		limitMillis := 9*localMillis + 2*getDelayMillis(h, source, destination) + 4*fsyncMillis
		crossShard = append(crossShard, transfer{boundaries, limitMillis, source})
	}
	printPhases("same", sameShard, "propose", "certify", "deliver")
	printPhases("cross", crossShard, "propose", "certify", "handoff", "certify", "deliver")
}

// printPhases prints for each phase its quantiles, its mean in the fastest 90% of transfers, and its mean in the slowest 1%.
func printPhases(title string, transfers []transfer, phaseNames ...string) {
	if len(transfers) == 0 {
		return
	}
	slices.SortFunc(transfers, func(a, b transfer) int { return cmp.Compare(a.getTotalMillis(), b.getTotalMillis()) })
	bodyEnd, tailBegin := len(transfers)*90/100, len(transfers)*99/100
	printSeries := func(name string, getMillis func(transfer) float64) {
		values := make(series, len(transfers))
		for index, t := range transfers {
			values[index] = getMillis(t)
		}
		fmt.Printf(" %s %s %.0f,%.0f;", name, values.formatQuantiles(), values[:bodyEnd].computeMean(), values[tailBegin:].computeMean())
	}
	fmt.Print(title)
	printSeries("total", transfer.getTotalMillis)
	printSeries("limit", func(t transfer) float64 { return t.limitMillis })
	for index, name := range phaseNames {
		printSeries(name, func(t transfer) float64 { return t.getPhaseMillis(index) })
	}
	shardCounts, secondCounts := map[int]int{}, map[int64]int{}
	for _, t := range transfers[tailBegin:] {
		shardCounts[t.source]++
		secondCounts[t.boundaryMicros[0]/1e6]++
	}
	shard, shardPercentage := findMode(shardCounts)
	second, secondPercentage := findMode(secondCounts)
	fmt.Printf(" tail shard %d %.0f%% second %d %.0f%%\n", shard, shardPercentage, second, secondPercentage)
}

// commit is the time from a block's proposal to one node's commit of it.
type commit struct {
	millis float64
	name   string
}

// groupCommits returns the commits of each block that was proposed after the warm-up and in the load period, in ascending order.
func groupCommits(h *history.History, role benchmark.Role) map[[2]int64][]commit {
	blocks := map[[2]int64][]commit{}
	for _, node := range h.Nodes {
		for _, c := range node.Commits {
			isMeasured := c.BlockMicros >= warmupDuration.Microseconds() && c.BlockMicros < h.Scenario.Duration.Microseconds()
			if node.Process.Role == role && isMeasured {
				key := [2]int64{int64(node.Process.Shard), c.Height}
				blocks[key] = append(blocks[key], commit{float64(c.ObservedMicros-c.BlockMicros) / 1e3, node.Process.String()})
			}
		}
	}
	for _, commits := range blocks {
		slices.SortFunc(commits, func(a, b commit) int { return cmp.Compare(a.millis, b.millis) })
	}
	return blocks
}

// printBlocks prints when the first, the median, the 90th percentile and the last node committed a block,
// and which node was last most often.
func printBlocks(h *history.History, measured *usage) {
	for _, role := range []benchmark.Role{benchmark.RoleValidator, benchmark.RoleGateway} {
		blocks, lastCounts := groupCommits(h, role), map[string]int{}
		var first, half, ninety, last series
		for _, commits := range blocks {
			count := len(commits)
			first, half = append(first, commits[0].millis), append(half, commits[(count-1)/2].millis)
			ninety, last = append(ninety, commits[(count*9-1)/10].millis), append(last, commits[count-1].millis)
			lastCounts[commits[count-1].name]++
		}
		name, _ := findMode(lastCounts)
		fmt.Printf("%s commit first %s half %s 90%% %s last %s; most often last %s in %d blocks: %s\n", role, first.formatQuantiles(),
			half.formatQuantiles(), ninety.formatQuantiles(), last.formatQuantiles(), name, lastCounts[name], measured.formatStates(name))
		if role == benchmark.RoleValidator {
			fmt.Printf("blocks/s per shard %.1f\n", float64(len(blocks))/float64(len(h.Shards))/measured.duration.Seconds())
		}
	}
}
