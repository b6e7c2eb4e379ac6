package report

import (
	"encoding/json"
	"math"
	"math/bits"
	"slices"
	"strconv"

	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

// Number is a figure that can be infinite. JSON has no such literal, so infinity is written as 1e999,
// which JavaScript and Python read as infinity.
type Number float64

const infinityLiteral = "1e999"

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(n), 1) {
		return []byte(infinityLiteral), nil
	}
	return strconv.AppendFloat(nil, math.Round(float64(n)*1000)/1000, 'f', -1, 64), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (n *Number) UnmarshalJSON(text []byte) error {
	if string(text) == infinityLiteral {
		*n = Number(math.Inf(1))
		return nil
	}
	return json.Unmarshal(text, (*float64)(n))
}

func (n Number) String() string {
	if math.IsInf(float64(n), 1) {
		return "infinite"
	}
	if n >= 100 || n == 0 {
		return strconv.FormatFloat(float64(n), 'f', 0, 64)
	}
	return strconv.FormatFloat(float64(n), 'f', 2, 64)
}

// divide returns 0 for a divisor of 0, and infinity for an infinite dividend.
func divide[T int | int64 | Number](dividend, divisor T) Number {
	if divisor == 0 {
		return 0
	}
	if math.IsInf(float64(dividend), 1) {
		return Number(dividend)
	}
	return Number(dividend) / Number(divisor)
}

func toMillis(micros int64) Number  { return Number(micros) / 1e3 }
func toSeconds(micros int64) Number { return Number(micros) / 1e6 }

// Distribution holds exact nearest-rank percentiles in milliseconds. They are 0 if Count is.
type Distribution struct {
	P50   Number `json:"p50"`
	P90   Number `json:"p90"`
	P99   Number `json:"p99"`
	Max   Number `json:"max"`
	Count int    `json:"count"`
}

// newDistribution does not modify values.
func newDistribution[T Number | float32](values []T) Distribution {
	if len(values) == 0 {
		return Distribution{}
	}
	getRank := func(percent int) int { return (len(values)*percent+99)/100 - 1 }
	selected := selectRanks(values, getRank(50), getRank(90), getRank(99), getRank(100))
	return Distribution{P50: selected[0], P90: selected[1], P99: selected[2], Max: selected[3], Count: len(values)}
}

// selectRanks returns the elements that sorted values would have at the ascending ranks. It counts the values by their leading
// bits, and sorts only those that share them with a result.
func selectRanks[T Number | float32](values []T, ranks ...int) (selected []Number) {
	shift := 32 - min(18, bits.Len(uint(len(values))))
	getBucket := func(value T) uint32 {
		encoded := math.Float32bits(float32(value))
		return (encoded ^ (uint32(int32(encoded)>>31) | 1<<31)) >> shift // This order of the bits is that of the values.
	}
	counts := make([]int32, 1<<(32-shift))
	for _, value := range values {
		counts[getBucket(value)]++
	}
	isNeeded, positions := make([]bool, len(counts)), []int{}
	var lowerCount, skippedCount int
	for bucket, count := range counts {
		for lowerCount += int(count); len(positions) < len(ranks) && ranks[len(positions)] < lowerCount; {
			isNeeded[bucket], positions = true, append(positions, ranks[len(positions)]-skippedCount)
		}
		if !isNeeded[bucket] {
			skippedCount += int(count)
		}
	}
	needed := make([]T, 0, len(values)-skippedCount)
	for _, value := range values {
		if isNeeded[getBucket(value)] {
			needed = append(needed, value)
		}
	}
	slices.Sort(needed)
	for _, position := range positions {
		selected = append(selected, Number(needed[position]))
	}
	return selected
}

// summarizeMicros is newDistribution for values in microseconds.
func summarizeMicros(values []float32) Distribution {
	d := newDistribution(values)
	return Distribution{P50: d.P50 / 1e3, P90: d.P90 / 1e3, P99: d.P99 / 1e3, Max: d.Max / 1e3, Count: d.Count}
}

func computeLatency(scheduledMicros, verifiedMicros int64) Number {
	if verifiedMicros == record.Never {
		return Number(math.Inf(1))
	}
	return toMillis(verifiedMicros - scheduledMicros)
}

func summarizeReads(reads []record.BalanceRead) (latency Distribution, verifiedCount int) {
	values := make([]Number, len(reads))
	for index, read := range reads {
		values[index] = computeLatency(read.ScheduledMicros, read.VerifiedMicros)
		if read.VerifiedMicros != record.Never {
			verifiedCount++
		}
	}
	return newDistribution(values), verifiedCount
}

// Latencies describes valid transfers, from their scheduled time to the client's verification.
type Latencies struct {
	SameShard  Distribution `json:"same_shard_ms"`
	CrossShard Distribution `json:"cross_shard_ms"`
}

// measureLatencies covers the valid transfers that were scheduled in interval, on the routes that
// isIncluded accepts. A nil isIncluded accepts all.
func measureLatencies(h *history.History, interval history.Interval, isIncluded func(source, destination int) bool) Latencies {
	return measureRowLatencies(h, interval, func(index int) bool { return isIncluded == nil || isIncluded(h.GetRoute(index)) })
}

// measureRowLatencies is measureLatencies for the rows whose index isIncluded accepts.
func measureRowLatencies(h *history.History, interval history.Interval, isIncluded func(index int) bool) Latencies {
	return collectSamples(h, interval, isIncluded).summarize()
}

// collectSamples calls isIncluded concurrently.
func collectSamples(h *history.History, interval history.Interval, isIncluded func(index int) bool) *latencySamples {
	first := h.SearchRow(interval.BeginMicros)
	parts := history.MapRanges(h.SearchRow(interval.EndMicros)-first, func(begin, end int) (part latencySamples) {
		for index := first + begin; index < first+end; index++ {
			if isIncluded(index) {
				part.addRow(h, index)
			}
		}
		return part
	})
	var sameShard, crossShard [][]float32
	for _, part := range parts {
		sameShard, crossShard = append(sameShard, part.sameShard), append(crossShard, part.crossShard)
	}
	return &latencySamples{slices.Concat(sameShard...), slices.Concat(crossShard...)}
}

// latencySamples holds microseconds, which a float32 represents exactly up to 16 s.
type latencySamples struct{ sameShard, crossShard []float32 }

// addRow adds the latency of the row at index, if that is valid.
func (s *latencySamples) addRow(h *history.History, index int) {
	if !h.IsValid(index) {
		return
	}
	latency := float32(math.Inf(1))
	if outcome := &h.Outcomes[index]; outcome.Result == record.ResultSettled {
		latency = float32(outcome.FinalMicros - h.GetScheduledMicros(index))
	}
	if source, destination := h.GetRoute(index); source == destination {
		s.sameShard = append(s.sameShard, latency)
	} else {
		s.crossShard = append(s.crossShard, latency)
	}
}

func (s *latencySamples) summarize() Latencies {
	return Latencies{summarizeMicros(s.sameShard), summarizeMicros(s.crossShard)}
}

// Comparison sets the latencies during an event beside those before it.
type Comparison struct {
	Before             Latencies `json:"before"`
	During             Latencies `json:"during"`
	SameShardP99Ratio  Number    `json:"same_shard_p99_ratio"` // During over before.
	CrossShardP99Ratio Number    `json:"cross_shard_p99_ratio"`
}

func compareLatencies(h *history.History, event history.Interval, isIncluded func(source, destination int) bool) Comparison {
	before := measureLatencies(h, getPrecedingInterval(event), isIncluded)
	during := measureLatencies(h, event, isIncluded)
	return Comparison{
		Before:             before,
		During:             during,
		SameShardP99Ratio:  divide(during.SameShard.P99, before.SameShard.P99),
		CrossShardP99Ratio: divide(during.CrossShard.P99, before.CrossShard.P99),
	}
}

// getPrecedingInterval is the baseline for event. It is short enough to leave out an earlier event.
func getPrecedingInterval(event history.Interval) history.Interval {
	const baselineMicros = 20_000_000
	return history.Interval{BeginMicros: max(0, event.BeginMicros-baselineMicros), EndMicros: event.BeginMicros}
}
