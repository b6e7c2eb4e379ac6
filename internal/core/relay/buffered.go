package relay

import (
	"slices"
	"time"

	"github.com/nalora/nalora/protocol"
)

// GetBufferedHeader returns the header of the newest verified slice from source that no finalized block has credited, or nil.
func (r *Relay) GetBufferedHeader(source protocol.ShardID) *protocol.CertifiedHeader {
	segments := r.inbound[source].segments
	if len(segments) == 0 {
		return nil
	}
	return &segments[len(segments)-1].Source
}

// HasOverdueDelivery reports whether a standby subscription has just delivered entries. Those were overdue before they arrived.
func (r *Relay) HasOverdueDelivery(now time.Time) bool {
	return slices.ContainsFunc(r.inbound, func(channel *inboundChannel) bool { return channel != nil && now.Before(channel.offersUntil) })
}
