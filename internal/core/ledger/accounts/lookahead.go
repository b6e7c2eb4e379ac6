package accounts

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/hashtable"
	"github.com/nalora/nalora/internal/core/ledger/nonceset"
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
)

// PrefetchNonces prefetches what the nonces of at most prefetch.BatchSize transactions read of their senders' unused nonces, which
// is mostly the two ends of the window. parties holds the sender and the recipient of each. Each loop follows one pointer of all
// senders, so that their cache misses overlap.
func (t *Table) PrefetchNonces(parties []uint32) {
	sets := make([]*nonceset.Set, 0, prefetch.BatchSize)
	for position := 0; position < len(parties); position += 2 {
		if extended := t.GetExtension(parties[position]); extended != nil {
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

// GuessIndexes sets indexes to those that the records at addresses most likely have, or to ListHeadIndex. It reads no record. Calls can
// be concurrent, and the results are valid until pages are evicted or a block is rolled back.
func (t *Table) GuessIndexes(indexes []uint32, addresses []*protocol.Address) {
	const batchSize = 32
	var hashes [2][batchSize]uint64
	selectBatch := func(first int) []*protocol.Address {
		return addresses[min(first, len(addresses)):min(first+batchSize, len(addresses))]
	}
	prefetch.Values(selectBatch(0))
	// The slots of one batch and the addresses of the next load while the previous one is searched.
	for first := 0; first < len(addresses)+batchSize; first += batchSize {
		next, previous := &hashes[first/batchSize%2], &hashes[(first/batchSize+1)%2]
		slots := make([]*[4]hashtable.Slot, 0, batchSize)
		for offset, address := range selectBatch(first) {
			if next[offset] = t.index.hashKey(&address.KeyHash); address.Shard != t.Shard {
				next[offset] = 0 // All other shards search one slot, which is in the cache.
			}
			set, slotHash := t.index.getPartition(next[offset])
			slots = append(slots, set.GetFirstSlots(slotHash))
		}
		prefetch.Values(slots)
		prefetch.Values(selectBatch(first + batchSize))
		for position := first - batchSize; position >= 0 && position < min(first, len(addresses)); position++ {
			indexes[position] = t.index.guessRecord(previous[position%batchSize])
		}
	}
}
