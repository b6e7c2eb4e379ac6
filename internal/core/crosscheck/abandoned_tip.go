package crosscheck

import (
	"slices"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// Headers are compared only within one epoch, which a returning node and its shard need not share. So a node whose tip an order
// would revert asks for a finalization of the order's epoch. One above the order's view proves that this order or a later one has
// taken effect. A later order can keep the tip, so within that epoch the node halts only for a header that conflicts with it.

// listRevertingOrders returns the orders of this shard that would revert the tip and may have taken effect. It omits one whose epoch's
// keys are no longer bonded, unless it names this node as lost.
func (c *Checker) listRevertingOrders() []*orderRecord {
	tip := c.config.Chain.Tip()
	return slices.DeleteFunc(slices.Clone(c.orders), func(record *orderRecord) bool {
		if tip == nil || record.Shard != c.shard || !record.abandonsVote(&tip.Certificate.Vote) {
			return true
		}
		isUnbonded := tip.Header.Epoch > record.Epoch+protocol.UnbondingEpochs && !slices.Contains(record.LostNodes, c.config.Self)
		return isUnbonded || record.isRevoked() || c.hasExecuted(record)
	})
}

// requestRestartProof asks about a random order, because a peer serves one request at a time, and the newest may be unused.
func (c *Checker) requestRestartProof() {
	if records := c.listRevertingOrders(); len(records) > 0 && c.evidence == nil {
		record := records[c.config.Random.IntN(len(records))]
		for _, id := range c.listLocalPeers() {
			c.sendMessage(id, &message{isRequest: true, epoch: record.Epoch, order: record.Order, header: c.config.Chain.Tip()})
		}
	}
}

// checkRestartProof halts this node if response proves that its tip is abandoned.
func (c *Checker) checkRestartProof(source peer.ID, response *message) {
	records, shown, tip := c.listRevertingOrders(), response.header, c.config.Chain.Tip()
	records = slices.DeleteFunc(records, func(record *orderRecord) bool {
		return shown == nil || shown.Header.Epoch != record.Epoch || shown.Certificate.Vote.View < record.view || c.isForeignNode(source)
	})
	if len(records) == 0 {
		return
	}
	record := records[len(records)-1]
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
