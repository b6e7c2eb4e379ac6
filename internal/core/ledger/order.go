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

// getSuccessor returns the lowest possible entry after e.
func (e orderEntry) getSuccessor() orderEntry {
	return orderEntry{e.prefixHigh, e.prefixLow, e.index + 1}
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

// computePrefixes sets prefixes to the first 64 bits of listLinkStarts for the records from firstIndex on.
func (s *recordStore) computePrefixes(prefixes []uint64, firstIndex int) {
	var hashes [hashBatchSize]protocol.Hash
	for batch := range slices.Chunk(listIndexes(firstIndex, len(prefixes)), hashBatchSize) {
		s.hashAddresses(hashes[:], batch)
		for position, index := range batch {
			prefixes[int(index)-firstIndex] = binary.BigEndian.Uint64(hashes[position][:])
		}
	}
	if s.isListHead(uint32(firstIndex)) {
		prefixes[listHeadIndex] = 0
	}
}

// sortAddresses returns an entry for each of addressHashes, in ascending order of the whole hashes.
func sortAddresses(addressHashes []protocol.Hash, coreCount int) []orderEntry {
	prefixes := make([]uint64, len(addressHashes))
	for index := range addressHashes {
		prefixes[index] = binary.BigEndian.Uint64(addressHashes[index][:])
	}
	entries := sortPrefixes(prefixes, coreCount)
	for begin, end := 0, 1; begin < len(entries); begin, end = end, end+1 {
		for end < len(entries) && entries[end].getPrefix() == entries[begin].getPrefix() {
			end++
		}
		if end-begin > 1 {
			slices.SortFunc(entries[begin:end], func(first, second orderEntry) int {
				return bytes.Compare(addressHashes[first.index][:], addressHashes[second.index][:])
			})
		}
	}
	return entries
}

// addressOrder finds the links of protocol.AccountLink, and the accounts that are absent from memory.
type addressOrder struct {
	runs    []frozenRun // Oldest first. They hold only committed accounts.
	created *btree.BTreeG[orderEntry]
}

// frozenRun is an immutable run with the records from the previous run's endIndex up to its own.
type frozenRun struct {
	orderRun
	endIndex int
}

func newEntryTree() *btree.BTreeG[orderEntry] {
	return btree.NewBTreeGOptions(orderEntry.isBefore, btree.Options{NoLocks: true})
}

// newAddressOrder takes ownership of sorted, which holds the last records of a state with size records.
func newAddressOrder(sorted []orderEntry, size int) addressOrder {
	return addressOrder{[]frozenRun{{sliceRun(sorted), size}}, newEntryTree()}
}

// freezeOrder returns runs that hold exactly the first committedSize records.
func (t *accountTable) freezeOrder(committedSize int) []frozenRun {
	o := &t.order
	if committedSize > o.runs[len(o.runs)-1].endIndex {
		frozen := o.created
		o.runs, o.created = append(o.runs, frozenRun{frozen, committedSize}), newEntryTree()
		for offset, addressHash := range t.listLinkStarts(listIndexes(committedSize, t.size-committedSize)) {
			entry := newOrderEntry(&addressHash, uint32(committedSize+offset))
			frozen.Delete(entry)
			o.created.Set(entry)
		}
	}
	return o.runs
}

// replaceRuns substitutes merged for the runs that it has been merged from.
func (o *addressOrder) replaceRuns(merged frozenRun) {
	runs := []frozenRun{merged}
	for _, run := range o.runs {
		if run.endIndex > merged.endIndex {
			runs = append(runs, run)
		}
	}
	o.runs = runs
}

// listCandidates returns the indexes of the entries with the prefix of addressHash.
func (o *addressOrder) listCandidates(addressHash *protocol.Hash) (indexes []uint32) {
	pivot := newOrderEntry(addressHash, 0)
	o.visitRuns(orderRun.Ascend, pivot, func(entry orderEntry) bool {
		if entry.getPrefix() != pivot.getPrefix() {
			return false
		}
		indexes = append(indexes, entry.index)
		return true
	})
	return indexes
}

// visitRuns calls a method of orderRun on each run and on created.
func (o *addressOrder) visitRuns(method func(orderRun, orderEntry, func(orderEntry) bool), pivot orderEntry, visit func(orderEntry) bool) {
	for _, run := range o.runs {
		method(run.orderRun, pivot, visit)
	}
	method(o.created, pivot, visit)
}

// listNeighbors returns the indexes of the entries with the prefix of addressHash, and with the nearest
// prefix on either side.
func (o *addressOrder) listNeighbors(addressHash *protocol.Hash) []uint32 {
	pivot := newOrderEntry(addressHash, 0)
	below, above := nearestEntries{pivot: pivot.getPrefix()}, nearestEntries{pivot: pivot.getPrefix()}
	o.visitRuns(orderRun.Descend, pivot, below.addEntry)
	o.visitRuns(orderRun.Ascend, pivot, above.addEntry)
	return slices.Concat(below.nearest, below.equal, above.equal, above.nearest)
}

// nearestEntries collects, on one side of a prefix, the indexes of the entries with that prefix and with the nearest other one.
type nearestEntries struct {
	pivot, distance uint64
	equal, nearest  []uint32
}

// addEntry reports false if entry is farther from the pivot than one that was added before.
func (n *nearestEntries) addEntry(entry orderEntry) bool {
	switch distance := max(entry.getPrefix(), n.pivot) - min(entry.getPrefix(), n.pivot); {
	case distance == 0:
		n.equal = append(n.equal, entry.index)
	case n.distance == 0 || distance < n.distance:
		n.distance, n.nearest = distance, append(n.nearest[:0], entry.index)
	case distance == n.distance:
		n.nearest = append(n.nearest, entry.index)
	default:
		return false
	}
	return true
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
