package check

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

const (
	// maxConnectedRoundTrip is the longest for which the promise is maxCertificationGap, and not a formula.
	maxConnectedRoundTrip = 50 * time.Millisecond
	// failoverTimeout is the longest that the SDK leaves a transfer with a faulty gateway. A history does not say which
	// gateway a transfer went to, and the promise covers only the wait at an honest one.
	failoverTimeout = 6 * time.Second
)

// checkLiveness requires certificates, and a result for each valid transfer, within the bound while a shard is online.
// Every fault has ended before the drain, so it also requires a result for every well-formed submission.
func checkLiveness(h *history.History, getQueues func() []queue, verdict *Verdict) {
	for _, shard := range h.Shards {
		checkCertificationGaps(shard, verdict)
	}
	verdict.checkRows(h, func(index int, verdict *Verdict) {
		if h.IsWellFormed(index) {
			checkResultExists(h, index, verdict)
		}
		if outcome := &h.Outcomes[index]; h.IsFundedForward(index) && h.IsValid(index) &&
			verdict.fails(outcome.Result != record.ResultRefused && outcome.Result != record.ResultRejected) {
			verdict.addViolation("row %d forwards a verified credit, and was %s", index, outcome.Result)
		}
	})
	outages := listAllRouteOutages(h)
	verdict.checkRows(h, func(index int, verdict *Verdict) {
		visitWaits(h, outages, index, func(wait transferWait) {
			linkDelay, lossAllowance := computeLinkDelay(h, wait.rowIndex)
			allowance := wait.allowance + lossAllowance
			if wait.ComputeLength() > wait.bound.Microseconds() {
				allowance += getQueues()[wait.shard].computeDelay(wait.getArrival(h))
			}
			verdict.checkWait(h, wait.rowIndex, wait.Interval, wait.bound+linkDelay, allowance, wait.allowance, func() string {
				return fmt.Sprintf("row %d waited for its %s from %s to %s, while shard %d was online",
					wait.rowIndex, wait.step, formatMicros(wait.BeginMicros), formatMicros(wait.EndMicros), wait.shard)
			})
		})
	})
}

// checkResultExists leaves a missing result undecided if the row's own load process left it less than half of the drain's time.
func checkResultExists(h *history.History, index int, verdict *Verdict) {
	if !h.IsObserved(index) {
		verdict.addUnobserved(h, index)
		return
	}
	if !verdict.fails(h.Outcomes[index].Result != record.ResultUnknown) {
		return
	}
	wait := history.Interval{BeginMicros: h.GetScheduledMicros(index), EndMicros: h.EndMicros}
	loadMicros, minMicros := h.MeasureLoadDelay(index, wait), h.Scenario.DrainTimeout.Microseconds()/2
	if process := h.GetLoad(index).GetProcess(); loadMicros >= minMicros && wait.ComputeLength()-loadMicros < minMicros ||
		loadMicros == wait.ComputeLength() {
		verdict.addUndecided(process.String(), "row %d has no result, and %s delayed it by %s", index, process, formatMicros(loadMicros))
	} else {
		verdict.addViolation("row %d, scheduled at %s, has no result after the drain", index, formatMicros(wait.BeginMicros))
	}
}

// computeLinkDelay returns the time that the client of the row at index spends on its own link, which no promise covers. A phone
// needs three round trips, for TCP, TLS and its request, and a first contact one more for the fee.
// Losses have no bound, so they leave any longer wait undecided.
func computeLinkDelay(h *history.History, index int) (linkDelay, lossAllowance time.Duration) {
	settings := &h.Scenario.Load
	if !h.Rows[index].IsPhone {
		return 0, 0
	}
	if settings.PhoneLoss > 0 {
		lossAllowance = time.Duration(h.EndMicros) * time.Microsecond
	}
	if linkDelay = 3 * settings.PhoneRoundTrip.Duration; h.Rows[index].PhoneKind == benchmark.PhoneFirstContact {
		linkDelay += settings.PhoneRoundTrip.Duration
	}
	return linkDelay, lossAllowance
}

func checkCertificationGaps(shard *history.Shard, verdict *Verdict) {
	outages := listOutages(shard, func(condition *history.Condition) bool { return !condition.IsOnline })
	for _, gap := range shard.ListCertificationGaps() {
		for online := range subtractOutages(gap, outages) {
			if verdict.fails(online.ComputeLength() <= computeBound(shard, online).Microseconds()) {
				verdict.addViolation("shard %d had a quorum and certified nothing from %s to %s",
					shard.Index, formatMicros(online.BeginMicros), formatMicros(online.EndMicros))
			}
		}
	}
}

// computeBound returns the promised bound for the longest round trip within interval.
func computeBound(shard *history.Shard, interval history.Interval) time.Duration {
	roundTrip := findMaximum(shard, interval, func(condition *history.Condition) time.Duration { return condition.RoundTrip })
	if roundTrip <= maxConnectedRoundTrip {
		return maxCertificationGap
	}
	return consensus.ComputeLivenessBound(roundTrip)
}

func findMaximum[T cmp.Ordered](shard *history.Shard, interval history.Interval, getValue func(*history.Condition) T) (maximum T) {
	conditions := shard.Conditions
	first := sort.Search(len(conditions), func(index int) bool { return conditions[index].EndMicros > interval.BeginMicros })
	for index := first; index < len(conditions) && conditions[index].BeginMicros < interval.EndMicros; index++ {
		maximum = max(maximum, getValue(&conditions[index]))
	}
	return maximum
}

func listOutages(shard *history.Shard, isOutage func(*history.Condition) bool) (outages []history.Interval) {
	for index := range shard.Conditions {
		if isOutage(&shard.Conditions[index]) {
			outages = append(outages, shard.Conditions[index].Interval)
		}
	}
	return outages
}

// subtractOutages yields the non-empty parts of interval outside outages, which are sorted by their beginnings.
func subtractOutages(interval history.Interval, outages []history.Interval) iter.Seq[history.Interval] {
	return func(yield func(history.Interval) bool) {
		for _, outage := range outages {
			if !outage.Overlaps(interval) {
				continue
			}
			if interval.BeginMicros < outage.BeginMicros &&
				!yield(history.Interval{BeginMicros: interval.BeginMicros, EndMicros: outage.BeginMicros}) {
				return
			}
			interval.BeginMicros = outage.EndMicros
		}
		if interval.ComputeLength() > 0 {
			yield(interval)
		}
	}
}

// transferWait is an interval in which a client waited for one step of a valid transfer, and the shard could perform it.
type transferWait struct {
	history.Interval
	rowIndex, shard int
	step            string
	bound           time.Duration
	allowance       time.Duration // For the failovers from faulty gateways.
}

// getArrival returns when the shard could first have had the work of the wait.
func (w *transferWait) getArrival(h *history.History) int64 {
	return min(max(w.BeginMicros, h.GetSentMicros(w.rowIndex)), w.EndMicros)
}

// visitWaits visits the waits of the row at index for its debit from its scheduled time, and for its credit on another shard from
// its debit. outages is the result of listAllRouteOutages.
func visitWaits(h *history.History, outages [][]history.Interval, index int, visit func(transferWait)) {
	if !h.IsValid(index) || !h.IsObserved(index) {
		return
	}
	visitStep := func(step string, path route, beginMicros, endMicros int64) {
		interval, shard := history.Interval{BeginMicros: beginMicros, EndMicros: endMicros}, h.Shards[path.destination]
		if endMicros == record.Never {
			interval.EndMicros = h.EndMicros
		}
		faultyCount := findMaximum(shard, interval, func(condition *history.Condition) int { return condition.FaultyGatewayCount })
		allowance := time.Duration(faultyCount) * failoverTimeout
		for online := range subtractOutages(interval, outages[path.getIndex(h)]) {
			visit(transferWait{online, index, path.destination, step, computeBound(shard, online), allowance})
		}
	}
	source, destination := h.GetRoute(index)
	outcome := &h.Outcomes[index]
	if outcome.DebitedMicros == record.Never {
		visitStep("debit", route{source, source}, h.GetScheduledMicros(index), outcome.FinalMicros)
		return
	}
	if visitStep("debit", route{source, source}, h.GetScheduledMicros(index), outcome.DebitedMicros); source != destination {
		visitStep("credit", route{source, destination}, outcome.DebitedMicros, outcome.FinalMicros)
	}
}

// listAllRouteOutages returns the outages of each route, by its index.
func listAllRouteOutages(h *history.History) (outages [][]history.Interval) {
	for source := range h.Shards {
		for destination := range h.Shards {
			outages = append(outages, listRouteOutages(h, route{source, destination}))
		}
	}
	return outages
}

// listRouteOutages returns when the destination of path cannot serve a client, or cannot get credits from its source.
func listRouteOutages(h *history.History, path route) []history.Interval {
	outages := listOutages(h.Shards[path.destination], func(condition *history.Condition) bool {
		return !condition.IsOnline || condition.HealthyGatewayCount == 0 || (condition.IsIsolated && path.source != path.destination)
	})
	if path.source != path.destination {
		outages = append(outages, listOutages(h.Shards[path.source], func(condition *history.Condition) bool {
			return !condition.IsOnline || condition.IsIsolated
		})...)
	}
	slices.SortFunc(outages, func(a, b history.Interval) int { return cmp.Compare(a.BeginMicros, b.BeginMicros) })
	return outages
}
