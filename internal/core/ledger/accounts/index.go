package accounts

import (
	"encoding/binary"

	"github.com/nalora/nalora/internal/core/ledger/hashtable"
	"github.com/nalora/nalora/internal/core/ledger/paged"
	"github.com/nalora/nalora/internal/core/ledger/pagestore"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
)

const (
	indexPartitionCount = 256
	maxLoad             = 13 * hashtable.FullLoad / 16
	// minParallelPages is the number of pages from which several cores index them.
	minParallelPages = 256
)

// accountIndex maps the key hashes of resident accounts to record indexes. Each of its partitions grows by itself,
// and from another initial size than the others, so that no block moves more than a small share of the slots.
type accountIndex struct {
	hasher     hashtable.Hasher
	partitions [indexPartitionCount]hashtable.Set
}

// newAccountIndex indexes the accounts of store on at most coreCount cores.
func newAccountIndex(store *recordstore.Store, coreCount int) *accountIndex {
	return buildAccountIndex(store, coreCount, func(_, _ int) {}, func() bool { return false })
}

// buildAccountIndex is newAccountIndex for records that fillRecords supplies first, in concurrent calls for at most
// pagestore.MaxBatchPages whole pages. It returns nil once hasFailed holds.
func buildAccountIndex(store *recordstore.Store, coreCount int, fillRecords func(begin, end int), hasFailed func() bool) *accountIndex {
	x := &accountIndex{hasher: hashtable.NewHasher()}
	// The slots are first grouped by partition, so that each partition is in the processor's cache while it is filled.
	const rangeLength, batchLength = 1 << 17, pagestore.MaxBatchPages * pageLength
	groups := make([][indexPartitionCount][]hashtable.Slot, store.Size/rangeLength+1)
	parallel.RunRanges(coreCount, store.Size, rangeLength, func(begin, end int) {
		grouped, capacity := &groups[begin/rangeLength], (end-begin)/indexPartitionCount*9/8
		buffer := paged.MakeSlice[hashtable.Slot](indexPartitionCount * capacity)
		for partition := range grouped {
			grouped[partition] = buffer[partition*capacity:][:0:capacity]
		}
		for ; begin < end && !hasFailed(); begin += batchLength {
			fillRecords(begin, min(end, begin+batchLength))
			for index := uint32(max(begin, recordstore.ListHeadIndex+1)); int(index) < min(end, begin+batchLength); index++ {
				hash := x.hashKey(&store.GetRecord(index).KeyHash)
				_, slotHash := x.getPartition(hash)
				grouped[hash%indexPartitionCount] = append(grouped[hash%indexPartitionCount], hashtable.Slot{Hash: slotHash, Value: index})
			}
		}
	})
	if hasFailed() {
		return nil
	}
	parallel.RunIndexes(coreCount, indexPartitionCount, func(partition int) {
		set := hashtable.NewSet(computeCapacity(store.Size, partition), maxLoad)
		for index := range groups {
			for _, slot := range groups[index][partition] {
				set.InsertSlot(slot)
			}
		}
		x.partitions[partition] = set
	})
	return x
}

// computeCapacity returns the keys for which partition has capacity in an index of accountCount accounts.
func computeCapacity(accountCount, partition int) int {
	return (accountCount/indexPartitionCount + 16) * (4*indexPartitionCount + 16 + partition) / (4 * indexPartitionCount)
}

// reserveCapacity spares an index that is about to hold accountCount accounts its growth in many steps.
func (x *accountIndex) reserveCapacity(accountCount int) {
	for partition := range x.partitions {
		x.partitions[partition].ReserveCapacity(computeCapacity(accountCount, partition))
	}
}

func (x *accountIndex) hashKey(keyHash *[20]byte) uint64 {
	return x.hasher.HashKey((*[16]byte)(keyHash[:]), binary.LittleEndian.Uint32(keyHash[16:]))
}

// getPartition returns the partition of a key with hash, and the key's Slot.Hash.
func (x *accountIndex) getPartition(hash uint64) (set *hashtable.Set, slotHash uint32) {
	return &x.partitions[hash%indexPartitionCount], uint32(hash>>32) | 1
}

// getFirstSlot returns the slot at which the search for a key with hash starts.
func (x *accountIndex) getFirstSlot(hash uint64) *hashtable.Slot {
	set, slotHash := x.getPartition(hash)
	return set.GetFirstSlot(slotHash)
}

// guessRecord returns the record that a key with hash most likely has, or ListHeadIndex, without reading any record.
func (x *accountIndex) guessRecord(hash uint64) uint32 {
	set, slotHash := x.getPartition(hash)
	return set.FindSlot(slotHash).Value
}

// findRecord returns the index of the record with keyHash, or ListHeadIndex if there is none.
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

// visitPage calls visitSlot with the partition and the slot of each account in the page at pageIndex.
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

// insertPages indexes the accounts of pages on at most coreCount cores.
func (x *accountIndex) insertPages(store *recordstore.Store, pages []pagestore.Page, coreCount int) {
	const maxTaskCount = 4 // Each task reads all hashes.
	taskCount := min(coreCount, maxTaskCount)
	if taskCount <= 1 || len(pages) < minParallelPages || pages[0].Index == 0 {
		for position := range pages {
			x.visitPage(store, pages[position].Index, (*hashtable.Set).InsertSlot)
		}
		return
	}
	hashes := make([][pageLength]uint64, len(pages)) // All these pages are full.
	parallel.RunRanges(taskCount, len(pages), minParallelPages/maxTaskCount, func(begin, end int) {
		for position := begin; position < end; position++ {
			for offset := range pageLength {
				hashes[position][offset] = x.hashKey(&pages[position].Records[offset].KeyHash)
			}
		}
	})
	parallel.RunIndexes(taskCount, taskCount, func(task int) {
		isOwn := func(hash uint64) bool { return int(hash%indexPartitionCount)*taskCount/indexPartitionCount == task }
		for position := range pages {
			for _, hash := range &hashes[min(position+2, len(pages)-1)] {
				if isOwn(hash) {
					prefetch.Value(x.getFirstSlot(hash))
				}
			}
			for offset, hash := range &hashes[position] {
				if set, slotHash := x.getPartition(hash); isOwn(hash) {
					set.InsertSlot(hashtable.Slot{Hash: slotHash, Value: pages[position].Index*pageLength + uint32(offset)})
				}
			}
		}
	})
}
