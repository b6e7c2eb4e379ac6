package accounts

import (
	"cmp"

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
