package protocol

import (
	"crypto/sha256"
	"fmt"
	"math/bits"
	"slices"

	"github.com/nalora/nalora/protocol/codec"
)

// maxTreeSize keeps index arithmetic from overflowing.
const maxTreeSize = 1 << 62

// Tree commits to a list of leaf hashes. It has the shape of RFC 6962: the left subtree holds the
// largest power of two of leaves that is less than the size. An empty tree has the zero root.
//
// Inner nodes carry no prefix, so that they hash as plain 64-byte messages. This is sound because
// Size is always signed with Root and fixes the depth of every leaf.
type Tree struct {
	Size uint64
	Root Hash
}

// Code implements codec.Value.
func (t *Tree) Code(c *codec.Codec) {
	c.Varint(&t.Size)
	t.Root.Code(c)
}

// HashChildren returns the hash of an inner node.
func HashChildren(left, right Hash) Hash {
	var buffer [64]byte
	copy(buffer[:32], left[:])
	copy(buffer[32:], right[:])
	return sha256.Sum256(buffer[:])
}

// NodeReader returns the root of the perfect subtree over the leaves [index<<level, (index+1)<<level).
type NodeReader func(level uint8, index uint64) Hash

// NewLeafReader returns a NodeReader that recomputes nodes from leaves. It suits small trees.
func NewLeafReader(leaves []Hash) NodeReader {
	return func(level uint8, index uint64) Hash { return NewTree(leaves[index<<level : (index+1)<<level]).Root }
}

// NewTree returns the commitment to leaves.
func NewTree(leaves []Hash) Tree {
	frontier := new(Frontier).Extend(leaves...)
	return frontier.ComputeTree()
}

// splitRange returns the first leaf of the right subtree over [begin, end), which holds two or more leaves.
func splitRange(begin, end uint64) uint64 { return begin + 1<<(bits.Len64(end-begin-1)-1) }

func (readNode NodeReader) hashRange(begin, end uint64) Hash {
	if size := end - begin; bits.OnesCount64(size) == 1 {
		return readNode(uint8(bits.TrailingZeros64(size)), begin/size)
	}
	middle := splitRange(begin, end)
	return HashChildren(readNode.hashRange(begin, middle), readNode.hashRange(middle, end))
}

// Proof proves one or more leaves of a Tree. It lists, from left to right, the roots of the maximal
// subtrees that hold none of those leaves.
type Proof []Hash

// Code implements codec.Value.
func (p *Proof) Code(c *codec.Codec) { codec.List(c, (*[]Hash)(p), maxProofHashes, (*Hash).Code) }

// ProveLeaves returns the proof for indexes, which must ascend strictly and be less than size.
func ProveLeaves(size uint64, indexes []uint64, readNode NodeReader) (proof Proof) {
	var visitRange func(begin, end uint64, indexes []uint64)
	visitRange = func(begin, end uint64, indexes []uint64) {
		if len(indexes) == 0 {
			proof = append(proof, readNode.hashRange(begin, end))
		} else if uint64(len(indexes)) < end-begin {
			middle := splitRange(begin, end)
			leftCount, _ := slices.BinarySearch(indexes, middle)
			visitRange(begin, middle, indexes[:leftCount])
			visitRange(middle, end, indexes[leftCount:])
		}
	}
	if len(indexes) > 0 && uint64(len(indexes)) < size {
		// This holds the proof of one leaf, and of most sets of random ones.
		count := uint64(len(indexes))
		proof = make(Proof, 0, 1+min(count*uint64(bits.Len64(size/count)), size-count, maxProofHashes))
		visitRange(0, size, indexes)
	}
	return proof
}

// VerifyLeaf checks that leaf is at index in t.
func (t Tree) VerifyLeaf(index uint64, leaf Hash, proof Proof) error {
	return t.VerifyLeaves([]uint64{index}, []Hash{leaf}, proof)
}

// VerifyLeaves checks that leaves are at indexes in t. The indexes must ascend strictly.
func (t Tree) VerifyLeaves(indexes []uint64, leaves []Hash, proof Proof) error {
	if len(indexes) == 0 || len(indexes) != len(leaves) || t.Size > maxTreeSize {
		return fmt.Errorf("%w: %d indexes for %d leaves in a tree of size %d", ErrInvalidProof, len(indexes), len(leaves), t.Size)
	}
	for position, index := range indexes {
		if index >= t.Size || (position > 0 && index <= indexes[position-1]) {
			return fmt.Errorf("%w: leaf index %d is out of order or not below the size %d", ErrInvalidProof, index, t.Size)
		}
	}
	var leafCount, hashCount int
	var hashRange func(begin, end uint64) Hash
	hashRange = func(begin, end uint64) Hash {
		switch {
		case leafCount == len(indexes) || indexes[leafCount] >= end:
			hashCount++
			if hashCount > len(proof) {
				return Hash{}
			}
			return proof[hashCount-1]
		case end-begin == 1:
			leafCount++
			return leaves[leafCount-1]
		}
		middle := splitRange(begin, end)
		left := hashRange(begin, middle)
		return HashChildren(left, hashRange(middle, end))
	}
	root := hashRange(0, t.Size)
	if hashCount != len(proof) {
		return fmt.Errorf("%w: %d hashes, expected %d", ErrInvalidProof, len(proof), hashCount)
	}
	if root != t.Root {
		return fmt.Errorf("%w: computed root %s, expected %s", ErrInvalidProof, root, t.Root)
	}
	return nil
}
