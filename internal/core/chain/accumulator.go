package chain

import (
	"fmt"
	"math/bits"
	"slices"
	"sort"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

// accumulator stores the nodes of an append-only Merkle tree in post-order, the order in which
// appending completes them, so that its writes are sequential.
type accumulator struct {
	chain *Chain
	kind  RecordID // kindHistoryNode or kindDocumentNode.
}

func (c *Chain) getAccumulator(kind RecordID) accumulator { return accumulator{c, kind} }

// getTable returns the table that holds the node id.
func (c *Chain) getTable(id RecordID) *store.Table {
	if id.getKind() == kindHistoryNode {
		return c.files.history
	}
	return c.files.documents
}

func computeNodeRow(level uint8, index uint64) uint64 {
	lastLeaf := (index+1)<<level - 1
	return 2*lastLeaf - uint64(bits.OnesCount64(lastLeaf)) + uint64(level)
}

// locateNode is the inverse of computeNodeRow.
func locateNode(row uint64) (level uint8, index uint64) {
	// A leaf's row is at most 64 below twice its index.
	lastLeaf := row / 2
	lastLeaf += uint64(sort.Search(64, func(offset int) bool { return computeNodeRow(0, lastLeaf+uint64(offset)+1) > row }))
	level = uint8(row - computeNodeRow(0, lastLeaf))
	return level, lastLeaf >> level
}

// readNode returns a node of an accumulator. It is safe off the loop.
func (c *Chain) readNode(id RecordID) (protocol.Hash, error) {
	// The view is loaded first because a snapshot publishes its gap before its view.
	header := &c.GetCommitted().Header
	level, index := locateNode(id.getIndex())
	end := (index + 1) << level
	isExpected := end <= header.Documents.Size
	if id.getKind() == kindHistoryNode {
		// Of the nodes that end in a gap, a snapshot supplies those of the frontier at the gap's end.
		isExpected = end <= header.Height+1 && !slices.ContainsFunc(c.manifest.Load().gaps, func(gap Gap) bool {
			return gap.NextHash < end && end <= gap.End && index|1 < gap.End>>level
		})
	}
	node, err := c.getTable(id).Get(id.getIndex())
	if err != nil && !isExpected {
		return node, fmt.Errorf("%s is %w", id, ErrUnavailable)
	}
	return node, c.checkRead(id, err)
}

func (a accumulator) putNode(level uint8, index uint64, node protocol.Hash) {
	a.chain.getTable(a.kind).Put(computeNodeRow(level, index), node)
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
			node, err = a.chain.readNode(a.kind + RecordID(computeNodeRow(level, index)))
		}
		return node
	})
	return proof, err
}

// readNodes returns the nodes of level from the index begin to end.
func (a accumulator) readNodes(level uint8, begin, end uint64) ([]protocol.Hash, error) {
	return a.buildProof(func(readNode protocol.NodeReader) (nodes protocol.Proof) {
		for index := begin; index < end; index++ {
			nodes = append(nodes, readNode(level, index))
		}
		return nodes
	})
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

// nodeProof holds the range proofs of the leaves before and after a node.
type nodeProof struct {
	before, after protocol.Proof
}

// proveNode returns an empty proof with every error.
func (a accumulator) proveNode(row, treeSize uint64) (proof nodeProof, err error) {
	level, index := locateNode(row)
	if treeSize >= 1<<(indexBits-1) { // Its rows would be records of another kind.
		return nodeProof{}, fmt.Errorf("%w: a tree of %d leaves", ErrUnavailable, treeSize)
	}
	if proof.before, err = a.proveRange(0, index<<level); err == nil {
		proof.after, err = a.proveRange((index+1)<<level, treeSize)
	}
	if err != nil {
		return nodeProof{}, err
	}
	return proof, nil
}

func (p nodeProof) verifyNode(row uint64, node protocol.Hash, tree protocol.Tree) error {
	level, index := locateNode(row)
	if len(p.before) != bits.OnesCount64(index) {
		return fmt.Errorf("%w: %d hashes before node %d of level %d", protocol.ErrInvalidProof, len(p.before), index, level)
	}
	prefix := protocol.Frontier{Size: index << level, Roots: p.before}
	prefix.AppendSubtree(level, node, nil)
	return prefix.VerifyPrefix(tree, p.after)
}
