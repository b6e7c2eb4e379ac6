package mempool

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
)

// deliveryAllowance is how much later than this validator an honest leader may have verified a batch.
const deliveryAllowance = 100 * time.Millisecond

// GetWaitingSince returns the earliest time since which a gateway has been waiting for a finalized block to serve it, or
// zero. A backlog alone does not make it earlier.
func (p *Pool) GetWaitingSince(now time.Time) (earliest time.Time) {
	for _, queue := range p.sources {
		if queue.isGateway && !p.dismissed.IsIgnored(now, queue.id) && !p.offenders.IsIgnored(now, queue.id) {
			earliest = peer.PickEarliest(earliest, queue.getWaitingSince())
		}
	}
	return earliest
}

// Dismiss leaves the gateways that have been waiting since waitingSince out of GetWaitingSince, for a growing time.
func (p *Pool) Dismiss(now, waitingSince time.Time) {
	for _, queue := range p.listGateways() {
		if len(queue.entries) > 0 && !queue.getWaitingSince().After(waitingSince) {
			p.dismissed.AddPenalty(now, queue.id)
		}
	}
}

// OmitsMostGateways reports whether a block that was proposed at proposedAt leaves out, for most gateways, a verified batch
// that fits into spareCost. includedIDs holds the batches of the block and its ancestors. So a minority of the gateways
// cannot make a leader look like a censor, by sending batches to the other members only.
func (p *Pool) OmitsMostGateways(proposedAt time.Time, includedIDs map[protocol.Hash]bool, spareCost int) bool {
	gateways := p.listGateways()
	gatewayCount := len(gateways)
	omitted := slices.DeleteFunc(gateways, func(queue *source) bool {
		next := queue.findFirst(func(queued *entry) bool { return !includedIDs[queued.id] })
		return next == nil || next.state != stateValid || proposedAt.Sub(next.verifiedAt) < deliveryAllowance || next.getCost() > spareCost
	})
	return 2*len(omitted) > gatewayCount
}
