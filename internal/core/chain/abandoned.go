package chain

import (
	"fmt"

	"github.com/nalora/nalora/protocol"
)

// RefuseAbandoned makes the chain refuse every finalization, run and snapshot for whose vote isAbandoned holds. It is called on the loop.
func (c *Chain) RefuseAbandoned(isAbandoned func(*protocol.Vote) bool) { c.isAbandoned = isAbandoned }

func (c *Chain) checkNotAbandoned(finalization *protocol.Certificate) error {
	if vote := &finalization.Vote; c.isAbandoned != nil && c.isAbandoned(vote) {
		return fmt.Errorf("a restart order has abandoned view %d of epoch %d", vote.View, vote.Epoch)
	}
	return nil
}

// HasOutboxPrefix reports whether prefix is the tree of the first committed entries for destination, including all acknowledged ones.
func (c *Chain) HasOutboxPrefix(destination protocol.ShardID, prefix protocol.Tree) (bool, error) {
	box := c.published.Load().outboxes[destination] // A copy is a view.
	if prefix.Size < box.base.Size || prefix.Size > box.getSize() {
		return false, nil
	}
	box.dropAcknowledged(prefix.Size)
	entries, _, err := box.readRange(c.newPageReader(destination), box.base.Size, outboxPageEntries, prefix.Size)
	frontier := box.base.Extend(protocol.HashEach(entries)...)
	return frontier.ComputeTree() == prefix, err
}
