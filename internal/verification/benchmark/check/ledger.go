package check

import (
	"cmp"
	"runtime"
	"slices"
	"sort"

	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
)

// Each of maxEntryWorkers passes over all rows, which is cheap beside the cache misses of its own accounts.
const maxEntryWorkers, accountsPerTask = 4, 256

// entry is one verified change of an account's balance.
type entry struct {
	blockMicros int64
	change      int64
}

// ledger recomputes every account's balance, as of any block, from the results that clients verified.
type ledger struct {
	history *history.History
	// accounts has those that the rows name, and getRank numbers them.
	accounts workload.AccountSet
	getRank  func(account uint32) int
	// entries[offsets[rank]:offsets[rank+1]] belong to one account, by ascending block time. Within
	// a block the debits come first. Each holds the running sum of the changes.
	offsets []int32
	entries []entry
	// The amounts that transfers without a verified result may have moved, by account.
	uncertainDebits, uncertainCredits map[uint32]float64
}

func newLedger(h *history.History) *ledger {
	l := &ledger{history: h, uncertainDebits: map[uint32]float64{}, uncertainCredits: map[uint32]float64{}}
	for index := range h.Rows {
		l.accounts.Add(h.Rows[index].Sender)
		l.accounts.Add(h.Rows[index].Recipient)
	}
	// While the entries are placed, offsets[rank+1] is the next position of that account. It thus ends as the first of the next one.
	l.getRank, l.offsets = l.accounts.NewRanker(), make([]int32, l.accounts.Count()+2)
	l.visitEntries(func(account uint32, _ entry) { l.offsets[l.getRank(account)+2]++ })
	for position := 1; position < len(l.offsets); position++ {
		l.offsets[position] += l.offsets[position-1]
	}
	l.entries = make([]entry, l.offsets[len(l.offsets)-1])
	l.visitEntries(func(account uint32, change entry) {
		next := &l.offsets[l.getRank(account)+1]
		l.entries[*next] = change
		*next++
	})
	for index, row := range h.Rows {
		if h.IsDistinct(index) && h.IsWellFormed(index) && h.CanHaveExecuted(index) {
			if !h.IsExecuted(index) {
				l.uncertainDebits[row.Sender] += float64(row.Amount) + float64(h.Scenario.Network.Fee)
			}
			l.uncertainCredits[row.Recipient] += float64(row.Amount)
		}
	}
	parallel.RunRanges(runtime.GOMAXPROCS(0), l.accounts.Count(), accountsPerTask, func(begin, end int) {
		for rank := begin; rank < end; rank++ {
			entries := l.entries[l.offsets[rank]:l.offsets[rank+1]]
			slices.SortFunc(entries, func(a, b entry) int {
				return cmp.Or(cmp.Compare(a.blockMicros, b.blockMicros), cmp.Compare(a.change, b.change))
			})
			for position := 1; position < len(entries); position++ {
				entries[position].change += entries[position-1].change
			}
		}
	})
	return l
}

// visitEntries calls visit concurrently, but for each account from one goroutine.
func (l *ledger) visitEntries(visit func(account uint32, change entry)) {
	workerCount := min(maxEntryWorkers, runtime.GOMAXPROCS(0))
	parallel.RunIndexes(workerCount, workerCount, func(worker int) {
		l.visitAllEntries(func(account uint32, change entry) {
			if account/accountsPerTask%uint32(workerCount) == uint32(worker) {
				visit(account, change)
			}
		})
	})
}

func (l *ledger) visitAllEntries(visit func(account uint32, change entry)) {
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
	if !l.accounts.Contains(account) {
		return nil
	}
	rank := l.getRank(account)
	return l.entries[l.offsets[rank]:l.offsets[rank+1]]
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
