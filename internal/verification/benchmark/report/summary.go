package report

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/nalora/nalora/internal/verification/benchmark/check"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

// summaryWriter prints lines that have a label column. It ignores write errors, since the files hold the same figures.
type summaryWriter struct{ io.Writer }

func (w summaryWriter) printLine(label, format string, arguments ...any) {
	_, _ = fmt.Fprintf(w, "%-14s %s\n", label, fmt.Sprintf(format, arguments...))
}

func (w summaryWriter) printLatency(label string, latency Distribution) {
	if latency.Count > 0 {
		w.printLine(label, "p50 %s ms, p99 %s ms, max %s ms (%d)", latency.P50, latency.P99, latency.Max, latency.Count)
	}
}

// WriteSummary prints the main figures and every verdict.
func (r *Report) WriteSummary(output io.Writer) {
	w := summaryWriter{output}
	w.printLine("settled", "%s per second; results %v", r.SettledPerSecond, r.Results)
	if len(r.Causes) > 0 {
		w.printLine("not verified", "%v", r.Causes)
	}
	w.printLatency("same shard", r.SameShard)
	w.printLatency("  of phones", r.Phones.SameShard)
	w.printLatency("cross shard", r.CrossShard)
	w.printLatency("  of phones", r.Phones.CrossShard)
	w.printSlowLoads(r)
	w.printLatency("balance reads", r.BalanceReads.Latency)
	if r.BalanceReads.Failed > 0 {
		w.printLine("", "%d failed", r.BalanceReads.Failed)
	}
	w.printLine("final balances", "%s", r.FinalBalances)
	for index := range r.Wakes {
		w.printWake(&r.Wakes[index])
	}
	w.printAgreement(r)
	w.printPeriods(r)
	w.printResources(&r.Resources)
	w.printVerdicts(r)
}

func (w summaryWriter) printSlowLoads(r *Report) {
	const maxListedLoads = 4
	slowLoads := slices.DeleteFunc(slices.Clone(r.Loads), func(load Load) bool { return !load.IsSlow })
	for index := range slowLoads[:min(len(slowLoads), maxListedLoads)] {
		w.printLine("slow "+slowLoads[index].Name.String(), "%s", slowLoads[index].describeDelay())
	}
	if len(slowLoads) > 0 && len(slowLoads) < len(r.Loads) {
		w.printLine("", "without the rows of these %d of %d load processes:", len(slowLoads), len(r.Loads))
		w.printLatency("  same shard", r.WithoutSlowLoads.SameShard)
		w.printLatency("  cross shard", r.WithoutSlowLoads.CrossShard)
	}
}

func (w summaryWriter) printWake(wake *Wake) {
	w.printLatency("wake-up", wake.Latency)
	w.printLatency("  in queue", wake.QueueTime)
	w.printLatency("  in service", wake.ServiceTime)
	w.printLine("", "%d of %d verified, %s bytes each, same-shard p99 ratio %s",
		wake.Verified, wake.Wallets, wake.BytesPerWallet, wake.SameShardP99Ratio)
	w.printLine("", "CPU per wallet: %s ms its own (%s ms per core), %s ms of gateways, which used at most %s cores",
		wake.CPUPerWallet, wake.CPUPerCore, wake.GatewayCPUPerWallet, wake.GatewayMaxCPUCores)
	if len(wake.Failures) > 0 {
		w.printLine("", "failures: %v", wake.Failures)
	}
}

func (w summaryWriter) printAgreement(r *Report) {
	var maxGap, maxLoadedGap Number
	for _, shard := range r.Shards {
		maxGap = max(maxGap, shard.MaxCertificationGap)
		maxLoadedGap = max(maxLoadedGap, shard.MaxLoadedGap)
	}
	w.printLine("certification", "longest gap %s ms, %s ms under load, outside stalls", maxGap, maxLoadedGap)
	for _, shard := range r.Shards {
		if shard.MaxByzantineShare > 0 {
			w.printLine("fault model", "shard %d: up to %s%% of a committee's stake was Byzantine; the promises assume less than a third",
				shard.Shard, 100*shard.MaxByzantineShare)
		}
	}
	for _, stall := range r.Stalls {
		w.printLine("stall", "shard %d from %s to %s s: resumed in %s ms, backlog of %d drained at %s per second",
			stall.Shard, stall.Begin, stall.End, stall.Resume, stall.Backlog, stall.DrainPerSecond)
		for _, kind := range slices.Sorted(maps.Keys(stall.Waiting)) {
			waiting := stall.Waiting[kind]
			w.printLine("", "%d of %s verified after p50 %s ms, p99 %s ms, max %s ms",
				waiting.Count, kind, waiting.P50, waiting.P99, waiting.Max)
		}
	}
	if turnover := r.Turnover; turnover.ReplacementsRequested > 0 {
		w.printLine("turnover", "%d of %d replaced, %d stopped; %d handoffs credited under a replaced committee",
			turnover.ReplacementsCompleted, turnover.ReplacementsRequested, turnover.RetiredStopped, turnover.ReplacedCommitteeHandoffs)
	}
}

func (w summaryWriter) printPeriods(r *Report) {
	for _, turn := range r.ByzantineTurns {
		w.printLine("byzantine", "%-21s %s per second, p99 %s ms, max %s ms, longest gap %s ms",
			turn.Behavior, turn.SettledPerSecond, turn.SameShard.P99, turn.SameShard.Max, turn.MaxCertificationGap)
	}
	var gaps []Number
	for _, trial := range r.CrashTrials {
		gaps = append(gaps, trial.MaxCertificationGap)
	}
	w.printLatency("trials' gaps", newDistribution(gaps))
}

func (w summaryWriter) printResources(r *Resources) {
	w.printLine("validators", "%s us per transfer, at most %s cores and %d MiB, pinned: %t",
		r.ValidatorCPUPerTransfer, r.ValidatorMaxCPUCores, r.ValidatorMaxRSSBytes/mebibyte, r.ValidatorsPinned)
	w.printLine("gateways", "%s us per transfer, at most %s cores and %d MiB",
		r.GatewayCPUPerTransfer, r.GatewayMaxCPUCores, r.GatewayMaxRSSBytes/mebibyte)
	w.printLine("load", "%s us per transfer, at most %s ms behind schedule", r.LoadCPUPerTransfer, r.LoadMaxSendLag)
}

func hasWrongClock(machine Machine) bool {
	clock := machine.ClockOffset
	return clock != nil && max(clock.Offset, -clock.Offset)-clock.Error > toMillis(check.ClockTolerance.Microseconds())
}

func (w summaryWriter) printVerdicts(r *Report) {
	for _, verdict := range r.listPromises() {
		switch {
		case verdict.Held && verdict.Undecided > 0:
			w.printLine(verdict.Tag, "UNDECIDED (%d of %d facts: %v), first: %s", verdict.Undecided, verdict.Facts,
				verdict.UndecidedCauses, verdict.FirstUndecided)
		case verdict.Held:
			w.printLine(verdict.Tag, "%s (%d facts)", verdict.Status, verdict.Facts)
		default:
			w.printLine(verdict.Tag, "VIOLATED (%d of %d facts), first: %s", verdict.Violations, verdict.Facts, verdict.Examples[0])
		}
	}
	for index := range r.Requirements {
		requirement := &r.Requirements[index]
		w.printLine(requirement.describeResult(), "%s: %s, at most %s; %s",
			requirement.Name, requirement.Measured, requirement.Limit, requirement.Detail)
	}
	if len(r.MissingHosts) > 0 {
		w.printLine("no record", "%v: their nodes count as running, and their commits are not compared", r.MissingHosts)
	}
	if index := slices.IndexFunc(r.Time.Machines, hasWrongClock); index >= 0 {
		machine := &r.Time.Machines[index]
		w.printLine(
			"clock",
			"%s is off by %s ms, and the checks assume at most %s",
			machine.Name,
			machine.ClockOffset.Offset,
			check.ClockTolerance,
		)
	}
	if slices.ContainsFunc(r.Loads, func(load Load) bool { return !load.HasIDs && !load.IsLost }) {
		w.printLine("no IDs", "the merge lacked a load process's %s file, so its rows in %s have no id", record.IDsExtension, HistoryFile)
	}
	for _, message := range r.Errors {
		w.printLine("error", "%s", message)
	}
}
