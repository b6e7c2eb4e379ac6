package check

import (
	"github.com/nalora/nalora/internal/scenario/history"
	"github.com/nalora/nalora/internal/scenario/record"
)

// checkLiveness requires a certificate every maxCertificationGap while a quorum is connected. Every fault
// has ended before the drain, so it also requires an answer to every well-formed submission.
func checkLiveness(h *history.History, verdict *Verdict) {
	for _, shard := range h.Shards {
		for _, gap := range shard.ListCertificationGaps() {
			if verdict.fails(gap.ComputeLength() <= maxCertificationGap.Microseconds()) {
				verdict.addViolation("shard %d had a quorum and certified nothing from %s to %s",
					shard.Index, formatMicros(gap.BeginMicros), formatMicros(gap.EndMicros))
			}
		}
	}
	for index := range h.Rows {
		if h.IsWellFormed(index) && verdict.fails(h.Outcomes[index].Result != record.ResultUnknown) {
			verdict.addViolation("row %d, scheduled at %s, has no result after the drain", index, formatMicros(h.Rows[index].OffsetMicros))
		}
	}
}
