package accounts

import (
	"sync/atomic"

	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/pagestore"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// A busy shard needs most of its pages within seconds of a restart. Reading them in order takes a fifth of the time of reading them on
// demand, but hashing them all would delay the first block. So they are resident and indexed, but unverified: like an absent page, each
// must pass loadRecords before anything depends on it, and a search that misses the index consults the address order.

// verifiedPagesPerCore is the size of one step of a Preload of unverified pages. It takes about a millisecond.
const verifiedPagesPerCore = 64

// ReadAllPages makes the absent pages of a result of OpenTable resident and unverified, on at most coreCount cores. It does nothing
// unless they fit, and ignores an error, which the read of a needed page then reports.
func (t *Table) ReadAllPages(coreCount int) {
	if !t.NeedsPreload() {
		return
	}
	p, loaded := &t.pager, recordstore.Store{Size: t.Size, Pages: make([]*recordstore.Page, len(t.Pages))}
	loaded.Extensions = make([]*recordstore.ExtensionPage, len(t.Pages))
	for pageIndex, records := range t.Pages {
		if loaded.Pages[pageIndex] = records; records == nil {
			loaded.Pages[pageIndex] = p.recordAllocator.Allocate(len(t.Pages))
		}
	}
	var hasFailed atomic.Bool
	index := buildAccountIndex(&loaded, coreCount, func(begin, end int) {
		pages := make([]pagestore.Page, 0, pagestore.MaxBatchPages)
		for pageIndex := begin / pageLength; pageIndex < recordstore.CountPages(end); pageIndex++ {
			if t.Pages[pageIndex] == nil {
				pages = append(pages, pagestore.Page{Index: uint32(pageIndex), Records: loaded.Pages[pageIndex]})
			}
		}
		if t.newBatch(pages).ReadUnverified() != nil {
			hasFailed.Store(true)
		}
		for position := range pages {
			loaded.Extensions[pages[position].Index] = pages[position].Extensions
		}
	}, hasFailed.Load)
	if index == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unverified.GrowSet(len(t.Pages))
	for pageIndex := range uint32(len(t.Pages)) {
		if t.Pages[pageIndex] == nil {
			t.attachPage(pageIndex, loaded.Pages[pageIndex], loaded.Extensions[pageIndex])
			p.unverified.InsertIndex(pageIndex)
			p.unverifiedCount++
		}
	}
	t.index = index
}

// isUsable reports whether the page at pageIndex is resident and verified.
func (t *Table) isUsable(pageIndex uint32) bool {
	return t.Pages[pageIndex] != nil && !t.pager.unverified.ContainsIndex(pageIndex)
}

// isUnverified reports whether the record at index is in an unverified page.
func (t *Table) isUnverified(index uint32) bool {
	return t.pager.unverifiedCount > 0 && t.pager.unverified.ContainsIndex(index/pageLength)
}

// hasUnusablePages reports whether any page is absent or unverified.
func (p *pager) hasUnusablePages() bool { return p.absentCount > 0 || p.unverifiedCount > 0 }

// removeUnverified needs the mutex.
func (p *pager) removeUnverified(pageIndex uint32) {
	if p.unverified.ContainsIndex(pageIndex) {
		p.unverified.RemoveIndex(pageIndex)
		p.unverifiedCount--
	}
}

// verifyResidentPages hashes the unverified pages at pageIndexes, which must ascend strictly. It panics with ErrUnreadableState if one
// differs from its roots.
func (t *Table) verifyResidentPages(pageIndexes []uint32) {
	p, pages := &t.pager, make([]pagestore.Page, len(pageIndexes))
	for position, pageIndex := range pageIndexes {
		pages[position] = pagestore.Page{
			Index: pageIndex, Records: t.Pages[pageIndex], Extensions: t.Extensions[pageIndex],
			Nodes: p.nodeAllocator.Allocate(len(t.Pages)),
		}
	}
	errs := make([]error, len(pages)/commitment.GroupPageCount+1)
	parallel.RunRanges(p.readerCount, len(pages), commitment.GroupPageCount, func(begin, end int) {
		for position := begin; position < end; position++ {
			pages[position].Roots = t.tree.GetPageRoots(pages[position].Index)
		}
		errs[begin/commitment.GroupPageCount] = pagestore.VerifyGroup(t.Shard, t.tree.Layout, pages[begin:end])
	})
	for _, err := range errs {
		checkpointio.AbortOnError(p.stored.Storage, err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for position := range pages {
		t.tree.SwapNodes(pages[position].Index, pages[position].Nodes)
		p.removeUnverified(pages[position].Index)
	}
}

// HasUnverifiedPages reports whether VerifyAccounts can have any work.
func (t *Table) HasUnverifiedPages() bool { return t.pager.unverifiedCount > 0 }

// VerifyAccounts verifies the unverified pages that the accounts at addresses most likely are in.
func (t *Table) VerifyAccounts(addresses []*protocol.Address) {
	const addressesPerTask = 1024
	indexes := make([]uint32, len(addresses))
	parallel.RunRanges(t.pager.readerCount, len(addresses), addressesPerTask, func(begin, end int) {
		t.GuessIndexes(indexes[begin:end], addresses[begin:end])
	})
	var selected recordstore.IndexSet
	selected.GrowSet(len(t.Pages))
	for _, index := range indexes {
		if t.isUnverified(index) {
			selected.InsertIndex(index / pageLength)
		}
	}
	t.verifyResidentPages(selected.TakeIndexes(indexes[:0]))
}

// verifyNextPages verifies at most pageCount unverified pages.
func (t *Table) verifyNextPages(pageCount int) {
	var pageIndexes []uint32
	for next := &t.pager.nextVerifiedPage; int(*next) < len(t.Pages) && len(pageIndexes) < pageCount; *next++ {
		if t.pager.unverified.ContainsIndex(*next) {
			pageIndexes = append(pageIndexes, *next)
		}
	}
	t.verifyResidentPages(pageIndexes)
}
