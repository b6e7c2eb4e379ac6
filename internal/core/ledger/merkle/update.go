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
	// batchSize is the number of digests per call to package digest. One batch fits the level 1 cache.
	batchSize = 64
	// partLength is the number of leaves that go through all lower levels together, while their memory is in the cache and the TLB.
	partLength = 256
	// minPartRootCount is about the number of nodes that a part has at its highest level. They fill the lanes of package digest.
	minPartRootCount = 16
)

// change is new values for some nodes of one level.
type change struct {
	indexes []uint32 // Ascending.
	nodes   []protocol.Hash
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
	t.changedNodes, t.replacedRoots = resizeSlice(t.changedNodes, len(indexes)), resizeSlice(t.replacedRoots, len(indexes))
	topLevelCount := bits.Len(uint(len(indexes) / partLength * minPartRootCount))
	whole, splitLevel := change{indexes, t.changedNodes, t.replacedRoots}, max(PageLevel+1, levelCount-topLevelCount)
	parts := whole.splitAtSubtrees(splitLevel)
	parallel.RunIndexes(coreCount, len(parts), func(index int) {
		part := &parts[index]
		computeLeaves(part.nodes, part.indexes)
		part.replacedRoots = part.replacedRoots[:0]
		for level := range min(splitLevel, levelCount) {
			if level == PageLevel && replacedRoots != nil {
				t.saveRoots(part)
			}
			t.applyChange(level, part)
		}
	})
	top := change{indexes: whole.indexes[:0], nodes: whole.nodes[:0]}
	for _, part := range parts {
		top.indexes, top.nodes = append(top.indexes, part.indexes...), append(top.nodes, part.nodes...)
		if replacedRoots != nil {
			*replacedRoots = append(*replacedRoots, part.replacedRoots...)
		}
	}
	for level := splitLevel; level < levelCount; level++ {
		t.applyChange(level, &top)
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
		parts = append(parts, change{c.indexes[:end], c.nodes[:end], c.replacedRoots[:end]})
		c = change{c.indexes[end:], c.nodes[end:], c.replacedRoots[end:]}
	}
	return parts
}

// applyChange stores the nodes of c in level, and replaces c by the change of the next level. It reads and writes each pair of
// siblings, which is one cache line, only once.
func (t *PagedTree) applyChange(level int, c *change) {
	stored, indexes, nodes := t.getLevel(level), c.indexes, c.nodes
	if last := len(indexes) - 1; last >= 0 && int(indexes[last]|1) >= t.size>>level {
		// The last node of a level of odd length has no parent.
		*stored.getNode(indexes[last]), indexes = nodes[last], indexes[:last]
	}
	var children [2 * batchSize]protocol.Hash
	var position, prefetchedCount, parentCount int
	for position < len(indexes) {
		for end := min(position+2*batchSize, len(indexes)); prefetchedCount < end; prefetchedCount++ {
			prefetch.Value(stored.getNode(indexes[prefetchedCount]))
		}
		firstParent := parentCount
		for ; position < len(indexes) && parentCount < firstParent+batchSize; position++ {
			index, nextIndex := indexes[position], uint32(math.MaxUint32)
			if position+1 < len(indexes) {
				nextIndex = indexes[position+1]
			}
			*stored.getNode(index) = nodes[position]
			indexes[parentCount] = index / 2
			// This adds 1 unless the next node is a sibling. A branch would be mispredicted about every third time.
			parentCount += int(-uint64((index^nextIndex)/2) >> 63)
		}
		for offset, parentIndex := range indexes[firstParent:parentCount] {
			pair := stored.getPair(parentIndex)
			children[2*offset] = pair[0]
			children[2*offset+1] = pair[1]
		}
		digest.SumPairs(nodes[firstParent:parentCount], children[:])
	}
	c.indexes, c.nodes = indexes[:parentCount], nodes[:parentCount]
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
