package accounts

import (
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/pagestore"
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

const (
	// SpanSize is the number of consecutive records that a View copies from its Table at once.
	SpanSize = 1 << checkpointio.MaxChunkLevel
	// PagesPerSpan is the number of their pages.
	PagesPerSpan = SpanSize / pageLength
	// pagedExtentCount bounds the extents of a page while the table exceeds its resident limit. Otherwise pages are read only after
	// a restart, and repeating fewer records matters more.
	pagedExtentCount = 3
)

// View is the committed records of a Table, which stay readable while further blocks execute. It holds the roots of its pages and
// the records that those blocks have modified, and reads the others from the Table, so it must be released. It is safe for concurrent use.
type View struct {
	Layout protocol.StateLayout
	Size   int
	// Pages lists the pages that the view of an increment has roots for, in ascending order. It is nil in a view of all records.
	Pages []uint32
	// Roots has an element for each of Pages, or for each page. An increment's lacks the roots of links that have not changed.
	Roots []commitment.Roots

	table        *Table
	selected     recordstore.IndexSet // The records of an increment.
	partialPages recordstore.IndexSet // See CanBePartial.
	savedCount   atomic.Int64

	// The table's mutex guards the remaining fields.
	savedSet     recordstore.IndexSet   // The records that are in savedRecords.
	savedRecords []recordstore.UndoList // By span.
	firstSpan    int                    // The oldest span that can still be read.
}

// getCommittedTree returns the newest tree that has the committed layout, and the speculative blocks that have updated it.
func (t *Table) getCommittedTree() (*commitment.Tree, []*undoLog) {
	for position, undo := range t.speculative {
		if undo.previousTree != nil {
			return undo.previousTree, t.speculative[:position]
		}
	}
	return t.tree, t.speculative
}

// NewView returns the view of all committed records.
func (t *Table) NewView() *View {
	v := &View{table: t, Size: t.countCommitted()}
	v.Roots = make([]commitment.Roots, recordstore.CountPages(v.Size))
	v.register(func(uint32) bool { return false })
	return v
}

// NewIncrementView returns the view of the records that advance the checkpoint of stored from the start of changes to the newest
// committed block. After a change of the layout it has the roots of all pages.
func (t *Table) NewIncrementView(stored *pagestore.Table, changes *ChangeSet) *View {
	v, maxExtentCount := &View{table: t, Size: t.countCommitted(), Pages: []uint32{}}, pagestore.MaxExtentCount
	if t.exceedsResidentLimit() {
		maxExtentCount = pagedExtentCount
	}
	tree, _ := t.getCommittedTree()
	isMigrated := tree.Layout != changes.initialLayout
	for pageIndex := range uint32(recordstore.CountPages(v.Size)) {
		if isMigrated || changes.modified.GetPageMask(pageIndex) != 0 {
			v.Pages = append(v.Pages, pageIndex)
		}
	}
	v.selected.GrowSet(v.Size)
	v.partialPages.GrowSet(recordstore.CountPages(v.Size))
	hasSameLinks := func(pageIndex uint32) bool {
		return !isMigrated && int(pageIndex) < changes.initialSize/pageLength && !changes.linkedPages.ContainsIndex(pageIndex)
	}
	for position, pageIndex := range v.Pages {
		stored.PrefetchPage(v.Pages[min(position+prefetch.BatchSize, len(v.Pages)-1)])
		if recordMask := changes.modified.GetPageMask(pageIndex) & v.getCommittedMask(pageIndex); recordMask != 0 {
			selectedMask, isWhole := stored.SelectRecords(pageIndex, recordMask, maxExtentCount)
			// In another layout, changes lacks the links of the blocks that were speculative at its start.
			v.selected.InsertPageMask(pageIndex, selectedMask)
			if !isWhole && tree.Layout == protocol.LayoutSplit && hasSameLinks(pageIndex) {
				v.partialPages.InsertIndex(pageIndex)
			}
		}
	}
	v.Roots = make([]commitment.Roots, len(v.Pages))
	v.register(hasSameLinks)
	return v
}

// register fills Roots, except the link roots of the pages for which hasSameLinks holds, and makes the table save records for v.
func (v *View) register(hasSameLinks func(pageIndex uint32) bool) {
	t := v.table
	tree, undoLogs := t.getCommittedTree()
	for position := range v.Roots {
		tree.PrefetchAccountRoot(v.GetPageIndex(min(position+prefetch.BatchSize, len(v.Roots)-1)))
		if pageIndex := v.GetPageIndex(position); hasSameLinks(pageIndex) {
			v.Roots[position].Accounts = tree.GetAccountRoot(pageIndex)
		} else if int(pageIndex) < v.Size/pageLength {
			v.Roots[position] = tree.GetPageRoots(pageIndex)
		}
	}
	for _, undo := range slices.Backward(undoLogs) {
		for _, replaced := range slices.Backward(undo.roots.Accounts) {
			if roots := v.findRoots(replaced.Index); roots != nil {
				roots.Accounts = replaced.Root
			}
		}
		for _, replaced := range slices.Backward(undo.roots.Links) {
			if roots := v.findRoots(replaced.Index); roots != nil && !hasSameLinks(replaced.Index) {
				roots.Links = replaced.Root
			}
		}
	}
	v.Layout, v.savedRecords = tree.Layout, make([]recordstore.UndoList, v.Size/SpanSize+1)
	v.savedSet.GrowSet(v.Size)
	for _, undo := range t.speculative {
		v.saveRecords(undo, 0)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.views = append(t.views, v)
}

// GetPageIndex returns the page of the element of Roots at position.
func (v *View) GetPageIndex(position int) uint32 {
	if v.Pages == nil {
		return uint32(position)
	}
	return v.Pages[position]
}

// findRoots returns nil unless the page at pageIndex is full, and v has roots for it.
func (v *View) findRoots(pageIndex uint32) *commitment.Roots {
	position, isFound := int(pageIndex), int(pageIndex) < v.Size/pageLength
	if isFound && v.Pages != nil {
		position, isFound = slices.BinarySearch(v.Pages, pageIndex)
	}
	if !isFound {
		return nil
	}
	return &v.Roots[position]
}

func (v *View) getCommittedMask(pageIndex uint32) uint32 {
	return math.MaxUint32 >> max(0, int(pageIndex+1)*pageLength-v.Size)
}

// GetRecordMask returns the records that v has of the page at pageIndex.
func (v *View) GetRecordMask(pageIndex uint32) uint32 {
	if v.Pages == nil {
		return v.getCommittedMask(pageIndex)
	}
	return v.selected.GetPageMask(pageIndex)
}

// CanBePartial reports whether an increment may omit the key hashes and link hashes of the page at pageIndex.
func (v *View) CanBePartial(pageIndex uint32) bool { return v.partialPages.ContainsIndex(pageIndex) }

// saveRecords keeps the earlier values of the records that a block is the first to modify, from firstPosition in undo on.
func (v *View) saveRecords(undo *undoLog, firstPosition int) {
	for entry := range undo.ListEntriesFrom(firstPosition) {
		span := int(entry.Index / SpanSize)
		isHeld := int(entry.Index) < v.Size && span >= v.firstSpan && (v.Pages == nil || v.selected.ContainsIndex(entry.Index))
		if isHeld && v.savedSet.InsertIndex(entry.Index) {
			*v.savedRecords[span].AppendEntry() = *entry
			v.savedCount.Add(int64(1 + entry.Extension.GetWeight()))
		}
	}
}

// saveForViews gives every view the entries that the executing block has saved since the previous call. It needs the mutex.
func (t *Table) saveForViews() {
	undo := t.block.undo
	for _, view := range t.views {
		view.saveRecords(undo, undo.savedLength)
	}
	undo.savedLength = undo.Length
}

// CountSavedRecords returns the number of records that stay in memory for the view.
func (v *View) CountSavedRecords() int { return int(v.savedCount.Load()) }

// ReleaseSpans frees what only the spans below endSpan need. They must not be copied afterwards.
func (v *View) ReleaseSpans(endSpan int) {
	v.table.mutex.Lock()
	defer v.table.mutex.Unlock()
	v.releaseSpans(endSpan)
}

func (v *View) releaseSpans(endSpan int) {
	for ; v.firstSpan < min(endSpan, len(v.savedRecords)); v.firstSpan++ {
		for entry := range v.savedRecords[v.firstSpan].ListEntries() {
			v.savedCount.Add(int64(-1 - entry.Extension.GetWeight()))
		}
		v.savedRecords[v.firstSpan].ReleasePages()
	}
}

// Release ends the work that each block does for the view. No span may be copied afterwards.
func (v *View) Release() {
	v.table.mutex.Lock()
	defer v.table.mutex.Unlock()
	v.releaseSpans(math.MaxInt)
	v.table.views = slices.DeleteFunc(v.table.views, func(other *View) bool { return other == v })
}

// CopyScope says which records View.VisitSpan copies.
type CopyScope bool

// The values of CopyScope.
const (
	CopyRecords CopyScope = true
	// CopyExtensions sets only the extensions, and may omit those that pagestore.Entry.HasLargeRecord does not count.
	CopyExtensions CopyScope = false
)

var spanPool = sync.Pool{New: func() any { return new(recordstore.Store) }}

// VisitSpan calls visit with a temporary copy of the view's records in span. It holds no lock while it reads absent pages.
func (v *View) VisitSpan(span int, scope CopyScope, visit func(records *recordstore.Store)) {
	copied := spanPool.Get().(*recordstore.Store)
	defer spanPool.Put(copied)
	copied.Shard, copied.FirstLeaf = v.table.Shard, span*SpanSize
	copied.GrowStore(min(SpanSize, v.Size-copied.FirstLeaf))
	clear(copied.Extensions)
	batch, saved := v.copyResidentPages(copied, scope)
	if batch != nil {
		batch.MustRead()
		for position := range batch.Pages {
			copied.Extensions[batch.Pages[position].Index%PagesPerSpan] = batch.Pages[position].Extensions
		}
		for position := range saved {
			saved[position].RestoreRecord(copied, saved[position].Index%SpanSize)
		}
	}
	visit(copied)
}

// copyResidentPages returns the read of the absent pages, or nil, and the saved records that must be restored after that read.
func (v *View) copyResidentPages(copied *recordstore.Store, scope CopyScope) (batch *pagestore.Batch, saved []recordstore.UndoEntry) {
	live, span := v.table, copied.FirstLeaf/SpanSize
	live.mutex.Lock()
	defer live.mutex.Unlock()
	live.pager.mutex.Lock()
	defer live.pager.mutex.Unlock()
	if span < v.firstSpan {
		panic("ledger: read of a released part of a snapshot")
	}
	var absentPages []pagestore.Page
	v.prefetchSelected(span)
	for offset := range uint32(recordstore.CountPages(copied.Size)) {
		pageIndex := uint32(span*PagesPerSpan) + offset
		switch recordMask, records := v.GetRecordMask(pageIndex), live.Pages[pageIndex]; {
		case recordMask == 0:
		case live.isUsable(pageIndex):
			for ; scope == CopyRecords && recordMask != 0; recordMask &= recordMask - 1 {
				copied.Pages[offset][bits.TrailingZeros32(recordMask)] = records[bits.TrailingZeros32(recordMask)]
			}
			if extensions := live.Extensions[pageIndex]; extensions != nil {
				copied.Extensions[offset] = new(*extensions)
			}
		case recordMask&^live.pager.deltas[pageIndex].GetRecordMask() == 0,
			scope == CopyExtensions && !live.pager.stored.HasLargeRecord(pageIndex):
			live.pager.deltas[pageIndex].RestoreRecords(copied, offset*pageLength)
		default:
			absentPages = append(absentPages, pagestore.Page{Index: pageIndex, Records: copied.Pages[offset]})
		}
	}
	for entry := range v.savedRecords[span].ListEntries() {
		if entry.RestoreRecord(copied, entry.Index%SpanSize); live.Pages[entry.Index/pageLength] == nil {
			saved = append(saved, *entry)
		}
	}
	if len(absentPages) == 0 {
		return nil, nil
	}
	return live.newBatch(absentPages), saved
}

// prefetchSelected lets the cache misses of an increment's resident records in span overlap.
func (v *View) prefetchSelected(span int) {
	for pageIndex := span * PagesPerSpan; v.Pages != nil &&
		pageIndex < min((span+1)*PagesPerSpan, recordstore.CountPages(v.Size)); pageIndex++ {
		for mask := v.selected.GetPageMask(uint32(pageIndex)); mask != 0 && v.table.Pages[pageIndex] != nil; mask &= mask - 1 {
			prefetch.Value(v.table.GetRecord(uint32(pageIndex*pageLength + bits.TrailingZeros32(mask))))
		}
	}
}
