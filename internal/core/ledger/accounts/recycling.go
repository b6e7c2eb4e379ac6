package accounts

import (
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
)

// pageMemory is what a resident page occupies. nodes can be nil.
type pageMemory struct {
	records *recordstore.Page
	nodes   *merkle.Page
}

// recycler hands the memory of evicted pages to later reads, which would otherwise keep the garbage collector busy. It keeps their order,
// so that the pages of one slab are still evicted together.
type recycler struct {
	pages []pageMemory // Oldest first.
	// reusableCount of pages were evicted before the current block or round. A caller can still hold a record of the others.
	reusableCount int
	// pausedCount is the number of further evictions whose memory goes to the garbage collector.
	pausedCount int
}

// addPage takes an evicted page. More than maxCount show that the table is shrinking. Slabs are freed only whole, so all of its
// residentCount pages must then be replaced.
func (r *recycler) addPage(evicted pageMemory, maxCount, residentCount int) {
	switch {
	case r.pausedCount > 0:
		r.pausedCount--
	case len(r.pages) >= maxCount:
		*r = recycler{pausedCount: residentCount}
	default:
		r.pages = append(r.pages, evicted)
	}
}

// takePage returns zero if no page is reusable.
func (r *recycler) takePage() (reused pageMemory) {
	if r.reusableCount > 0 {
		reused, r.pages[0] = r.pages[0], pageMemory{}
		r.pages, r.reusableCount = r.pages[1:], r.reusableCount-1
	}
	return reused
}

// evictBeforeRound is evictPages at a time when no caller holds a record.
func (t *Table) evictBeforeRound() {
	t.evictPages()
	t.pager.recycler.reusableCount = len(t.pager.recycler.pages)
}
