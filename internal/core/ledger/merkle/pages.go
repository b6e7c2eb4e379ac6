package merkle

import (
	"github.com/nalora/nalora/internal/core/ledger/paged"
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

// NewPage returns the page over at most PageLeafCount leaves. The root is meaningful only for a full page.
func NewPage(leaves []protocol.Hash) (page *Page, root protocol.Hash) {
	page = new(Page)
	copy(page[PageLeafCount:], leaves)
	for count := PageLeafCount / 2; count > 0; count /= 2 {
		digest.SumPairs(page[count:2*count], page[2*count:])
	}
	return page, page[1]
}

// PagedTree is a tree that can be updated, and whose pages can be absent from memory. No method may read or update a node
// of an absent page. ComputeTree reads the last page unless that is full.
type PagedTree struct {
	size  int
	pages []*Page
	upper Tree // Its leaves are the roots of the full pages.
	// changedNodes is the buffer of Update.
	changedNodes []protocol.Hash
}

// NewPagedTree builds the tree over leaves.
func NewPagedTree(leaves []protocol.Hash) *PagedTree {
	builder := NewBuilder(len(leaves))
	for begin := 0; begin < len(leaves); begin += GroupLength {
		builder.AddLeaves(leaves[begin:min(len(leaves), begin+GroupLength)], begin)
	}
	return builder.Finish()
}

// GroupLength is the number of leaves whose pages are hashed together, so that their roots fill all lanes of digest.SumPairs.
const GroupLength = 16 * PageLeafCount

// Builder builds a PagedTree from groups of leaves, in any order and concurrently.
type Builder struct {
	size  int
	pages []*Page
	roots []protocol.Hash
}

// NewBuilder returns the builder of a tree of size leaves.
func NewBuilder(size int) *Builder {
	pageCount := (size + PageLeafCount - 1) / PageLeafCount
	return &Builder{size: size, pages: make([]*Page, pageCount), roots: make([]protocol.Hash, pageCount)}
}

// AddLeaves sets the leaves from firstIndex on, which is a multiple of GroupLength. Only the last group can have fewer than that.
func (b *Builder) AddLeaves(leaves []protocol.Hash, firstIndex int) {
	var nodes [GroupLength]protocol.Hash
	copy(nodes[:], leaves)
	pages := b.pages[firstIndex/PageLeafCount:][:(len(leaves)+PageLeafCount-1)/PageLeafCount]
	for index := range pages {
		page := new(Page) // The write comes first: a nil check and then a write of new memory are two page faults.
		copy(page[PageLeafCount:], nodes[index*PageLeafCount:])
		pages[index] = page
	}
	for count := PageLeafCount / 2; count > 0; count /= 2 {
		digest.SumPairs(nodes[:len(pages)*count], nodes[:])
		for index, page := range pages {
			copy(page[count:2*count], nodes[index*count:])
		}
	}
	copy(b.roots[firstIndex/PageLeafCount:], nodes[:len(pages)])
}

// AddRoots is AddLeaves for full pages that stay absent. It overwrites leaves.
func (b *Builder) AddRoots(leaves []protocol.Hash, firstIndex int) {
	for range PageLevel {
		digest.SumPairs(leaves[:len(leaves)/2], leaves)
		leaves = leaves[:len(leaves)/2]
	}
	copy(b.roots[firstIndex/PageLeafCount:], leaves)
}

// Finish returns the tree, once all leaves have been added.
func (b *Builder) Finish() *PagedTree {
	t := NewTreeOfRoots(b.size, b.roots)
	t.pages = b.pages
	return t
}

// NewTreeOfRoots returns a tree of size leaves whose pages are all absent. It takes ownership of pageRoots.
func NewTreeOfRoots(size int, pageRoots []protocol.Hash) *PagedTree {
	pageCount := (size + PageLeafCount - 1) / PageLeafCount
	return &PagedTree{size: size, pages: make([]*Page, pageCount), upper: *NewTree(pageRoots[:size/PageLeafCount])}
}

// SetPage supplies the page at pageIndex, or makes it absent if page is nil.
func (t *PagedTree) SetPage(pageIndex uint32, page *Page) { t.pages[pageIndex] = page }

// HasPage reports whether the page at pageIndex is present.
func (t *PagedTree) HasPage(pageIndex uint32) bool { return t.pages[pageIndex] != nil }

// Size returns the number of leaves.
func (t *PagedTree) Size() uint64 { return uint64(t.size) }

// ReadNode is a protocol.NodeReader. Level 0 holds the leaves.
func (t *PagedTree) ReadNode(level uint8, index uint64) protocol.Hash {
	nodes := t.getLevel(int(level))
	return *nodes.getNode(uint32(index))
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
