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

// CountDeletedEntries returns the number of outbox entries that no node of the shard with channel stores any longer.
func CountDeletedEntries(channel *protocol.Channel) uint64 {
	return channel.Acknowledged &^ (outboxPageEntries - 1)
}

// HasOutboxPrefix reports whether prefix is the tree of the head's first entries for destination, including all deleted ones.
func (c *Chain) HasOutboxPrefix(destination protocol.ShardID, prefix protocol.Tree) (bool, error) {
	box := c.published.Load().outboxes[destination]
	if prefix.Size < box.base.Size {
		return false, nil
	}
	frontier, err := c.readOutboxPrefix(box, destination, min(prefix.Size, box.getSize()))
	for _, result := range c.speculative {
		leaves := result.OutboxLeaves[destination]
		frontier = frontier.Extend(leaves[:min(uint64(len(leaves)), prefix.Size-frontier.Size)]...)
	}
	return frontier.ComputeTree() == prefix, err
}
