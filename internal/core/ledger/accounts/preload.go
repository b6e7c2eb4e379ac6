package accounts

import (
	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/paged"
	"github.com/nalora/nalora/internal/core/ledger/pagestore"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// preloadBatchPages takes a core for about 5 ms.
const preloadBatchPages = pagestore.MaxBatchPages / 2

// Preload reads the absent pages of a table ahead of their use, while blocks execute. The table installs the finished ones whenever it
// lacks an account, and withdraws those that it reads itself.
type Preload struct {
	table  *Table
	layout protocol.StateLayout
	roots  []commitment.Roots // By page.

	// The pager's mutex guards the remaining fields.
	unreadPages recordstore.IndexSet
	nextPage    int
	finished    []pagestore.Page
}

// NeedsPreload reports whether the table has absent pages that no Preload has tried to read, and memory for all of them.
func (t *Table) NeedsPreload() bool {
	p := &t.pager
	return p.absentCount > 0 && !p.isPreloaded && p.maxResidentCount > 0 && !t.exceedsResidentLimit()
}

// BeginPreload returns the read of all absent pages. It returns the same one until Install has found that complete.
func (t *Table) BeginPreload() *Preload {
	if t.pager.preload == nil {
		p := &Preload{table: t, layout: t.tree.Layout, roots: paged.MakeSlice[commitment.Roots](len(t.Pages))}
		p.unreadPages.GrowSet(len(t.Pages))
		for pageIndex := range uint32(len(t.Pages)) {
			if t.Pages[pageIndex] == nil {
				p.roots[pageIndex] = t.tree.GetPageRoots(pageIndex)
				p.unreadPages.InsertIndex(pageIndex)
			}
		}
		t.pager.preload = p
	}
	return t.pager.preload
}

// Read reads one batch of pages on each of coreCount cores, and continues until shouldStop holds or no page is left. It is safe while
// the table is in use. It ignores an error, which the read of a needed page then reports.
func (p *Preload) Read(coreCount int, shouldStop func() bool) {
	parallel.RunIndexes(coreCount, max(1, coreCount), func(int) {
		for batch := p.takeBatch(); batch != nil; batch = p.takeBatch() {
			if batch.Read() == nil {
				p.table.pager.mutex.Lock()
				p.finished = append(p.finished, batch.Pages...)
				p.table.pager.mutex.Unlock()
			}
			if shouldStop() {
				return
			}
		}
	})
}

// takeBatch returns the read of the next unread pages, or nil.
func (p *Preload) takeBatch() *pagestore.Batch {
	pager := &p.table.pager
	pager.mutex.Lock()
	defer pager.mutex.Unlock()
	pages := make([]pagestore.Page, 0, preloadBatchPages)
	for ; p.nextPage < len(p.roots) && len(pages) < preloadBatchPages; p.nextPage++ {
		if pageIndex := uint32(p.nextPage); p.unreadPages.ContainsIndex(pageIndex) {
			pages = append(pages, pagestore.Page{
				Index: pageIndex, Roots: p.roots[pageIndex], Delta: pager.deltas[pageIndex],
				Records: pager.recordAllocator.Allocate(len(p.roots)), Nodes: pager.nodeAllocator.Allocate(len(p.roots)),
			})
		}
	}
	if len(pages) == 0 {
		return nil
	}
	return pager.stored.NewBatch(p.table.Shard, p.layout, pages)
}

// withdrawPages spares p, which may be nil, the pages at pageIndexes.
func (p *Preload) withdrawPages(pageIndexes []uint32) {
	if p != nil {
		p.table.pager.mutex.Lock()
		defer p.table.pager.mutex.Unlock()
		for _, pageIndex := range pageIndexes {
			p.unreadPages.DeleteIndex(pageIndex)
		}
	}
}

// installFinished makes the pages resident that p, which may be nil, has read, if they are still absent and unchanged. It reports
// whether p has no page left to begin.
func (p *Preload) installFinished() (isComplete bool) {
	if p == nil {
		return false
	}
	t := p.table
	t.pager.mutex.Lock()
	pages := p.finished
	if p.finished = nil; t.exceedsResidentLimit() {
		pages, p.nextPage = nil, len(p.roots)
	}
	isComplete = p.nextPage == len(p.roots)
	if t.pager.mutex.Unlock(); len(pages) > 0 {
		t.installUnchanged(pages)
	}
	return isComplete
}

// Install follows each Read, between two blocks.
func (p *Preload) Install() {
	if pager := &p.table.pager; p.installFinished() && pager.preload == p {
		pager.preload, pager.isPreloaded = nil, !p.table.exceedsResidentLimit()
	}
}
