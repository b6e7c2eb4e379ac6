package report

import (
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
)

// A load process is slow if it is lost or unprepared, if a phone lacked a connection, or beyond one of these.
const (
	maxSendLagP99Millis = 100
	maxPauseMillis      = 250
	maxStolenShare      = 0.15
)

// Load describes one load process, and the transfers that it sent.
type Load struct {
	Name   benchmark.Process `json:"name"`
	Host   string            `json:"host"`
	IsLost bool              `json:"lost"`
	IsSlow bool              `json:"slow"`
	// IsUnprepared means that the setup did not leave it time for its connections and tickets.
	IsUnprepared bool `json:"unprepared"`
	// UnsentCount counts the rows that it had not submitted by the end of the drain.
	RowCount    int          `json:"rows"`
	UnsentCount int          `json:"unsent_rows"`
	SendLag     Distribution `json:"send_lag_ms"`
	Shards      []int        `json:"shards"` // Those of its senders, without the forwards.
	CPUCores    Number       `json:"cpu_cores"`
	// Paused is the time before the end of the drain in which it could not run.
	Paused        Number `json:"paused_ms"`
	LongestPause  Number `json:"longest_pause_ms"`
	StolenShare   Number `json:"stolen_share"` // Of its machine.
	MaxPhoneCount int64  `json:"max_open_phones"`
	LimitedCount  int    `json:"phones_without_a_connection"`
	MaxRSSBytes   int64  `json:"max_rss_bytes"`
	HasIDs        bool   `json:"has_ids"` // history.csv has the IDs of its rows.
	Latencies
}

func buildLoads(h *history.History) []Load {
	loads, lags, samples := make([]Load, len(h.Loads)), make([][]float32, len(h.Loads)), make([]latencySamples, len(h.Loads))
	for index := range h.Rows {
		position := h.GetLoad(index).Index
		loads[position].RowCount++
		samples[position].addRow(h, index)
		if source, _ := h.GetRoute(index); h.Rows[index].Kind != workload.KindForward && !slices.Contains(loads[position].Shards, source) {
			loads[position].Shards = append(loads[position].Shards, source)
		}
		if h.IsObserved(index) {
			lags[position] = append(lags[position], float32(toMillis(h.Outcomes[index].SendLagMicros)))
		} else if !h.Loads[position].IsLost {
			loads[position].UnsentCount++
		}
	}
	for position, observed := range h.Loads {
		load, host := &loads[position], h.FindHost(observed.GetProcess())
		load.Name, load.Host, load.IsLost, load.HasIDs = observed.GetProcess(), host.Name, observed.IsLost, observed.IDsPath != ""
		load.SendLag, load.Latencies = newDistribution(lags[position]), samples[position].summarize()
		load.StolenShare, load.MaxRSSBytes = computeStolenShare(&host.Machine), observed.MaxRSSBytes
		load.MaxPhoneCount, load.LimitedCount = observed.MaxPhoneCount, len(observed.IsLimited)
		activity := host.FindActivity(load.Name)
		load.CPUCores = divide(activity.CPUMicros, activity.LengthMicros)
		run := history.Interval{EndMicros: h.EndMicros}
		load.Paused = toMillis(observed.MeasurePauses(run))
		for _, pause := range observed.Pauses {
			if run.Overlaps(history.Interval(pause)) {
				load.LongestPause = max(load.LongestPause, toMillis(pause.EndMicros-pause.BeginMicros))
			}
		}
		load.IsUnprepared = observed.IsUnprepared
		load.IsSlow = load.IsLost || load.IsUnprepared || load.UnsentCount+load.LimitedCount > 0 ||
			load.SendLag.P99 > maxSendLagP99Millis || load.LongestPause > maxPauseMillis || load.StolenShare > maxStolenShare
	}
	return loads
}

func hasSlowLoad(loads []Load) bool {
	return slices.ContainsFunc(loads, func(load Load) bool { return load.IsSlow })
}

func (l *Load) describeDelay() string {
	if l.IsLost {
		return fmt.Sprintf("lost, with %d rows", l.RowCount)
	}
	if l.RowCount == 0 {
		return noData
	}
	text := fmt.Sprintf("sent up to %s ms late (p99 %s), could not run for %s ms (longest %s), %s stolen",
		l.SendLag.Max, l.SendLag.P99, l.Paused, l.LongestPause, formatPercent(l.StolenShare))
	if l.IsUnprepared {
		text = "unprepared at the start, so allow more time for the setup; " + text
	}
	if l.UnsentCount > 0 {
		text += fmt.Sprintf("; %d rows unsent", l.UnsentCount)
	}
	if l.LimitedCount > 0 {
		text += fmt.Sprintf("; %d phones lacked a file descriptor or port, so raise load.processes", l.LimitedCount)
	}
	return text
}

func buildLoadTable(r *Report) table {
	result := table{
		Title: "Load processes", Note: "A process's own delay counts towards the latency of its rows.",
		Columns: []string{"Process", "Host", "Rows", "Delay", "Same shard", "Cross shard"},
	}
	for index := range r.Loads {
		load := &r.Loads[index]
		result.addRow(
			load.Name,
			load.Host,
			load.RowCount,
			load.describeDelay(),
			formatLatency(load.SameShard),
			formatLatency(load.CrossShard),
		)
	}
	return result
}
