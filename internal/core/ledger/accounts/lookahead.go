package accounts

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/hashtable"
	"github.com/nalora/nalora/internal/core/ledger/nonceset"
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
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

// PrefetchSlots prefetches the index slots of those addresses that are on this shard.
func (t *Table) PrefetchSlots(addresses []*protocol.Address) {
	slots := make([]*hashtable.Slot, 0, 2*prefetch.BatchSize)
	for _, address := range addresses {
		if address.Shard == t.Shard {
			slots = append(slots, t.index.getFirstSlot(t.index.hashKey(&address.KeyHash)))
		}
	}
	prefetch.Values(slots)
}

// PrepareLookups prefetches the records that addresses most likely have, and stores their indexes as the guesses of FindAccount.
func (t *Table) PrepareLookups(addresses []*protocol.Address) {
	records := make([]*recordstore.Record, 0, 2*prefetch.BatchSize)
	for _, address := range addresses {
		index := uint32(recordstore.ListHeadIndex)
		if address.Shard == t.Shard {
			index = t.index.guessRecord(t.index.hashKey(&address.KeyHash))
			records = append(records, t.GetRecord(index))
		}
		*t.getGuess(address) = index
	}
	prefetch.Values(records)
}
