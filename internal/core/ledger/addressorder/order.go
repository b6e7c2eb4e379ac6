package addressorder

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tidwall/btree"

	"github.com/nalora/nalora/protocol"
)

// Entry is the position of one leaf in the list that is sorted by address hash. It holds only the first
// 64 bits of that hash, in two halves so that it has no padding. Finding many addresses with one prefix is infeasible.
type Entry struct {
	prefixHigh, prefixLow uint32
	Index                 uint32
}

// NewEntry returns the entry of the record at index.
func NewEntry(addressHash *protocol.Hash, index uint32) Entry {
	return Entry{
		prefixHigh: binary.BigEndian.Uint32(addressHash[:]),
		prefixLow:  binary.BigEndian.Uint32(addressHash[4:]),
		Index:      index,
	}
}

// GetPrefix returns the first 64 bits of the address hash.
func (e Entry) GetPrefix() uint64 { return uint64(e.prefixHigh)<<32 | uint64(e.prefixLow) }

func (e Entry) isBefore(other Entry) bool {
	return e.GetPrefix() < other.GetPrefix() || (e.GetPrefix() == other.GetPrefix() && e.Index < other.Index)
}

// GetSuccessor returns the lowest possible entry after e.
func (e Entry) GetSuccessor() Entry {
	return Entry{e.prefixHigh, e.prefixLow, e.Index + 1}
}

// Order finds the links of protocol.AccountLink, and the accounts that are absent from memory.
type Order struct {
	runs    []FrozenRun // Oldest first. They hold only committed accounts.
	created *btree.BTreeG[Entry]
}

// FrozenRun is an immutable run with the records from the previous run's EndIndex up to its own.
type FrozenRun struct {
	Run
	EndIndex int
}

// newEntryTree returns an empty mutable Run.
func newEntryTree() *btree.BTreeG[Entry] {
	return btree.NewBTreeGOptions(Entry.isBefore, btree.Options{NoLocks: true})
}

// NewOrder takes ownership of sorted, which holds the last records of a state with size records.
func NewOrder(sorted []Entry, size int) Order {
	return Order{[]FrozenRun{{SliceRun(sorted), size}}, newEntryTree()}
}

// InsertEntry adds the entry of a new account.
func (o *Order) InsertEntry(entry Entry) { o.created.Set(entry) }

// DeleteEntry removes the entry of an account that is not committed.
func (o *Order) DeleteEntry(entry Entry) { o.created.Delete(entry) }

// Freeze returns runs that hold exactly the first committedSize records. speculative holds the entries of the others.
func (o *Order) Freeze(committedSize int, speculative []Entry) []FrozenRun {
	if committedSize > o.runs[len(o.runs)-1].EndIndex {
		frozen := o.created
		o.runs, o.created = append(o.runs, FrozenRun{frozen, committedSize}), newEntryTree()
		for _, entry := range speculative {
			frozen.Delete(entry)
			o.created.Set(entry)
		}
	}
	return o.runs
}

// ReplaceRuns substitutes merged for the runs that it has been merged from.
func (o *Order) ReplaceRuns(merged FrozenRun) {
	runs := []FrozenRun{merged}
	for _, run := range o.runs {
		if run.EndIndex > merged.EndIndex {
			runs = append(runs, run)
		}
	}
	o.runs = runs
}

// ListCandidates returns the indexes of the entries with the prefix of addressHash.
func (o *Order) ListCandidates(addressHash *protocol.Hash) (indexes []uint32) {
	pivot := NewEntry(addressHash, 0)
	o.visitRuns(Run.Ascend, pivot, func(entry Entry) bool {
		if entry.GetPrefix() != pivot.GetPrefix() {
			return false
		}
		indexes = append(indexes, entry.Index)
		return true
	})
	return indexes
}

// visitRuns calls a method of Run on each run and on created.
func (o *Order) visitRuns(method func(Run, Entry, func(Entry) bool), pivot Entry, visit func(Entry) bool) {
	for _, run := range o.runs {
		method(run.Run, pivot, visit)
	}
	method(o.created, pivot, visit)
}

// ListNeighbors returns the indexes of the entries with the prefix of addressHash, and with the nearest
// prefix on either side.
func (o *Order) ListNeighbors(addressHash *protocol.Hash) []uint32 {
	pivot := NewEntry(addressHash, 0)
	below, above := nearestEntries{pivot: pivot.GetPrefix()}, nearestEntries{pivot: pivot.GetPrefix()}
	o.visitRuns(Run.Descend, pivot, below.addEntry)
	o.visitRuns(Run.Ascend, pivot, above.addEntry)
	return slices.Concat(below.nearest, below.equal, above.equal, above.nearest)
}

// nearestEntries collects, on one side of a prefix, the indexes of the entries with that prefix and with the nearest other one.
type nearestEntries struct {
	pivot, distance uint64
	equal, nearest  []uint32
}

// AddEntry reports false if entry is farther from the pivot than one that was added before.
func (n *nearestEntries) addEntry(entry Entry) bool {
	switch distance := max(entry.GetPrefix(), n.pivot) - min(entry.GetPrefix(), n.pivot); {
	case distance == 0:
		n.equal = append(n.equal, entry.Index)
	case n.distance == 0 || distance < n.distance:
		n.distance, n.nearest = distance, append(n.nearest[:0], entry.Index)
	case distance == n.distance:
		n.nearest = append(n.nearest, entry.Index)
	default:
		return false
	}
	return true
}

// SelectLink returns the link that starts at addressHash or whose interval contains it, and its leaf index. neighbors is
// the result of ListNeighbors, and neighborHashes that of ListLinkStarts for them.
func SelectLink(addressHash *protocol.Hash, neighbors []uint32, neighborHashes []protocol.Hash) (link protocol.AccountLink, index uint32) {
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
