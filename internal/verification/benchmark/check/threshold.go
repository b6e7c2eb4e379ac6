package check

import (
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
)

// checkThreshold requires more than 2/3 of the stake in every certificate that a node accepted. While a
// shard has no quorum, no new block may become final, and no client may verify a new result from it.
func checkThreshold(h *history.History, verdict *Verdict) {
	for _, shard := range h.Shards {
		for _, node := range shard.Nodes {
			for _, commit := range node.Commits {
				if commit.TotalStake != 0 &&
					verdict.fails(history.ExceedsTwoThirds(uint64(commit.SignedStake), uint64(commit.TotalStake))) {
					verdict.addViolation("%s accepted a certificate with stake %d of %d at height %d",
						node.Process, commit.SignedStake, commit.TotalStake, commit.Height)
				}
			}
		}
		for _, period := range shard.Periods {
			if !period.HasQuorum {
				checkStall(h, shard, period.Interval, verdict)
			}
		}
	}
}

func checkStall(h *history.History, shard *history.Shard, stall history.Interval, verdict *Verdict) {
	// Votes that were sent before the stall can still finalize an earlier block during it.
	stall = history.Interval{
		BeginMicros: stall.BeginMicros + ClockTolerance.Microseconds(),
		EndMicros:   stall.EndMicros - ClockTolerance.Microseconds(),
	}
	position := shard.SearchBlockTime(stall.BeginMicros)
	if verdict.fails(position == len(shard.Blocks) || shard.Blocks[position].ObservedMicros >= stall.EndMicros) {
		block := &shard.Blocks[position]
		verdict.addViolation("shard %d certified height %d at %s without a quorum",
			shard.Index, block.Height, formatMicros(block.ObservedMicros))
	}
	for index := range h.Rows {
		row, outcome := &h.Rows[index], &h.Outcomes[index]
		source, destination := h.GetRoute(index)
		if !stall.Contains(row.OffsetMicros) || row.Kind == workload.KindRetry || (source != shard.Index && destination != shard.Index) {
			continue
		}
		isSettled := outcome.Result == record.ResultSettled && outcome.FinalMicros < stall.EndMicros
		isDebited := source == shard.Index && outcome.DebitedMicros != record.Never && outcome.DebitedMicros < stall.EndMicros
		if verdict.fails(!isSettled && !isDebited) {
			verdict.addViolation("row %d was sent and confirmed while shard %d had no quorum", index, shard.Index)
		}
	}
}
