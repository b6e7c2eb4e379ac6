package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

// dropAbandonedSlices removes from received the slices for which Config.IsAbandoned holds.
func (r *Relay) dropAbandonedSlices(received *Message) {
	if r.config.IsAbandoned == nil {
		return
	}
	received.Offer = slices.DeleteFunc(received.Offer, func(slice protocol.Slice) bool { return r.config.IsAbandoned(&slice) })
	if delivery := received.Delivery; delivery != nil && delivery.Slice != nil && r.config.IsAbandoned(delivery.Slice) {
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

// GetBufferEnd returns the position that follows the credited and the buffered entries of source.
func (r *Relay) GetBufferEnd(source protocol.ShardID) Position {
	r.alignInboxes()
	return r.inbound[source].getEnd()
}

// AddStoredSlice verifies and buffers a slice that no member has delivered. It ignores one that adds nothing or does not fit.
func (r *Relay) AddStoredSlice(slice protocol.Slice) error {
	committed, head := r.alignInboxes()
	return r.inbound[slice.Source.Header.Shard].add(slice, committed, head)
}

// GetSliceEnd returns the position that follows slice.
func GetSliceEnd(slice *protocol.Slice) Position { return getEnd(slice) }

// GetCursor returns the position that follows the entries of source that version has credited.
func GetCursor(version *ledger.Version, source protocol.ShardID) Position {
	return getCursor(version, source)
}

// ComparePositions orders positions as cmp.Compare does.
func ComparePositions(first, second Position) int {
	return cmp.Or(cmp.Compare(first.Epoch, second.Epoch), cmp.Compare(first.Index, second.Index))
}
