package check

import (
	"fmt"
	"slices"
	"time"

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
func checkIsolation(h *history.History, queues []queue, verdict *Verdict) {
	settledTimes := map[route][]int64{}
	for index := range h.Rows {
		if h.IsDistinct(index) && h.Outcomes[index].Result == record.ResultSettled {
			source, destination := h.GetRoute(index)
			key := route{source, destination}
			settledTimes[key] = append(settledTimes[key], h.Outcomes[index].FinalMicros)
		}
	}
	for _, times := range settledTimes {
		slices.Sort(times)
	}
	var disturbances [][]history.Interval
	for _, shard := range h.Shards {
		disturbances = append(disturbances, h.ListDisturbances(shard))
	}
	for index := range h.Rows {
		source, destination := h.GetRoute(index)
		linkDelay, allowance := computeLinkDelay(h, index)
		scheduled, maxSilence := h.Rows[index].OffsetMicros, maxRouteSilence+linkDelay+allowance
		window := history.Interval{
			BeginMicros: scheduled - recoveryTime.Microseconds(),
			EndMicros:   scheduled + maxSilence.Microseconds(),
		}
		if !h.IsValid(index) || h.Outcomes[index].Result == record.ResultRefused ||
			slices.ContainsFunc(disturbances[source], window.Overlaps) || slices.ContainsFunc(disturbances[destination], window.Overlaps) {
			continue
		}
		times := settledTimes[route{source, destination}]
		position, _ := slices.BinarySearch(times, scheduled)
		if verdict.fails(position < len(times) && times[position] <= window.EndMicros) {
			verdict.addViolation("row %d: nothing settled from shard %d to shard %d in the %s after %s, and neither was disturbed",
				index, source, destination, maxSilence, formatMicros(scheduled))
			continue
		}
		outcome := &h.Outcomes[index]
		finalMicros := outcome.FinalMicros
		if finalMicros == record.Never {
			finalMicros = h.EndMicros
		}
		window.EndMicros = finalMicros
		if slices.ContainsFunc(disturbances[source], window.Overlaps) || slices.ContainsFunc(disturbances[destination], window.Overlaps) {
			finalMicros = min(finalMicros, scheduled+maxSilence.Microseconds()+1) // A later disturbance explains the rest of the wait.
		}
		allowance += queues[source].computeDelay(scheduled)
		if source != destination && outcome.DebitedMicros != record.Never {
			allowance += queues[destination].computeDelay(outcome.DebitedMicros)
		}
		verdict.checkWait(finalMicros-scheduled, maxRouteSilence+linkDelay, allowance, func() string {
			return fmt.Sprintf("row %d from shard %d to shard %d had no result from %s to %s, and neither was disturbed",
				index, source, destination, formatMicros(scheduled), formatMicros(finalMicros))
		})
	}
}
