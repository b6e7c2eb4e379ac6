// Package history merges the hosts' records of a run into one view: what clients saw, what each shard
// certified, and when each shard had a quorum.
package history

import (
	"runtime"
	"sort"

	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/protocol"
)

// History is everything that was observed in a run.
type History struct {
	Scenario *benchmark.Scenario
	Start    protocol.Timestamp
	Releases []string // One per host that left a record.
	// Rows and Outcomes have one element per submission, in schedule order.
	Rows        []workload.Row
	Outcomes    []record.Outcome
	LoadIndexes []uint16        // Likewise. Nil means that load-0 sent every row.
	KeyUses     []record.KeyUse // Likewise, but empty in a run without payment keys.

	Rechecks      []record.Recheck // With indexes into Rows.
	Reads         []record.BalanceRead
	FinalBalances []record.BalanceRead // By ascending account.
	// AuditedAccounts are those whose final balances the run had to read, out of the NamedAccountCount that Rows name.
	AuditedAccounts   []uint32
	NamedAccountCount int
	Supplies          []record.Supply // By shard.
	Loads             []*Load
	GetOwner          func(account uint32) int // The index of an account's load process. Nil means 0.
	Wakes             []record.Wake            // By wake-up, summed over the wallet processes.
	Nodes             []*record.Node
	Hosts             []*Host
	FalsifiedCounts   map[benchmark.FalsifyMode]int64
	ByzantineCounts   map[byzantine.Name]int64
	EndMicros         int64 // The end of the drain.
	Errors            []string
	MissingHosts      []string // Hosts of the inventory that have processes and no record.

	// Analyze sets the remaining fields.
	Shards []*Shard
	// NonceGroups lists the row indexes of each nonce that several rows share.
	NonceGroups [][]int
	roles       []rowRole
	fundingRows map[int]int
	isOverspent map[uint32]bool
}

// Analyze derives Shards, NonceGroups and each row's role from the observations.
func (h *History) Analyze() {
	h.groupNonces()
	h.findFundingRows()
	for _, load := range h.Loads {
		load.sumPauses()
	}
	h.Shards = nil
	for index := range h.Scenario.Network.Shards {
		h.Shards = append(h.Shards, h.buildShard(index))
	}
}

// GetRoute returns the source and destination shard of the row at index.
func (h *History) GetRoute(index int) (source, destination int) {
	return h.Scenario.Network.GetShard(h.Rows[index].Sender), h.Scenario.Network.GetShard(h.Rows[index].Recipient)
}

// SearchRow returns the index of the first row that is scheduled at or after micros.
func (h *History) SearchRow(micros int64) int {
	return sort.Search(len(h.Rows), func(index int) bool { return h.Rows[index].OffsetMicros >= micros })
}

// MapRanges calls compute on all cores for consecutive ranges that cover the indexes below length, and returns the results in order.
func MapRanges[T any](length int, compute func(begin, end int) T) []T {
	const rangeLength = 1 << 16
	results := make([]T, (max(0, length)+rangeLength-1)/rangeLength)
	parallel.RunRanges(runtime.GOMAXPROCS(0), max(0, length), rangeLength, func(begin, end int) {
		results[begin/rangeLength] = compute(begin, end)
	})
	return results
}
