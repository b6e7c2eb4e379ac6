package accounts

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/paged"
	"github.com/nalora/nalora/internal/core/ledger/pagestore"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
)

// pagesPerInstall bounds the temporary memory of InstallImported.
const pagesPerInstall = 1 << 14

// ImportedPages holds verified pages for a table that does not exist yet. The zero value is empty.
type ImportedPages struct {
	pages           []pagestore.Page
	recordAllocator paged.Allocator[recordstore.Page]
	nodeAllocator   paged.Allocator[merkle.Page]
}

// AllocateSpan gives the empty store span the memory for SpanSize of a table's tableSize records, and returns that for their nodes.
func (p *ImportedPages) AllocateSpan(span *recordstore.Store, tableSize int) (nodes []*merkle.Page) {
	span.Size, span.Extensions = SpanSize, make([]*recordstore.ExtensionPage, PagesPerSpan)
	for range PagesPerSpan {
		span.Pages = append(span.Pages, p.recordAllocator.Allocate(tableSize/pageLength))
		nodes = append(nodes, p.nodeAllocator.Allocate(tableSize/pageLength))
	}
	return nodes
}

// AddSpan takes the results of AllocateSpan once they are filled, and the roots of their pages.
func (p *ImportedPages) AddSpan(span *recordstore.Store, nodes []*merkle.Page, roots []commitment.Roots) {
	for offset, records := range span.Pages {
		p.pages = append(p.pages, pagestore.Page{
			Index: uint32(span.FirstLeaf/pageLength + offset), Roots: roots[offset],
			Records: records, Nodes: nodes[offset], Extensions: span.Extensions[offset],
		})
	}
}

// BorrowSpan gives the empty store span the memory for SpanSize records, until release is called.
func BorrowSpan(span *recordstore.Store) (release func()) {
	buffer := spanPool.Get().(*recordstore.Store)
	buffer.AllocatePages(SpanSize)
	span.Size, span.Pages, span.Extensions = SpanSize, buffer.Pages, make([]*recordstore.ExtensionPage, PagesPerSpan)
	return func() { spanPool.Put(buffer) }
}

// InstallImported empties imported. It makes those of its pages resident that are absent and unchanged, on at most coreCount cores.
func (t *Table) InstallImported(imported *ImportedPages, coreCount int) {
	t.index.reserveCapacity(t.Size)
	t.pager.readerCount = max(t.pager.readerCount, coreCount)
	for pages := range slices.Chunk(imported.pages, pagesPerInstall) {
		t.installUnchanged(pages)
	}
	*imported = ImportedPages{}
}

// installUnchanged overwrites pages.
func (t *Table) installUnchanged(pages []pagestore.Page) {
	t.installPages(slices.DeleteFunc(pages, func(page pagestore.Page) bool {
		return t.Pages[page.Index] != nil || t.tree.GetPageRoots(page.Index) != page.Roots
	}))
}
