package simulation

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
)

const (
	minRemoteDelay   = 20 * time.Millisecond
	maxRemoteDelay   = 150 * time.Millisecond
	maxSlowLinkDelay = 2 * time.Second
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// linkRule is an active network fault. It returns the extra delay of a message, or a negative value to drop it.
type linkRule func(from, to *host) time.Duration

const dropMessage time.Duration = -1

type channelKey struct {
	from, to *process
	topic    peer.Topic
}

// network delivers messages at most once and in order per peer and topic, like the transport.
type network struct {
	world       *world
	rules       []*linkRule
	deliveredAt map[channelKey]time.Duration // Of the newest message.
	traceHash   uint64
	// isDropped, unless nil, is a rule that also sees the topic.
	isDropped func(from, to *host, topic peer.Topic) bool
}

// addRule activates rule for duration.
func (n *network) addRule(duration time.Duration, rule linkRule) {
	n.rules = append(n.rules, &rule)
	n.world.RunAfter(duration, func() { n.rules = slices.DeleteFunc(n.rules, func(active *linkRule) bool { return active == &rule }) })
}

// transmitMessage applies the transport's rule that a peer is reachable by address or over its own connection.
func (n *network) transmitMessage(from *process, to peer.ID, topic peer.Topic, payload []byte) {
	for _, receiver := range n.world.hostsByID[to] {
		if receiver.process == nil || to == from.host.id || !from.host.mayConnect(receiver) || !receiver.mayConnect(from.host) {
			continue
		}
		route := receiver.process.routes[from.host.id]
		if len(from.routes[to].Addresses) > 0 || from.inboundPeers[to] || (route.KeepControlOpen && len(route.Addresses) > 0) {
			n.deliverMessage(from.host, receiver, topic, payload)
		}
	}
}

func (h *host) mayConnect(other *host) bool {
	return h != h.shard.secondTier || other == h.shard.gateways[0]
}

func (n *network) deliverMessage(from, to *host, topic peer.Topic, payload []byte) {
	if n.isDropped != nil && n.isDropped(from, to, topic) {
		return
	}
	w, receiver := n.world, to.process
	delay := 1 + time.Duration(w.random.Int64N(int64(w.plan.roundTrip/2)))
	if from.shard != to.shard {
		delay = minRemoteDelay + time.Duration(w.random.Int64N(int64(maxRemoteDelay-minRemoteDelay)))
	}
	for _, rule := range n.rules {
		extraDelay := (*rule)(from, to)
		if extraDelay < 0 {
			return
		}
		delay += extraDelay
	}
	delay += from.occupyLink(len(payload)) + to.occupyLink(len(payload))
	if topic == peer.TopicSync && from.process != nil {
		from.process.recordPartRequest(to, payload)
	}
	key := channelKey{from: from.process, to: receiver, topic: topic}
	deliveryTime := max(w.Now()+delay, n.deliveredAt[key])
	n.deliveredAt[key] = deliveryTime
	n.updateTraceHash(uint64(deliveryTime), uint64(from.index), uint64(to.index),
		uint64(topic), uint64(crc32.Checksum(payload, castagnoli)))
	w.RunAt(deliveryTime, func() {
		if topic == peer.TopicDirectory || receiver.routes[from.id].Permits(topic, len(payload)) {
			receiver.inboundPeers[from.id] = true
			if topic == peer.TopicSync {
				receiver.recordPartResponse(from, payload)
			}
			receiver.receiveMessage(from, topic, payload)
			if topic == peer.TopicSync && len(payload) >= minDownloadBytes {
				receiver.interruptDownload(from)
			}
		}
	})
}

// occupyLink returns the time until a slow link has carried byteCount more bytes.
func (h *host) occupyLink(byteCount int) time.Duration {
	if h.bytesPerSecond == 0 {
		return 0
	}
	now := h.shard.Now()
	h.linkFreeAt = min(max(h.linkFreeAt, now)+time.Duration(byteCount)*time.Second/time.Duration(h.bytesPerSecond), now+maxSlowLinkDelay)
	return h.linkFreeAt - now
}

// updateTraceHash mixes fields into traceHash, as FNV-1a does with bytes.
func (n *network) updateTraceHash(fields ...uint64) {
	const fnvPrime = 1099511628211
	for _, field := range fields {
		n.traceHash = (n.traceHash ^ field) * fnvPrime
	}
}

// GetInstanceID implements peer.Instances.
func (p *process) GetInstanceID() peer.InstanceID { return p.instanceID }

// IsInstanceConnected implements peer.Instances. The connections of a process close when it ends.
func (p *process) IsInstanceConnected(id peer.ID, instanceID peer.InstanceID) bool {
	return slices.ContainsFunc(p.host.shard.hostsByID[id], func(other *host) bool {
		return other.process != nil && other.process.instanceID == instanceID
	})
}
