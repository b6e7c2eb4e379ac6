package commitment

import (
	"math/bits"

	"github.com/nalora/nalora/protocol"
)

// paddingRoots holds, by level, the root of a subtree of zero leaves.
var paddingRoots = func() (roots [34]protocol.Hash) {
	for level := 1; level < len(roots); level++ {
		roots[level] = protocol.HashChildren(roots[level-1], roots[level-1])
	}
	return roots
}()

// getLinkLevel returns the level of the root of the link subtree of recordCount records.
func getLinkLevel(recordCount uint64) uint8 { return uint8(bits.Len64(recordCount - 1)) }

// CountRecords returns the number of records in a state tree of leafCount leaves: that of the accounts, plus one for the list head.
func CountRecords(layout protocol.StateLayout, leafCount uint64) int {
	switch {
	case layout == protocol.LayoutPlain:
		return int(leafCount)
	case layout == protocol.LayoutPaired || leafCount < 2:
		return int(leafCount / 2)
	}
	return int(leafCount - 1<<(getLinkLevel(leafCount)-1))
}

// combineTrees returns Header.Accounts, given the tree of Roots.Accounts and the root of the padded link subtree.
func combineTrees(layout protocol.StateLayout, accounts protocol.Tree, linkRoot protocol.Hash) protocol.Tree {
	switch layout {
	case protocol.LayoutPlain:
		return accounts
	case protocol.LayoutPaired:
		return protocol.Tree{Size: 2 * accounts.Size, Root: accounts.Root}
	}
	return protocol.Tree{Size: 1<<getLinkLevel(accounts.Size) + accounts.Size, Root: protocol.HashChildren(linkRoot, accounts.Root)}
}

// Frontier computes Header.Accounts from the roots of consecutive subtrees, which hold fewer than 2^33 records.
type Frontier struct{ accounts, links protocol.Frontier }

// CountRecords returns the number of records in the subtrees.
func (f *Frontier) CountRecords() int { return int(f.accounts.Size) }

// AppendSubtree adds 1<<level records. CountRecords must be a multiple of that.
func (f *Frontier) AppendSubtree(level uint8, roots Roots) {
	f.accounts.AppendSubtree(level, roots.Accounts, nil)
	f.links.AppendSubtree(level, roots.Links, nil)
}

// ComputeTree returns Header.Accounts in layout. There must be a record.
func (f *Frontier) ComputeTree(layout protocol.StateLayout) protocol.Tree {
	padded := f.links.Clone()
	for level := range protocol.CoverRange(padded.Size, 1<<getLinkLevel(padded.Size)) {
		padded.AppendSubtree(level, paddingRoots[level], nil)
	}
	return combineTrees(layout, f.accounts.ComputeTree(), padded.ComputeTree().Root)
}
