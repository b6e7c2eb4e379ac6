package report

import (
	"math"
	"slices"

	"github.com/nalora/nalora/internal/scenario"
	"github.com/nalora/nalora/internal/scenario/history"
	"github.com/nalora/nalora/internal/scenario/record"
)

// Fault describes the effect of one [[fault]] table.
type Fault struct {
	scenario.Fault
	// MaxCertificationGap covers the fault's shards while it was in force and a quorum was connected.
	MaxCertificationGap Number `json:"max_certification_gap_ms"`
	// OwnShards covers the transfers from or to the fault's shards, and OtherShards all others.
	OwnShards   Comparison `json:"own_shards"`
	OtherShards Comparison `json:"other_shards"`
}

func buildFaults(h *history.History) []Fault {
	faults := []Fault{}
	for _, fault := range h.Scenario.Faults {
		interval := history.Interval{BeginMicros: fault.At.Microseconds(), EndMicros: fault.ComputeEnd().Microseconds()}
		if fault.Type == scenario.FaultReplace {
			interval.EndMicros = getLoadPeriod(h).EndMicros
		}
		isOwn := func(source, destination int) bool {
			return slices.Contains(fault.Shards, source) || slices.Contains(fault.Shards, destination)
		}
		result := Fault{
			Fault: fault, OwnShards: compareLatencies(h, interval, isOwn),
			OtherShards: compareLatencies(h, interval, func(source, destination int) bool { return !isOwn(source, destination) }),
		}
		for _, shard := range fault.Shards {
			for _, gap := range h.Shards[shard].ListCertificationGaps() {
				if gap.Overlaps(interval) {
					result.MaxCertificationGap = max(result.MaxCertificationGap, toMillis(gap.ComputeLength()))
				}
			}
		}
		faults = append(faults, result)
	}
	return faults
}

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
		OtherShards:     compareLatencies(h, interval, func(source, destination int) bool { return source != shard.Index && destination != shard.Index }),
	}
	if resumePosition < len(shard.Blocks) {
		stall.Resume = toMillis(shard.Blocks[resumePosition].ObservedMicros - interval.EndMicros)
	}
	lastCreditMicros := interval.EndMicros
	for index := range h.SearchRow(interval.EndMicros) {
		source, destination := h.GetRoute(index)
		outcome := &h.Outcomes[index]
		if destination != shard.Index || source == destination || !h.IsDistinct(index) || outcome.DebitedMicros == record.Never ||
			outcome.DebitedMicros >= interval.EndMicros || outcome.FinalMicros != record.Never && outcome.FinalMicros < interval.EndMicros {
			continue
		}
		stall.Backlog++
		stall.Verified, lastCreditMicros = max(stall.Verified, computeLatency(interval.EndMicros, outcome.FinalMicros)), max(lastCreditMicros, outcome.CreditBlockMicros)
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

// Restart describes one start of a node after the run began.
type Restart struct {
	Node scenario.Process `json:"node"`
	At   Number           `json:"at_s"`
	// CatchUp ends when the node commits a block that was proposed after its start.
	CatchUp Number `json:"catch_up_ms"`
	// FirstVote ends when a validator commits such a block under a certificate with its own signature.
	FirstVote Number `json:"first_vote_ms,omitempty"`
}

func buildRestarts(h *history.History) []Restart {
	restarts := []Restart{}
	for _, node := range h.Nodes {
		for _, event := range node.Events {
			if event.Kind != record.EventStarted || event.Micros < 0 {
				continue
			}
			measureUntil := func(minOwnSignatures int64) Number {
				for _, commit := range node.Commits {
					if commit.BlockMicros >= event.Micros && commit.OwnSignatureCount >= minOwnSignatures {
						return toMillis(commit.ObservedMicros - event.Micros)
					}
				}
				return Number(math.Inf(1))
			}
			restart := Restart{Node: node.Process, At: toSeconds(event.Micros), CatchUp: measureUntil(0)}
			if node.Process.IsValidator() {
				restart.FirstVote = measureUntil(1)
			}
			restarts = append(restarts, restart)
		}
	}
	return restarts
}
