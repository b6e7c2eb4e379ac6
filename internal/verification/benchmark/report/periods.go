package report

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/byzantine"
)

// Period describes some shards during a part of the run.
type Period struct {
	// MaxCertificationGap covers the gaps that overlap the period, while a quorum was connected.
	MaxCertificationGap Number `json:"max_certification_gap_ms"`
	// SettledPerSecond counts the transfers from those shards that clients verified within it.
	SettledPerSecond Number `json:"settled_per_second"`
	// SameShard covers the transfers that were scheduled within it.
	SameShard Distribution `json:"same_shard_ms"`
}

// CrashTrial is the outcome of one trial, its validators' return included.
type CrashTrial struct {
	benchmark.CrashTrial
	Period
}

// ByzantineTurn is the part of a byzantine fault in which its validators, or else its gateways, have one behavior.
type ByzantineTurn struct {
	Behavior byzantine.Name `json:"behavior"`
	Begin    Number         `json:"begin_s"`
	Period
}

func newInterval(begin, end time.Duration) history.Interval {
	return history.Interval{BeginMicros: begin.Microseconds(), EndMicros: end.Microseconds()}
}

func findLongestGap(h *history.History, shards []int, interval history.Interval) (longest Number) {
	for _, shard := range shards {
		for _, gap := range h.Shards[shard].ListCertificationGaps() {
			if gap.Overlaps(interval) {
				longest = max(longest, toMillis(gap.ComputeLength()))
			}
		}
	}
	return longest
}

func measurePeriod(h *history.History, shards []int, interval history.Interval) Period {
	settledCount := 0
	for index := range h.SearchRow(interval.EndMicros) {
		if outcome := &h.Outcomes[index]; outcome.Result == record.ResultSettled && interval.Contains(outcome.FinalMicros) {
			if source, _ := h.GetRoute(index); h.IsDistinct(index) && slices.Contains(shards, source) {
				settledCount++
			}
		}
	}
	return Period{
		MaxCertificationGap: findLongestGap(h, shards, interval),
		SettledPerSecond:    divide(Number(settledCount), toSeconds(interval.ComputeLength())),
		SameShard:           measureLatencies(h, interval, func(source, _ int) bool { return slices.Contains(shards, source) }).SameShard,
	}
}

func buildCrashTrials(h *history.History) []CrashTrial {
	trials := []CrashTrial{}
	for _, trial := range h.Scenario.ListCrashTrials() {
		trials = append(trials, CrashTrial{trial, measurePeriod(h, []int{trial.Shard}, newInterval(trial.At.Duration, trial.End.Duration))})
	}
	return trials
}

func buildByzantineTurns(h *history.History) []ByzantineTurn {
	turns := []ByzantineTurn{}
	for _, fault := range h.Scenario.Faults {
		if fault.Type != benchmark.FaultByzantine {
			continue
		}
		names := []byzantine.Name{fault.Behavior}
		if fault.Behavior == byzantine.All && len(fault.Validators) > 0 {
			names = byzantine.ListNames(byzantine.RoleValidator)
		} else if fault.Behavior == byzantine.All {
			names = byzantine.ListNames(byzantine.RoleGateway)
		}
		length := fault.Duration.Duration / time.Duration(len(names))
		for index, name := range names {
			begin := fault.At.Duration + time.Duration(index)*length
			period := measurePeriod(h, fault.Shards, newInterval(begin, begin+length))
			turns = append(turns, ByzantineTurn{name, Number(begin.Seconds()), period})
		}
	}
	return turns
}
