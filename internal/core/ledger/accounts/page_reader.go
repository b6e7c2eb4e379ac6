package accounts

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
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
	Extent
	encoded []byte
}

// PageRead is the read of one page. It holds all that the read needs, so that it can run without a lock.
type PageRead struct {
	Storage   checkpointio.Storage
	PageIndex uint32
	extents   []extentRead  // Newest first.
	root      protocol.Hash // The expected one, if the page is full.
	delta     recordstore.PageDelta
	Records   recordstore.Store
	nodes     *merkle.Page
}

// pageReader holds the buffers that the reads of pages reuse.
type pageReader struct {
	extents      []extentRead // Of all reads of a group.
	smallExtents []extentPosition
	smallContent []byte
	buffer       []byte
	decoder      extentDecoder
	indexes      [recordstore.RecordsPerPage]uint32
	leaves       [recordstore.RecordsPerPage]protocol.Hash
}

// extentPosition is the sort key of an element of pageReader.extents.
type extentPosition struct {
	position uint64
	read     *extentRead
}

var pageReaderPool = sync.Pool{New: func() any {
	return &pageReader{indexes: [recordstore.RecordsPerPage]uint32(recordstore.ListIndexes(0, recordstore.RecordsPerPage))}
}}

// ReadPage sets records and nodes, and verifies a full page against root.
func (r *PageRead) ReadPage() error {
	reader := pageReaderPool.Get().(*pageReader)
	defer pageReaderPool.Put(reader)
	return reader.readPage(r)
}

// readAbsentPages sets each of reads to the page at the same position of pageIndexes.
func (t *Table) readAbsentPages(reads []PageRead, pageIndexes []uint32) {
	reader, table := pageReaderPool.Get().(*pageReader), t.Pager.Table
	defer pageReaderPool.Put(reader)
	reader.extents = slices.Grow(reader.extents[:0], table.countExtents(pageIndexes))
	for position, pageIndex := range pageIndexes {
		reads[position] = table.prepareRead(t.Shard, t.Tree, pageIndex, reader.extents[len(reader.extents):])
		reads[position].delta = t.Pager.Deltas[pageIndex]
		reader.extents = reader.extents[:len(reader.extents)+len(reads[position].extents)]
	}
	reader.readSmallExtents(table.storage)
	for position := range reads {
		checkpointio.AbortOnError(table.storage, reader.readPage(&reads[position]))
	}
}

// readSmallExtents sets the content of the small extents that lie close to each other.
func (r *pageReader) readSmallExtents(storage checkpointio.Storage) {
	small, byteCount := r.smallExtents[:0], 0
	for index := range r.extents {
		if read := &r.extents[index]; read.ByteCount <= maxSmallExtentBytes {
			small, byteCount = append(small, extentPosition{read.Position, read}), byteCount+int(read.ByteCount)
		}
	}
	slices.SortFunc(small, func(first, second extentPosition) int { return cmp.Compare(first.position, second.position) })
	r.smallExtents, r.smallContent = small, slices.Grow(r.smallContent[:0], byteCount)
	for len(small) > 0 {
		begin, end, count := small[0].position, small[0].position, 0
		for ; count < len(small) && small[count].position-begin <= min(end-begin+maxGapBytes, maxMergedBytes); count++ {
			end = max(end, small[count].position+uint64(small[count].read.ByteCount))
		}
		// A merged read can fail in a gap, or at the end of a file. ReadPage then reads each extent by itself.
		if count > 1 && r.readRange(storage, begin, end-begin) == nil {
			for _, merged := range small[:count] {
				offset := len(r.smallContent)
				r.smallContent = append(r.smallContent, r.buffer[merged.position-begin:][:merged.read.ByteCount]...)
				merged.read.encoded = r.smallContent[offset:]
			}
		}
		small = small[count:]
	}
}

// readRange replaces the content of buffer.
func (r *pageReader) readRange(storage checkpointio.Storage, position, byteCount uint64) error {
	r.buffer = slices.Grow(r.buffer[:0], int(byteCount))[:byteCount]
	_, err := storage.ReadAt(r.buffer, int64(position))
	return err
}

func (r *pageReader) readPage(read *PageRead) error {
	store := &read.Records
	store.AllocatePages(store.Size)
	r.decoder.coder.Store = store
	defer func() { r.decoder = extentDecoder{} }() // The pool must not keep the page alive.
	for _, stored := range slices.Backward(read.extents) {
		if stored.encoded == nil {
			if err := r.readRange(read.Storage, stored.Position, uint64(stored.ByteCount)); err != nil {
				return err
			}
			stored.encoded = r.buffer
		}
		if err := r.decoder.decodeExtent(stored.encoded, stored.RecordMask); err != nil {
			// The error is not wrapped, because damage can look like the encoding of a newer release.
			return fmt.Errorf("%w: accounts at position %d: %s", checkpointio.ErrInvalidSnapshot, stored.Position, err.Error())
		}
	}
	read.delta.RestoreRecords(store)
	var root protocol.Hash
	store.HashLeaves(r.leaves[:store.Size], r.indexes[:store.Size], nil)
	if read.nodes, root = merkle.NewPage(r.leaves[:store.Size]); store.Size == recordstore.RecordsPerPage && root != read.root {
		return fmt.Errorf("%w: page %d of the accounts has the root %s, expected %s", checkpointio.ErrInvalidSnapshot,
			read.PageIndex, root, read.root)
	}
	return nil
}

// extentDecoder decodes the records in RecordMask into a store of one page.
type extentDecoder struct {
	coder      recordstore.Coder
	recordMask uint32
}

// decodeExtent allocates nothing for records without an extension.
func (d *extentDecoder) decodeExtent(encoded []byte, recordMask uint32) error {
	for ; recordMask != 0 && bits.Len32(recordMask) <= d.coder.Store.Size; recordMask &= recordMask - 1 {
		byteCount := d.coder.DecodePlain(uint32(bits.TrailingZeros32(recordMask)), encoded)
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
func (d *extentDecoder) Code(c *codec.Codec) { d.coder.CodeRecords(0, d.recordMask, c) }
