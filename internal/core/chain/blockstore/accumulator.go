package blockstore

import (
	"fmt"
	"math/bits"
	"slices"
	"sort"

	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

// accumulator stores the nodes of an append-only Merkle tree in post-order, the order in which
// appending completes them, so that its writes are sequential.
type accumulator struct {
	owner *Store
	kind  damage.RecordID // KindHistoryNode or KindDocumentNode.
}

// GetAccumulator returns the tree of kind, which is damage.KindHistoryNode or damage.KindDocumentNode.
func (s *Store) GetAccumulator(kind damage.RecordID) accumulator { return accumulator{s, kind} }

// GetTable returns the table that holds the node id.
func (s *Store) GetTable(id damage.RecordID) *store.Table {
	if id.GetKind() == damage.KindHistoryNode {
		return s.history
	}
	return s.documents
}

// ComputeNodeRow returns the table row of the node at level and index.
func ComputeNodeRow(level uint8, index uint64) uint64 {
	lastLeaf := (index+1)<<level - 1
	return 2*lastLeaf - uint64(bits.OnesCount64(lastLeaf)) + uint64(level)
}

// LocateNode is the inverse of ComputeNodeRow.
func LocateNode(row uint64) (level uint8, index uint64) {
	// A leaf's row is at most 64 below twice its index.
	lastLeaf := row / 2
	lastLeaf += uint64(sort.Search(64, func(offset int) bool { return ComputeNodeRow(0, lastLeaf+uint64(offset)+1) > row }))
	level = uint8(row - ComputeNodeRow(0, lastLeaf))
	return level, lastLeaf >> level
}

// ReadNode returns a node of an accumulator.
func (s *Store) ReadNode(id damage.RecordID) (protocol.Hash, error) {
	// The view is loaded first because a snapshot publishes its gap before its view.
	header := &s.GetCommitted().Header
	level, index := LocateNode(id.GetIndex())
	end := (index + 1) << level
	isExpected := end <= header.Documents.Size
	if id.GetKind() == damage.KindHistoryNode {
		// Of the nodes that end in a gap, a snapshot supplies those of the frontier at the gap's end.
		isExpected = end <= header.Height+1 && !slices.ContainsFunc(s.GetInventory().Gaps, func(gap Gap) bool {
			return gap.NextHash < end && end <= gap.End && index|1 < gap.End>>level
		})
	}
	node, err := s.GetTable(id).Get(id.GetIndex())
	if err != nil && !isExpected {
		return node, fmt.Errorf("%s is %w", id, damage.ErrUnavailable)
	}
	return node, s.Damage.CheckRead(id, err)
}

func (a accumulator) putNode(level uint8, index uint64, node protocol.Hash) {
	row := ComputeNodeRow(level, index)
	a.owner.GetTable(a.kind).Put(row, node)
	a.owner.historyCache[row%cachedNodeCount].Store(nil) // The row may have held a node of an abandoned branch.
}

// AppendLeaf extends frontier and stores the nodes that leaf completes.
func (a accumulator) AppendLeaf(frontier *protocol.Frontier, leaf protocol.Hash) {
	frontier.AppendSubtree(0, leaf, a.putNode)
}

// PutFrontier stores the roots of frontier, which suffice to prove every later leaf.
func (a accumulator) PutFrontier(frontier protocol.Frontier) {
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
			node, err = a.owner.ReadNode(a.kind + damage.RecordID(ComputeNodeRow(level, index)))
		}
		return node
	})
	return proof, err
}

// ReadNodes returns the nodes of level from the index begin to end.
func (a accumulator) ReadNodes(level uint8, begin, end uint64) ([]protocol.Hash, error) {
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

func (a accumulator) ReadFrontier(size uint64) (protocol.Frontier, error) {
	roots, err := a.proveRange(0, size)
	return protocol.Frontier{Size: size, Roots: roots}, err
}

// NodeProof holds the range proofs of the leaves before and after a node.
type NodeProof struct {
	Before, After protocol.Proof
}

// ProveNode returns an empty proof with every error.
func (a accumulator) ProveNode(row, treeSize uint64) (proof NodeProof, err error) {
	level, index := LocateNode(row)
	if treeSize >= 1<<(damage.IndexBits-1) { // Its rows would be records of another kind.
		return NodeProof{}, fmt.Errorf("%w: a tree of %d leaves", damage.ErrUnavailable, treeSize)
	}
	if proof.Before, err = a.proveRange(0, index<<level); err == nil {
		proof.After, err = a.proveRange((index+1)<<level, treeSize)
	}
	if err != nil {
		return NodeProof{}, err
	}
	return proof, nil
}

// VerifyNode checks that node is at row of tree.
func (p NodeProof) VerifyNode(row uint64, node protocol.Hash, tree protocol.Tree) error {
	level, index := LocateNode(row)
	if len(p.Before) != bits.OnesCount64(index) {
		return fmt.Errorf("%w: %d hashes before node %d of level %d", protocol.ErrInvalidProof, len(p.Before), index, level)
	}
	prefix := protocol.Frontier{Size: index << level, Roots: p.Before}
	prefix.AppendSubtree(level, node, nil)
	return prefix.VerifyPrefix(tree, p.After)
}
