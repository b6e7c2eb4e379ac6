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
	// isForeign is, by node that has sent a message, whether its last lineage has another order in place of this one.
	isForeign map[peer.ID]bool
	wasPassed bool // See notePassedOrders.
}

// hasPassedOrder reports whether record is of this shard, and this node can no longer adopt the blocks that it reverts.
func (c *Checker) hasPassedOrder(record *orderRecord) bool {
	return record.Shard == c.shard && !record.isRevoked() && (record.wasPassed || c.hasExecuted(record) || c.refusesSkippedViews(record))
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

// MayHoldAbandonedBranch reports whether a message of id on topic must be dropped, and then asks for its tip. Until it has the first
// new block, a validator would take a consensus message for proof that it has fallen behind. It would also adopt the blocks after a
// forgotten order, whose views are not below that of its own.
func (c *Checker) MayHoldAbandonedBranch(now time.Time, id peer.ID, topic peer.Topic) bool {
	for _, record := range c.orders {
		isForeign, isKnown := record.isForeign[id]
		if ((topic == peer.TopicConsensus || topic == peer.TopicNotice) && c.awaitsRejoin(record, id)) ||
			((topic == peer.TopicSync || topic == peer.TopicFeed) && (isForeign || !isKnown) && c.excludesNode(record, id)) {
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

// recordRejoin takes the lineage and the tip, which may be nil, that a peer has shown.
func (c *Checker) recordRejoin(from peer.ID, received *message) {
	for _, record := range c.orders {
		if record.Shard != c.shard || !slices.Contains(record.LostNodes, from) {
			continue
		}
		record.isForeign[from] = received.lineage.replacesOrder(record)
		if shown := received.header; shown != nil && c.awaitsRejoin(record, from) && !c.isForeignNode(from) &&
			(shown.Certificate.Vote.View >= record.view || shown.Header == c.config.Chain.GetCommitted().Header) {
			record.rejoinedNodes = append(record.rejoinedNodes, from)
		}
	}
}
