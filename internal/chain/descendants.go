package chain

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/nalora/nalora/protocol"
)

// FindNewestDescendant returns, among the tip or unfinalized block ancestor and its stored descendants in the current epoch, the hash of
// the one with the latest time. Ties go to the higher hash, so that nodes with the same blocks agree.
func (c *Chain) FindNewestDescendant(ancestor protocol.Hash) protocol.Hash {
	committed := c.state.Committed()
	newest := &pendingBlock{hash: ancestor}
	isAncestor := func(block *pendingBlock) bool { return block.hash == ancestor }
	for hash, candidate := range c.pending {
		isNewer := cmp.Or(cmp.Compare(candidate.header.Time, newest.header.Time), bytes.Compare(hash[:], newest.hash[:])) > 0
		if !isNewer || candidate.header.Epoch != committed.Committee.Document.Epoch {
			continue
		}
		if path, err := c.findPath(hash); err == nil && (ancestor == committed.Hash || slices.ContainsFunc(path, isAncestor)) {
			newest = candidate
		}
	}
	return newest.hash
}

// ListPendingHashes returns the hashes of the stored unfinalized blocks, in ascending order.
func (c *Chain) ListPendingHashes() []protocol.Hash {
	return slices.SortedFunc(maps.Keys(c.pending), func(first, second protocol.Hash) int { return bytes.Compare(first[:], second[:]) })
}

// FindOtherBranch returns a stored descendant of the tip that is neither the block head nor one of its ancestors.
func (c *Chain) FindOtherBranch(head protocol.Hash) (hash protocol.Hash, isFound bool) {
	headPath, _ := c.findPath(head) // Without a path to head, every descendant is on another branch.
	for _, hash := range c.ListPendingHashes() {
		if _, err := c.findPath(hash); err == nil && !slices.Contains(headPath, c.pending[hash]) {
			return hash, true
		}
	}
	return hash, false
}
