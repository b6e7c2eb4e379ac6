package accounts

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/addressorder"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// linksPerTask is the number of new accounts whose neighbors one task finds.
const linksPerTask = 32

// linkAccounts inserts the records from firstIndex on into the sorted list of protocol.AccountLink, on at most coreCount cores.
func (t *Table) linkAccounts(firstIndex, coreCount int) {
	indexes := recordstore.ListIndexes(firstIndex, t.Size-firstIndex)
	addressHashes, neighbors := t.ListLinkStarts(indexes), make([][]uint32, len(indexes))
	for position, index := range indexes {
		t.order.InsertEntry(addressorder.NewEntry(&addressHashes[position], index))
	}
	t.runReads(coreCount, len(indexes), linksPerTask, func(begin, end int) {
		for position := begin; position < end; position++ {
			neighbors[position] = slices.DeleteFunc(t.order.ListNeighbors(&addressHashes[position]),
				func(neighbor uint32) bool { return neighbor == indexes[position] })
		}
	})
	allNeighbors := slices.Concat(neighbors...)
	t.loadRecords(allNeighbors)
	t.PrefetchRecords(allNeighbors)
	neighborHashes := t.ListLinkStarts(allNeighbors)

	links, linkedIndexes := make([]protocol.AccountLink, 0, 2*len(indexes)), make([]uint32, 0, 2*len(indexes))
	for position, index := range indexes {
		split, previousIndex := addressorder.SelectLink(&addressHashes[position], neighbors[position],
			neighborHashes[:len(neighbors[position])])
		neighborHashes = neighborHashes[len(neighbors[position]):]
		links = append(links, protocol.AccountLink{AddressHash: split.AddressHash, NextHash: addressHashes[position]},
			protocol.AccountLink{AddressHash: addressHashes[position], NextHash: split.NextHash})
		linkedIndexes = append(linkedIndexes, previousIndex, index)
	}
	for position, linkHash := range protocol.HashEach(links) {
		t.ModifyRecord(linkedIndexes[position]).LinkHash = linkHash
		t.block.linkedPages = append(t.block.linkedPages, linkedIndexes[position]/pageLength)
	}
}

// listOrderEntries returns the entries of the records from firstIndex on, which must be resident.
func (t *Table) listOrderEntries(firstIndex int) []addressorder.Entry {
	entries := make([]addressorder.Entry, t.Size-firstIndex)
	for offset, addressHash := range t.ListLinkStarts(recordstore.ListIndexes(firstIndex, len(entries))) {
		entries[offset] = addressorder.NewEntry(&addressHash, uint32(firstIndex+offset))
	}
	return entries
}

// FreezeOrder returns immutable runs that hold exactly the committed records.
func (t *Table) FreezeOrder() []addressorder.FrozenRun {
	return t.order.Freeze(t.countCommitted(), t.listOrderEntries(t.countCommitted()))
}
