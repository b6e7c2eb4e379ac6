package mempool

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// GetWaitingSince returns the earliest time since which a gateway has been waiting for a finalized block to serve it, or
// zero. A backlog alone does not make it earlier.
func (p *Pool) GetWaitingSince(now time.Time) (earliest time.Time) {
	for _, queue := range p.sources {
		if len(p.listProposable(now, queue)) > 0 {
			earliest = peer.PickEarliest(earliest, queue.getWaitingSince())
		}
	}
	return earliest
}

// GetConfirmedWaitingSince is GetWaitingSince for the batches that a quorum lists. See Listing.waitingSince.
func (p *Pool) GetConfirmedWaitingSince() (earliest time.Time) {
	for _, queue := range p.sources {
		for _, queued := range queue.entries[:queue.countEndorsed()] {
			if listed := p.listing.listings[newReference(queue, queued)]; listed != nil && !listed.waitingSince.IsZero() {
				earliest = peer.PickEarliest(earliest, peer.PickLatest(listed.waitingSince, queue.servedAt))
				break
			}
		}
	}
	return earliest
}

// GetBacklogTime returns a time before which most active gateways have sent a batch that is neither final nor in pendingIDs,
// or zero. A gateway is active while it has such a batch, and for listLifetime after its last one. Batch.IsInline makes no batch
// older, since one faulty gateway can be the only one that a member sees.
func (p *Pool) GetBacklogTime(now time.Time, pendingIDs map[protocol.Hash]bool) time.Time {
	var arrivals []time.Time
	activeCount := 0
	for _, queue := range p.sources {
		entries := p.listProposable(now, queue)
		if index := slices.IndexFunc(entries, func(queued *entry) bool { return !pendingIDs[queued.id] }); index >= 0 {
			arrivals, activeCount = append(arrivals, entries[index].arrivedAt), activeCount+1
		} else if queue.isGateway && now.Sub(queue.activeAt) < listLifetime {
			activeCount++
		}
	}
	if 2*len(arrivals) <= activeCount {
		return time.Time{}
	}
	slices.SortFunc(arrivals, time.Time.Compare)
	return arrivals[activeCount/2]
}
