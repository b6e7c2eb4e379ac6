package merkle

import (
	"math"
	"math/bits"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/digest"
)

const (
	// partLength is the number of leaves that go through all lower levels together, while their memory is in the cache and the TLB.
	partLength = 256
	// minPartRootCount is about the number of nodes that a part has at its highest level. They fill the lanes of package digest.
	minPartRootCount = 16
)

// change names the nodes of one level that have new values.
type change struct {
	indexes []uint32 // Ascending.
	leaves  []protocol.Hash
	// replacedRoots has the capacity for one element per leaf.
	replacedRoots []PageRoot
}

// Update changes the number of leaves to size and replaces the leaves at indexes, on at most coreCount cores. The indexes must
// ascend strictly, be less than size, and include every added leaf. Update overwrites them.
//
// computeLeaves must set each leaves[position] to the leaf at indexes[position], and supply their absent pages. It is called
// concurrently for parts that share no page. Unless replacedRoots is nil, Update appends the previous roots of the full pages
// that it modifies. Those of the pages that were not full are meaningless.
func (t *PagedTree) Update(
	size int, indexes []uint32, coreCount int, computeLeaves func(leaves []protocol.Hash, indexes []uint32), replacedRoots *[]PageRoot,
) {
	t.resizeLevels(size)
	levelCount := bits.Len(uint(size))
	t.changedLeaves, t.replacedRoots = resizeSlice(t.changedLeaves, len(indexes)), resizeSlice(t.replacedRoots, len(indexes))
	topLevelCount := bits.Len(uint(len(indexes) / partLength * minPartRootCount))
	whole, splitLevel := change{indexes, t.changedLeaves, t.replacedRoots}, max(PageLevel+1, levelCount-topLevelCount)
	parts := whole.splitAtSubtrees(splitLevel)
	parallel.RunIndexes(coreCount, len(parts), func(index int) {
		part := &parts[index]
		computeLeaves(part.leaves, part.indexes)
		t.storeLeaves(part)
		part.replacedRoots = part.replacedRoots[:0]
		for level := 1; level < min(splitLevel+1, levelCount); level++ {
			if part.indexes = t.listParents(level, part.indexes); level == PageLevel && replacedRoots != nil {
				t.saveRoots(part)
			}
			t.hashNodes(level, part.indexes)
		}
	})
	top := indexes[:0]
	for _, part := range parts {
		if top = append(top, part.indexes...); replacedRoots != nil {
			*replacedRoots = append(*replacedRoots, part.replacedRoots...)
		}
	}
	for level := splitLevel + 1; level < levelCount; level++ {
		top = t.listParents(level, top)
		t.hashNodes(level, top)
	}
}

// saveRoots takes a change of PageLevel.
func (t *PagedTree) saveRoots(c *change) {
	roots := &t.upper.levels[0]
	c.replacedRoots = c.replacedRoots[:len(c.indexes)]
	for position, index := range c.indexes {
		c.replacedRoots[position].Root, c.replacedRoots[position].Index = *roots.GetElement(index), index
	}
}

// splitAtSubtrees divides a change of leaves into parts of about partLength that share no node up to level.
func (c change) splitAtSubtrees(level int) (parts []change) {
	for len(c.indexes) > 0 {
		end := min(partLength, len(c.indexes))
		for end < len(c.indexes) && c.indexes[end]>>level == c.indexes[end-1]>>level {
			end++
		}
		parts = append(parts, change{c.indexes[:end], c.leaves[:end], c.replacedRoots[:end]})
		c = change{c.indexes[end:], c.leaves[end:], c.replacedRoots[end:]}
	}
	return parts
}

func (t *PagedTree) storeLeaves(c *change) {
	const distance = 16
	stored := t.getLevel(0)
	for position, index := range c.indexes {
		prefetch.Value(stored.getNode(c.indexes[min(position+distance, len(c.indexes)-1)]))
		*stored.getNode(index) = c.leaves[position]
	}
}

// listParents overwrites children, which ascend, with the indexes of their parents in level.
func (t *PagedTree) listParents(level int, children []uint32) []uint32 {
	if last := len(children) - 1; last >= 0 && int(children[last]/2) >= t.size>>level {
		children = children[:last] // The last node of a level of odd length has no parent.
	}
	count, previous := 0, uint32(math.MaxUint32)
	for _, child := range children {
		children[count] = child / 2
		// This adds 1 unless the previous child is a sibling. A branch would be mispredicted about every third time.
		count, previous = count+int(-uint64(child/2^previous)>>63), child/2
	}
	return children[:count]
}

// hashNodes computes the nodes of level at indexes from their children, each pair of which is one cache line.
func (t *PagedTree) hashNodes(level int, indexes []uint32) {
	var jobs [digest.BatchSize]digest.Job
	children, parents := t.getLevel(level-1), t.getLevel(level)
	for batch := range slices.Chunk(indexes, len(jobs)) {
		if level < PageLevel { // A node and its children are in one page.
			for position, index := range batch {
				page, offset := t.getResidentPage(index>>(parents.shift%32)), (parents.count+index&(parents.count-1))%PageLeafCount
				jobs[position] = digest.NewPairJob((*[2]protocol.Hash)(page[2*offset:]), &page[offset])
			}
		} else {
			for position, index := range batch {
				jobs[position] = digest.NewPairJob(children.getPair(index), parents.upper.GetElement(index))
			}
		}
		digest.RunPairJobs(jobs[:len(batch)])
	}
}

func (t *PagedTree) getResidentPage(pageIndex uint32) *Page {
	page := t.pages[pageIndex]
	if page == nil { // An implicit check would load the page's first cache line.
		panic("merkle: access to an absent page")
	}
	return page
}

func (t *PagedTree) resizeLevels(size int) {
	t.size = size
	for len(t.pages)*PageLeafCount < size {
		t.pages = append(t.pages, t.allocator.Allocate(len(t.pages)))
	}
	t.upper.levels = resizeSlice(t.upper.levels, max(1, bits.Len(uint(size/PageLeafCount))))
	for level := range t.upper.levels {
		t.upper.levels[level].Resize(size / PageLeafCount >> level)
	}
}

func resizeSlice[Element any](elements []Element, length int) []Element {
	return slices.Grow(elements, max(0, length-len(elements)))[:length]
}
