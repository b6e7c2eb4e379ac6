package accounts

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/addressorder"
	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/paged"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Extent is the consecutive encodings of some records of one page.
type Extent struct {
	Position   uint64
	ByteCount  uint32
	RecordMask uint32 // Has a bit for each record, by its offset in the page.
	PageIndex  uint32
	// previous is the PageTable.newestExtents element that this extent has replaced.
	previous uint32
}

// PageEntry is what a checkpoint stores about one extent.
type PageEntry struct {
	Extent
	Root protocol.Hash // Of the whole page, if it is full.
	// HasLargeRecord is set if the estimated size of one of the records exceeds maxRecordBytes.
	HasLargeRecord bool
}

// Code implements codec.Value.
func (e *PageEntry) Code(c *codec.Codec) {
	c.Varint(&e.Position)
	checkpointio.CodeUint32(c, &e.ByteCount, &e.RecordMask, &e.PageIndex)
	e.Root.Code(c)
	c.Bool(&e.HasLargeRecord)
}

// PageTable locates the accounts in one indexed checkpoint.
type PageTable struct {
	storage checkpointio.Storage
	Size    int // The number of records.
	Order   addressorder.FrozenRun
	extents paged.Array[Extent]
	// newestExtents holds, by page, one more than the index of its newest extent, or 0.
	newestExtents paged.Array[uint32]
	LargePages    IndexSet // The pages that have had an extent with a large record.
}

// NewPageTable returns the empty table of the checkpoint in storage.
func NewPageTable(storage checkpointio.Storage) *PageTable { return &PageTable{storage: storage} }

// GrowTable extends the table to size records.
func (t *PageTable) GrowTable(size int) {
	t.Size = size
	t.newestExtents.Resize(recordstore.CountPages(size))
	t.LargePages.GrowSet(recordstore.CountPages(size))
}

// AddEntry adds the newest extent of a page.
func (t *PageTable) AddEntry(entry *PageEntry) {
	newest, count := t.newestExtents.GetElement(entry.PageIndex), t.extents.Len()
	t.extents.Resize(count + 1)
	added := t.extents.GetElement(uint32(count))
	*added = entry.Extent
	added.previous, *newest = *newest, uint32(count+1)
	if entry.HasLargeRecord {
		t.LargePages.InsertIndex(entry.PageIndex)
	}
}

// SetOrder sets the address order that the checkpoint's snapshot holds.
func (t *PageTable) SetOrder(run *addressorder.StoredRun) {
	run.Storage, t.Order = t.storage, addressorder.FrozenRun{Run: run}
	for _, block := range run.Blocks {
		t.Order.EndIndex += int(block.EntryCount)
	}
}

// countExtents returns the number of extents of the pages at pageIndexes, of which there are at most maxGroupPages. It follows
// all their lists in turns, so that the cache misses overlap, which PrepareRead then does not have.
func (t *PageTable) countExtents(pageIndexes []uint32) (count int) {
	cursors := make([]uint32, 0, maxGroupPages)
	for _, pageIndex := range pageIndexes {
		cursors = append(cursors, *t.newestExtents.GetElement(pageIndex))
	}
	for len(cursors) > 0 {
		cursors = slices.DeleteFunc(cursors, func(cursor uint32) bool { return cursor == 0 })
		for position, cursor := range cursors {
			cursors[position] = t.extents.GetElement(cursor - 1).previous
		}
		count += len(cursors)
	}
	return count
}

// PrepareRead appends to extents, which must be empty, those that hold the newest encoding of a record of the page at PageIndex.
func (t *PageTable) prepareRead(shard protocol.ShardID, tree *merkle.PagedTree, pageIndex uint32, extents []extentRead) PageRead {
	firstLeaf := int(pageIndex) * recordstore.RecordsPerPage
	read := PageRead{
		Storage: t.storage, PageIndex: pageIndex, extents: extents,
		Records: recordstore.Store{Shard: shard, FirstLeaf: firstLeaf, IsBlinded: true, Size: min(recordstore.RecordsPerPage,
			t.Size-firstLeaf)},
	}
	if read.Records.Size == recordstore.RecordsPerPage {
		read.root = tree.ReadNode(merkle.PageLevel, uint64(pageIndex))
	}
	var coveredMask uint32
	for next := *t.newestExtents.GetElement(pageIndex); next != 0; {
		found := t.extents.GetElement(next - 1)
		if found.RecordMask&^coveredMask != 0 {
			read.extents = append(read.extents, extentRead{Extent: *found})
		}
		coveredMask, next = coveredMask|found.RecordMask, found.previous
	}
	return read
}
