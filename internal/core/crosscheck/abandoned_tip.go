package crosscheck

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// Headers are compared only within one epoch, which a returning node and its shard need not share. So a node whose tip an order
// would revert asks for a finalization of the order's epoch. One above the order's view proves that this order or a later one has
// taken effect. A later order can keep the tip, so within that epoch the node halts only for a header that conflicts with it.

// maxLiveTipOffset is the largest difference between the clock and the time of a tip that the shard is still extending.
const maxLiveTipOffset = 3 * time.Second

// findRevertingOrder returns the newest order of this shard that would revert the tip and may have taken effect, or nil. A block after
// the order's time suggests a bypass, but rests on clocks. So a node that the order names as lost accepts that only of a live tip.
func (c *Checker) findRevertingOrder() *orderRecord {
	tip := c.config.Chain.Tip()
	for _, record := range slices.Backward(c.orders) {
		if tip == nil || record.Shard != c.shard || !record.abandonsVote(&tip.Certificate.Vote) {
			continue
		}
		if (tip.Header.Time < record.IssuedAt && !record.isRevoked()) ||
			(slices.Contains(record.LostNodes, c.config.Self) && c.tickedAt.Sub(tip.Header.Time.Time()).Abs() > maxLiveTipOffset) {
			return record
		}
	}
	return nil
}

func (c *Checker) requestRestartProof() {
	if record := c.findRevertingOrder(); record != nil && c.evidence == nil {
		for _, id := range c.listLocalPeers() {
			c.sendMessage(id, &message{isRequest: true, epoch: record.Epoch, order: record.Order, header: c.config.Chain.Tip()})
		}
	}
}

// checkRestartProof halts this node if response proves that its tip is abandoned.
func (c *Checker) checkRestartProof(source peer.ID, response *message) {
	record, shown, tip := c.findRevertingOrder(), response.header, c.config.Chain.Tip()
	if record == nil || shown == nil || shown.Header.Epoch != record.Epoch || shown.Certificate.Vote.View < record.view {
		return
	}
	var evidence *Evidence
	c.runForPeer(source, func() {
		last := c.readLastHeader(record.Epoch)
		committee, err := c.config.Chain.ReadCommittee(record.Epoch)
		if err != nil || !record.isBypassedBy(last) || shown.Verify(c.network, &committee.Document) != nil {
			return
		}
		found := &Evidence{First: protocol.HeaderProof{Certified: *shown}, Second: protocol.HeaderProof{Certified: *last}}
		if shown.Header.Height > last.Header.Height {
			found.deletedAncestor = response.ancestor
		}
		if tip.Header.Epoch > record.Epoch || found.verifyFork(c.network, &committee.Document) == nil {
			evidence = found
		}
	}, func() {
		if evidence != nil && c.evidence == nil {
			c.storeEvidence(evidence)
		}
	})
}
