package statesync

import (
	"math/rand/v2"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/protocol/codec"
)

// requester asks the sources for one item at a time, and admits one response from each source that it has asked.
type requester struct {
	*retry.Fetcher
	request retry.Request
	// requestID stays the same for all attempts at one item, so that a slow link's late response still counts.
	requestID   uint64
	outstanding map[peer.ID]sentRequest // The newest request to each source.
}

type sentRequest struct {
	id     uint64
	sentAt time.Time // A repetition does not change it.
}

// response is an accepted KindData or KindRefusal.
type response struct {
	Envelope
	body       []byte
	source     peer.ID
	receivedAt time.Time
	// responseTime and silence are the arguments of link.recordResponse.
	responseTime, silence time.Duration
}

func newRequester(random *rand.Rand, fanout int) requester {
	return requester{Fetcher: retry.New(random, fanout), requestID: random.Uint64(), outstanding: map[peer.ID]sentRequest{}}
}

// selectSources returns the sources of the attempt of r that is due, if any. The next attempt waits for a slow link.
func (s *Syncer) selectSources(now time.Time, r *requester, preferred peer.ID, sources []peer.ID) []peer.ID {
	selected := r.SelectSources(now, &r.request, preferred, sources)
	if len(selected) > 0 {
		r.request.Postpone(now.Add(s.link.getTimeout(now)))
	}
	return selected
}

func (s *Syncer) sendRequest(now time.Time, r *requester, source peer.ID, kind Kind, body codec.Value) {
	if !r.isAwaited(source, r.requestID) {
		r.outstanding[source] = sentRequest{r.requestID, now}
	}
	s.sendMessage(source, kind, r.requestID, body)
}

func (r *requester) isAwaited(source peer.ID, requestID uint64) bool {
	sent, isAsked := r.outstanding[source]
	return isAsked && sent.id == requestID
}

// acceptResponse reports whether received responds to the newest request to its source, for the first time. It then sets its times.
func (r *requester) acceptResponse(received *response) bool {
	if !r.isAwaited(received.source, received.RequestID) {
		return false
	}
	received.responseTime = received.receivedAt.Sub(r.outstanding[received.source].sentAt)
	delete(r.outstanding, received.source)
	for _, sent := range r.outstanding {
		if sent.id == received.RequestID {
			received.silence = max(received.silence, min(received.responseTime, received.receivedAt.Sub(sent.sentAt)))
		}
	}
	return true
}

// measureLink takes a response that has been verified.
func (s *Syncer) measureLink(now time.Time, verified *response) {
	if len(verified.body) >= largeResponseBytes {
		s.link.recordResponse(now, verified.responseTime, verified.silence)
	}
}

// handleSent reports the loss of a response that is still awaited. It would have arrived first, because a topic is in order.
func (s *Syncer) handleSent(from peer.ID, requestID uint64) {
	for _, r := range [...]*requester{&s.download.requester, &s.snapshot.requester, &s.backfill.requester, &s.repair.requester} {
		if requestID == r.requestID && r.isAwaited(from, requestID) {
			s.sendMessage(from, KindLost, requestID, nil)
		}
	}
}
