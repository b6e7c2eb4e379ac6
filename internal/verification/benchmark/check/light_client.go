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
	groups := [][]record.BalanceRead{h.Reads, h.FinalBalances}
	for index := range h.Wakes {
		groups = append(groups, h.Wakes[index].Reads)
	}
	for _, reads := range groups {
		for index := range reads {
			if reads[index].VerifiedMicros != record.Never {
				checkRead(h, ledger, &reads[index], verdict)
			}
		}
	}
}

func checkRead(h *history.History, ledger *ledger, read *record.BalanceRead, verdict *Verdict) {
	account := uint32(read.Account)
	shard := h.Shards[h.Scenario.Network.GetShard(account)]
	block := shard.FindBlock(read.Height)
	if verdict.fails(canHoldBlock(shard, read.BlockMicros) && (block == nil || block.BlockMicros == read.BlockMicros)) {
		verdict.addViolation("account %d: accepted a header at height %d that is not in the chain of shard %d",
			account, read.Height, shard.Index)
	}
	if verdict.fails(read.VerifiedMicros-read.BlockMicros <= (maxHeaderAge + clockTolerance).Microseconds()) {
		verdict.addViolation("account %d: accepted a header that was %s old", account, formatMicros(read.VerifiedMicros-read.BlockMicros))
	}
	if expected := ledger.getChange(account, read.BlockMicros); verdict.fails(ledger.canExplain(account, read.BalanceChange, expected)) {
		verdict.addViolation("account %d at height %d: accepted a balance that changed by %d, its history adds up to %d",
			account, read.Height, read.BalanceChange, expected)
	}
}
