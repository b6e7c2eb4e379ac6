package ledger

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/paged"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Storage holds the records of an indexed checkpoint, at the positions that CheckpointEncoder.EncodeRecord was given.
// It must be safe for concurrent use. Everything that it returns is verified.
type Storage interface {
	io.ReaderAt
	// ReportFailure receives the error of a read that a State cannot continue without. The State then panics.
	ReportFailure(err error)
}

func abortOnError(storage Storage, err error) {
	if err != nil {
		storage.ReportFailure(err)
		panic(fmt.Errorf("%w: %w", ErrUnreadableState, err))
	}
}

// extent is the consecutive encodings of some records of one page.
type extent struct {
	position   uint64
	byteCount  uint32
	recordMask uint32 // Has a bit for each record, by its offset in the page.
	pageIndex  uint32
	// previous is the PageTable.newestExtents element that this extent has replaced.
	previous uint32
}

// pageEntry is what a checkpoint stores about one extent.
type pageEntry struct {
	extent
	root protocol.Hash // Of the whole page, if it is full.
	// hasLargeRecord is set if the estimated size of one of the records exceeds maxRecordBytes.
	hasLargeRecord bool
}

func codeUint32(c *codec.Codec, values ...*uint32) {
	for _, value := range values {
		var encoded [4]byte
		binary.BigEndian.PutUint32(encoded[:], *value)
		if c.Fixed(encoded[:]); c.IsDecoding() {
			*value = binary.BigEndian.Uint32(encoded[:])
		}
	}
}

// Code implements codec.Value.
func (e *pageEntry) Code(c *codec.Codec) {
	c.Varint(&e.position)
	codeUint32(c, &e.byteCount, &e.recordMask, &e.pageIndex)
	e.root.Code(c)
	c.Bool(&e.hasLargeRecord)
}

// PageTable locates the accounts in one indexed checkpoint.
type PageTable struct {
	storage Storage
	size    int // The number of records.
	order   frozenRun
	extents paged.Array[extent]
	// newestExtents holds, by page, one more than the index of its newest extent, or 0.
	newestExtents paged.Array[uint32]
	largePages    indexSet // The pages that have had an extent with a large record.
}

// NewPageTable returns the empty table of the checkpoint in storage.
func NewPageTable(storage Storage) *PageTable { return &PageTable{storage: storage} }

func (t *PageTable) growTable(size int) {
	t.size = size
	t.newestExtents.Resize(countPages(size))
	t.largePages.growSet(countPages(size))
}

func (t *PageTable) addEntry(entry *pageEntry) {
	newest, count := t.newestExtents.GetElement(entry.pageIndex), t.extents.Len()
	t.extents.Resize(count + 1)
	added := t.extents.GetElement(uint32(count))
	*added = entry.extent
	added.previous, *newest = *newest, uint32(count+1)
	if entry.hasLargeRecord {
		t.largePages.insertIndex(entry.pageIndex)
	}
}

func (t *PageTable) setOrder(run *storedRun) {
	run.storage, t.order = t.storage, frozenRun{orderRun: run}
	for _, block := range run.blocks {
		t.order.endIndex += int(block.entryCount)
	}
}

// countExtents returns the number of extents of the pages at pageIndexes, of which there are at most maxGroupPages. It follows
// all their lists in turns, so that the cache misses overlap, which prepareRead then does not have.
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

// prepareRead appends to extents, which must be empty, those that hold the newest encoding of a record of the page at pageIndex.
func (t *PageTable) prepareRead(shard protocol.ShardID, tree *merkle.PagedTree, pageIndex uint32, extents []extentRead) pageRead {
	firstLeaf := int(pageIndex) * recordsPerPage
	read := pageRead{
		storage: t.storage, pageIndex: pageIndex, extents: extents,
		records: recordStore{shard: shard, firstLeaf: firstLeaf, isBlinded: true, size: min(recordsPerPage, t.size-firstLeaf)},
	}
	if read.records.size == recordsPerPage {
		read.root = tree.ReadNode(merkle.PageLevel, uint64(pageIndex))
	}
	var coveredMask uint32
	for next := *t.newestExtents.GetElement(pageIndex); next != 0; {
		found := t.extents.GetElement(next - 1)
		if found.recordMask&^coveredMask != 0 {
			read.extents = append(read.extents, extentRead{extent: *found})
		}
		coveredMask, next = coveredMask|found.recordMask, found.previous
	}
	return read
}

// codeRecords codes the records in recordMask of the page that starts at firstIndex.
func (r *recordCoder) codeRecords(firstIndex, recordMask uint32, c *codec.Codec) {
	if end := uint64(firstIndex) + uint64(bits.Len32(recordMask)); end > uint64(r.store.size) {
		c.Failf("record %d is outside the state of %d records", end-1, r.store.size)
	}
	for ; recordMask != 0 && c.Err() == nil; recordMask &= recordMask - 1 {
		r.codeRecord(firstIndex+uint32(bits.TrailingZeros32(recordMask)), c)
	}
}
