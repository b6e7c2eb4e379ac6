package relay

import (
	"slices"

	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// findWaitingSegments returns the buffered segments of one channel up to its first uncommitted credit, or nil.
func (r *Relay) findWaitingSegments() []protocol.Slice {
	r.alignInboxes()
	for _, channel := range r.importers {
		if channel == nil {
			continue
		}
		if index := slices.IndexFunc(channel.segments, func(segment protocol.Slice) bool { return len(segment.Entries) > 0 }); index >= 0 {
			return channel.segments[:index+1]
		}
	}
	return nil
}

// HasWaitingCredits reports whether a verified credit is buffered that no finalized block holds.
func (r *Relay) HasWaitingCredits() bool { return r.findWaitingSegments() != nil }

// OfferWaitingCredits sends members one segment of waiting credits, which proves to them that a block is due.
func (r *Relay) OfferWaitingCredits(members []peer.ID) {
	payload := codec.Encode(&Message{Offer: r.findWaitingSegments()})
	for _, member := range members {
		if member != r.config.Self {
			r.config.Network.Send(member, peer.TopicRelay, payload)
		}
	}
}
