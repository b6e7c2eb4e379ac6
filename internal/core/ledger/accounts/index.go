package accounts

import (
	"encoding/binary"

	"github.com/nalora/nalora/internal/core/ledger/hashtable"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
)

const indexPartitionCount = 256

// accountIndex maps the key hashes of resident accounts to record indexes. Each of its partitions doubles by itself,
// and at another load than the others, so that no block moves more than a small share of the slots.
type accountIndex struct {
	hasher     hashtable.Hasher
	partitions [indexPartitionCount]hashtable.Set
}

// NewAccountIndex indexes the accounts of store on at most coreCount cores.
func NewAccountIndex(store *recordstore.Store, coreCount int) *accountIndex {
	x := &accountIndex{hasher: hashtable.NewHasher()}
	// The slots are first grouped by partition, so that each partition is in the processor's cache while it is filled.
	const rangeLength = 1 << 18
	groups := make([][indexPartitionCount][]hashtable.Slot, store.Size/rangeLength+1)
	parallel.RunRanges(coreCount, store.Size, rangeLength, func(begin, end int) {
		grouped, capacity := &groups[begin/rangeLength], (end-begin)/indexPartitionCount*9/8
		buffer := make([]hashtable.Slot, indexPartitionCount*capacity)
		for partition := range grouped {
			grouped[partition] = buffer[partition*capacity:][:0:capacity]
		}
		for index := uint32(max(begin, recordstore.ListHeadIndex+1)); int(index) < end; index++ {
			hash := x.hashKey(&store.GetRecord(index).KeyHash)
			_, slotHash := x.getPartition(hash)
			grouped[hash%indexPartitionCount] = append(grouped[hash%indexPartitionCount], hashtable.Slot{Hash: slotHash, Value: index})
		}
	})
	parallel.RunIndexes(coreCount, indexPartitionCount, func(partition int) {
		set := hashtable.NewSet(store.Size/indexPartitionCount, 7*hashtable.FullLoad/16+partition*hashtable.FullLoad/4/indexPartitionCount)
		clear(set.Slots) // A read and then a write of new memory are two page faults.
		for index := range groups {
			for _, slot := range groups[index][partition] {
				set.InsertSlot(slot)
			}
		}
		x.partitions[partition] = set
	})
	return x
}

func (x *accountIndex) hashKey(keyHash *[20]byte) uint64 {
	return x.hasher.HashKey((*[16]byte)(keyHash[:]), binary.LittleEndian.Uint32(keyHash[16:]))
}

// getPartition returns the partition of a key with hash, and the key's Slot.hash.
func (x *accountIndex) getPartition(hash uint64) (set *hashtable.Set, slotHash uint32) {
	return &x.partitions[hash%indexPartitionCount], uint32(hash>>32) | 1<<31
}

// getFirstSlot returns the slot at which the search for a key with hash starts.
func (x *accountIndex) getFirstSlot(hash uint64) *hashtable.Slot {
	set, slotHash := x.getPartition(hash)
	return &set.Slots[slotHash&set.GetMask()]
}

// guessRecord returns the record that a key with hash most likely has, or ListHeadIndex, without reading any record.
func (x *accountIndex) guessRecord(hash uint64) uint32 {
	set, slotHash := x.getPartition(hash)
	for position := slotHash; ; position++ {
		if slot := set.Slots[position&set.GetMask()]; slot.Hash == slotHash || slot.Hash == 0 {
			return slot.Value
		}
	}
}

// findRecord returns the index of the record with KeyHash, or ListHeadIndex if there is none.
func (x *accountIndex) findRecord(store *recordstore.Store, keyHash *[20]byte) uint32 {
	set, slotHash := x.getPartition(x.hashKey(keyHash))
	value, _ := set.FindValue(slotHash, func(index uint32) bool { return store.GetRecord(index).HasKeyHash(keyHash) })
	return value
}

func (x *accountIndex) insertRecord(store *recordstore.Store, index uint32) {
	set, slotHash := x.getPartition(x.hashKey(&store.GetRecord(index).KeyHash))
	set.InsertSlot(hashtable.Slot{Hash: slotHash, Value: index})
}

func (x *accountIndex) removeRecord(store *recordstore.Store, index uint32) {
	set, slotHash := x.getPartition(x.hashKey(&store.GetRecord(index).KeyHash))
	set.DeleteSlot(hashtable.Slot{Hash: slotHash, Value: index})
}

// visitPage calls visitSlot with the partition and the slot of each account in the page at PageIndex.
func (x *accountIndex) visitPage(store *recordstore.Store, pageIndex uint32, visitSlot func(*hashtable.Set, hashtable.Slot)) {
	var hashes [recordstore.RecordsPerPage]uint64
	begin, end := max(recordstore.ListHeadIndex+1, pageIndex*recordstore.RecordsPerPage), min(uint32(store.Size),
		(pageIndex+1)*recordstore.RecordsPerPage)
	for index := begin; index < end; index++ {
		hashes[index-begin] = x.hashKey(&store.GetRecord(index).KeyHash)
		prefetch.Value(x.getFirstSlot(hashes[index-begin]))
	}
	for index := begin; index < end; index++ {
		set, slotHash := x.getPartition(hashes[index-begin])
		visitSlot(set, hashtable.Slot{Hash: slotHash, Value: index})
	}
}
