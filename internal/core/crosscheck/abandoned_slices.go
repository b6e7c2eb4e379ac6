package crosscheck

import (
	"slices"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
)

// A shard restarts only after a quorum of every other shard has recorded its order. Those validators vote for no slice from before
// the order's view. If the shard resumes without the order, a quorum of its members revokes the record.

// revocation is the progress of the check whether another shard has resumed without its order.
type revocation struct {
	needsCheck bool // A slice was refused since the last requests.
	revokers   []peer.ID
	isRevoked  bool
}

// IsAbandoned reports whether a recorded restart order of its shard may abandon the block of source. Views start anew in each
// epoch, so in a later one than the order's only the block time tells the branches apart.
func (c *Checker) IsAbandoned(source *protocol.CertifiedHeader) (isAbandoned bool) {
	vote := &source.Certificate.Vote
	for _, record := range c.orders {
		isEarlier := (vote.Epoch == record.Epoch && vote.View < record.view && vote.HeaderHash != record.BlockHash) ||
			(vote.Epoch > record.Epoch && source.Header.Time < record.IssuedAt)
		if record.Shard == vote.Shard && record.Shard != c.shard && isEarlier && !record.isRevoked {
			record.needsCheck, isAbandoned = true, true
		}
	}
	return isAbandoned
}

func (c *Checker) requestRevocations() {
	for _, record := range c.orders {
		if record.needsCheck && !record.isRevoked {
			for _, id := range c.config.Directory.GetCommittee(record.Shard).Directory.NodeKeys {
				c.sendMessage(id, &message{isRequest: true, order: record.Order})
			}
		}
		record.needsCheck = false
	}
}

// serveRevocation responds if this node has committed a finalization of a view that order skips, or has closed its epoch earlier.
func (c *Checker) serveRevocation(requester peer.ID, order *ceremony.Order) {
	record, newest := newOrderRecord(order), c.config.Chain.Tip()
	c.runForPeer(requester, func() {
		if newest != nil && newest.Header.Epoch > order.Epoch {
			if change, err := c.config.Chain.ReadEpochChange(order.Epoch); err == nil {
				newest = &change.Closing
			}
		}
		if newest == nil {
			return
		}
		vote := &newest.Certificate.Vote
		if vote.Epoch == order.Epoch && vote.View < record.view && (vote.View > order.BlockView || newest.Header.IsClosing()) {
			c.sendMessage(requester, &message{revokedOrderHash: &record.hash})
		}
	}, func() {})
}

func (c *Checker) handleRevocation(from peer.ID, shard protocol.ShardID, hash protocol.Hash) {
	if record := c.findOrder(hash); record != nil && record.Shard == shard && shard != c.shard && !slices.Contains(record.revokers, from) {
		record.revokers = append(record.revokers, from)
		record.isRevoked = record.isRevoked ||
			protocol.IsQuorum(c.sumStake(shard, func(id peer.ID) bool { return slices.Contains(record.revokers, id) }))
	}
}
