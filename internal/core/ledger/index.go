package ledger

import (
	"encoding/binary"

	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
)

const indexPartitionCount = 256

// accountIndex maps the key hashes of resident accounts to record indexes. Each of its partitions doubles by itself,
// and at another load than the others, so that no block moves more than a small share of the slots.
type accountIndex struct {
	hasher     keyHasher
	partitions [indexPartitionCount]keySet
}

// newAccountIndex indexes the accounts of store on at most coreCount cores.
func newAccountIndex(store *recordStore, coreCount int) *accountIndex {
	x := &accountIndex{hasher: newKeyHasher()}
	// The slots are first grouped by partition, so that each partition is in the processor's cache while it is filled.
	const rangeLength = 1 << 18
	groups := make([][indexPartitionCount][]keySlot, store.size/rangeLength+1)
	parallel.RunRanges(coreCount, store.size, rangeLength, func(begin, end int) {
		grouped, capacity := &groups[begin/rangeLength], (end-begin)/indexPartitionCount*9/8
		buffer := make([]keySlot, indexPartitionCount*capacity)
		for partition := range grouped {
			grouped[partition] = buffer[partition*capacity:][:0:capacity]
		}
		for index := uint32(max(begin, listHeadIndex+1)); int(index) < end; index++ {
			hash := x.hashKey(&store.getRecord(index).keyHash)
			_, slotHash := x.getPartition(hash)
			grouped[hash%indexPartitionCount] = append(grouped[hash%indexPartitionCount], keySlot{slotHash, index})
		}
	})
	parallel.RunIndexes(coreCount, indexPartitionCount, func(partition int) {
		set := newKeySet(store.size/indexPartitionCount, 7*fullLoad/16+partition*fullLoad/4/indexPartitionCount)
		clear(set.slots) // A read and then a write of new memory are two page faults.
		for index := range groups {
			for _, slot := range groups[index][partition] {
				set.insertSlot(slot)
			}
		}
		x.partitions[partition] = set
	})
	return x
}

func (x *accountIndex) hashKey(keyHash *[20]byte) uint64 {
	return x.hasher.hashKey((*[16]byte)(keyHash[:]), binary.LittleEndian.Uint32(keyHash[16:]))
}

// getPartition returns the partition of a key with hash, and the key's keySlot.hash.
func (x *accountIndex) getPartition(hash uint64) (set *keySet, slotHash uint32) {
	return &x.partitions[hash%indexPartitionCount], uint32(hash>>32) | 1<<31
}

// getFirstSlot returns the slot at which the search for a key with hash starts.
func (x *accountIndex) getFirstSlot(hash uint64) *keySlot {
	set, slotHash := x.getPartition(hash)
	return &set.slots[slotHash&set.getMask()]
}

// guessRecord returns the record that a key with hash most likely has, or listHeadIndex, without reading any record.
func (x *accountIndex) guessRecord(hash uint64) uint32 {
	set, slotHash := x.getPartition(hash)
	for position := slotHash; ; position++ {
		if slot := set.slots[position&set.getMask()]; slot.hash == slotHash || slot.hash == 0 {
			return slot.value
		}
	}
}

// findRecord returns the index of the record with keyHash, or listHeadIndex if there is none.
func (x *accountIndex) findRecord(store *recordStore, keyHash *[20]byte) uint32 {
	set, slotHash := x.getPartition(x.hashKey(keyHash))
	value, _ := set.findValue(slotHash, func(index uint32) bool { return store.getRecord(index).hasKeyHash(keyHash) })
	return value
}

func (x *accountIndex) insertRecord(store *recordStore, index uint32) {
	set, slotHash := x.getPartition(x.hashKey(&store.getRecord(index).keyHash))
	set.insertSlot(keySlot{slotHash, index})
}

func (x *accountIndex) removeRecord(store *recordStore, index uint32) {
	set, slotHash := x.getPartition(x.hashKey(&store.getRecord(index).keyHash))
	set.deleteSlot(keySlot{slotHash, index})
}

// visitPage calls visitSlot with the partition and the slot of each account in the page at pageIndex.
func (x *accountIndex) visitPage(store *recordStore, pageIndex uint32, visitSlot func(*keySet, keySlot)) {
	var hashes [recordsPerPage]uint64
	begin, end := max(listHeadIndex+1, pageIndex*recordsPerPage), min(uint32(store.size), (pageIndex+1)*recordsPerPage)
	for index := begin; index < end; index++ {
		hashes[index-begin] = x.hashKey(&store.getRecord(index).keyHash)
		prefetch.Value(x.getFirstSlot(hashes[index-begin]))
	}
	for index := begin; index < end; index++ {
		set, slotHash := x.getPartition(hashes[index-begin])
		visitSlot(set, keySlot{slotHash, index})
	}
}
