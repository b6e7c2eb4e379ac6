package ledger

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// A page has one large extent in the snapshot, and a small one in each increment that has modified it. An increment is sorted by
// page, so one read covers its extents for many pages.
const (
	maxGroupPages       = 512
	maxSmallExtentBytes = 1024
	// maxGapBytes of unneeded data cost about as much as another system call.
	maxGapBytes    = 6 << 10
	maxMergedBytes = 64 << 10
)

// extentRead is an extent, and its content if a merged read has supplied it.
type extentRead struct {
	extent
	encoded []byte
}

// pageRead is the read of one page. It holds all that the read needs, so that it can run without a lock.
type pageRead struct {
	storage   Storage
	pageIndex uint32
	extents   []extentRead  // Newest first.
	root      protocol.Hash // The expected one, if the page is full.
	delta     pageDelta
	records   recordStore
	nodes     *merkle.Page
}

// pageReader holds the buffers that the reads of pages reuse.
type pageReader struct {
	extents      []extentRead // Of all reads of a group.
	smallExtents []extentPosition
	smallContent []byte
	buffer       []byte
	decoder      extentDecoder
	indexes      [recordsPerPage]uint32
	leaves       [recordsPerPage]protocol.Hash
}

// extentPosition is the sort key of an element of pageReader.extents.
type extentPosition struct {
	position uint64
	read     *extentRead
}

var pageReaderPool = sync.Pool{New: func() any {
	return &pageReader{indexes: [recordsPerPage]uint32(listIndexes(0, recordsPerPage))}
}}

// readPage sets records and nodes, and verifies a full page against root.
func (r *pageRead) readPage() error {
	reader := pageReaderPool.Get().(*pageReader)
	defer pageReaderPool.Put(reader)
	return reader.readPage(r)
}

// readAbsentPages sets each of reads to the page at the same position of pageIndexes.
func (t *accountTable) readAbsentPages(reads []pageRead, pageIndexes []uint32) {
	reader, table := pageReaderPool.Get().(*pageReader), t.pager.table
	defer pageReaderPool.Put(reader)
	reader.extents = slices.Grow(reader.extents[:0], table.countExtents(pageIndexes))
	for position, pageIndex := range pageIndexes {
		reads[position] = table.prepareRead(t.shard, t.tree, pageIndex, reader.extents[len(reader.extents):])
		reads[position].delta = t.pager.deltas[pageIndex]
		reader.extents = reader.extents[:len(reader.extents)+len(reads[position].extents)]
	}
	reader.readSmallExtents(table.storage)
	for position := range reads {
		abortOnError(table.storage, reader.readPage(&reads[position]))
	}
}

// readSmallExtents sets the content of the small extents that lie close to each other.
func (r *pageReader) readSmallExtents(storage Storage) {
	small, byteCount := r.smallExtents[:0], 0
	for index := range r.extents {
		if read := &r.extents[index]; read.byteCount <= maxSmallExtentBytes {
			small, byteCount = append(small, extentPosition{read.position, read}), byteCount+int(read.byteCount)
		}
	}
	slices.SortFunc(small, func(first, second extentPosition) int { return cmp.Compare(first.position, second.position) })
	r.smallExtents, r.smallContent = small, slices.Grow(r.smallContent[:0], byteCount)
	for len(small) > 0 {
		begin, end, count := small[0].position, small[0].position, 0
		for ; count < len(small) && small[count].position-begin <= min(end-begin+maxGapBytes, maxMergedBytes); count++ {
			end = max(end, small[count].position+uint64(small[count].read.byteCount))
		}
		// A merged read can fail in a gap, or at the end of a file. readPage then reads each extent by itself.
		if count > 1 && r.readRange(storage, begin, end-begin) == nil {
			for _, merged := range small[:count] {
				offset := len(r.smallContent)
				r.smallContent = append(r.smallContent, r.buffer[merged.position-begin:][:merged.read.byteCount]...)
				merged.read.encoded = r.smallContent[offset:]
			}
		}
		small = small[count:]
	}
}

// readRange replaces the content of buffer.
func (r *pageReader) readRange(storage Storage, position, byteCount uint64) error {
	r.buffer = slices.Grow(r.buffer[:0], int(byteCount))[:byteCount]
	_, err := storage.ReadAt(r.buffer, int64(position))
	return err
}

func (r *pageReader) readPage(read *pageRead) error {
	store := &read.records
	store.allocatePages(store.size)
	r.decoder.coder.store = store
	defer func() { r.decoder = extentDecoder{} }() // The pool must not keep the page alive.
	for _, stored := range slices.Backward(read.extents) {
		if stored.encoded == nil {
			if err := r.readRange(read.storage, stored.position, uint64(stored.byteCount)); err != nil {
				return err
			}
			stored.encoded = r.buffer
		}
		if err := r.decoder.decodeExtent(stored.encoded, stored.recordMask); err != nil {
			// The error is not wrapped, because damage can look like the encoding of a newer release.
			return fmt.Errorf("%w: accounts at position %d: %s", ErrInvalidSnapshot, stored.position, err.Error())
		}
	}
	read.delta.restoreRecords(store)
	var root protocol.Hash
	store.hashLeaves(r.leaves[:store.size], r.indexes[:store.size], nil)
	if read.nodes, root = merkle.NewPage(r.leaves[:store.size]); store.size == recordsPerPage && root != read.root {
		return fmt.Errorf("%w: page %d of the accounts has the root %s, expected %s", ErrInvalidSnapshot, read.pageIndex, root, read.root)
	}
	return nil
}

// extentDecoder decodes the records in recordMask into a store of one page.
type extentDecoder struct {
	coder      recordCoder
	recordMask uint32
}

// decodeExtent allocates nothing for records without an extension.
func (d *extentDecoder) decodeExtent(encoded []byte, recordMask uint32) error {
	for ; recordMask != 0 && bits.Len32(recordMask) <= d.coder.store.size; recordMask &= recordMask - 1 {
		byteCount := d.coder.decodePlain(uint32(bits.TrailingZeros32(recordMask)), encoded)
		if byteCount == 0 {
			break
		}
		encoded = encoded[byteCount:]
	}
	if d.recordMask = recordMask; recordMask == 0 && len(encoded) == 0 {
		return nil
	}
	return codec.Decode(encoded, d)
}

// Code implements codec.Value, only for decoding.
func (d *extentDecoder) Code(c *codec.Codec) { d.coder.codeRecords(0, d.recordMask, c) }
