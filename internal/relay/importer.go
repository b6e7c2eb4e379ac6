package relay

import (
	"errors"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/ledger"
	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	renewalInterval = 400 * time.Millisecond
	// memberTimeout allows for a TLS handshake and a round trip between the most distant regions.
	memberTimeout = 1500 * time.Millisecond
	// maxTipAge exceeds the idle block interval plus the permitted clock drift.
	maxTipAge = 3 * time.Second
	// dutyOverlap keeps a former carrier subscribed until its successor's stream runs.
	dutyOverlap = 2 * time.Second
)

// importer is the destination's side of one channel.
type importer struct {
	inbox
	config *Config

	carriesUntil time.Time
	member       peer.ID // The source member that serves the subscription.
	memberOffset uint64  // Counts the members that failed.
	hasDelivered bool    // Whether member delivered a slice during this duty.
	heardAt      time.Time
	sentAt       time.Time
	sent         subscription

	offeredTo  []peer.ID
	offeredEnd position
}

// updateSubscription opens, renews or moves the subscription while this validator is a carrier.
func (m *importer) updateSubscription(now time.Time, isCarrier bool, committed, head *ledger.Version) {
	isSubscribed := now.Before(m.carriesUntil)
	if isCarrier {
		m.carriesUntil = now.Add(dutyOverlap)
	} else if !isSubscribed {
		return
	}
	// A member that answers keep-alives but withholds slices is replaced at the next duty.
	if isSubscribed && now.Sub(m.heardAt) > memberTimeout || !isSubscribed && !m.hasDelivered {
		m.memberOffset++
	}
	nodeKeys := m.config.Directory.GetCommittee(m.source).Directory.NodeKeys
	member := nodeKeys[(uint64(m.config.Self[0])+uint64(m.config.Self[1])<<8+m.memberOffset)%uint64(len(nodeKeys))]
	if !isSubscribed || member != m.member || now.Sub(m.heardAt) > memberTimeout {
		m.member, m.heardAt, m.hasDelivered = member, now, false
		m.restartStream(now)
	}
	indexLimit := getCursor(committed, m.source).Index + windowEntries
	if now.Sub(m.sentAt) >= renewalInterval || indexLimit >= m.sent.IndexLimit+windowEntries/4 {
		m.sent.Position, m.sent.IndexLimit, m.sent.Acknowledged = m.getEnd(), indexLimit, head.Channels[m.source].Acknowledged
		m.sentAt = now
		m.config.Network.Send(m.member, peer.TopicRelay, codec.Encode(&message{Subscription: &m.sent}))
	}
}

// restartStream derives the ID from the clock, so that it also differs from those of an earlier process.
func (m *importer) restartStream(now time.Time) {
	m.sent.StreamID, m.sentAt = max(m.sent.StreamID+1, uint64(now.UnixMicro())), time.Time{}
}

// handleDelivery also accepts slices from a replaced member, whose stream runs until its lease ends.
func (m *importer) handleDelivery(now time.Time, from peer.ID, received *delivery, committed, head *ledger.Version) error {
	if received.Slice != nil {
		if err := m.add(*received.Slice, committed, head); err != nil && !errors.Is(err, errGap) {
			return err
		}
	}
	if from != m.member || received.StreamID != m.sent.StreamID {
		return nil
	}
	if m.getEnd().isBefore(received.Position) {
		// A full buffer is no fault of the member. The next keep-alive shows the gap again.
		if len(m.segments) < maxSegments {
			m.restartStream(now)
			return nil
		}
	} else if received.Slice != nil {
		m.hasDelivered = true
	}
	if received.Slice != nil || protocol.NewTimestamp(now) < received.TipTime.Add(maxTipAge) {
		m.heardAt = now
	}
	return nil
}

// collectOffer returns the slices that a carrier has yet to offer to proposers.
func (m *importer) collectOffer(now time.Time, proposers []peer.ID, head *ledger.Version) []protocol.Slice {
	if !now.Before(m.carriesUntil) || !m.hasPending(head) {
		m.offeredTo = nil
		return nil
	}
	if slices.Equal(m.offeredTo, proposers) && (m.offeredEnd == m.getEnd() || m.offeredEnd.Index >= getCursor(head, m.source).Index+blockEntries) {
		return nil
	}
	offer, _ := m.collect(head, blockEntries)
	m.offeredTo, m.offeredEnd = proposers, getEnd(&offer[len(offer)-1])
	return offer
}
