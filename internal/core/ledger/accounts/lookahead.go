package accounts

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/nonceset"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
)

// PrefetchNonces prefetches what the nonces of at most prefetch.BatchSize transactions read of their senders' unused nonces, which
// is mostly the two ends of the window. Each loop follows one pointer of all senders, so that their cache misses overlap.
func (t *Table) PrefetchNonces(transactions []*protocol.Transaction) {
	sets := make([]*nonceset.Set, 0, prefetch.BatchSize)
	for _, transaction := range transactions {
		if extended := t.GetExtension(*t.getGuess(&transaction.Sender)); extended != nil {
			prefetch.Value(extended)
			sets = append(sets, &extended.UnusedNonces)
		}
	}
	sets = slices.DeleteFunc(sets, func(set *nonceset.Set) bool { return len(set.Pages) == 0 || set.Hash.IsZero() })
	for _, set := range sets {
		prefetch.Slice(set.Pages)
	}
	for _, set := range sets {
		newest := &set.Pages[len(set.Pages)-1]
		prefetch.Slice(newest.Groups)
		prefetch.Slice(newest.Hashes)
		prefetch.Value(&set.Pages[0].Groups[0])
	}
	for _, set := range sets {
		prefetch.Value(&set.Pages[0].Groups[0][0])
	}
}

// lookupsPerTask is the number of addresses that one task of GuessIndexes takes.
const lookupsPerTask = 1024

// GuessIndexes sets each of indexes to the resident record that the result of getAddress for its position most likely has, or to
// recordstore.ListHeadIndex. It reads no record, and uses at most coreCount cores.
func (t *Table) GuessIndexes(indexes []uint32, coreCount int, getAddress func(position int) *protocol.Address) {
	parallel.RunRanges(coreCount, len(indexes), lookupsPerTask, func(begin, end int) {
		const distance = 2 * prefetch.BatchSize
		var hashes [distance]uint64 // Of the positions whose slots have been prefetched. Zero stands for another shard.
		for position := begin; position < end+distance; position++ {
			hash := &hashes[position%distance]
			if previous := position - distance; previous >= begin {
				if indexes[previous] = listHeadIndex; *hash != 0 {
					indexes[previous] = t.index.guessRecord(*hash)
				}
			}
			if *hash = 0; position >= end {
				continue
			} else if address := getAddress(position); address.Shard == t.Shard {
				*hash = t.index.hashKey(&address.KeyHash)
				t.index.prefetchSlots(*hash)
			}
		}
	})
}

// PrepareLookup prefetches the record at index, and makes it the first guess of FindAccount for address. index must be a result of
// GuessIndexes since which no page has been evicted.
func (t *Table) PrepareLookup(address *protocol.Address, index uint32) {
	if *t.getGuess(address) = index; index != listHeadIndex {
		prefetch.Value(t.GetRecord(index))
	}
}
