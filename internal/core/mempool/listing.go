package mempool

import (
	"maps"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// A gateway can send a batch to the members and withhold it from the leader, so no member may time out a leader for a batch
// that only it has seen. Members therefore tell each other which batches are waiting. A batch that a third of the stake lists
// is endorsed: an honest member has it from that gateway, and every member fetches it. A batch that a quorum lists is confirmed:
// the honest members among those are a third, so the leader is fetching it too.
//
// Faulty leaders can keep honest members catching up, while the quorum needs them. So a member echoes an endorsed batch that it has
// been unable to obtain or verify. An echo counts as a listing, but causes no further echo.

const (
	// ListingDelay is how long a gateway waits before a member lists its batches, and the time between two lists.
	ListingDelay = 190 * time.Millisecond
	// listLifetime ends the effect of a list that its sender has not repeated.
	listLifetime = time.Second
	// listedBatchesPerGateway holds more than a second of small batches, so that a leader cannot fall behind by taking only those.
	listedBatchesPerGateway = 64
	// maxFetchedCost bounds the batches of one gateway that are requested at a time. It exceeds the gateway's share of a block, and
	// keeps a flood that bypasses the leader from arriving there all at once.
	maxFetchedCost = 2 * MaxBatchCost
)

var tagWaitingList = codec.Tag{Domain: "BW", Version: 2}

// BatchReference names a batch and the gateway that sent it.
type BatchReference struct {
	Gateway peer.ID
	ID      protocol.Hash
	Cost    uint64
}

// ListedBatch is an element of a WaitingList.
type ListedBatch struct {
	BatchReference
	IsEcho bool // The sender has no verified copy.
}

func newReference(queue *source, queued *entry) BatchReference {
	return BatchReference{Gateway: queue.id, ID: queued.id, Cost: uint64(queued.getCost())}
}

// WaitingList is a payload of peer.TopicNotice. It replaces the previous list of its sender.
type WaitingList struct {
	Batches []ListedBatch
}

// Code implements codec.Value.
func (l *WaitingList) Code(c *codec.Codec) {
	c.Tag(tagWaitingList)
	codec.List(c, &l.Batches, MaxGatewayBatches, func(batch *ListedBatch, c *codec.Codec) {
		batch.Gateway.Code(c)
		batch.ID.Code(c)
		c.Varint(&batch.Cost)
		c.Bool(&batch.IsEcho)
	})
}

// IsWaitingList reports whether payload has the tag of a WaitingList.
func IsWaitingList(payload []byte) bool { return hasTag(payload, tagWaitingList) }

// Listing is a batch that at least one member lists.
type Listing struct {
	BatchReference
	Holders    []peer.ID // The members that list it without an echo.
	members    []peer.ID
	stake      uint64    // Of members.
	endorsedAt time.Time // Zero unless it is endorsed.
	// waitingSince is zero unless members are a quorum. It is when they became one, or ListingDelay before Holders did: with echoes,
	// the leader may have to search for the only honest holder.
	waitingSince time.Time
}

type memberList struct {
	WaitingList
	stake      uint64
	receivedAt time.Time
}

type listingState struct {
	lists      map[peer.ID]memberList
	listings   map[BatchReference]*Listing
	totalStake uint64
	// unqueued holds the endorsed batches that are not yet at the front of their gateway's queue.
	unqueued []*Listing
}

// GetListingTime returns the earliest time since which a batch that BuildWaitingList may list has been waiting, or zero.
func (p *Pool) GetListingTime(now time.Time) time.Time {
	earliest := p.GetWaitingSince(now)
	for _, listed := range p.listing.unqueued {
		earliest = peer.PickEarliest(earliest, listed.endorsedAt)
	}
	return earliest
}

// BuildWaitingList returns the oldest verified batches of each gateway that has been waiting since before waitingSince, and the echoes
// of the batches that were endorsed by then. A lagging validator cannot tell what is consumed, and lists only endorsed batches.
func (p *Pool) BuildWaitingList(now, waitingSince time.Time) (list WaitingList) {
	gateways, unverified := p.listGateways(), slices.Clone(p.listing.unqueued)
	for _, queue := range gateways {
		if since := queue.getWaitingSince(); since.IsZero() || since.After(waitingSince) {
			continue
		}
		entries := p.listProposable(now, queue)
		for _, queued := range entries[:min(len(entries), listedBatchesPerGateway, MaxGatewayBatches/len(gateways))] {
			reference := newReference(queue, queued)
			if queued.state == stateValid && (queued.isEndorsed || !p.isLagging) {
				list.Batches = append(list.Batches, ListedBatch{BatchReference: reference})
			} else if listed := p.listing.listings[reference]; listed != nil && queued.isEndorsed {
				unverified = append(unverified, listed)
			}
		}
	}
	for _, listed := range unverified {
		if len(list.Batches) < MaxGatewayBatches && !listed.endorsedAt.After(waitingSince) && p.isHeldByThird(listed) {
			list.Batches = append(list.Batches, ListedBatch{BatchReference: listed.BatchReference, IsEcho: true})
		}
	}
	return list
}

func (p *Pool) isHeldByThird(listed *Listing) bool {
	return protocol.IntersectsQuorums(p.sumHolderStake(listed), p.listing.totalStake)
}

func (p *Pool) sumHolderStake(listed *Listing) (stake uint64) {
	for _, holder := range listed.Holders {
		stake += p.listing.lists[holder].stake
	}
	return stake
}

// ApplyWaitingList replaces the list of member, which may be this validator and holds stake of totalStake.
func (p *Pool) ApplyWaitingList(now time.Time, member peer.ID, list WaitingList, stake, totalStake uint64) {
	isListed := make(map[BatchReference]bool, len(list.Batches))
	for _, batch := range list.Batches {
		isListed[batch.BatchReference] = true
	}
	p.withdrawList(member, func(batch BatchReference) bool { return !isListed[batch] })
	p.listing.lists[member], p.listing.totalStake = memberList{list, stake, now}, totalStake
	for _, batch := range list.Batches {
		listed := p.listing.listings[batch.BatchReference]
		if listed == nil {
			listed = &Listing{BatchReference: batch.BatchReference}
			p.listing.listings[batch.BatchReference] = listed
		}
		if !slices.Contains(listed.members, member) {
			listed.members, listed.stake = append(listed.members, member), listed.stake+stake
		}
		if listed.Holders = deleteID(listed.Holders, member); !batch.IsEcho {
			listed.Holders = append(listed.Holders, member)
		}
		if protocol.IsQuorum(listed.stake, totalStake) {
			listed.waitingSince = peer.PickEarliest(listed.waitingSince, now)
			since := now.Add(-ListingDelay)
			if since.Before(listed.waitingSince) && protocol.IsQuorum(p.sumHolderStake(listed), totalStake) {
				listed.waitingSince = since
			}
		}
		if listed.endorsedAt.IsZero() && protocol.IntersectsQuorums(listed.stake, totalStake) {
			listed.endorsedAt, p.listing.unqueued = now, append(p.listing.unqueued, listed)
		}
	}
}

func deleteID(ids []peer.ID, deleted peer.ID) []peer.ID {
	return slices.DeleteFunc(ids, func(id peer.ID) bool { return id == deleted })
}

// withdrawList removes member from the listings of the selected batches of its list.
func (p *Pool) withdrawList(member peer.ID, isSelected func(BatchReference) bool) {
	list := p.listing.lists[member]
	for _, batch := range list.Batches {
		listed := p.listing.listings[batch.BatchReference]
		if listed == nil || !isSelected(batch.BatchReference) || !slices.Contains(listed.members, member) {
			continue
		}
		listed.members, listed.Holders = deleteID(listed.members, member), deleteID(listed.Holders, member)
		if listed.stake -= list.stake; !protocol.IsQuorum(listed.stake, p.listing.totalStake) {
			listed.waitingSince = time.Time{}
		}
		if len(listed.members) == 0 {
			delete(p.listing.listings, batch.BatchReference)
		}
	}
}

// ClearWaitingLists forgets all lists. A new epoch has other stakes.
func (p *Pool) ClearWaitingLists() {
	p.listing = listingState{lists: map[peer.ID]memberList{}, listings: map[BatchReference]*Listing{}}
}

// updateListings expires old lists, and queues the endorsed batches that this pool holds.
func (p *Pool) updateListings(now time.Time) {
	maps.DeleteFunc(p.listing.lists, func(member peer.ID, list memberList) bool {
		if now.Sub(list.receivedAt) < listLifetime {
			return false
		}
		p.withdrawList(member, func(BatchReference) bool { return true })
		return true
	})
	p.listing.unqueued = slices.DeleteFunc(p.listing.unqueued, func(listed *Listing) bool {
		if !protocol.IntersectsQuorums(listed.stake, p.listing.totalStake) || p.isConsumed(listed.ID) {
			listed.endorsedAt = time.Time{}
			return true
		}
		held := p.entries[listed.ID]
		if held != nil {
			p.queueEndorsed(now, p.ensureSource(listed.Gateway, true), held)
		}
		return held != nil
	})
}

// queueEndorsed puts endorsed before the batches of queue that are not, which it displaces if the queue is full. The batch then
// counts as waiting for as long as it has at the members that list it.
func (p *Pool) queueEndorsed(now time.Time, queue *source, endorsed *entry) {
	if slices.Contains(endorsed.sources, queue) {
		queue.deleteEntry(endorsed)
	}
	for !queue.canAdmit(endorsed) && len(queue.entries) > 0 {
		p.releaseEntry(queue, queue.entries[len(queue.entries)-1])
	}
	endorsed.isEndorsed, endorsed.renewedAt, queue.activeAt = true, now, now
	endorsed.receivedAt = peer.PickEarliest(endorsed.receivedAt, now.Add(-ListingDelay))
	queue.insertEntry(queue.countEndorsed(), endorsed)
}

// ListMissingEndorsed returns each gateway's first endorsed batches that the pool lacks. Their Holders should be asked for them.
func (p *Pool) ListMissingEndorsed() (missing []*Listing) {
	costs := map[peer.ID]uint64{}
	for _, listed := range p.listing.unqueued {
		if p.entries[listed.ID] == nil && !p.isConsumed(listed.ID) && costs[listed.Gateway] < maxFetchedCost {
			missing = append(missing, listed)
			costs[listed.Gateway] += listed.Cost
		}
	}
	return missing
}
