package merkle

import (
	"math/bits"
	"slices"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/digest"
)

// batchSize is the number of digests per call to package digest. One batch fits the level 1 cache.
const batchSize = 128

// Tree holds every node of a dense Merkle tree. Methods other than Update are safe for concurrent use.
type Tree struct {
	// levels[level][index] is the root of the perfect subtree over the leaves [index<<level, (index+1)<<level).
	levels [][]protocol.Hash
}

// NewTree builds the tree over leaves, and takes ownership of that slice. The tree can grow to the capacity
// of leaves without a copy.
func NewTree(leaves []protocol.Hash) *Tree {
	levels := append(make([][]protocol.Hash, 0, 1+bits.Len(uint(len(leaves)))), leaves)
	for children := leaves; len(children) > 1; {
		parents := make([]protocol.Hash, len(children)/2, cap(children)/2)
		digest.SumPairs(parents, children)
		levels = append(levels, parents)
		children = parents
	}
	return &Tree{levels: levels}
}

// Size returns the number of leaves.
func (t *Tree) Size() uint64 { return uint64(len(t.levels[0])) }

// ReadNode is a protocol.NodeReader. Level 0 holds the leaves.
func (t *Tree) ReadNode(level uint8, index uint64) protocol.Hash { return t.levels[level][index] }

// ComputeTree returns the commitment to the leaves.
func (t *Tree) ComputeTree() protocol.Tree {
	frontier := protocol.Frontier{Size: t.Size(), Roots: protocol.ProveRange(0, t.Size(), t.ReadNode)}
	return frontier.ComputeTree()
}

// ProveLeaves returns the proof for indexes, which must ascend strictly and be less than Size.
func (t *Tree) ProveLeaves(indexes ...uint64) protocol.Proof {
	return protocol.ProveLeaves(t.Size(), indexes, t.ReadNode)
}

// Update changes the number of leaves to size and sets leaf indexes[i] to leaves[i]. The indexes must
// ascend strictly, be less than size, and include every added leaf. Update overwrites indexes.
func (t *Tree) Update(size int, indexes []uint32, leaves []protocol.Hash) {
	t.resizeLevels(size)
	for position, index := range indexes {
		t.levels[0][index] = leaves[position]
	}
	for level := 1; level < len(t.levels); level++ {
		indexes = selectParents(indexes, len(t.levels[level]))
		rehashNodes(t.levels[level], t.levels[level-1], indexes)
	}
}

func (t *Tree) resizeLevels(size int) {
	t.levels = resizeSlice(t.levels, max(1, bits.Len(uint(size))))
	for level := range t.levels {
		t.levels[level] = resizeSlice(t.levels[level], size>>level)
	}
}

func resizeSlice[Element any](elements []Element, length int) []Element {
	return slices.Grow(elements, max(0, length-len(elements)))[:length]
}

// selectParents replaces ascending node indexes by the distinct indexes of their parents below parentCount.
func selectParents(indexes []uint32, parentCount int) []uint32 {
	for position := range indexes {
		indexes[position] /= 2
	}
	indexes = slices.Compact(indexes)
	if last := len(indexes) - 1; last >= 0 && int(indexes[last]) >= parentCount {
		return indexes[:last]
	}
	return indexes
}

func rehashNodes(parents, children []protocol.Hash, parentIndexes []uint32) {
	var inputs [2 * batchSize]protocol.Hash
	var outputs [batchSize]protocol.Hash
	for batch := range slices.Chunk(parentIndexes, batchSize) {
		for position, index := range batch {
			inputs[2*position], inputs[2*position+1] = children[2*int(index)], children[2*int(index)+1]
		}
		digest.SumPairs(outputs[:len(batch)], inputs[:])
		for position, index := range batch {
			parents[index] = outputs[position]
		}
	}
}
