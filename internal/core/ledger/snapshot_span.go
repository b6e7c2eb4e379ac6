package ledger

import (
	"math"
	"math/bits"
	"sync"

	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// spanSize is the number of consecutive records that a snapshot copies from its State at once.
	spanSize     = 1 << maxChunkLevel
	pagesPerSpan = spanSize / recordsPerPage
)

// spanCopy is a snapshot's records in one span.
type spanCopy struct {
	recordStore
	coder recordCoder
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
	copied.shard, copied.firstLeaf, copied.isBlinded = s.version.Header.Shard, span*spanSize, !s.version.isVersion1()
	copied.growStore(min(spanSize, s.size-copied.firstLeaf))
	for _, read := range s.copyResidentPages(copied, scope) {
		offset := read.pageIndex % pagesPerSpan
		read.records.pages, read.records.extensions = copied.pages[offset:][:1], copied.extensions[offset:][:1]
		abortOnError(read.storage, read.readPage())
	}
	s.state.snapshotMutex.Lock()
	defer s.state.snapshotMutex.Unlock()
	for saved := range s.savedRecords[span].listEntries() {
		saved.restoreRecord(&copied.recordStore, saved.index%spanSize)
	}
	return copied
}

// copyResidentPages copies the current records and page roots of a span, and returns the reads of its absent pages.
func (s *Snapshot) copyResidentPages(copied *spanCopy, scope copyScope) (reads []*pageRead) {
	live := s.state.accounts
	s.state.snapshotMutex.Lock()
	defer s.state.snapshotMutex.Unlock()
	live.pager.mutex.Lock()
	defer live.pager.mutex.Unlock()
	if copied.firstLeaf/spanSize < s.firstSpan {
		panic("ledger: read of a released part of a snapshot")
	}
	clear(copied.pageRoots[:])
	for offset := range uint32(countPages(copied.size)) {
		pageIndex := uint32(copied.firstLeaf/recordsPerPage) + offset
		recordMask := s.getSelectedMask(pageIndex)
		if recordMask == 0 {
			continue
		}
		if int(offset) < copied.size/recordsPerPage && s.savedSet.getPageMask(pageIndex) == 0 {
			copied.pageRoots[offset] = live.tree.ReadNode(merkle.PageLevel, uint64(pageIndex))
		} else {
			recordMask = math.MaxUint32
		}
		switch delta := live.pager.deltas[pageIndex]; {
		case live.pages[pageIndex] != nil:
			for ; recordMask != 0; recordMask &= recordMask - 1 {
				index := pageIndex*recordsPerPage + uint32(bits.TrailingZeros32(recordMask))
				*copied.getRecord(index % spanSize) = *live.getRecord(index)
				copied.setExtension(index%spanSize, live.getExtension(index))
			}
		case recordMask&^delta.getRecordMask() == 0:
			delta.restoreRecords(&copied.recordStore)
		case scope == copyAllPages || live.pager.table.largePages.containsIndex(pageIndex):
			reads = append(reads, live.prepareRead(pageIndex))
		default:
			*copied.pages[offset] = page{}
			delta.restoreRecords(&copied.recordStore)
		}
	}
	return reads
}

// getSelectedMask returns the records of the page at pageIndex that the snapshot encodes.
func (s *Snapshot) getSelectedMask(pageIndex uint32) uint32 {
	if s.selected == nil {
		return math.MaxUint32
	}
	return s.selected.getPageMask(pageIndex)
}

// computePageRoot returns the root of the page at offset, or zero if it is not full. The snapshot must not be of version 1.
func (c *spanCopy) computePageRoot(offset uint32) protocol.Hash {
	if c.pageRoots[offset].IsZero() && int(offset) < c.size/recordsPerPage {
		var leaves [recordsPerPage]protocol.Hash
		c.hashRange(leaves[:], int(offset)*recordsPerPage)
		c.pageRoots[offset] = merkle.ComputeTreeInPlace(leaves[:]).Root
	}
	return c.pageRoots[offset]
}

// encodeRecords appends the records in recordMask of the page that starts at firstIndex to output.
func (c *spanCopy) encodeRecords(firstIndex, recordMask uint32, output *codec.Codec) {
	c.coder.store = &c.recordStore
	c.coder.codeRecords(firstIndex, recordMask, output)
}
