package accounts

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/digest"
)

// blindsPerTask is the number of records whose blinds one task derives.
const blindsPerTask = 8 * digest.BatchSize

// deferredUpdate holds the records of finished blocks that the tree does not cover yet. Their pages with a new link stay in
// blockState.linkedPages.
type deferredUpdate struct {
	size    int // Of the store after the last such block, or 0 if there is none.
	records recordstore.IndexSet
}

func (d *deferredUpdate) addIndexes(indexes []uint32, size int) {
	d.size = size
	d.records.GrowSet(size)
	for _, index := range indexes {
		d.records.InsertIndex(index)
	}
}

// takeIndexes empties d. It returns its records and those in indexes, which it overwrites, in ascending order.
func (d *deferredUpdate) takeIndexes(indexes []uint32, size int) []uint32 {
	d.addIndexes(indexes, size)
	d.size = 0
	return d.records.TakeIndexes(indexes[:0])
}

// FinishBlockWithoutTree is FinishBlock, but leaves the update of the tree to the next block, which must have the same layout. A table
// that evicts pages updates the tree anyway. Until a FinishBlock or a Rollback, no proof, view or change set may be requested. The
// blocks up to that FinishBlock must be all committed or all rolled back before the next view.
func (t *Table) FinishBlockWithoutTree(secret *protocol.Hash, coreCount int) {
	block := &t.block
	if t.completeRecords(coreCount); t.exceedsResidentLimit() || len(block.earlierSet) > 0 {
		t.finishLinkedBlock(secret, coreCount)
		return
	}
	parallel.RunRanges(coreCount, len(block.dirtyIndexes), blindsPerTask, func(begin, end int) {
		t.PrefetchRecords(block.dirtyIndexes[begin:min(end, begin+digest.BatchSize)])
		for batch := range slices.Chunk(block.dirtyIndexes[begin:end], digest.BatchSize) {
			begin += len(batch)
			t.PrefetchRecords(block.dirtyIndexes[begin:min(end, begin+digest.BatchSize)])
			for _, index := range batch {
				t.GetRecord(index).Flags &^= recordstore.IsDirty
			}
			commitment.DeriveBlinds(&t.Store, secret, batch)
		}
	})
	block.deferred.addIndexes(block.dirtyIndexes, t.Size)
	block.dirtyIndexes = block.dirtyIndexes[:0]
}

// HasDeferredUpdate reports whether the next update of the tree also covers earlier blocks.
func (t *Table) HasDeferredUpdate() bool { return t.block.deferred.size > 0 }
