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

// HasOutboxPrefix reports whether prefix is the tree of the head's first entries for destination, including all deleted ones.
func (c *Chain) HasOutboxPrefix(destination protocol.ShardID, prefix protocol.Tree) (bool, error) {
	box := c.store.GetView().Outboxes[destination]
	if prefix.Size < box.Base.Size {
		return false, nil
	}
	frontier, err := c.store.ReadOutboxPrefix(box, destination, min(prefix.Size, box.GetSize()))
	for _, result := range c.speculative {
		leaves := result.OutboxLeaves[destination]
		frontier = frontier.Extend(leaves[:min(uint64(len(leaves)), prefix.Size-frontier.Size)]...)
	}
	return frontier.ComputeTree() == prefix, err
}
