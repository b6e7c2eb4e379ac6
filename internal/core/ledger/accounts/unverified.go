package accounts

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/pagestore"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// A busy shard needs most of its pages within seconds of a restart. Reading them in order takes a fifth of the time of reading them on
// demand, but hashing them all would delay the first block. So they are resident and indexed, but unverified: like an absent page, each
// must pass loadRecords before anything depends on it, and a search that misses the index consults the address order.

// hashedPagesPerCore is the size of a Preload of unverified pages. It takes about as long as a step of a node that is catching up.
const hashedPagesPerCore = 8192

// ReadAllPages makes the absent pages of a result of OpenTable resident and unverified, on at most coreCount cores. It does nothing
// unless they fit, and ignores an error, which the read of a needed page then reports.
func (t *Table) ReadAllPages(coreCount int) {
	if !t.NeedsPreload() || t.HasUnverifiedPages() || t.migration.tree != nil {
		return
	}
	p, loaded := &t.pager, recordstore.Store{Size: t.Size, Pages: slices.Clone(t.Pages)}
	loaded.Extensions = make([]*recordstore.ExtensionPage, len(t.Pages))
	// The tasks allocate, because the growth of the heap starts many collections, for which one goroutine would wait.
	var allocatorMutex sync.Mutex
	var hasFailed atomic.Bool
	index := buildAccountIndex(&loaded, coreCount, func(begin, end int) {
		pages := make([]pagestore.Page, 0, pagestore.MaxBatchPages)
		allocatorMutex.Lock()
		for pageIndex := begin / pageLength; pageIndex < recordstore.CountPages(end); pageIndex++ {
			if t.Pages[pageIndex] == nil {
				loaded.Pages[pageIndex] = p.recordAllocator.Allocate(len(t.Pages))
				pages = append(pages, pagestore.Page{Index: uint32(pageIndex), Records: loaded.Pages[pageIndex]})
			}
		}
		allocatorMutex.Unlock()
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
	p.hasher = &pageHasher{shard: t.Shard, layout: t.tree.Layout, pages: make([]unverifiedPage, len(t.Pages))}
	for pageIndex := range uint32(len(t.Pages)) {
		if t.Pages[pageIndex] == nil {
			t.attachPage(pageIndex, loaded.Pages[pageIndex], loaded.Extensions[pageIndex])
			p.hasher.pages[pageIndex] = unverifiedPage{
				records: t.Pages[pageIndex], extensions: t.Extensions[pageIndex], roots: t.tree.GetPageRoots(pageIndex),
			}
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
	p.unverified.RemoveIndex(pageIndex)
	if p.unverifiedCount--; p.unverifiedCount == 0 {
		p.hasher = nil
	}
}

// verifyResidentPages verifies the unverified pages at pageIndexes, which must ascend strictly. It panics with ErrUnreadableState if one
// differs from its roots.
func (t *Table) verifyResidentPages(pageIndexes []uint32) {
	p := &t.pager
	if len(pageIndexes) == 0 {
		return
	}
	nodes, err := p.hasher.takePages(pageIndexes, p.readerCount)
	checkpointio.AbortOnError(p.stored.Storage, err)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for position, pageIndex := range pageIndexes {
		t.tree.SwapNodes(pageIndex, nodes[position])
		p.removeUnverified(pageIndex)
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

// listUnverifiedPages returns the first unverified pages, at most maxCount.
func (t *Table) listUnverifiedPages(maxCount int) (pageIndexes []uint32) {
	for pageIndex := range t.pager.unverified.ListIndexes() {
		if len(pageIndexes) == maxCount {
			break
		}
		pageIndexes = append(pageIndexes, pageIndex)
	}
	return pageIndexes
}
