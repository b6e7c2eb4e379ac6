package mempool

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// deliveryAllowance is how much later than this validator an honest leader may have verified a batch.
const deliveryAllowance = 100 * time.Millisecond

// listedBatchesPerGateway bounds one gateway's part of a leader's list of waiting batches.
const listedBatchesPerGateway = 16

func (p *Pool) findEarliestWait(now time.Time, predicate func(*entry) bool) (earliest time.Time) {
	for _, queue := range p.sources {
		if queue.isGateway && !p.dismissed.IsIgnored(now, queue.id) && !p.offenders.IsIgnored(now, queue.id) {
			earliest = peer.PickEarliest(earliest, queue.getWaitingSince(predicate))
		}
	}
	return earliest
}

// GetWaitingSince returns the earliest time since which a gateway has been waiting for a finalized block to serve it, or
// zero. A backlog alone does not make it earlier.
func (p *Pool) GetWaitingSince(now time.Time) time.Time { return p.findEarliestWait(now, isAnyEntry) }

// GetConfirmedWaitingSince is GetWaitingSince for the batches that a leader has listed as waiting. So a gateway cannot
// make a block due by sending batches to the other members only.
func (p *Pool) GetConfirmedWaitingSince(now time.Time) time.Time {
	return p.findEarliestWait(now, isConfirmed)
}

// AnnounceWaiting confirms each gateway's oldest batches for this leader, and returns their encoded Inventory.
func (p *Pool) AnnounceWaiting() []byte {
	var waiting Inventory
	for _, queue := range p.listGateways() {
		for _, queued := range queue.entries[:min(len(queue.entries), listedBatchesPerGateway, MaxGatewayBatches-len(waiting.IDs))] {
			waiting.IDs, queued.isConfirmed = append(waiting.IDs, queued.id), true
		}
	}
	return codec.Encode(&waiting)
}

// ConfirmWaiting applies another leader's result of AnnounceWaiting.
func (p *Pool) ConfirmWaiting(payload []byte) error {
	var waiting Inventory
	if err := codec.Decode(payload, &waiting); err != nil {
		return err
	}
	for _, id := range waiting.IDs {
		if listed := p.entries[id]; listed != nil {
			listed.isConfirmed = true
		}
	}
	return nil
}

// Dismiss leaves the gateways whose confirmed batches have been waiting since waitingSince out of account, for a growing time.
func (p *Pool) Dismiss(now, waitingSince time.Time) {
	for _, queue := range p.listGateways() {
		if since := queue.getWaitingSince(isConfirmed); !since.IsZero() && !since.After(waitingSince) {
			p.dismissed.AddPenalty(now, queue.id)
		}
	}
}

// GetBusySince returns since when most gateways have been waiting, or zero. A minority of them cannot make it earlier.
func (p *Pool) GetBusySince() time.Time {
	gateways := p.listGateways()
	var starts []time.Time
	for _, queue := range gateways {
		if since := queue.getWaitingSince(isAnyEntry); !since.IsZero() {
			starts = append(starts, since)
		}
	}
	if 2*len(starts) <= len(gateways) {
		return time.Time{}
	}
	slices.SortFunc(starts, time.Time.Compare)
	return starts[len(gateways)/2]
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
