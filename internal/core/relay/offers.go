package relay

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// The proposer subscribes to each light channel itself, and sends the entries with its proposal. The relayers offer it what its own
// stream may lack. For a heavy channel that upload would take much of a proposer's core, so one relayer broadcasts them ahead,
// and the proposal only names them.

const (
	// heavySliceEntries is divided among the channels, since one proposer uploads all light ones. A delivery that reaches its
	// channel's part, and minHeavySliceEntries, makes the channel heavy for leaseDuration.
	heavySliceEntries    = 128
	minHeavySliceEntries = 32
	// broadcastCreditLimit bounds what a relayer broadcasts beyond its head, which lags while it uploads.
	broadcastCreditLimit = windowEntries
)

// isHeavy reports whether the entries of the channel are broadcast.
func (m *inboundChannel) isHeavy(now time.Time) bool { return now.Before(m.heavyUntil) }

// recordGrowth runs after a delivery or a broadcast has extended the buffer from previousEnd.
func (m *inboundChannel) recordGrowth(now time.Time, previousEnd Position) {
	if !m.sent.IsDirect || now.Sub(m.growthStartedAt) >= deliveryInterval {
		m.growthStart, m.growthStartedAt = previousEnd, now
	}
	if m.getEnd().Index >= m.growthStart.Index+m.heavyEntries {
		m.heavyUntil = now.Add(leaseDuration)
	}
}

// hasWaited reports whether an entry after position has been buffered for duration.
func (m *inboundChannel) hasWaited(now time.Time, position Position, duration time.Duration) bool {
	return slices.ContainsFunc(m.wait.arrivals, func(waiting arrival) bool {
		return position.isBefore(waiting.end.cursor) && now.Sub(waiting.at) >= duration
	})
}

// isProposerSupplied reports whether the proposer's own stream has lately been faster than this validator's, and has missed no entry.
func (m *inboundChannel) isProposerSupplied(now time.Time, head *ledger.Version) bool {
	return now.Sub(m.overtakenAt) < renewalInterval && !now.Before(m.offersUntil) &&
		!m.hasWaited(now, getCursor(head, m.source), deliveryInterval)
}

// isStarved reports whether blocks have stopped serving the channel, so that the proposer may have missed a broadcast.
func (m *inboundChannel) isStarved(now time.Time) bool {
	return len(m.wait.arrivals) > 0 && now.Sub(m.wait.getWaitingSince()) >= renewalInterval
}

// sendOffers offers the proposer the starved channels, and the light ones that its own stream does not supply. It repeats an entry on a
// new head once per deliveryInterval. It broadcasts the entries of a heavy channel that no broadcast has had, if this validator is its
// first relayer or one has waited for renewalInterval.
func (r *Relay) sendOffers(now time.Time, proposer peer.ID, head *ledger.Version) (tickAt time.Time) {
	if r.offeredTo != proposer || (r.offeredOn != head && now.Sub(r.offeredAt) >= deliveryInterval) {
		r.offeredTo, r.offeredOn, r.offeredAt = proposer, head, now
		clear(r.offered)
	}
	if proposer != r.config.Self {
		r.offerSlices([]peer.ID{proposer}, r.takeUnoffered(head, r.offered, MaxCreditLimit, func(channel *inboundChannel) bool {
			return channel.isOffering(now) && (channel.isStarved(now) || (!channel.isHeavy(now) && !channel.isProposerSupplied(now, head)))
		}))
	}
	if !slices.ContainsFunc(r.inbound, func(channel *inboundChannel) bool { return channel != nil && channel.isHeavy(now) }) {
		return time.Time{}
	}
	// A message costs as much as a thousand entries, so the heavy channels of one relayer share one.
	if dueAt := r.broadcastAt.Add(deliveryInterval / 2); now.Before(dueAt) {
		return dueAt
	}
	offer := r.takeUnoffered(head, r.broadcast, broadcastCreditLimit, func(channel *inboundChannel) bool {
		return channel.isOffering(now) && channel.isHeavy(now) &&
			(now.Before(channel.broadcastsUntil) || channel.hasWaited(now, r.broadcast[channel.source].cursor, renewalInterval))
	})
	if len(offer) > 0 {
		r.broadcastAt = now
		r.sendOffer(head.Committee.Directory.NodeKeys, &Message{Offer: offer, IsBroadcast: true})
	}
	return time.Time{}
}

// takeUnoffered returns what the selected channels hold beyond head and beyond offered, which it advances.
func (r *Relay) takeUnoffered(
	head *ledger.Version, offered []progress, creditLimit int, isSelected func(*inboundChannel) bool,
) []protocol.Slice {
	var offer []protocol.Slice
	for _, selected := range r.selectSegments(head, creditLimit, isSelected) {
		sent, known := &offered[selected.channel.source], getProgress(head, selected.channel.source)
		if !sent.cursor.isBefore(known.cursor) {
			known = progress{sent.cursor, max(known.acknowledged, sent.acknowledged)}
		}
		for _, segment := range known.dropKnownSegments(selected.segments[:selected.selectedCount]) {
			offer = append(offer, trimSlice(segment, known.cursor.Index))
			*sent = getEndProgress(&segment)
		}
	}
	return offer[:min(len(offer), protocol.MaxBlockSlices)]
}

// sendOffer skips an offer without slices.
func (r *Relay) sendOffer(recipients []peer.ID, message *Message) {
	if len(message.Offer) > 0 {
		r.sendToOthers(recipients, message)
	}
}

func (r *Relay) sendToOthers(recipients []peer.ID, message *Message) {
	payload := codec.Encode(message)
	for _, recipient := range recipients {
		if recipient != r.config.Self {
			r.config.Network.Send(recipient, peer.TopicRelay, payload)
		}
	}
}
