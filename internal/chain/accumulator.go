package chain

import (
	"math/bits"

	"github.com/nalora/nalora/internal/store"
	"github.com/nalora/nalora/protocol"
)

// accumulator stores the nodes of an append-only Merkle tree in post-order, the order in which
// appending completes them, so that its writes are sequential.
type accumulator struct {
	table *store.Table
}

func computeNodeRow(level uint8, index uint64) uint64 {
	lastLeaf := (index+1)<<level - 1
	return 2*lastLeaf - uint64(bits.OnesCount64(lastLeaf)) + uint64(level)
}

func (a accumulator) putNode(level uint8, index uint64, node protocol.Hash) {
	a.table.Put(computeNodeRow(level, index), node)
}

// appendLeaf extends frontier and stores the nodes that leaf completes.
func (a accumulator) appendLeaf(frontier *protocol.Frontier, leaf protocol.Hash) {
	frontier.AppendSubtree(0, leaf, a.putNode)
}

// putFrontier stores the roots of frontier, which suffice to prove every later leaf.
func (a accumulator) putFrontier(frontier protocol.Frontier) {
	roots := frontier.Roots
	for level, index := range protocol.CoverRange(0, frontier.Size) {
		a.putNode(level, index, roots[0])
		roots = roots[1:]
	}
}

// buildProof runs prove on the stored nodes, and returns the first read error.
func (a accumulator) buildProof(prove func(protocol.NodeReader) protocol.Proof) (proof protocol.Proof, err error) {
	proof = prove(func(level uint8, index uint64) (node protocol.Hash) {
		if err == nil {
			node, err = a.table.Get(computeNodeRow(level, index))
		}
		return node
	})
	return proof, err
}

func (a accumulator) proveLeaves(size uint64, indexes []uint64) (protocol.Proof, error) {
	return a.buildProof(func(readNode protocol.NodeReader) protocol.Proof {
		return protocol.ProveLeaves(size, indexes, readNode)
	})
}

func (a accumulator) proveRange(begin, end uint64) (protocol.Proof, error) {
	return a.buildProof(func(readNode protocol.NodeReader) protocol.Proof { return protocol.ProveRange(begin, end, readNode) })
}

func (a accumulator) readFrontier(size uint64) (protocol.Frontier, error) {
	roots, err := a.proveRange(0, size)
	return protocol.Frontier{Size: size, Roots: roots}, err
}
