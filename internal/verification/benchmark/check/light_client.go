package check

import (
	"time"

	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

// maxHeaderAge is the light client's default bound on the age of the header under which it accepts a balance.
const maxHeaderAge = 10 * time.Second

// checkLightClient requires every accepted balance to be proved under a recent block of the one chain
// that the nodes committed, and to equal the balance that the history yields for exactly that block.
func checkLightClient(h *history.History, ledger *ledger, verdict *Verdict) {
	checkReads := func(reads []record.BalanceRead, findReader func(account uint32) *history.Load) {
		for index := range reads {
			if read := &reads[index]; read.VerifiedMicros != record.Never {
				checkRead(h, ledger, read, findReader(uint32(read.Account)), verdict)
			}
		}
	}
	checkReads(h.Reads, h.FindReader)
	checkReads(h.FinalBalances, h.FindReader)
	neverPaused := &history.Load{}
	for index := range h.Wakes {
		checkReads(h.Wakes[index].Reads, func(uint32) *history.Load { return neverPaused })
	}
}

func checkRead(h *history.History, ledger *ledger, read *record.BalanceRead, reader *history.Load, verdict *Verdict) {
	account := uint32(read.Account)
	shard := h.Shards[h.Scenario.Network.GetShard(account)]
	block := shard.FindBlock(read.Height)
	if verdict.fails(canHoldBlock(shard, read.BlockMicros) && (block == nil || block.BlockMicros == read.BlockMicros)) {
		verdict.addViolation("account %d: accepted a header at height %d that is not in the chain of shard %d",
			account, read.Height, shard.Index)
	}
	ageMicros, maxAgeMicros := read.VerifiedMicros-read.BlockMicros, (maxHeaderAge + ClockTolerance).Microseconds()
	if verdict.fails(ageMicros <= maxAgeMicros) {
		// The client checks the age before the process records the time, and not before the read is due.
		pausedMicros := reader.MeasurePauses(history.Interval{BeginMicros: read.ScheduledMicros, EndMicros: read.VerifiedMicros})
		if ageMicros-pausedMicros <= maxAgeMicros {
			verdict.addUndecided(reader.GetProcess().String(), "account %d: %s recorded a header that was %s old, after pauses of %s",
				account, reader.GetProcess(), formatMicros(ageMicros), formatMicros(pausedMicros))
		} else {
			verdict.addViolation("account %d: accepted a header that was %s old", account, formatMicros(ageMicros))
		}
	}
	if expected, isExplained := ledger.checkBalance(read, verdict); !isExplained {
		verdict.addViolation("account %d at height %d: accepted a balance that changed by %d, its history adds up to %d",
			account, read.Height, read.BalanceChange, expected)
	}
}
