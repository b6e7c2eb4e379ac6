package check

import (
	"cmp"
	"slices"
	"sort"

	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
)

// entry is one verified change of an account's balance.
type entry struct {
	blockMicros int64
	change      int64
}

// ledger recomputes every account's balance, as of any block, from the results that clients verified.
type ledger struct {
	history *history.History
	// entries[offsets[account]:offsets[account+1]] belong to account, by ascending block time. Within
	// a block the debits come first. Each holds the running sum of the changes.
	offsets []int
	entries []entry
	// The amounts that transfers without a verified result may have moved, by account.
	uncertainDebits, uncertainCredits map[uint32]float64
}

func newLedger(h *history.History) *ledger {
	accountCount := workload.CountAccounts(&h.Scenario.Network, slices.Values(h.Rows))
	l := &ledger{
		history:          h,
		offsets:          make([]int, accountCount+1),
		uncertainDebits:  map[uint32]float64{},
		uncertainCredits: map[uint32]float64{},
	}
	l.visitEntries(func(account uint32, _ entry) { l.offsets[account+1]++ })
	for account := range accountCount {
		l.offsets[account+1] += l.offsets[account]
	}
	l.entries = make([]entry, l.offsets[len(l.offsets)-1])
	nextPositions := slices.Clone(l.offsets)
	l.visitEntries(func(account uint32, change entry) {
		l.entries[nextPositions[account]] = change
		nextPositions[account]++
	})
	for index, row := range h.Rows {
		if h.IsDistinct(index) && h.IsWellFormed(index) && h.CanHaveExecuted(index) {
			if !h.IsExecuted(index) {
				l.uncertainDebits[row.Sender] += float64(row.Amount) + float64(h.Scenario.Network.Fee)
			}
			l.uncertainCredits[row.Recipient] += float64(row.Amount)
		}
	}
	for account := range uint32(accountCount) {
		entries := l.getEntries(account)
		slices.SortFunc(entries, func(a, b entry) int {
			return cmp.Or(cmp.Compare(a.blockMicros, b.blockMicros), cmp.Compare(a.change, b.change))
		})
		for position := 1; position < len(entries); position++ {
			entries[position].change += entries[position-1].change
		}
	}
	return l
}

func (l *ledger) visitEntries(visit func(account uint32, change entry)) {
	h := l.history
	for index := range h.Rows {
		if !h.IsDistinct(index) || !h.IsExecuted(index) {
			continue
		}
		row, outcome := &h.Rows[index], &h.Outcomes[index]
		cost := int64(h.Scenario.Network.Fee)
		if outcome.Result != record.ResultRejected {
			cost += int64(row.Amount)
		}
		visit(row.Sender, entry{outcome.SourceBlockMicros, -cost})
		if outcome.Result == record.ResultSettled {
			visit(row.Recipient, entry{outcome.CreditBlockMicros, int64(row.Amount)})
		}
	}
}

func (l *ledger) getEntries(account uint32) []entry {
	return l.entries[l.offsets[account]:l.offsets[account+1]]
}

// getChange returns the sum of account's verified changes in the blocks up to and including blockMicros.
func (l *ledger) getChange(account uint32, blockMicros int64) int64 {
	entries := l.getEntries(account)
	count := sort.Search(len(entries), func(position int) bool { return entries[position].blockMicros > blockMicros })
	if count == 0 {
		return 0
	}
	return entries[count-1].change
}

// getLowestChange returns the lowest sum of account's changes under any order of the block at blockMicros.
func (l *ledger) getLowestChange(account uint32, blockMicros int64) int64 {
	entries := l.getEntries(account)
	first := sort.Search(len(entries), func(position int) bool { return entries[position].blockMicros >= blockMicros })
	// The sums fall through the block's debits and then rise, so the lowest precedes the first rise.
	count := sort.Search(len(entries)-first, func(offset int) bool {
		position, previous := first+offset, int64(0)
		if position > 0 {
			previous = entries[position-1].change
		}
		return entries[position].blockMicros > blockMicros || entries[position].change > previous
	})
	if first+count == 0 {
		return 0
	}
	return entries[first+count-1].change
}

// checkBalance counts one fact, and reports whether transfers without a verified result can account for the difference between
// read and the history at its block. Without such transfers the two must be equal.
func (l *ledger) checkBalance(read *record.BalanceRead, verdict *Verdict) (expected int64, isExplained bool) {
	account := uint32(read.Account)
	expected = l.getChange(account, read.BlockMicros)
	difference, debits, credits := float64(read.BalanceChange-expected), l.uncertainDebits[account], l.uncertainCredits[account]
	if debits+credits > 0 {
		verdict.InexactFacts++
	}
	return expected, !verdict.fails(-debits <= difference && difference <= credits)
}
