package ledger

import (
	"math"
	"math/bits"
	"sync"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// spanSize is the number of consecutive records that a snapshot copies from its State at once.
	spanSize     = 1 << checkpointio.MaxChunkLevel
	pagesPerSpan = spanSize / recordstore.RecordsPerPage
)

// spanCopy is a snapshot's records in one span.
type spanCopy struct {
	recordstore.Store
	coder recordstore.Coder
	// pageRoots holds the roots that the state tree could supply. The other pages are copied whole, so they can be hashed.
	pageRoots [pagesPerSpan]protocol.Hash
}

var spanPool = sync.Pool{New: func() any { return new(spanCopy) }}

// copyScope says which absent pages copySpan reads.
type copyScope bool

const (
	copyAllPages copyScope = true
	// copyLargePages suffices for estimateChunkBytes.
	copyLargePages copyScope = false
)

// copySpan returns the snapshot's records in span, in a value from spanPool. It holds no lock while it reads absent pages.
func (s *Snapshot) copySpan(span int, scope copyScope) *spanCopy {
	copied := spanPool.Get().(*spanCopy)
	copied.Shard, copied.FirstLeaf, copied.IsBlinded = s.version.Header.Shard, span*spanSize, !s.version.IsVersion1()
	copied.GrowStore(min(spanSize, s.size-copied.FirstLeaf))
	for _, read := range s.copyResidentPages(copied, scope) {
		offset := read.PageIndex % pagesPerSpan
		read.Records.Pages, read.Records.Extensions = copied.Pages[offset:][:1], copied.Extensions[offset:][:1]
		checkpointio.AbortOnError(read.Storage, read.ReadPage())
	}
	s.state.snapshotMutex.Lock()
	defer s.state.snapshotMutex.Unlock()
	for saved := range s.savedRecords[span].ListEntries() {
		saved.RestoreRecord(&copied.Store, saved.Index%spanSize)
	}
	return copied
}

// copyResidentPages copies the current records and page roots of a span, and returns the reads of its absent pages.
func (s *Snapshot) copyResidentPages(copied *spanCopy, scope copyScope) (reads []*accounts.PageRead) {
	live := s.state.accounts
	s.state.snapshotMutex.Lock()
	defer s.state.snapshotMutex.Unlock()
	live.Pager.Mutex.Lock()
	defer live.Pager.Mutex.Unlock()
	if copied.FirstLeaf/spanSize < s.firstSpan {
		panic("ledger: read of a released part of a snapshot")
	}
	clear(copied.pageRoots[:])
	for offset := range uint32(recordstore.CountPages(copied.Size)) {
		pageIndex := uint32(copied.FirstLeaf/recordstore.RecordsPerPage) + offset
		recordMask := s.getSelectedMask(pageIndex)
		if recordMask == 0 {
			continue
		}
		if int(offset) < copied.Size/recordstore.RecordsPerPage && s.savedSet.GetPageMask(pageIndex) == 0 {
			copied.pageRoots[offset] = live.Tree.ReadNode(merkle.PageLevel, uint64(pageIndex))
		} else {
			recordMask = math.MaxUint32
		}
		switch delta := live.Pager.Deltas[pageIndex]; {
		case live.Pages[pageIndex] != nil:
			for ; recordMask != 0; recordMask &= recordMask - 1 {
				index := pageIndex*recordstore.RecordsPerPage + uint32(bits.TrailingZeros32(recordMask))
				*copied.GetRecord(index % spanSize) = *live.GetRecord(index)
				copied.SetExtension(index%spanSize, live.GetExtension(index))
			}
		case recordMask&^delta.GetRecordMask() == 0:
			delta.RestoreRecords(&copied.Store)
		case scope == copyAllPages || live.Pager.Table.LargePages.ContainsIndex(pageIndex):
			reads = append(reads, live.PrepareRead(pageIndex))
		default:
			*copied.Pages[offset] = recordstore.Page{}
			delta.RestoreRecords(&copied.Store)
		}
	}
	return reads
}

// getSelectedMask returns the records of the page at PageIndex that the snapshot encodes.
func (s *Snapshot) getSelectedMask(pageIndex uint32) uint32 {
	if s.selected == nil {
		return math.MaxUint32
	}
	return s.selected.GetPageMask(pageIndex)
}

// computePageRoot returns the root of the page at offset, or zero if it is not full. The snapshot must not be of version 1.
func (c *spanCopy) computePageRoot(offset uint32) protocol.Hash {
	if c.pageRoots[offset].IsZero() && int(offset) < c.Size/recordstore.RecordsPerPage {
		var leaves [recordstore.RecordsPerPage]protocol.Hash
		c.HashRange(leaves[:], int(offset)*recordstore.RecordsPerPage)
		c.pageRoots[offset] = merkle.ComputeTreeInPlace(leaves[:]).Root
	}
	return c.pageRoots[offset]
}

// encodeRecords appends the records in RecordMask of the page that starts at firstIndex to output.
func (c *spanCopy) encodeRecords(firstIndex, recordMask uint32, output *codec.Codec) {
	c.coder.Store = &c.Store
	c.coder.CodeRecords(firstIndex, recordMask, output)
}
