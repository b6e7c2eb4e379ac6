package accounts

import (
	"cmp"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/addressorder"
	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/pagestore"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// OpenTable returns a table whose accounts stay in the checkpoint of stored until they are needed. roots holds those of its pages
// in layout, and createdPrefixes the address prefixes of the records that stored.Order lacks. The caller must verify ComputeTree.
func OpenTable(
	shard protocol.ShardID, layout protocol.StateLayout, stored *pagestore.Table, roots []commitment.Roots, createdPrefixes []uint64,
) (*Table, error) {
	size, pageCount := stored.Size, len(roots)
	t := &Table{
		Store: recordstore.Store{
			Shard: shard, Size: size, Pages: make([]*recordstore.Page, pageCount),
			Extensions: make([]*recordstore.ExtensionPage, pageCount),
		},
		index: newAccountIndex(new(recordstore.Store), 1), pager: pager{absentCount: pageCount},
		order: addressorder.NewOrder(addressorder.SortPrefixesFrom(stored.Order.EndIndex, createdPrefixes, 1), size),
	}
	t.tree = commitment.NewTree(commitment.Hasher{Store: &t.Store, Layout: layout}, roots, make([]*merkle.Page, pageCount))
	changes := t.TrackChanges()
	defer changes.Release()
	t.UseCheckpoint(stored, changes)
	pageIndexes := []uint32{0}
	if lastPage := size / pageLength; lastPage > 0 && lastPage < pageCount {
		pageIndexes = append(pageIndexes, uint32(lastPage))
	}
	pages := t.allocatePages(pageIndexes)
	if err := t.newBatch(pages).Read(); err != nil {
		return nil, err
	}
	t.installPages(pages)
	return t, nil
}

// VerifyPages reads and verifies all pages of a result of OpenTable, on at most coreCount cores.
func (t *Table) VerifyPages(coreCount int) error {
	errs := make([]error, len(t.Pages)/PagesPerSpan+1)
	parallel.RunRanges(coreCount, len(t.Pages), PagesPerSpan, func(begin, end int) {
		buffer := spanPool.Get().(*recordstore.Store)
		defer spanPool.Put(buffer)
		buffer.AllocatePages((end - begin) * pageLength)
		pages := make([]pagestore.Page, end-begin)
		for offset := range pages {
			pages[offset] = pagestore.Page{Index: uint32(begin + offset), Records: buffer.Pages[offset]}
		}
		errs[begin/PagesPerSpan] = t.newBatch(pages).Read()
	})
	return cmp.Or(errs...)
}

// Preload reads absent pages ahead of their use.
type Preload struct {
	table   *Table
	pages   []pagestore.Page
	batches []*pagestore.Batch
	isRead  bool
	// hasher is set instead of pages while the table has unverified ones. Read hashes unverified on coreCount cores.
	hasher     *pageHasher
	unverified []uint32
	coreCount  int
}

// NeedsPreload reports whether the table has unverified pages, or absent ones that BeginPreload has not yet returned, and memory for
// all pages.
func (t *Table) NeedsPreload() bool {
	p := &t.pager
	return (p.unverifiedCount > 0 || (p.absentCount > 0 && int(p.nextPreloadPage) < len(t.Pages))) && p.maxResidentCount > 0 &&
		!t.exceedsResidentLimit()
}

// BeginPreload returns the read of the next absent pages, in at most batchCount batches.
func (t *Table) BeginPreload(batchCount int) *Preload {
	if hasher := t.pager.hasher; hasher != nil {
		return &Preload{table: t, hasher: hasher, unverified: t.listUnverifiedPages(batchCount * hashedPagesPerCore), coreCount: batchCount}
	}
	var pageIndexes []uint32
	for next := &t.pager.nextPreloadPage; int(*next) < len(t.Pages) && len(pageIndexes) < batchCount*pagestore.MaxBatchPages; *next++ {
		if t.Pages[*next] == nil {
			pageIndexes = append(pageIndexes, *next)
		}
	}
	preload := &Preload{table: t, pages: t.allocatePages(pageIndexes)}
	for pages := range slices.Chunk(preload.pages, pagestore.MaxBatchPages) {
		preload.batches = append(preload.batches, t.newBatch(pages))
	}
	return preload
}

// Read is safe while the table is in use. It ignores an error, which the read of a needed page then reports.
func (p *Preload) Read() {
	if p.hasher != nil {
		p.hasher.hashAhead(p.unverified, p.coreCount)
		return
	}
	errs := make([]error, len(p.batches))
	parallel.RunIndexes(len(errs), len(errs), func(index int) { errs[index] = p.batches[index].Read() })
	p.isRead = cmp.Or(errs...) == nil
}

// Install follows Read between two blocks. It makes those pages resident that are still absent and unchanged.
func (p *Preload) Install() {
	if t := p.table; p.hasher != nil {
		t.verifyResidentPages(slices.DeleteFunc(p.unverified, func(pageIndex uint32) bool {
			return !t.pager.unverified.ContainsIndex(pageIndex)
		}))
	} else if p.isRead && !t.exceedsResidentLimit() {
		t.installUnchanged(p.pages)
	}
}
