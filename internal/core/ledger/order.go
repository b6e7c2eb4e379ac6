package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tidwall/btree"

	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// orderEntry is the position of one leaf in the list that is sorted by address hash. It holds only the first
// 64 bits of that hash, in two halves so that it has no padding. Finding many addresses with one prefix is infeasible.
type orderEntry struct {
	prefixHigh, prefixLow uint32
	index                 uint32
}

func newOrderEntry(addressHash *protocol.Hash, index uint32) orderEntry {
	return orderEntry{
		prefixHigh: binary.BigEndian.Uint32(addressHash[:]),
		prefixLow:  binary.BigEndian.Uint32(addressHash[4:]),
		index:      index,
	}
}

func (e orderEntry) getPrefix() uint64 { return uint64(e.prefixHigh)<<32 | uint64(e.prefixLow) }

func (e orderEntry) isBefore(other orderEntry) bool {
	return e.getPrefix() < other.getPrefix() || (e.getPrefix() == other.getPrefix() && e.index < other.index)
}

// sortPrefixes returns an entry for each of prefixes, in the order of orderEntry.isBefore. Hashes are evenly distributed,
// so a counting sort by their first bits leaves only short runs to the comparison sort.
func sortPrefixes(prefixes []uint64, coreCount int) []orderEntry {
	shift := 64 - bits.Len(uint(len(prefixes)/16))
	ends := make([]uint32, 1<<(64-shift)+1) // Until the entries are placed, ends[run] is the start of run.
	for _, prefix := range prefixes {
		ends[prefix>>shift+1]++
	}
	for run := 1; run < len(ends); run++ {
		ends[run] += ends[run-1]
	}
	entries := make([]orderEntry, len(prefixes))
	for index, prefix := range prefixes {
		entries[ends[prefix>>shift]] = orderEntry{prefixHigh: uint32(prefix >> 32), prefixLow: uint32(prefix), index: uint32(index)}
		ends[prefix>>shift]++
	}
	bounds := append([]uint32{0}, ends...)
	parallel.RunRanges(coreCount, len(ends), 1024, func(begin, end int) {
		for run := begin; run < end; run++ {
			slices.SortStableFunc(entries[bounds[run]:bounds[run+1]], func(first, second orderEntry) int {
				return cmp.Compare(first.getPrefix(), second.getPrefix())
			})
		}
	})
	return entries
}

// sortRecords returns the result of sortPrefixes for all records.
func (s *recordStore) sortRecords(coreCount int) []orderEntry {
	prefixes := make([]uint64, s.size)
	parallel.RunRanges(coreCount, s.size, spanSize, func(begin, end int) {
		var hashes [hashBatchSize]protocol.Hash
		for batch := range slices.Chunk(listIndexes(begin, end-begin), hashBatchSize) {
			s.hashAddresses(hashes[:], batch)
			for position, index := range batch {
				prefixes[index] = binary.BigEndian.Uint64(hashes[position][:])
			}
		}
	})
	prefixes[listHeadIndex] = 0
	return sortPrefixes(prefixes, coreCount)
}

// sortAddresses returns an entry for each of addressHashes, in ascending order of the whole hashes.
func sortAddresses(addressHashes []protocol.Hash) []orderEntry {
	prefixes := make([]uint64, len(addressHashes))
	for index := range addressHashes {
		prefixes[index] = binary.BigEndian.Uint64(addressHashes[index][:])
	}
	entries := sortPrefixes(prefixes, 1)
	// This takes linear time unless two hashes share a prefix.
	slices.SortFunc(entries, func(first, second orderEntry) int {
		if order := cmp.Compare(first.getPrefix(), second.getPrefix()); order != 0 {
			return order
		}
		return bytes.Compare(addressHashes[first.index][:], addressHashes[second.index][:])
	})
	return entries
}

// linkRecords sets the link hash of every record from the results of listLinkStarts and sortAddresses.
func linkRecords(store *recordStore, addressHashes []protocol.Hash, sorted []orderEntry) {
	var linkHashes [1024]protocol.Hash
	for len(sorted) > 0 {
		batch := linkHashes[:min(len(linkHashes), len(sorted))]
		protocol.HashValues(batch, func(position int, c *codec.Codec) {
			link := protocol.AccountLink{AddressHash: addressHashes[sorted[position].index]}
			if position+1 < len(sorted) {
				link.NextHash = addressHashes[sorted[position+1].index]
			}
			link.Code(c)
		})
		for position := range batch {
			store.getRecord(sorted[position].index).linkHash = batch[position]
		}
		sorted = sorted[len(batch):]
	}
}

// addressOrder finds the links of protocol.AccountLink. Only account creation and proofs use it.
type addressOrder struct {
	entries *btree.BTreeG[orderEntry]
}

func newAddressOrder(sorted []orderEntry) addressOrder {
	order := addressOrder{btree.NewBTreeGOptions(orderEntry.isBefore, btree.Options{NoLocks: true})}
	for _, entry := range sorted {
		order.entries.Load(entry)
	}
	return order
}

// listNeighbors returns the indexes of the entries with the prefix of addressHash, and with the nearest
// prefix on either side.
func (o addressOrder) listNeighbors(addressHash *protocol.Hash) []uint32 {
	pivot, indexes := newOrderEntry(addressHash, 0), make([]uint32, 0, 4)
	var nearestPrefix uint64
	collectEntry := func(entry orderEntry) bool {
		if nearestPrefix != pivot.getPrefix() && entry.getPrefix() != nearestPrefix {
			return false
		}
		nearestPrefix = entry.getPrefix()
		indexes = append(indexes, entry.index)
		return true
	}
	nearestPrefix = pivot.getPrefix()
	o.entries.Descend(pivot, collectEntry)
	nearestPrefix = pivot.getPrefix()
	o.entries.Ascend(pivot, collectEntry)
	return indexes
}

// selectLink returns the link that starts at addressHash or whose interval contains it, and its leaf index. neighbors is
// the result of listNeighbors, and neighborHashes that of listLinkStarts for them.
func selectLink(addressHash *protocol.Hash, neighbors []uint32, neighborHashes []protocol.Hash) (link protocol.AccountLink, index uint32) {
	for position, hash := range neighborHashes {
		switch {
		case bytes.Compare(hash[:], addressHash[:]) > 0:
			if link.NextHash.IsZero() || bytes.Compare(hash[:], link.NextHash[:]) < 0 {
				link.NextHash = hash
			}
		case bytes.Compare(hash[:], link.AddressHash[:]) >= 0:
			link.AddressHash, index = hash, neighbors[position]
		}
	}
	return link, index
}
