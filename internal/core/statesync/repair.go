package statesync

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/core/chain/repair"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/protocol/codec"
)

// recordReadBytes expresses the cost of looking up one requested record as a size.
const recordReadBytes = 4096

// repairFetcher asks the peers in turn for copies of damaged records, one range at a time.
type repairFetcher struct {
	requester
	newest    *chain.Repair // The subject of the newest request.
	isActive  bool          // A round for newest is in progress.
	isStoring bool
	// The next round for missing records starts at retryAt, with those from retryID on.
	retryAt time.Time
	retryID damage.RecordID
}

// listCopyHolders returns every node that may store this shard's records.
func (s *Syncer) listCopyHolders() (holders []peer.ID) {
	for _, holder := range slices.Concat(s.config.ListSources(), s.config.ListFormerSources(), s.config.ListFollowers()) {
		if !slices.Contains(holders, holder) {
			holders = append(holders, holder)
		}
	}
	return holders
}

func (s *Syncer) tickRepair(now time.Time) time.Time {
	r := &s.repair
	if r.isStoring {
		return time.Time{}
	}
	if !r.isActive {
		next := s.chain.BeginRepair()
		if next == nil && !now.Before(r.retryAt) {
			next = s.chain.RetryRepair(r.retryID)
		}
		if next == nil {
			return time.Time{}
		}
		if r.newest == nil {
			r.requester = newRequester(s.config.Random, 1)
		}
		r.newest, r.isActive, r.request = next, true, retry.Request{}
		r.requestID++
	}
	if !r.request.IsDue(now) {
		return r.request.GetRetryTime(now)
	}
	holders, request := s.listCopyHolders(), r.newest.Request
	if r.request.CountSources() >= len(holders) {
		r.newest.MarkMissing()
		r.isActive, r.retryAt, r.retryID = false, now.Add(statusInterval), request.First+damage.RecordID(request.Count)
		return s.tickRepair(now)
	}
	for _, holder := range s.selectSources(now, &r.requester, peer.ID{}, holders) {
		s.sendRequest(now, &r.requester, holder, KindGetRecords, &request)
	}
	return r.request.GetRetryTime(now)
}

// handleCopies also accepts a response after its round has ended, because on a slow link every response is late.
func (s *Syncer) handleCopies(received *response) {
	r, from := &s.repair, received.source
	if r.isStoring || received.RequestID != r.requestID || received.Kind != KindData {
		return
	}
	r.isStoring = true
	r.newest.AddCopies(received.body, func(doneAt time.Time, hasProgress bool, err error) {
		r.isStoring = false
		switch {
		case err != nil:
			s.failSource(doneAt, &r.requester, from, err)
		case hasProgress:
			s.measureLink(doneAt, received)
			r.RecordDelivery(received.receivedAt, &r.request, from)
		default:
			r.request.RecordRefusal(from)
		}
		if hasProgress {
			r.isActive, r.retryAt, r.retryID = false, doneAt, r.newest.Request.First
		}
	})
}

func (s *Syncer) serveCopies(now time.Time, from peer.ID, header Envelope, body []byte) error {
	var request repair.Request
	if err := codec.Decode(body, &request); err != nil {
		return err
	}
	extraBytes := int(request.Count) * recordReadBytes
	s.enqueueRead(now, from, header, extraBytes, func() (codec.Value, error) { return s.chain.ReadCopies(request), nil })
	return nil
}
