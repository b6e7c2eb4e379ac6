package ledger

import (
	"encoding/binary"
	"math/bits"
)

// accountIndex maps key hashes to record indexes by linear probing. Unlike a Go map, it lets a caller
// load the slots of many keys before it needs any of them.
type accountIndex struct {
	hasher keyHasher
	// A slot is 0 if empty, and otherwise the upper half of the key's hash over the record's index.
	slots []uint64
}

// newAccountIndex indexes the accounts of store in a table that is at most half full.
func newAccountIndex(store *recordStore) accountIndex {
	x := accountIndex{hasher: newKeyHasher(), slots: make([]uint64, 2<<bits.Len(uint(store.size)))}
	for index := uint32(listHeadIndex + 1); int(index) < store.size; index++ {
		x.insertRecord(store, index)
	}
	return x
}

func (x *accountIndex) hashKey(keyHash *[20]byte) uint64 {
	return x.hasher.hashKey((*[16]byte)(keyHash[:]), binary.LittleEndian.Uint32(keyHash[16:]))
}

// getFirstSlot returns the slot at which the search for a key with hash starts.
func (x *accountIndex) getFirstSlot(hash uint64) *uint64 {
	return &x.slots[hash&uint64(len(x.slots)-1)]
}

// guessRecord returns the record that a key with hash most likely has, without reading any record.
func (x *accountIndex) guessRecord(hash uint64) uint32 {
	for position := hash; ; position++ {
		if slot := x.slots[position&uint64(len(x.slots)-1)]; slot == 0 || slot>>32 == hash>>32 {
			return uint32(slot)
		}
	}
}

// findSlot returns the slot of keyHash, or the empty slot at which the search ends.
func (x *accountIndex) findSlot(store *recordStore, keyHash *[20]byte) (slot *uint64, hash uint64) {
	hash = x.hashKey(keyHash)
	for position := hash; ; position++ {
		slot = &x.slots[position&uint64(len(x.slots)-1)]
		if *slot == 0 || (*slot>>32 == hash>>32 && store.getRecord(uint32(*slot)).hasKeyHash(keyHash)) {
			return slot, hash
		}
	}
}

// insertRecord indexes the record after all indexed ones. The table is rebuilt when it is 3/4 full.
func (x *accountIndex) insertRecord(store *recordStore, index uint32) {
	if 4*store.size > 3*len(x.slots) {
		*x = newAccountIndex(store)
		return
	}
	slot, hash := x.findSlot(store, &store.getRecord(index).keyHash)
	*slot = hash>>32<<32 | uint64(index)
}

// removeRecord removes the newest indexed record. No other search passes its slot, so clearing it suffices.
func (x *accountIndex) removeRecord(store *recordStore, index uint32) {
	slot, _ := x.findSlot(store, &store.getRecord(index).keyHash)
	*slot = 0
}
