package mempool

import (
	"math/bits"
	"slices"

	"github.com/nalora/nalora/protocol"
)

// A decoded transfer takes about 500 bytes, and blocks use it in place. The next batches reuse that memory once no block does.

const (
	// minRecycledBytes is the length of a payload below which its memory is left to the garbage collector.
	minRecycledBytes = 4 << 10
	// maxFreeBytes holds the batches of a few of the largest blocks.
	maxFreeBytes = 32 << 20
	// maxRetiredEntries bounds the batches that wait for RecycleBatches.
	maxRetiredEntries = 2 * MaxGatewayBatches
)

type recycler struct {
	retired   []*entry // Consumed, and perhaps still in a block.
	free      [bits.UintSize][]*protocol.TransactionStorage
	freeBytes int
}

// takeStorage returns the memory for a payload of byteCount, or nil.
func (r *recycler) takeStorage(byteCount int) *protocol.TransactionStorage {
	if byteCount < minRecycledBytes {
		return nil
	}
	// A payload decodes to about three times its size, and a storage that is too small grows.
	smallestClass := bits.Len(uint(3 * byteCount))
	for _, class := range [...]int{smallestClass, smallestClass + 1, smallestClass - 1} {
		if free := &r.free[class]; len(*free) > 0 {
			last := len(*free) - 1
			taken := (*free)[last]
			*free, r.freeBytes = slices.Delete(*free, last, last+1), r.freeBytes-taken.CountBytes()
			return taken
		}
	}
	return new(protocol.TransactionStorage)
}

// retireEntry takes a batch that has left the pool. A running signature check can still read it.
func (r *recycler) retireEntry(consumed *entry) {
	if consumed.storage != nil && consumed.state != stateVerifying && len(r.retired) < maxRetiredEntries {
		r.retired = append(r.retired, consumed)
	}
}

func (r *recycler) addFree(storage *protocol.TransactionStorage) {
	byteCount := storage.CountBytes()
	for class := 0; r.freeBytes+byteCount > maxFreeBytes && class < len(r.free); class++ { // The sizes of the batches have changed.
		for _, dropped := range r.free[class] {
			r.freeBytes -= dropped.CountBytes()
		}
		r.free[class] = nil
	}
	class := bits.Len(uint(byteCount))
	r.free[class], r.freeBytes = append(r.free[class], storage), r.freeBytes+byteCount
}

// RecycleBatches lets later batches overwrite the transactions of the consumed ones that none of heldBlocks names. Those must be all
// blocks in use that were built from Resolve or ResolveUnverified, and no other result of those two may be in use.
func (p *Pool) RecycleBatches(heldBlocks []*protocol.Block) {
	r := &p.recycler
	if len(r.retired) == 0 {
		return
	}
	isHeld := map[protocol.Hash]bool{}
	for _, block := range heldBlocks {
		for _, id := range block.Body.BatchIDs {
			isHeld[id] = true
		}
	}
	r.retired = slices.DeleteFunc(r.retired, func(retired *entry) bool {
		if !isHeld[retired.id] {
			r.addFree(retired.storage)
			retired.storage, retired.transactions, retired.hints = nil, nil, nil
		}
		return !isHeld[retired.id]
	})
}
