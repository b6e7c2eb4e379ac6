package merkle

import (
	"math/bits"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/paged"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/digest"
)

// Tree holds every node of a dense Merkle tree. It is safe for concurrent use.
type Tree struct {
	// levels[level][index] is the root of the perfect subtree over the leaves [index<<level, (index+1)<<level).
	levels []paged.Array[protocol.Hash]
}

// NewTree builds the tree over leaves, and takes ownership of that slice.
func NewTree(leaves []protocol.Hash) *Tree {
	levels := append(make([]paged.Array[protocol.Hash], 0, 1+bits.Len(uint(len(leaves)))), paged.NewArray(leaves))
	for children := leaves; len(children) > 1; {
		parents := make([]protocol.Hash, len(children)/2)
		digest.SumPairs(parents, children)
		levels = append(levels, paged.NewArray(parents))
		children = parents
	}
	return &Tree{levels: levels}
}

// ComputeTreeInPlace returns the commitment to leaves, and overwrites them.
func ComputeTreeInPlace(leaves []protocol.Hash) protocol.Tree {
	frontier := protocol.Frontier{Size: uint64(len(leaves))}
	for nodes := leaves; len(nodes) > 0; nodes = nodes[:len(nodes)/2] {
		if len(nodes)%2 == 1 {
			frontier.Roots = append(frontier.Roots, nodes[len(nodes)-1])
		}
		digest.SumPairs(nodes[:len(nodes)/2], nodes)
	}
	slices.Reverse(frontier.Roots)
	return frontier.ComputeTree()
}

// Size returns the number of leaves.
func (t *Tree) Size() uint64 { return uint64(t.levels[0].Len()) }

// ReadNode is a protocol.NodeReader. Level 0 holds the leaves.
func (t *Tree) ReadNode(level uint8, index uint64) protocol.Hash {
	return *t.levels[level].GetElement(uint32(index))
}

// ComputeTree returns the commitment to the leaves.
func (t *Tree) ComputeTree() protocol.Tree { return computeTree(t.Size(), t.ReadNode) }

func computeTree(size uint64, readNode protocol.NodeReader) protocol.Tree {
	frontier := protocol.Frontier{Size: size, Roots: protocol.ProveRange(0, size, readNode)}
	return frontier.ComputeTree()
}

// ProveLeaves returns the proof for indexes, which must ascend strictly and be less than Size.
func (t *Tree) ProveLeaves(indexes ...uint64) protocol.Proof {
	return protocol.ProveLeaves(t.Size(), indexes, t.ReadNode)
}
