package merkle

import (
	"github.com/nalora/nalora/internal/core/ledger/paged"
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/digest"
)

const (
	// PageLevel is the level of the root of a Page.
	PageLevel = 5
	// PageLeafCount is the number of leaves in a full Page.
	PageLeafCount = 1 << PageLevel
)

// Page holds the nodes below one node of PageLevel. The children of element n are the elements 2n and 2n+1.
type Page [2 * PageLeafCount]protocol.Hash

// HashPages replaces the first leaves by the root of each PageLeafCount of them, and returns those roots. It stores the nodes
// below a root in the element of pages with the same index, if that exists and is not nil.
func HashPages(leaves []protocol.Hash, pages []*Page) (roots []protocol.Hash) {
	for count := PageLeafCount; count > 1; count /= 2 {
		for index, page := range pages {
			if page != nil {
				copy(page[count:2*count], leaves[index*count:])
			}
		}
		digest.SumPairs(leaves[:len(leaves)/2], leaves)
		leaves = leaves[:len(leaves)/2]
	}
	return leaves
}

// PagedTree is a tree that can be updated, and whose pages can be absent from memory. No method may read or update a node
// of an absent page. ComputeTree reads the last page unless that is full.
type PagedTree struct {
	size      int
	pages     []*Page
	allocator paged.Allocator[Page]
	upper     Tree // Its leaves are the roots of the full pages.
	// changedLeaves and replacedRoots are the buffers of Update.
	changedLeaves []protocol.Hash
	replacedRoots []PageRoot
}

// PageRoot is the root of the page at Index.
type PageRoot struct {
	Root  protocol.Hash
	Index uint32
}

// NewPagedTree builds the tree over leaves.
func NewPagedTree(leaves []protocol.Hash) *PagedTree {
	pages := AllocatePages((len(leaves) + PageLeafCount - 1) / PageLeafCount)
	padded := make([]protocol.Hash, len(pages)*PageLeafCount)
	copy(padded, leaves)
	return NewTreeOfPages(len(leaves), append([]protocol.Hash(nil), HashPages(padded, pages)...), pages)
}

// AllocatePages returns count zero pages.
func AllocatePages(count int) []*Page {
	var allocator paged.Allocator[Page]
	pages := make([]*Page, count)
	for index := range pages {
		pages[index] = allocator.Allocate(count)
	}
	return pages
}

// NewTreeOfPages returns a tree of size leaves. It takes ownership of roots and pages, which have an element for each page.
func NewTreeOfPages(size int, roots []protocol.Hash, pages []*Page) *PagedTree {
	return &PagedTree{size: size, pages: pages, upper: *NewTree(roots[:size/PageLeafCount])}
}

// SetPage supplies the page at pageIndex, or makes it absent if page is nil.
func (t *PagedTree) SetPage(pageIndex uint32, page *Page) { t.pages[pageIndex] = page }

// GetPage returns the page at pageIndex, or nil if it is absent.
func (t *PagedTree) GetPage(pageIndex uint32) *Page { return t.pages[pageIndex] }

// Size returns the number of leaves.
func (t *PagedTree) Size() uint64 { return uint64(t.size) }

// ReadNode is a protocol.NodeReader. Level 0 holds the leaves.
func (t *PagedTree) ReadNode(level uint8, index uint64) protocol.Hash {
	nodes := t.getLevel(int(level))
	return *nodes.getNode(uint32(index))
}

// PrefetchNode prefetches the result of ReadNode.
func (t *PagedTree) PrefetchNode(level uint8, index uint32) {
	nodes := t.getLevel(int(level))
	prefetch.Value(nodes.getNode(index))
}

// ComputeTree returns the commitment to the leaves.
func (t *PagedTree) ComputeTree() protocol.Tree { return computeTree(t.Size(), t.ReadNode) }

// levelNodes addresses the nodes of one level.
type levelNodes struct {
	upper *paged.Array[protocol.Hash] // Nil below PageLevel.
	pages []*Page
	// A page holds count nodes of the level, which is 1<<shift.
	shift, count uint32
}

func (t *PagedTree) getLevel(level int) levelNodes {
	if level >= PageLevel {
		return levelNodes{upper: &t.upper.levels[level-PageLevel]}
	}
	return levelNodes{pages: t.pages, shift: uint32(PageLevel - level), count: PageLeafCount >> level}
}

// getPageNodes returns the nodes of a page from the one at index on.
func (l *levelNodes) getPageNodes(index uint32) []protocol.Hash {
	page := l.pages[index>>(l.shift%32)]
	if page == nil { // An implicit check would load the page's first cache line.
		return nil
	}
	return page[l.count+index&(l.count-1):]
}

func (l *levelNodes) getNode(index uint32) *protocol.Hash {
	if l.upper != nil {
		return l.upper.GetElement(index)
	}
	return &l.getPageNodes(index)[0]
}

func (l *levelNodes) getPair(pairIndex uint32) *[2]protocol.Hash {
	if l.upper != nil {
		return l.upper.GetPair(pairIndex)
	}
	return (*[2]protocol.Hash)(l.getPageNodes(2 * pairIndex))
}
