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
	outstanding map[peer.ID]uint64 // The ID of the newest request to each source.
}

func newRequester(random *rand.Rand, fanout int) requester {
	return requester{Fetcher: retry.New(random, fanout), requestID: random.Uint64(), outstanding: map[peer.ID]uint64{}}
}

// sendRequests makes the attempt of r that is due, if any.
func (s *Syncer) sendRequests(now time.Time, r *requester, preferred peer.ID, sources []peer.ID, kind Kind, body codec.Value) {
	for _, source := range r.SelectSources(now, &r.request, preferred, sources) {
		s.sendRequest(r, source, kind, body)
	}
}

func (s *Syncer) sendRequest(r *requester, source peer.ID, kind Kind, body codec.Value) {
	r.outstanding[source] = r.requestID
	s.sendMessage(source, kind, r.requestID, body)
}

// acceptResponse reports whether header responds to the newest request to source, for the first time.
func (r *requester) acceptResponse(source peer.ID, header Envelope) bool {
	if requestID, isAsked := r.outstanding[source]; !isAsked || requestID != header.RequestID {
		return false
	}
	delete(r.outstanding, source)
	return true
}
