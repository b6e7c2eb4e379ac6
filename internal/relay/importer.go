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
	// silenceTimeout is the time after which a carrier also asks other members, and asks the next ones.
	silenceTimeout = 500 * time.Millisecond
	// probeFanout is the number of members asked at once. Light members can be most of a committee, and all dead.
	probeFanout = 4
	// maxTipAge exceeds the idle block interval plus the permitted clock drift.
	maxTipAge = 3 * time.Second
	// dutyOverlap keeps a former carrier subscribed until its successor's stream runs.
	dutyOverlap = 2 * time.Second
	// maxDutyDuration restarts a duty that never ends, as in a shard with at most carrierCount online leaders.
	maxDutyDuration = 2 * carrierTerm
)

// importer is the destination's side of one channel.
type importer struct {
	inbox
	config *Config

	carriesUntil  time.Time
	member        peer.ID   // The source member that serves the subscription.
	dutyStartedAt time.Time // Zero before the first duty.
	heardAt       time.Time
	sentAt        time.Time
	sent          Subscription

	// While isProbing, the first member that answers the subscription becomes member.
	isProbing   bool
	probeOffset int
	probedAt    time.Time

	offered progress // What Relay.offeredTo has received from this validator.
}

// getMember returns the source member at offset from the current one. Without a current one it counts
// from an index that differs between the members of this shard, so that two carriers do not share a member.
func (m *importer) getMember(offset int, head *ledger.Version) peer.ID {
	nodeKeys := m.config.Directory.GetCommittee(m.source).Directory.NodeKeys
	index := slices.Index(nodeKeys, m.member)
	if index < 0 {
		index = max(0, slices.Index(head.Committee.Directory.NodeKeys, m.config.Self))*probeFanout/2 + int(head.Header.Shard)
	}
	return nodeKeys[(index+offset)%len(nodeKeys)]
}

// updateSubscription opens, renews or moves the subscription while this validator is a carrier.
func (m *importer) updateSubscription(now time.Time, isCarrier bool, committed, head *ledger.Version) {
	isSubscribed := now.Before(m.carriesUntil)
	if isCarrier {
		m.carriesUntil = now.Add(dutyOverlap)
	} else if !isSubscribed {
		return
	}
	if !isSubscribed || now.Sub(m.dutyStartedAt) >= maxDutyDuration {
		m.startDuty(now, head)
	}
	indexLimit := getCursor(committed, m.source).Index + windowEntries
	if now.Sub(m.sentAt) >= renewalInterval || indexLimit >= m.sent.IndexLimit+windowEntries/4 {
		m.sent.IndexLimit, m.sentAt = indexLimit, now
		m.sendSubscription(m.member, head)
	}
	if now.Sub(m.probedAt) >= silenceTimeout {
		m.probeMembers(now, head)
	}
}

// startDuty opens a new stream with the next member. A member that withholds entries cannot be distinguished
// from one whose outbox is idle, so no member serves two consecutive duties.
func (m *importer) startDuty(now time.Time, head *ledger.Version) {
	offset := 0
	if !m.dutyStartedAt.IsZero() {
		offset = 1
	}
	m.member = m.getMember(offset, head)
	m.dutyStartedAt, m.heardAt = now, now
	m.restartStream(now)
}

// probeMembers subscribes to the next probeFanout members if the current one is silent or has left its committee.
func (m *importer) probeMembers(now time.Time, head *ledger.Version) {
	m.isProbing = now.Sub(m.heardAt) > silenceTimeout || m.getMember(0, head) != m.member
	if !m.isProbing {
		m.probeOffset = 0
		return
	}
	m.probedAt = now
	for range probeFanout {
		m.probeOffset++
		m.sendSubscription(m.getMember(m.probeOffset, head), head)
	}
}

func (m *importer) sendSubscription(to peer.ID, head *ledger.Version) {
	m.sent.Position = m.getEnd()
	m.sent.Acknowledged = head.Channels[m.source].Acknowledged
	m.config.Network.Send(to, peer.TopicRelay, codec.Encode(&Message{Subscription: &m.sent}))
}

// restartStream derives the ID from the clock, so that it also differs from those of an earlier process.
func (m *importer) restartStream(now time.Time) {
	m.sent.StreamID = max(m.sent.StreamID+1, uint64(now.UnixMicro()))
	m.sentAt = time.Time{}
}

// handleDelivery also accepts slices from a replaced member, whose stream runs until its lease ends.
func (m *importer) handleDelivery(now time.Time, from peer.ID, received *Delivery, committed, head *ledger.Version) error {
	if received.Slice != nil {
		if err := m.add(*received.Slice, committed, head); err != nil && !errors.Is(err, errGap) {
			return err
		}
	}
	isCurrent := received.Slice != nil || protocol.NewTimestamp(now) < received.TipTime.Add(maxTipAge)
	if received.StreamID != m.sent.StreamID || !isCurrent {
		return nil
	}
	if m.isProbing && slices.Contains(m.config.Directory.GetCommittee(m.source).Directory.NodeKeys, from) {
		m.member, m.isProbing = from, false
	}
	if from != m.member {
		return nil
	}
	// A full buffer is no fault of the member. The next keep-alive shows the gap again.
	if m.getEnd().isBefore(received.Position) && len(m.segments) < maxSegments {
		m.restartStream(now)
		return nil
	}
	m.heardAt = now
	return nil
}
