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

// pageRead is the read of one page. It holds all that the read needs, so that it can run without a lock.
type pageRead struct {
	storage   Storage
	pageIndex uint32
	extents   []extent      // Newest first.
	root      protocol.Hash // The expected one, if the page is full.
	delta     pageDelta
	records   recordStore
	nodes     *merkle.Page
}

// prepareRead lists the extents that hold the newest encoding of a record of the page at pageIndex.
func (t *PageTable) prepareRead(shard protocol.ShardID, tree *merkle.PagedTree, pageIndex uint32) pageRead {
	firstLeaf := int(pageIndex) * recordsPerPage
	read := pageRead{
		storage: t.storage, pageIndex: pageIndex,
		records: recordStore{shard: shard, firstLeaf: firstLeaf, isBlinded: true, size: min(recordsPerPage, t.size-firstLeaf)},
	}
	if read.records.size == recordsPerPage {
		read.root = tree.ReadNode(merkle.PageLevel, uint64(pageIndex))
	}
	var coveredMask uint32
	for next := *t.newestExtents.GetElement(pageIndex); next != 0; {
		found := t.extents.GetElement(next - 1)
		if found.recordMask&^coveredMask != 0 {
			read.extents = append(read.extents, *found)
		}
		coveredMask, next = coveredMask|found.recordMask, found.previous
	}
	return read
}

// readPage sets records and nodes, and verifies a full page against root.
func (r *pageRead) readPage() error {
	r.records.allocatePages(r.records.size)
	decoder := extentDecoder{coder: recordCoder{store: &r.records}}
	var encoded []byte
	for _, stored := range slices.Backward(r.extents) {
		encoded = slices.Grow(encoded[:0], int(stored.byteCount))[:stored.byteCount]
		if _, err := r.storage.ReadAt(encoded, int64(stored.position)); err != nil {
			return err
		}
		decoder.recordMask = stored.recordMask
		if err := codec.Decode(encoded, &decoder); err != nil {
			// The error is not wrapped, because damage can look like the encoding of a newer release.
			return fmt.Errorf("%w: accounts at position %d: %s", ErrInvalidSnapshot, stored.position, err.Error())
		}
	}
	r.delta.restoreRecords(&r.records)
	var leaves [recordsPerPage]protocol.Hash
	var root protocol.Hash
	r.records.hashRange(leaves[:r.records.size], 0)
	if r.nodes, root = merkle.NewPage(leaves[:r.records.size]); r.records.size == recordsPerPage && root != r.root {
		return fmt.Errorf("%w: page %d of the accounts has the root %s, expected %s", ErrInvalidSnapshot, r.pageIndex, root, r.root)
	}
	return nil
}

// extentDecoder decodes the records in recordMask into a store of one page.
type extentDecoder struct {
	coder      recordCoder
	recordMask uint32
}

// Code implements codec.Value, only for decoding.
func (d *extentDecoder) Code(c *codec.Codec) { d.coder.codeRecords(0, d.recordMask, c) }

// codeRecords codes the records in recordMask of the page that starts at firstIndex.
func (r *recordCoder) codeRecords(firstIndex, recordMask uint32, c *codec.Codec) {
	if end := uint64(firstIndex) + uint64(bits.Len32(recordMask)); end > uint64(r.store.size) {
		c.Failf("record %d is outside the state of %d records", end-1, r.store.size)
	}
	for ; recordMask != 0 && c.Err() == nil; recordMask &= recordMask - 1 {
		r.codeRecord(firstIndex+uint32(bits.TrailingZeros32(recordMask)), c)
	}
}
