package pagestore

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// An increment is sorted by page, so one read covers its extents for many pages.
const (
	// MaxBatchPages is the number of pages beyond which a Batch saves no more reads.
	MaxBatchPages       = 512
	maxSmallExtentBytes = 2048
	// maxGapBytes of unneeded data cost about as much as another system call.
	maxGapBytes    = 6 << 10
	maxMergedBytes = 64 << 10
)

// Page is the read of one full page, or of the last one.
type Page struct {
	Index uint32
	Roots commitment.Roots      // The expected ones.
	Delta recordstore.PageDelta // The records that are newer than the checkpoint.
	// The read fills Records, and Nodes unless that is nil. It allocates Extensions if it needs them.
	Records    *recordstore.Page
	Nodes      *merkle.Page
	Extensions *recordstore.ExtensionPage

	firstExtent, endExtent int // In Batch.extents.
}

// Batch is the read of pages with ascending indexes. It holds all that it needs, so that it can run without a lock.
type Batch struct {
	Pages   []Page
	storage checkpointio.Storage
	shard   protocol.ShardID
	layout  protocol.StateLayout
	size    int
	extents []Extent
}

// NewBatch returns the read of pages, whose roots are of layout.
func (t *Table) NewBatch(shard protocol.ShardID, layout protocol.StateLayout, pages []Page) *Batch {
	b := &Batch{Pages: pages, storage: t.Storage, shard: shard, layout: layout, size: t.Size, extents: make([]Extent, 0, 3*len(pages))}
	for position := range pages {
		t.PrefetchPage(pages[min(position+prefetch.BatchSize, len(pages)-1)].Index)
		pages[position].firstExtent = len(b.extents)
		b.extents = append(b.extents, t.listExtents(pages[position].Index)...)
		pages[position].endExtent = len(b.extents)
	}
	return b
}

// reader holds the buffers that batches reuse.
type reader struct {
	*Batch
	contents       [][]byte // Of Batch.extents, where a merged read has supplied it.
	smallExtents   []extentPosition
	smallContent   []byte
	buffer         []byte
	bufferPosition uint64
	group          recordstore.Store // The pages that are hashed together.
	decoder        extentDecoder
}

// extentPosition is the sort key of the element of Batch.extents at index.
type extentPosition struct {
	position uint64
	index    int
}

var readerPool = sync.Pool{New: func() any { return new(reader) }}

// MustRead is Read for a caller that cannot continue without the pages. It panics with checkpointio.ErrUnreadableState.
func (b *Batch) MustRead() { checkpointio.AbortOnError(b.storage, b.Read()) }

// Read fills the pages, and verifies the full ones against their roots.
func (b *Batch) Read() error { return b.readPages(true) }

// ReadUnverified fills the records and extensions of the pages. Each needs VerifyGroup before its use.
func (b *Batch) ReadUnverified() error { return b.readPages(false) }

func (b *Batch) readPages(shouldVerify bool) error {
	r := readerPool.Get().(*reader)
	defer func() { // The pool must not keep the pages alive.
		r.Batch, r.decoder = nil, extentDecoder{}
		clear(r.group.Pages[:cap(r.group.Pages)])
		readerPool.Put(r)
	}()
	r.Batch, r.buffer, r.decoder.coder = b, r.buffer[:0], recordstore.Coder{Store: &r.group, HasBlinds: true}
	r.readSmallExtents()
	for pages := range slices.Chunk(b.Pages, commitment.GroupPageCount) {
		err := r.readGroup(pages)
		if err == nil && shouldVerify {
			err = verifyGroup(&r.group, r.layout, pages)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readSmallExtents sets the contents of the small extents that lie close to each other.
func (r *reader) readSmallExtents() {
	small, byteCount := r.smallExtents[:0], 0
	for index, extent := range r.extents {
		if extent.CountBytes() <= maxSmallExtentBytes {
			small, byteCount = append(small, extentPosition{extent.Position, index}), byteCount+int(extent.CountBytes())
		}
	}
	slices.SortFunc(small, func(first, second extentPosition) int { return cmp.Compare(first.position, second.position) })
	r.smallExtents, r.smallContent = small, slices.Grow(r.smallContent[:0], byteCount)
	r.contents = append(r.contents[:0], make([][]byte, len(r.extents))...)
	for len(small) > 0 {
		begin, end, count := small[0].position, small[0].position, 0
		for ; count < len(small) && small[count].position-begin <= min(end-begin+maxGapBytes, maxMergedBytes); count++ {
			end = max(end, small[count].position+uint64(r.extents[small[count].index].CountBytes()))
		}
		// A merged read can fail in a gap, or at the end of a file. readPage then reads each extent by itself.
		if count > 1 && r.readRange(begin, end-begin) == nil {
			for _, merged := range small[:count] {
				offset := len(r.smallContent)
				r.smallContent = append(r.smallContent, r.buffer[merged.position-begin:][:r.extents[merged.index].CountBytes()]...)
				r.contents[merged.index] = r.smallContent[offset:]
			}
		}
		small = small[count:]
	}
}

// readRange replaces the content of buffer.
func (r *reader) readRange(position, byteCount uint64) error {
	r.buffer, r.bufferPosition = slices.Grow(r.buffer[:0], int(byteCount))[:byteCount], position
	_, err := r.storage.ReadAt(r.buffer, int64(position))
	if err != nil {
		r.buffer = r.buffer[:0]
	}
	return err
}

// readExtent returns the content of the element of extents at index, in buffer. Its read includes the later extents that adjoin it,
// as those of consecutive pages in a snapshot do.
func (r *reader) readExtent(index int) (content []byte, err error) {
	begin, byteCount := r.extents[index].Position, uint64(r.extents[index].CountBytes())
	if begin < r.bufferPosition || begin+byteCount > r.bufferPosition+uint64(len(r.buffer)) {
		end := begin + byteCount
		for next, last := index+1, index; next < min(len(r.extents), last+1+MaxExtentCount) && end-begin < maxMergedBytes; next++ {
			if r.extents[next].Position == end {
				end, last = end+uint64(r.extents[next].CountBytes()), next
			}
		}
		if err = r.readRange(begin, end-begin); err != nil && end > begin+byteCount {
			err = r.readRange(begin, byteCount) // Another extent may be the unreadable one.
		}
		if err != nil {
			return nil, err
		}
	}
	return r.buffer[begin-r.bufferPosition:][:byteCount], nil
}

func (r *reader) readGroup(pages []Page) error {
	const pageLength = recordstore.RecordsPerPage
	group := &r.group
	group.Shard, group.FirstLeaf, group.Size = r.shard, int(pages[0].Index)*pageLength, 0
	group.Pages, group.Extensions = group.Pages[:0], group.Extensions[:0]
	for position := range pages {
		page := &pages[position]
		group.Pages, group.Extensions = append(group.Pages, page.Records), append(group.Extensions, nil)
		group.Size += min(pageLength, r.size-int(page.Index)*pageLength)
		if err := r.readPage(page, uint32(position*pageLength)); err != nil {
			return err
		}
		page.Extensions = group.Extensions[position]
	}
	return nil
}

// VerifyGroup compares at most commitment.GroupPageCount full pages of shard with their roots in layout, and fills their nodes.
func VerifyGroup(shard protocol.ShardID, layout protocol.StateLayout, pages []Page) error {
	const pageLength = recordstore.RecordsPerPage
	group := &recordstore.Store{
		Shard: shard, FirstLeaf: int(pages[0].Index) * pageLength, Size: len(pages) * pageLength,
		Pages: make([]*recordstore.Page, len(pages)), Extensions: make([]*recordstore.ExtensionPage, len(pages)),
	}
	for position := range pages {
		group.Pages[position], group.Extensions[position] = pages[position].Records, pages[position].Extensions
	}
	return verifyGroup(group, layout, pages)
}

// verifyGroup takes the records of pages in group.
func verifyGroup(group *recordstore.Store, layout protocol.StateLayout, pages []Page) error {
	var nodes [commitment.GroupPageCount]*merkle.Page
	var roots [commitment.GroupPageCount]commitment.Roots
	for position := range pages {
		nodes[position] = pages[position].Nodes
	}
	commitment.Hasher{Store: group, Layout: layout}.HashPages(roots[:len(pages)], 0, nodes[:len(pages)])
	for position := range group.Size / recordstore.RecordsPerPage {
		if page := &pages[position]; roots[position] != page.Roots {
			return fmt.Errorf("%w: page %d of the accounts has the roots %s, expected %s",
				checkpointio.ErrInvalidSnapshot, page.Index, roots[position], page.Roots)
		}
	}
	return nil
}

// readPage decodes page into the records of group from firstIndex on.
func (r *reader) readPage(page *Page, firstIndex uint32) error {
	var coveredMask uint32
	for index := page.firstExtent; index < page.endExtent; index++ {
		extent, encoded := r.extents[index], r.contents[index]
		if !extent.isPartial() {
			coveredMask |= extent.RecordMask
		}
		if encoded == nil {
			var err error
			if encoded, err = r.readExtent(index); err != nil {
				return err
			}
		}
		if err := r.decoder.decodeExtent(encoded, firstIndex, extent); err != nil {
			// The error is not wrapped, because damage can look like the encoding of a newer release.
			return fmt.Errorf("%w: accounts at position %d: %s", checkpointio.ErrInvalidSnapshot, extent.Position, err.Error())
		}
	}
	if count := bits.OnesCount32(coveredMask); count != r.group.Size-int(firstIndex) {
		return fmt.Errorf("%w: the extents of page %d hold only %d records", checkpointio.ErrInvalidSnapshot, page.Index, count)
	}
	page.Delta.RestoreRecords(&r.group, firstIndex)
	return nil
}

// extentDecoder decodes the records in recordMask of the page that starts at firstIndex.
type extentDecoder struct {
	coder                  recordstore.Coder
	firstIndex, recordMask uint32
}

// decodeExtent allocates nothing for records without an extension.
func (d *extentDecoder) decodeExtent(encoded []byte, firstIndex uint32, extent Extent) error {
	recordMask := extent.RecordMask
	if extent.isPartial() {
		rest, err := d.coder.Store.DecodePartialRecords(encoded, firstIndex, recordMask)
		if len(rest) > 0 {
			return fmt.Errorf("%d bytes follow the partial records", len(rest))
		}
		return err
	}
	for ; recordMask != 0 && int(firstIndex)+bits.Len32(recordMask) <= d.coder.Store.Size; recordMask &= recordMask - 1 {
		byteCount := d.coder.DecodePlain(firstIndex+uint32(bits.TrailingZeros32(recordMask)), encoded)
		if byteCount == 0 {
			break
		}
		encoded = encoded[byteCount:]
	}
	if d.firstIndex, d.recordMask = firstIndex, recordMask; recordMask == 0 && len(encoded) == 0 {
		return nil
	}
	return codec.Decode(encoded, d)
}

// Code implements codec.Value, only for decoding.
func (d *extentDecoder) Code(c *codec.Codec) { d.coder.CodeRecords(d.firstIndex, d.recordMask, c) }
