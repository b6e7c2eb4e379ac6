package ledger

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// orderEntry is the position of one leaf in the list that is sorted by address hash.
type orderEntry struct {
	addressHash protocol.Hash
	index       uint32
}

func compareOrderEntries(first, second orderEntry) int {
	return bytes.Compare(first.addressHash[:], second.addressHash[:])
}

// addressOrder finds the links of protocol.AccountLink. Only account creation and proofs use it.
type addressOrder struct {
	entries *btree.BTreeG[orderEntry]
}

// sortRecords returns the entries of all records of store in ascending order, the list head first.
func sortRecords(store *recordStore) []orderEntry {
	addressHashes := make([]protocol.Hash, store.size)
	protocol.HashValues(addressHashes, func(index int, c *codec.Codec) {
		address := protocol.Address{Shard: store.shard, KeyHash: store.getRecord(uint32(index)).keyHash}
		address.Code(c)
	})
	addressHashes[listHeadIndex] = protocol.Hash{}
	entries := make([]orderEntry, store.size)
	for index, addressHash := range addressHashes {
		entries[index] = orderEntry{addressHash, uint32(index)}
	}
	slices.SortFunc(entries, compareOrderEntries)
	return entries
}

// linkRecords sets the link hash of every record from the result of sortRecords.
func linkRecords(store *recordStore, sorted []orderEntry) {
	linkHashes := make([]protocol.Hash, len(sorted))
	protocol.HashValues(linkHashes, func(position int, c *codec.Codec) {
		link := protocol.AccountLink{AddressHash: sorted[position].addressHash}
		if position+1 < len(sorted) {
			link.NextHash = sorted[position+1].addressHash
		}
		link.Code(c)
	})
	for position, entry := range sorted {
		store.getWritableRecord(entry.index).linkHash = linkHashes[position]
	}
}

func newAddressOrder(sorted []orderEntry) addressOrder {
	isLess := func(first, second orderEntry) bool { return compareOrderEntries(first, second) < 0 }
	order := addressOrder{btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})}
	for _, entry := range sorted {
		order.entries.Load(entry)
	}
	return order
}

// findLink returns the link that starts at addressHash or whose interval contains it, and its leaf index.
func (o addressOrder) findLink(addressHash protocol.Hash) (link protocol.AccountLink, index uint32) {
	pivot := orderEntry{addressHash: addressHash}
	o.entries.Descend(pivot, func(entry orderEntry) bool {
		link.AddressHash, index = entry.addressHash, entry.index
		return false
	})
	o.entries.Ascend(pivot, func(entry orderEntry) bool {
		if entry.addressHash == addressHash {
			return true
		}
		link.NextHash = entry.addressHash
		return false
	})
	return link, index
}
