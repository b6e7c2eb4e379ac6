// Package report computes the figures of a run and writes its output files.
package report

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/check"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/byzantine"
)

const formatVersion = 1

var wholeRun = history.Interval{EndMicros: math.MaxInt64}

// Report is the content of report.json. docs/operate/benchmarking.md lists the main keys.
type Report struct {
	Version          int    `json:"version"`
	Passed           bool   `json:"passed"`
	SettledPerSecond Number `json:"settled_per_second"`
	Latencies
	Phones  Latencies            `json:"phones"`
	Batched Latencies            `json:"batched"` // Of all transfers that no phone sends.
	Clients map[string]Latencies `json:"clients"`
	Loads   []Load               `json:"loads"`
	// WithoutSlowLoads leaves out the rows of the slow and lost load processes.
	WithoutSlowLoads Latencies                 `json:"without_slow_loads"`
	Submissions      int                       `json:"submissions"`
	Results          map[string]int            `json:"results"`
	Causes           map[string]int64          `json:"unverified_causes"`
	Promises         map[string]*check.Verdict `json:"promises"`
	Requirements     []Requirement             `json:"requirements"`
	Errors           []string                  `json:"errors"`
	MissingHosts     []string                  `json:"missing_hosts"`
	Resources
	FinalBalances     FinalBalances                   `json:"final_balances"`
	BalanceReads      BalanceReads                    `json:"balance_reads"`
	Shards            []Shard                         `json:"shards"`
	Wakes             []Wake                          `json:"wakes"`
	Stalls            []Stall                         `json:"stalls"`
	Faults            []Fault                         `json:"faults"`
	Restarts          []Restart                       `json:"restarts"`
	Turnover          Turnover                        `json:"turnover"`
	FalsifiedCounts   map[benchmark.FalsifyMode]int64 `json:"lies"`
	ByzantineMessages map[byzantine.Name]int64        `json:"byzantine_messages"`
	ByzantineTurns    []ByzantineTurn                 `json:"byzantine_turns"`
	CrashTrials       []CrashTrial                    `json:"crash_trials"`
	Nodes             []Node                          `json:"nodes"`
	Timeline          []TimelinePoint                 `json:"timeline"`
	Time              Time                            `json:"time"`
	Run               Run                             `json:"run"`
	Scenario          *benchmark.Scenario             `json:"scenario"`
	GoVersion         string                          `json:"go_version"`
}

// BalanceReads describes the reads during the load period.
type BalanceReads struct {
	Verified int          `json:"verified"`
	Failed   int          `json:"failed"`
	Latency  Distribution `json:"latency_ms"`
}

// FinalBalances counts the accounts that the history names, those whose final balances the run had to read, and those that it read.
type FinalBalances struct {
	Named    int  `json:"named"`
	Selected int  `json:"selected"`
	Read     int  `json:"read"`
	IsSample bool `json:"sample"`
}

func (f FinalBalances) String() string {
	if !f.IsSample {
		return fmt.Sprintf("%d read of all %d accounts", f.Read, f.Named)
	}
	return fmt.Sprintf("%d read of %d: a seeded sample of the %d accounts, and the busiest", f.Read, f.Selected, f.Named)
}

// Shard describes one shard, and the transfers whose source it is.
type Shard struct {
	Shard int `json:"shard"`
	Latencies
	StallDuration       Number `json:"stalled_s"` // The total time without a quorum, which no gap includes.
	MaxCertificationGap Number `json:"max_certification_gap_ms"`
	// MaxLoadedGap leaves out the drain, in which an idle shard certifies only once a second.
	MaxLoadedGap Number `json:"max_certification_gap_under_load_ms"`
	// MaxBoundaryGap is the longest gap that ends with an epoch's closing block or the next epoch's first block.
	MaxBoundaryGap  Number `json:"max_boundary_gap_ms"`
	BlocksPerSecond Number `json:"blocks_per_second"`
	EpochChanges    int    `json:"epoch_changes"`
	// MaxByzantineShare is the largest share of a committee's stake that was Byzantine. From 1/3 on, no promise covers the gaps.
	MaxByzantineShare Number `json:"max_byzantine_stake_share"`
}

// Build checks the promises and computes every figure.
func Build(h *history.History) *Report {
	r := &Report{
		Version: formatVersion, Passed: len(h.Errors) == 0, Submissions: len(h.Rows), Results: map[string]int{}, Causes: map[string]int64{},
		Errors: append([]string{}, h.Errors...), MissingHosts: append([]string{}, h.MissingHosts...),
		FalsifiedCounts: h.FalsifiedCounts, ByzantineMessages: h.ByzantineCounts, Restarts: buildRestarts(h), Turnover: buildTurnover(h),
		Nodes: buildNodes(h), Run: buildRun(h), Scenario: h.Scenario, GoVersion: runtime.Version(),
	}
	var sections sync.WaitGroup // Each passes over all rows.
	sections.Go(func() { r.Promises = check.CheckPromises(h) })
	sections.Go(func() { r.Time = buildTime(h, r.Nodes) })
	sections.Go(func() { r.addLatencies(h) })
	sections.Go(func() { r.Timeline = buildTimeline(h) })
	sections.Go(func() { r.Shards, r.Clients = buildShards(h), measureClients(h) })
	sections.Go(func() { r.Wakes, r.Stalls, r.Faults = buildWakes(h), buildStalls(h), buildFaults(h) })
	sections.Go(func() { r.ByzantineTurns, r.CrashTrials = buildByzantineTurns(h), buildCrashTrials(h) })
	r.addResults(h)
	r.FinalBalances = FinalBalances{Named: h.NamedAccountCount, Selected: len(h.AuditedAccounts)}
	r.FinalBalances.IsSample = r.FinalBalances.Selected < r.FinalBalances.Named
	_, r.FinalBalances.Read = summarizeReads(h.FinalBalances)
	r.BalanceReads.Latency, r.BalanceReads.Verified = summarizeReads(h.Reads)
	r.BalanceReads.Failed = len(h.Reads) - r.BalanceReads.Verified
	sections.Wait()
	r.Requirements, r.Time.Bottlenecks = checkRequirements(h, r), findBottlenecks(h, r)
	r.Passed = r.Passed && r.meetsRequirements()
	for _, verdict := range r.Promises {
		r.Passed = r.Passed && verdict.Held && verdict.Undecided == 0
	}
	for index := range r.Loads {
		r.LoadMaxSendLag = max(r.LoadMaxSendLag, r.Loads[index].SendLag.Max)
	}
	return r
}

func (r *Report) addResults(h *history.History) {
	for _, load := range h.Loads {
		for cause, count := range load.Causes {
			r.Causes[cause] += count
		}
	}
	settledCount := 0
	for index := range h.Outcomes {
		outcome := &h.Outcomes[index]
		r.Results[outcome.Result.String()]++
		if outcome.Result == record.ResultSettled && h.IsDistinct(index) && outcome.FinalMicros <= h.Scenario.Duration.Microseconds() {
			settledCount++
		}
	}
	r.SettledPerSecond = Number(settledCount) / Number(h.Scenario.Duration.Seconds())
	r.Resources = buildResources(h, r.Nodes, settledCount)
}

func (r *Report) addLatencies(h *history.History) {
	r.Latencies, r.Loads = measureLatencies(h, wholeRun, nil), buildLoads(h)
	r.Phones = measureRowLatencies(h, wholeRun, func(index int) bool { return h.Rows[index].IsPhone })
	r.Batched = measureRowLatencies(h, wholeRun, func(index int) bool { return !h.Rows[index].IsPhone })
	if r.WithoutSlowLoads = r.Latencies; hasSlowLoad(r.Loads) {
		r.WithoutSlowLoads = measureRowLatencies(h, wholeRun, func(index int) bool { return !r.Loads[h.GetLoad(index).Index].IsSlow })
	}
}

func buildShards(h *history.History) (shards []Shard) {
	samples := make([]latencySamples, len(h.Shards))
	for index := range h.Rows {
		source, _ := h.GetRoute(index)
		samples[source].addRow(h, index)
	}
	for index, shard := range h.Shards {
		shards = append(shards, buildShard(h, shard, samples[index].summarize()))
	}
	return shards
}

func buildShard(h *history.History, shard *history.Shard, latencies Latencies) Shard {
	loadPeriod := getLoadPeriod(h)
	result := Shard{
		Shard: shard.Index, Latencies: latencies,
		BlocksPerSecond: Number(shard.SearchCertification(loadPeriod.EndMicros)-shard.SearchCertification(0)) /
			toSeconds(loadPeriod.EndMicros),
		MaxByzantineShare: findMaxByzantineShare(h, shard),
	}
	for _, period := range shard.Periods {
		if !period.HasQuorum {
			result.StallDuration += toSeconds(period.ComputeLength())
		}
	}
	isBoundary := map[int64]bool{}
	for position := max(1, shard.SearchCertification(0)); position < shard.SearchCertification(h.EndMicros); position++ {
		if closing, first := &shard.Blocks[position-1], &shard.Blocks[position]; first.Epoch != closing.Epoch {
			result.EpochChanges++
			// Without load an idle shard certifies once a second, which says nothing about the boundary.
			if loadPeriod.Contains(first.ObservedMicros) {
				isBoundary[closing.ObservedMicros], isBoundary[first.ObservedMicros] = true, true
			}
		}
	}
	for _, gap := range shard.ListCertificationGaps() {
		result.MaxCertificationGap = max(result.MaxCertificationGap, toMillis(gap.ComputeLength()))
		if loadPeriod.Contains(gap.EndMicros) && gap.BeginMicros > 0 {
			result.MaxLoadedGap = max(result.MaxLoadedGap, toMillis(gap.ComputeLength()))
		}
		if isBoundary[gap.EndMicros] {
			result.MaxBoundaryGap = max(result.MaxBoundaryGap, toMillis(gap.ComputeLength()))
		}
	}
	return result
}

// findMaxByzantineShare examines every committee of the run, because a replacement that is completed in part changes the shares.
func findMaxByzantineShare(h *history.History, shard *history.Shard) (maxShare Number) {
	for _, condition := range shard.Conditions {
		var byzantineStake, totalStake uint64
		for _, member := range h.GetMembers(shard, condition.BeginMicros) {
			totalStake += member.Stake
			if h.IsByzantineAt(member.Process, condition.BeginMicros) {
				byzantineStake += member.Stake
			}
		}
		maxShare = max(maxShare, divide(Number(byzantineStake), Number(totalStake)))
	}
	return maxShare
}

func getLoadPeriod(h *history.History) history.Interval {
	return history.Interval{EndMicros: h.Scenario.Duration.Microseconds()}
}

// IsUndecided reports whether the run has not passed, although it has no error, violates no promise and misses no requirement.
func (r *Report) IsUndecided() bool {
	return !r.Passed && len(r.Errors) == 0 && r.meetsRequirements() &&
		!slices.ContainsFunc(r.listPromises(), func(current promise) bool { return !current.Held })
}
