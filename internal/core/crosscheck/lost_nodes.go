package crosscheck

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/protocol"
)

// lostNodeChecks tracks which of an order's LostNodes have shown that they are on this node's branch.
type lostNodeChecks struct {
	rejoinedNodes []peer.ID
	requestedAt   map[peer.ID]time.Time
}

// hasPassedOrder reports whether record is of this shard, and this node can no longer adopt the blocks that it reverts.
func (c *Checker) hasPassedOrder(record *orderRecord) bool {
	return record.Shard == c.shard && !record.isRevoked() && (c.hasExecuted(record) || c.refusesSkippedViews(record))
}

// refusesSkippedViews reports whether this validator is in the epoch of record, and has signed it or holds its notarization.
func (c *Checker) refusesSkippedViews(record *orderRecord) bool {
	skipped := &protocol.Vote{Network: c.network, Shard: c.shard, Epoch: record.Epoch, View: record.view - 1}
	return c.config.IsAbandonedVote != nil && c.config.IsAbandonedVote(skipped)
}

// isOfAbandonedEpoch reports whether shown, which may be nil, is of this shard and follows an epoch change that an order has reverted.
func (c *Checker) isOfAbandonedEpoch(shown *protocol.CertifiedHeader) bool {
	return shown != nil && slices.ContainsFunc(c.orders, func(record *orderRecord) bool {
		return record.isOutlivedBy(shown) && c.hasPassedOrder(record)
	})
}

func (c *Checker) awaitsRejoin(record *orderRecord, id peer.ID) bool {
	return slices.Contains(record.LostNodes, id) && !slices.Contains(record.rejoinedNodes, id) &&
		c.getDocument().Epoch <= record.Epoch+protocol.UnbondingEpochs && c.hasPassedOrder(record)
}

// MayHoldAbandonedEpoch reports whether the consensus messages of id must be dropped, and then asks for its tip. Until it has the
// first new block, this validator would take such a message for proof that it has fallen behind.
func (c *Checker) MayHoldAbandonedEpoch(now time.Time, id peer.ID) bool {
	for _, record := range c.orders {
		if c.awaitsRejoin(record, id) {
			if now.Sub(record.requestedAt[id]) >= retry.MinTimeout {
				record.requestedAt[id] = now
				request := c.buildRequest()
				request.order = record.Order // See requestRestartProof.
				c.sendMessage(id, request)
			}
			return true
		}
	}
	return false
}

// recordRejoin takes the tip, which may be nil, that a peer has shown.
func (c *Checker) recordRejoin(from peer.ID, shown *protocol.CertifiedHeader) {
	for _, record := range c.orders {
		if shown != nil && c.awaitsRejoin(record, from) &&
			(shown.Certificate.Vote.View >= record.view || shown.Header == c.config.Chain.GetCommitted().Header) {
			record.rejoinedNodes = append(record.rejoinedNodes, from)
		}
	}
}
