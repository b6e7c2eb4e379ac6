package accounts

import (
	"cmp"
	"sync"

	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/paged"
	"github.com/nalora/nalora/internal/core/ledger/pagestore"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// pageHasher compares the unverified pages of a table with their roots. It reads nothing of the table, so it can work ahead while blocks
// execute. The table modifies a page only after takePages or dropPage.
type pageHasher struct {
	shard  protocol.ShardID
	layout protocol.StateLayout
	// mutex is shared by hashAhead for one group of pages at a time. The table holds it exclusively, and so gets the cores for the pages
	// that a block is waiting for.
	mutex sync.RWMutex
	pages []unverifiedPage // By index. Zero once the table has taken or dropped it.
	// Nodes are allocated in the order of the hashing, so that the first blocks do not touch the memory of all of them.
	allocatorMutex sync.Mutex
	nodeAllocator  paged.Allocator[merkle.Page]
}

type unverifiedPage struct {
	records    *recordstore.Page
	extensions *recordstore.ExtensionPage
	nodes      *merkle.Page // Nil until the page has matched roots.
	roots      commitment.Roots
}

// hashGroup hashes those of at most commitment.GroupPageCount pages that need it.
func (h *pageHasher) hashGroup(pageIndexes []uint32) error {
	group := make([]pagestore.Page, 0, commitment.GroupPageCount)
	h.allocatorMutex.Lock()
	for _, pageIndex := range pageIndexes {
		if page := &h.pages[pageIndex]; page.records != nil && page.nodes == nil {
			group = append(group, pagestore.Page{
				Index: pageIndex, Roots: page.roots, Records: page.records, Extensions: page.extensions,
				Nodes: h.nodeAllocator.Allocate(len(h.pages)),
			})
		}
	}
	h.allocatorMutex.Unlock()
	if len(group) == 0 {
		return nil
	}
	if err := pagestore.VerifyGroup(h.shard, h.layout, group); err != nil {
		return err
	}
	for position := range group {
		h.pages[group[position].Index].nodes = group[position].Nodes
	}
	return nil
}

// hashAhead spares takePages the hashing of the pages at pageIndexes, on at most coreCount cores. It leaves an error to takePages.
// Calls must not be concurrent with each other.
func (h *pageHasher) hashAhead(pageIndexes []uint32, coreCount int) {
	parallel.RunRanges(coreCount, len(pageIndexes), commitment.GroupPageCount, func(begin, end int) {
		h.mutex.RLock()
		defer h.mutex.RUnlock()
		_ = h.hashGroup(pageIndexes[begin:end])
	})
}

// takePages verifies the pages at pageIndexes, which must ascend strictly, on at most coreCount cores. It returns their nodes.
func (h *pageHasher) takePages(pageIndexes []uint32, coreCount int) ([]*merkle.Page, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var unhashed []uint32
	for _, pageIndex := range pageIndexes {
		if h.pages[pageIndex].nodes == nil {
			unhashed = append(unhashed, pageIndex)
		}
	}
	errs := make([]error, len(unhashed)/commitment.GroupPageCount+1)
	parallel.RunRanges(coreCount, len(unhashed), commitment.GroupPageCount, func(begin, end int) {
		errs[begin/commitment.GroupPageCount] = h.hashGroup(unhashed[begin:end])
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	nodes := make([]*merkle.Page, len(pageIndexes))
	for position, pageIndex := range pageIndexes {
		nodes[position], h.pages[pageIndex] = h.pages[pageIndex].nodes, unverifiedPage{}
	}
	return nodes, nil
}

// dropPage precedes the eviction of the page at pageIndex.
func (h *pageHasher) dropPage(pageIndex uint32) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pages[pageIndex] = unverifiedPage{}
}
