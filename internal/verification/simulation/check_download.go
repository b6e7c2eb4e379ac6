package simulation

import (
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/statesync"
)

// partRequest is a process's newest request for a part of a snapshot.
type partRequest struct {
	id     uint64
	sentAt map[*host]time.Duration // Of the first copy that was not lost, by source. Nil once a source has delivered.
}

// recordPartRequest ignores runs with the production response size, in which a whole snapshot takes one round trip.
func (p *process) recordPartRequest(source *host, payload []byte) {
	s := p.host.shard
	header, _, err := statesync.DecodeMessage(peer.TopicSync, payload)
	if err != nil || header.Kind != statesync.KindGetParts || s.plan.snapshotResponseBytes > 1 || source.isByzantine() {
		return
	}
	if p.awaitedPart.id != header.RequestID || p.awaitedPart.sentAt == nil {
		p.awaitedPart = partRequest{id: header.RequestID, sentAt: map[*host]time.Duration{}}
	}
	if _, isSent := p.awaitedPart.sentAt[source]; !isSent {
		p.awaitedPart.sentAt[source] = s.Now()
	}
}

// recordPartResponse adds the download time to the liveness bound of every quorum that needs this host. Only the round
// trips of parts that honest sources deliver count, so timeouts, refusals and Byzantine sources extend no bound.
func (p *process) recordPartResponse(source *host, payload []byte) {
	sentAt, isAwaited := p.awaitedPart.sentAt[source]
	if !isAwaited || p.isDead {
		return
	}
	header, _, err := statesync.DecodeMessage(peer.TopicSync, payload)
	if h := p.host; err == nil && header.Kind == statesync.KindData && header.RequestID == p.awaitedPart.id {
		h.healthySince += h.shard.Now() - max(sentAt, h.healthySince)
		p.awaitedPart.sentAt = nil
	}
}
