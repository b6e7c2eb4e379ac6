package check

import (
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

const (
	// maxRouteSilence allows one maxCertificationGap on the source and one on the destination.
	maxRouteSilence = 2 * maxCertificationGap
	// recoveryTime is how long after a fault a shard still counts as disturbed.
	recoveryTime = 10 * time.Second
)

// checkIsolation requires every route between undisturbed shards to keep settling, whatever happens to
// other shards and however many wallets are served: within maxRouteSilence of each valid transfer's
// scheduled time, a client verifies that transfer's result. A backlog can leave that undecided, but some
// transfer on the same route must then settle.
func checkIsolation(h *history.History, getQueues func() []queue, verdict *Verdict) {
	settledTimes := make([][]int64, len(h.Shards)*len(h.Shards))
	for index := range h.Rows {
		if h.IsDistinct(index) && h.Outcomes[index].Result == record.ResultSettled {
			source, destination := h.GetRoute(index)
			key := route{source, destination}.getIndex(h)
			settledTimes[key] = append(settledTimes[key], h.Outcomes[index].FinalMicros)
		}
	}
	parallel.RunIndexes(runtime.GOMAXPROCS(0), len(settledTimes), func(key int) { slices.Sort(settledTimes[key]) })
	var disturbances [][]history.Interval
	for _, shard := range h.Shards {
		disturbances = append(disturbances, h.ListDisturbances(shard))
	}
	verdict.checkRows(h, func(index int, verdict *Verdict) {
		source, destination := h.GetRoute(index)
		isDisturbed := func(window history.Interval) bool {
			return slices.ContainsFunc(disturbances[source], window.Overlaps) ||
				slices.ContainsFunc(disturbances[destination], window.Overlaps)
		}
		if h.IsValid(index) && h.Outcomes[index].Result != record.ResultRefused {
			checkRowIsolation(h, index, isDisturbed, settledTimes[route{source, destination}.getIndex(h)], getQueues, verdict)
		}
	})
}

func checkRowIsolation(
	h *history.History, index int, isDisturbed func(history.Interval) bool, settledTimes []int64, getQueues func() []queue,
	verdict *Verdict,
) {
	source, destination := h.GetRoute(index)
	linkDelay, allowance := computeLinkDelay(h, index)
	outcome, maxSilence := &h.Outcomes[index], maxRouteSilence+linkDelay+allowance
	wait := history.Interval{BeginMicros: h.GetScheduledMicros(index), EndMicros: outcome.FinalMicros}
	if outcome.FinalMicros == record.Never {
		wait.EndMicros = h.EndMicros
	}
	window := history.Interval{
		BeginMicros: wait.BeginMicros - recoveryTime.Microseconds(), EndMicros: wait.BeginMicros + maxSilence.Microseconds(),
	}
	if isDisturbed(window) {
		return
	}
	if !h.IsObserved(index) {
		verdict.addUnobserved(h, index)
		return
	}
	position, _ := slices.BinarySearch(settledTimes, wait.BeginMicros)
	if verdict.fails(position < len(settledTimes) && settledTimes[position] <= window.EndMicros) {
		silence := history.Interval{BeginMicros: wait.BeginMicros, EndMicros: max(h.EndMicros, window.EndMicros+1)}
		if position < len(settledTimes) {
			silence.EndMicros = settledTimes[position]
		}
		// If the load process explains the silence, the row's own wait decides below.
		if silence.ComputeLength()-h.MeasureLoadDelay(index, silence) > maxSilence.Microseconds() {
			verdict.addViolation("row %d: nothing settled from shard %d to shard %d in the %s after %s, and neither was disturbed",
				index, source, destination, maxSilence, formatMicros(wait.BeginMicros))
			return
		}
	}
	if isDisturbed(history.Interval{BeginMicros: window.BeginMicros, EndMicros: wait.EndMicros}) {
		wait.EndMicros = min(wait.EndMicros, window.EndMicros+1) // A later disturbance explains the rest of the wait.
	}
	if wait.ComputeLength() > maxRouteSilence.Microseconds() {
		allowance += getQueues()[source].computeDelay(h.GetSentMicros(index))
		if source != destination && outcome.DebitedMicros != record.Never {
			allowance += getQueues()[destination].computeDelay(outcome.DebitedMicros)
		}
	}
	verdict.checkWait(h, index, wait, maxRouteSilence+linkDelay, allowance, 0, func() string {
		return fmt.Sprintf("row %d from shard %d to shard %d had no result from %s to %s, and neither was disturbed",
			index, source, destination, formatMicros(wait.BeginMicros), formatMicros(wait.EndMicros))
	})
}
