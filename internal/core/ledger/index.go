package ledger

import (
	"encoding/binary"

	"github.com/nalora/nalora/internal/core/ledger/parallel"
)

const indexPartitionCount = 256

// accountIndex maps key hashes to record indexes. Each of its partitions doubles by itself, and at another load than the
// others, so that no block moves more than a small share of the slots.
type accountIndex struct {
	hasher     keyHasher
	partitions [indexPartitionCount]keySet
}

// newAccountIndex indexes the accounts of store on at most coreCount cores.
func newAccountIndex(store *recordStore, coreCount int) *accountIndex {
	x := &accountIndex{hasher: newKeyHasher()}
	hashes := make([]uint64, store.size)
	parallel.RunRanges(coreCount, store.size, spanSize, func(begin, end int) {
		for index := begin; index < end; index++ {
			hashes[index] = x.hashKey(&store.getRecord(uint32(index)).keyHash)
		}
	})
	// Each task fills few enough partitions to keep their slots in the processor's cache.
	const partitionsPerTask = 16
	parallel.RunRanges(coreCount, indexPartitionCount, partitionsPerTask, func(begin, end int) {
		for partition := begin; partition < end; partition++ {
			maxLoad := 7*fullLoad/16 + partition*fullLoad/4/indexPartitionCount
			x.partitions[partition] = newKeySet(store.size/indexPartitionCount, maxLoad)
		}
		for index := listHeadIndex + 1; index < len(hashes); index++ {
			if hash := hashes[index]; hash%indexPartitionCount-uint64(begin) < partitionsPerTask {
				set, slotHash := x.getPartition(hash)
				set.insertSlot(keySlot{slotHash, uint32(index)})
			}
		}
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
