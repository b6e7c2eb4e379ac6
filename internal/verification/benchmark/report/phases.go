package report

import (
	"maps"
	"math"
	"slices"

	"github.com/nalora/nalora/internal/testnet/latency"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/protocol"
)

var (
	sameShardPhases  = []string{"Scheduled to sent", "Sent to proposed", "Proposed to final", "Final to verified"}
	crossShardPhases = []string{
		"Scheduled to sent",
		"Sent to proposed",
		"Proposed to final",
		"Debit final to credit proposed",
		"Credit proposed to final",
		"Final to verified",
	}
)

// Phase is one step of the settled transfers.
type Phase struct {
	Name string `json:"name"`
	Distribution
	// BodyMean covers the fastest 90% of the transfers by their total time, and TailMean the slowest 1%.
	BodyMean Number `json:"mean_of_fastest_90_percent"`
	TailMean Number `json:"mean_of_slowest_1_percent"`
}

// Concentration is the value that most of the slowest 1% of the transfers have.
type Concentration struct {
	Value int    `json:"value"`
	Share Number `json:"share"`
}

// TransferPhases divides the time of the settled transfers of one kind of route.
type TransferPhases struct {
	Phases []Phase      `json:"phases_ms"` // The last one is the total.
	Limit  Distribution `json:"limit_ms"`
	// These describe the slowest 1%: their source shard, their load process, and the second in which they were scheduled.
	TailShard      Concentration `json:"tail_shard"`
	TailLoad       Concentration `json:"tail_load"`
	TailSecond     Concentration `json:"tail_second"`
	TailPhoneShare Number        `json:"tail_phone_share"`
}

// blockClocks converts the hosts' readings to the reference clock. A block's time stays its leader's, which no log names.
type blockClocks struct {
	*history.History
	finalMicros []map[int64]int64 // By shard and block time: the first commit.
	loadOffsets []int64
}

func newBlockClocks(h *history.History) *blockClocks {
	c := &blockClocks{History: h, loadOffsets: make([]int64, len(h.Loads))}
	for index := range c.loadOffsets {
		c.loadOffsets[index] = h.FindHost(benchmark.Process{Role: benchmark.RoleLoad, Index: index}).GetClockOffset().OffsetMicros
	}
	for _, shard := range h.Shards {
		finalMicros := map[int64]int64{}
		for _, node := range shard.Nodes {
			offsetMicros := h.FindHost(node.Process).GetClockOffset().OffsetMicros
			for _, commit := range node.Commits {
				if earliest, isKnown := finalMicros[commit.BlockMicros]; !isKnown || commit.ObservedMicros-offsetMicros < earliest {
					finalMicros[commit.BlockMicros] = commit.ObservedMicros - offsetMicros
				}
			}
		}
		c.finalMicros = append(c.finalMicros, finalMicros)
	}
	return c
}

// appendBoundaries appends the times between which the phases of the settled row at index lie. It fails if no log has one of its blocks.
func (c *blockClocks) appendBoundaries(boundaries []int64, index int) (_ []int64, isKnown bool) {
	outcome, offsetMicros := &c.Outcomes[index], c.loadOffsets[c.GetLoad(index).Index]
	source, destination := c.GetRoute(index)
	finalMicros, isKnown := c.finalMicros[source][outcome.SourceBlockMicros]
	boundaries = append(boundaries, c.GetScheduledMicros(index)-offsetMicros, c.GetSentMicros(index)-offsetMicros,
		outcome.SourceBlockMicros, finalMicros)
	if source != destination && isKnown {
		finalMicros, isKnown = c.finalMicros[destination][outcome.CreditBlockMicros]
		boundaries = append(boundaries, outcome.CreditBlockMicros, finalMicros)
	}
	return append(boundaries, outcome.FinalMicros-offsetMicros), isKnown
}

// computeLimit counts the messages and fsyncs that the row at index needs, and no CPU time. Within a shard those are seven
// and two. Across shards they are nine and four, and a round trip between the regions. A phone adds one round trip.
func (c *blockClocks) computeLimit(index int, fsyncMillis Number) (limit Number) {
	source, destination := c.GetRoute(index)
	getDelay := func(shard int) Number {
		if c.Scenario.Network.Latency != benchmark.LatencyRegions {
			return 0
		}
		from, to := latency.GetShardRegion(protocol.ShardID(source)), latency.GetShardRegion(protocol.ShardID(shard))
		return toMillis(latency.GetOneWayDelay(from, to).Microseconds())
	}
	if c.Rows[index].IsPhone {
		limit = toMillis(c.Scenario.Load.PhoneRoundTrip.Microseconds())
	}
	agreement := 2 * fsyncMillis
	if len(c.Scenario.Network.Stakes) > 1 {
		agreement += 3 * getDelay(source) // A proposal and two rounds of votes.
	}
	if source == destination {
		return limit + 4*getDelay(source) + agreement
	}
	return limit + 3*getDelay(source) + 2*getDelay(destination) + 2*agreement
}

func (c *blockClocks) measurePhases(isCrossShard bool, fsyncMillis Number) (result TransferPhases) {
	names := sameShardPhases
	if isCrossShard {
		names = crossShardPhases
	}
	var rowIndexes []int32
	var boundaries []int64
	var limits []float32
	durations := make([][]float32, len(names)+1) // In milliseconds, by phase and position in rowIndexes.
	for index := range c.Rows {
		source, destination := c.GetRoute(index)
		isKnown := false
		if c.Outcomes[index].Result == record.ResultSettled && (source != destination) == isCrossShard && c.IsValid(index) &&
			!c.Rows[index].IsRepeat() {
			boundaries, isKnown = c.appendBoundaries(boundaries[:0], index)
		}
		if !isKnown {
			continue
		}
		rowIndexes, limits = append(rowIndexes, int32(index)), append(limits, float32(c.computeLimit(index, fsyncMillis)))
		for phase := range names {
			durations[phase] = append(durations[phase], float32(toMillis(boundaries[phase+1]-boundaries[phase])))
		}
		durations[len(names)] = append(durations[len(names)], float32(toMillis(boundaries[len(names)]-boundaries[0])))
	}
	if len(rowIndexes) == 0 {
		return result
	}
	result.Limit = newDistribution(limits)
	totals := durations[len(names)]
	total := newDistribution(totals)
	for phase, name := range append(slices.Clone(names), "Total") {
		bodyMean := computeMean(durations[phase], func(position int) bool { return Number(totals[position]) <= total.P90 })
		tailMean := computeMean(durations[phase], func(position int) bool { return Number(totals[position]) >= total.P99 })
		result.Phases = append(result.Phases, Phase{name, newDistribution(durations[phase]), bodyMean, tailMean})
	}
	var tailIndexes []int
	for position, index := range rowIndexes {
		if Number(totals[position]) >= total.P99 {
			tailIndexes = append(tailIndexes, int(index))
		}
	}
	result.describeTail(c.History, tailIndexes)
	return result
}

func computeMean(values []float32, isIncluded func(position int) bool) Number {
	var sum, count Number
	for position, value := range values {
		if isIncluded(position) {
			sum, count = sum+Number(value), count+1
		}
	}
	return divide(sum, count)
}

func (p *TransferPhases) describeTail(h *history.History, rowIndexes []int) {
	shardCounts, loadCounts, secondCounts, phoneCount := map[int]int{}, map[int]int{}, map[int]int{}, 0
	for _, index := range rowIndexes {
		source, _ := h.GetRoute(index)
		shardCounts[source]++
		loadCounts[h.GetLoad(index).Index]++
		secondCounts[int(math.Floor(float64(toSeconds(h.Rows[index].OffsetMicros))))]++
		if h.Rows[index].IsPhone {
			phoneCount++
		}
	}
	findMode := func(counts map[int]int) Concentration {
		mode := slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b int) int { return counts[a] - counts[b] })
		return Concentration{mode, divide(counts[mode], len(rowIndexes))}
	}
	p.TailShard, p.TailLoad, p.TailSecond = findMode(shardCounts), findMode(loadCounts), findMode(secondCounts)
	p.TailPhoneShare = divide(phoneCount, len(rowIndexes))
}
