package chain

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/nalora/nalora/protocol"
)

// ListPendingHashes returns the hashes of the stored unfinalized blocks, in ascending order.
func (c *Chain) ListPendingHashes() []protocol.Hash {
	return slices.SortedFunc(maps.Keys(c.pending), func(first, second protocol.Hash) int { return bytes.Compare(first[:], second[:]) })
}

// FindRestartBlock returns the block that a restart ceremony must extend, given the highest notarized one. They differ only in
// a log of format version 2. It has no notarizations, so any of its blocks above the tip may be final: the result is the
// last of them, and an error if they branch.
func (c *Chain) FindRestartBlock(notarized protocol.Hash) (protocol.Hash, error) {
	head := notarized
	for _, hash := range c.ListPendingHashes() {
		pending := c.pending[hash]
		if pending.marker != nil || pending.header.Epoch != c.state.Committed().Committee.Document.Epoch ||
			!c.descendsFrom(hash, c.state.Committed().Hash) || c.descendsFrom(head, hash) {
			continue
		}
		if !c.descendsFrom(hash, head) {
			return head, fmt.Errorf("version 2 has stored the conflicting blocks %s and %s without notarizations, so either may be final",
				head, hash)
		}
		head = hash
	}
	return head, nil
}

// descendsFrom reports whether hash is ancestor or follows it, where both are the tip or linked to it by stored blocks.
func (c *Chain) descendsFrom(hash, ancestor protocol.Hash) bool {
	path, err := c.findPath(hash)
	return err == nil && (ancestor == c.state.Committed().Hash || slices.Contains(path, c.pending[ancestor]))
}
