package protocol

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"

	"github.com/nalora/nalora/protocol/codec"
)

// Frontier is the part of an append-only Tree that suffices to extend it: the roots of its maximal
// perfect subtrees, from left to right. The zero value is the empty tree.
type Frontier struct {
	Size  uint64
	Roots []Hash
}

// Code implements codec.Value.
func (f *Frontier) Code(c *codec.Codec) {
	c.Varint(&f.Size)
	codec.List(c, &f.Roots, 64, (*Hash).Code)
	if f.Size > maxTreeSize || len(f.Roots) != bits.OnesCount64(f.Size) {
		c.Failf("frontier of size %d has %d roots", f.Size, len(f.Roots))
	}
}

// Clone returns a copy that shares no memory with f.
func (f *Frontier) Clone() Frontier { return Frontier{Size: f.Size, Roots: slices.Clone(f.Roots)} }

// AppendLeaf adds one leaf.
func (f *Frontier) AppendLeaf(leaf Hash) { f.AppendSubtree(0, leaf, nil) }

// AppendSubtree adds a perfect subtree of 1<<level leaves; Size must be a multiple of that. If visitNode
// is not nil, it receives that subtree's root and every node that the subtree completes.
func (f *Frontier) AppendSubtree(level uint8, root Hash, visitNode func(level uint8, index uint64, node Hash)) {
	index := f.Size >> level
	f.Size += 1 << level
	for {
		if visitNode != nil {
			visitNode(level, index, root)
		}
		if index%2 == 0 {
			break
		}
		last := len(f.Roots) - 1
		root, f.Roots = HashChildren(f.Roots[last], root), f.Roots[:last]
		level, index = level+1, index/2
	}
	f.Roots = append(f.Roots, root)
}

// ComputeTree returns the commitment to the leaves so far.
func (f *Frontier) ComputeTree() Tree {
	tree := Tree{Size: f.Size}
	for index, root := range slices.Backward(f.Roots) {
		if index < len(f.Roots)-1 {
			root = HashChildren(root, tree.Root)
		}
		tree.Root = root
	}
	return tree
}

// CoverRange yields the level and index of the maximal perfect subtrees that partition the leaves
// [begin, end), from left to right.
func CoverRange(begin, end uint64) iter.Seq2[uint8, uint64] {
	return func(yield func(uint8, uint64) bool) {
		for position := begin; position < end; {
			level := uint8(min(bits.TrailingZeros64(position), bits.Len64(end-position)-1))
			if !yield(level, position>>level) {
				return
			}
			position += 1 << level
		}
	}
}

// ProveRange returns the roots of the subtrees of CoverRange(begin, end). With begin 0 they are the
// Roots of the Frontier of size end.
func ProveRange(begin, end uint64, readNode NodeReader) (proof Proof) {
	for level, index := range CoverRange(begin, end) {
		proof = append(proof, readNode(level, index))
	}
	return proof
}

// VerifyPrefix checks that the leaves of f are the first leaves of tree, given ProveRange(f.Size, tree.Size).
func (f *Frontier) VerifyPrefix(tree Tree, proof Proof) error {
	if f.Size > tree.Size || tree.Size > maxTreeSize {
		return fmt.Errorf("%w: prefix of %d leaves in a tree of size %d", ErrInvalidProof, f.Size, tree.Size)
	}
	extended := f.Clone()
	for level := range CoverRange(f.Size, tree.Size) {
		if len(proof) == 0 {
			return fmt.Errorf("%w: range proof has too few hashes", ErrInvalidProof)
		}
		extended.AppendSubtree(level, proof[0], nil)
		proof = proof[1:]
	}
	if len(proof) > 0 || extended.ComputeTree() != tree {
		return fmt.Errorf("%w: %d leaves are not a prefix of the tree with root %s", ErrInvalidProof, f.Size, tree.Root)
	}
	return nil
}
