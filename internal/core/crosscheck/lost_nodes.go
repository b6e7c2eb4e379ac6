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

func (c *Checker) awaitsRejoin(record *orderRecord, id peer.ID) bool {
	epoch := c.getDocument().Epoch
	return record.Shard == c.shard && !record.isRevoked() && record.Epoch < epoch &&
		epoch-record.Epoch <= protocol.UnbondingEpochs && slices.Contains(record.LostNodes, id) &&
		!slices.Contains(record.rejoinedNodes, id)
}

// MayHoldAbandonedEpoch reports whether the consensus messages of id must be dropped, and then asks for its tip. Views start anew
// in each epoch, so the certificates of an abandoned epoch verify, and would count as evidence against honest signers.
func (c *Checker) MayHoldAbandonedEpoch(now time.Time, id peer.ID) bool {
	for _, record := range c.orders {
		if c.awaitsRejoin(record, id) {
			if now.Sub(record.requestedAt[id]) >= retry.MinTimeout {
				record.requestedAt[id] = now
				c.sendRequest(id)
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
			(shown.Header.Time >= record.IssuedAt || shown.Header == c.config.Chain.GetCommitted().Header) {
			record.rejoinedNodes = append(record.rejoinedNodes, from)
		}
	}
}
