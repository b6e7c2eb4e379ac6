package report

import (
	"math"

	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

// Stall describes one period in which a shard had no quorum.
type Stall struct {
	Shard           int    `json:"shard"`
	Begin           Number `json:"begin_s"`
	End             Number `json:"end_s"`
	BlocksCertified int    `json:"blocks_certified"` // Blocks that were both proposed and certified within it.
	Resume          Number `json:"resume_ms"`        // From the quorum's return to the next certificate.
	// Backlog counts the handoffs that other shards had debited, and this shard had not credited, at the return.
	Backlog          int    `json:"backlog"`
	ArrivalPerSecond Number `json:"backlog_arrival_per_second"`
	// Drain runs from the proposal of the first block after the return to the certificate of the backlog's last credit.
	Drain          Number `json:"backlog_drain_ms"`
	DrainPerSecond Number `json:"backlog_drain_per_second"`
	// Verified runs from the return until clients had verified the whole backlog.
	Verified    Number     `json:"backlog_verified_ms"`
	OtherShards Comparison `json:"other_shards"`
	// Waiting runs from the return to the result of each transfer that waited for the shard then, by the kind of its client.
	Waiting map[string]Distribution `json:"waiting_verified_ms"`
}

func buildStalls(h *history.History) []Stall {
	stalls := []Stall{}
	for _, shard := range h.Shards {
		for _, period := range shard.Periods {
			if !period.HasQuorum {
				stalls = append(stalls, buildStall(h, shard, period.Interval))
			}
		}
	}
	return stalls
}

func buildStall(h *history.History, shard *history.Shard, interval history.Interval) Stall {
	resumePosition := shard.SearchCertification(interval.EndMicros)
	stall := Stall{
		Shard: shard.Index, Begin: toSeconds(interval.BeginMicros), End: toSeconds(interval.EndMicros), Resume: Number(math.Inf(1)),
		BlocksCertified: max(0, resumePosition-shard.SearchBlockTime(interval.BeginMicros)),
		OtherShards: compareLatencies(h, interval, func(source, destination int) bool {
			return source != shard.Index && destination != shard.Index
		}),
	}
	if resumePosition < len(shard.Blocks) {
		stall.Resume = toMillis(shard.Blocks[resumePosition].ObservedMicros - interval.EndMicros)
	}
	stall.Waiting = measureWaiting(h, shard.Index, interval.EndMicros)
	lastCreditMicros := interval.EndMicros
	for index := range h.SearchRow(interval.EndMicros) {
		source, destination := h.GetRoute(index)
		outcome := &h.Outcomes[index]
		isInbound := destination == shard.Index && source != destination && h.IsDistinct(index)
		wasDebited := outcome.DebitedMicros != record.Never && outcome.DebitedMicros < interval.EndMicros
		wasFinal := outcome.FinalMicros != record.Never && outcome.FinalMicros < interval.EndMicros
		if !isInbound || !wasDebited || wasFinal {
			continue
		}
		stall.Backlog++
		stall.Verified = max(stall.Verified, computeLatency(interval.EndMicros, outcome.FinalMicros))
		lastCreditMicros = max(lastCreditMicros, outcome.CreditBlockMicros)
	}
	stall.ArrivalPerSecond = divide(Number(stall.Backlog), toSeconds(interval.ComputeLength()))
	if last := shard.SearchBlockTime(lastCreditMicros); math.IsInf(float64(stall.Verified), 1) || last == len(shard.Blocks) {
		stall.Drain = Number(math.Inf(1))
	} else if stall.Backlog > 0 {
		stall.Drain = toMillis(shard.Blocks[last].ObservedMicros - shard.Blocks[shard.SearchBlockTime(interval.EndMicros)].BlockMicros)
	}
	stall.DrainPerSecond = divide(Number(stall.Backlog), stall.Drain/1000)
	return stall
}

func measureWaiting(h *history.History, shard int, returnMicros int64) map[string]Distribution {
	latenciesByKind := map[string][]Number{}
	for index := range h.SearchRow(returnMicros) {
		source, destination := h.GetRoute(index)
		finalMicros := h.Outcomes[index].FinalMicros
		if (source == shard || destination == shard) && h.IsValid(index) && (finalMicros == record.Never || finalMicros >= returnMicros) {
			kind := nameClientKind(h, &h.Rows[index])
			latenciesByKind[kind] = append(latenciesByKind[kind], computeLatency(returnMicros, finalMicros))
		}
	}
	waiting := map[string]Distribution{}
	for kind, latencies := range latenciesByKind {
		waiting[kind] = newDistribution(latencies)
	}
	return waiting
}
