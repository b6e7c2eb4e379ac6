package statesync

import (
	"maps"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol/codec"
)

// partsInterval is the target of the window for parts, which their receiver stores off its event loop. With a shorter one, the
// waits for a busy source's loop would keep the responses small.
const partsInterval = 300 * time.Millisecond

// partsResponse is the response to a chain.PartRequest. A source whose requester keeps up encodes the next one while the previous one
// is on its way, because a request and the turns of two busy event loops take as long as the largest response.
type partsResponse struct {
	first     chain.PartID
	minBytes  int
	startedAt time.Time
	// The next group is complete once isDone holds.
	isDone       bool
	message      []byte // Its envelope is zero.
	partCount    int
	hasNextChunk bool // All its parts, and the next one, are chunks.
	err          error
	onDone       func(now time.Time)
}

func (s *Syncer) serveParts(now time.Time, from peer.ID, header Envelope, body []byte) error {
	var query chain.PartRequest
	if err := codec.Decode(body, &query); err != nil {
		return err
	}
	added := &job{requester: from, requestID: header.RequestID}
	if s.chain.MayTakeSnapshot(query) {
		added.extraBytes = int(s.chain.EstimateSnapshotBytes() / 4) // A new snapshot reads every account for its manifest.
	}
	added.run = func(now time.Time, done func(time.Time, []byte, error)) {
		current, next := s.takeParts(now, from, query), query
		current.onDone = func(now time.Time) {
			if current.err == nil {
				codec.Append(current.message[:0], new(s.newEnvelope(KindData, header.RequestID)))
			}
			if next.Index += uint64(current.partCount); current.minBytes > targetRunBytes && current.hasNextChunk {
				s.server.nextParts[from] = s.beginParts(now, from, next)
			}
			done(now, current.message, current.err)
		}
		if current.isDone {
			current.onDone(now)
		}
	}
	s.enqueueJob(now, added)
	return nil
}

// takeParts returns the response to query, which may be unfinished.
func (s *Syncer) takeParts(now time.Time, requester peer.ID, query chain.PartRequest) *partsResponse {
	if expected := s.server.nextParts[requester]; expected != nil && expected.first == query.PartID {
		delete(s.server.nextParts, requester)
		return expected
	}
	s.discardParts(now, func(id peer.ID, _ *partsResponse) bool { return id == requester })
	return s.beginParts(now, requester, query)
}

// discardParts charges the selected responses that nobody has asked for to their expected requesters.
func (s *Syncer) discardParts(now time.Time, isSelected func(peer.ID, *partsResponse) bool) {
	maps.DeleteFunc(s.server.nextParts, func(requester peer.ID, unused *partsResponse) bool {
		if !isSelected(requester, unused) {
			return false
		}
		s.server.chargeBytes(now, requester, unused.minBytes)
		return true
	})
}

// expireParts bounds the memory of the responses that nobody has asked for.
func (s *Syncer) expireParts(now time.Time) {
	s.discardParts(now, func(_ peer.ID, unused *partsResponse) bool { return now.Sub(unused.startedAt) >= statusInterval })
}

func (s *Syncer) beginParts(now time.Time, requester peer.ID, query chain.PartRequest) *partsResponse {
	if query.IsInterchangeable() && query.MinBytes == targetRunBytes { // A requester accepts more than it asks for.
		query.MinBytes = uint64(s.advanceWindow(now, requester, partsInterval))
	}
	r := &partsResponse{first: query.PartID, minBytes: int(query.MinBytes), startedAt: now}
	s.chain.ServeParts(now, requester, query, func(_ time.Time, parts chain.PartList, err error) {
		var message []byte
		r.hasNextChunk = err == nil && s.chain.HasServedChunk(query.PartID, len(parts))
		s.config.Executor.Go(func() { message = Envelope{Kind: KindData}.EncodeMessage(&parts) }, func(now time.Time) {
			if r.isDone, r.message, r.partCount, r.err = true, message, len(parts), err; r.onDone != nil {
				r.onDone(now)
			}
		})
	})
	return r
}
