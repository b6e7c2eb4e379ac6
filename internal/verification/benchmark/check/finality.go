package check

import (
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

// checkFinality requires one chain per shard across all nodes and restarts, every verified receipt to be
// in that chain, and every later response for a transfer to repeat its first result.
func checkFinality(h *history.History, verdict *Verdict) {
	for _, shard := range h.Shards {
		for _, node := range shard.Nodes {
			for _, commit := range node.Commits {
				block := shard.FindBlock(commit.Height)
				if verdict.fails(commit.HashPrefix == block.HashPrefix && commit.BlockMicros == block.BlockMicros) {
					verdict.addViolation("%s committed block %08x at height %d, where block %08x was committed first",
						node.Process, commit.HashPrefix, commit.Height, block.HashPrefix)
				}
			}
		}
	}
	verdict.checkRows(h, func(index int, verdict *Verdict) {
		source, destination := h.GetRoute(index)
		outcome := &h.Outcomes[index]
		if h.IsExecuted(index) && verdict.fails(canHoldBlock(h.Shards[source], outcome.SourceBlockMicros)) {
			verdict.addViolation("row %d: the block of its receipt is not in the chain of shard %d", index, source)
		}
		if outcome.Result == record.ResultSettled && source != destination &&
			verdict.fails(canHoldBlock(h.Shards[destination], outcome.CreditBlockMicros)) {
			verdict.addViolation("row %d: the block of its credit is not in the chain of shard %d", index, destination)
		}
	})
	for _, group := range h.NonceGroups {
		firstResults := map[uint16]int{}
		for _, index := range group {
			if first, isKnown := firstResults[h.Rows[index].Variant]; isKnown {
				compareResults(verdict, first, &h.Outcomes[first], &h.Outcomes[index], "a retry")
			} else if h.Outcomes[index].Result.IsVerified() {
				firstResults[h.Rows[index].Variant] = index
			}
		}
	}
	for _, recheck := range h.Rechecks {
		compareResults(verdict, recheck.RowIndex, &h.Outcomes[recheck.RowIndex], &recheck.Outcome, "submitting it again after the drain")
	}
}

func compareResults(verdict *Verdict, rowIndex int, first, later *record.Outcome, occasion string) {
	if !later.Result.IsVerified() {
		return
	}
	if verdict.fails(later.Result == first.Result && later.SourceBlockMicros == first.SourceBlockMicros &&
		later.CreditBlockMicros == first.CreditBlockMicros) {
		verdict.addViolation("row %d was %s in the block at %s, but %s gave %s in the block at %s",
			rowIndex, first.Result, formatMicros(first.SourceBlockMicros), occasion, later.Result, formatMicros(later.SourceBlockMicros))
	}
}

// canHoldBlock reports whether shard has a block with the time blockMicros, or heights around that time
// that are missing from every log, as after a power loss.
func canHoldBlock(shard *history.Shard, blockMicros int64) bool {
	position := shard.SearchBlockTime(blockMicros)
	if position == len(shard.Blocks) {
		return false
	}
	block, previousHeight := &shard.Blocks[position], int64(0)
	if position > 0 {
		previousHeight = shard.Blocks[position-1].Height
	}
	return block.BlockMicros == blockMicros || block.Height > previousHeight+1
}
