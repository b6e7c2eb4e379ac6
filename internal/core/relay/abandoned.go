package relay

import (
	"slices"
	"time"

	"github.com/nalora/nalora/protocol"
)

// dropAbandonedSlices removes from received the slices for which Config.IsAbandoned holds.
func (r *Relay) dropAbandonedSlices(received *Message) {
	if r.config.IsAbandoned == nil {
		return
	}
	received.Offer = slices.DeleteFunc(received.Offer, func(slice protocol.Slice) bool { return r.config.IsAbandoned(&slice.Source) })
	if delivery := received.Delivery; delivery != nil && delivery.Slice != nil && r.config.IsAbandoned(&delivery.Slice.Source) {
		delivery.Slice = nil
	}
}

// DiscardSlices drops everything that is buffered from source, and subscribes again from the head's cursor.
func (r *Relay) DiscardSlices(now time.Time, source protocol.ShardID) {
	channel, state := r.inbound[source], r.config.Chain.State()
	channel.inbox, channel.wait = inbox{source: source}, channelWait{}
	channel.align(state.Committed(), state.Head())
	channel.restartStream(now)
	r.offered[source], r.broadcast[source] = progress{}, progress{}
	r.earlyOffers = slices.DeleteFunc(r.earlyOffers, func(offer earlyOffer) bool { return offer.slice.Source.Header.Shard == source })
}

// AddStoredSlices verifies and buffers the slices of a block of this shard. It reports false while one does not fit.
func (r *Relay) AddStoredSlices(stored []protocol.Slice) (isBuffered bool, _ error) {
	committed, head := r.alignInboxes()
	for _, slice := range stored {
		channel := r.inbound[slice.Source.Header.Shard]
		if r.config.IsAbandoned != nil && r.config.IsAbandoned(&slice.Source) {
			continue
		}
		if err := channel.add(slice, committed, head); err != nil || channel.getEnd().isBefore(getEnd(&slice)) {
			return false, err
		}
	}
	return true, nil
}
