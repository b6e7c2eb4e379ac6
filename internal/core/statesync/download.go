package statesync

import (
	"errors"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/retry"
)

// claimGracePeriod lets blocks that are already in flight arrive before they are requested.
const claimGracePeriod = 50 * time.Millisecond

var (
	errTimeout    = errors.New("the source did not respond in time")
	errRefused    = errors.New("the source does not have the data")
	errNoProgress = errors.New("the source did not send the requested blocks")
)

type downloadState uint8

const (
	downloadIdle downloadState = iota
	// downloadRequesting means that a claimant has been asked. The claim may be false.
	downloadRequesting
	// downloadStreaming means that the last response extended the chain, and that its source claims to have more.
	downloadStreaming
)

// download pulls blocks from the sources that claim to have them.
type download struct {
	requester
	state       downloadState
	firstHeight uint64    // The first height of the newest request.
	claims      []claim   // At most one per source.
	allowedAt   time.Time // See PostponeDownload.
	// isEmpty is set from a start at height 0 until consensus or the feed commits a block.
	isEmpty bool
}

// claim is a source's unverified report of a height above this node's. It stays open until that height is committed: an
// imported block is of no use without a certificate.
type claim struct {
	source peer.ID
	height uint64
	dueAt  time.Time
}

// findClaim returns the index of the claim of source, or -1.
func (d *download) findClaim(source peer.ID) int {
	return slices.IndexFunc(d.claims, func(open claim) bool { return open.source == source })
}

// IsStreaming reports whether a download of several runs is making progress.
func (s *Syncer) IsStreaming() bool { return s.download.state == downloadStreaming }

// CatchUp asks source, which seems to be ahead, for blocks in its turn. It is cheap to repeat.
func (s *Syncer) CatchUp(now time.Time, source peer.ID) {
	if source != (peer.ID{}) {
		s.recordClaim(source, s.getNextHeight(), now)
	}
}

// PostponeDownload lets no claim become due before until, because the caller's own input probably holds the blocks.
func (s *Syncer) PostponeDownload(until time.Time) { s.download.allowedAt = until }

// recordClaim keeps the source's oldest open claim, so that newer ones do not restart its grace period.
func (s *Syncer) recordClaim(source peer.ID, height uint64, dueAt time.Time) {
	d := &s.download
	index := d.findClaim(source)
	if index < 0 {
		d.claims = append(d.claims, claim{source, height, dueAt})
	} else if open := &d.claims[index]; open.height <= s.getFinalHeight() || dueAt.Before(open.dueAt) {
		*open = claim{source, height, dueAt}
	}
}

// listClaimants returns the sources whose claims are due, and when the next one is.
func (s *Syncer) listClaimants(now time.Time) (claimants []peer.ID, nextDueAt time.Time) {
	d := &s.download
	d.claims = slices.DeleteFunc(d.claims, func(open claim) bool { return open.height <= s.getFinalHeight() })
	for _, open := range d.claims {
		// After a partition every source has a penalty, so a node without progress ignores none.
		if d.IsIgnored(now, open.source) && !s.IsStreaming() {
			open.dueAt = peer.PickLatest(open.dueAt, s.follower.progressAt.Add(pollInterval))
		}
		if open.dueAt = peer.PickLatest(open.dueAt, d.allowedAt); now.Before(open.dueAt) {
			nextDueAt = peer.PickEarliest(nextDueAt, open.dueAt)
		} else {
			claimants = append(claimants, open.source)
		}
	}
	return claimants, nextDueAt
}

// tickDownload requests the claimed blocks that have not arrived by other means.
func (s *Syncer) tickDownload(now time.Time) time.Time {
	d := &s.download
	if len(s.importer.queue) > 0 || !s.canImport() {
		return time.Time{}
	}
	if s.IsStreaming() && now.Sub(s.follower.progressAt) >= max(retry.MaxTimeout, s.link.getTimeout(now)) {
		d.state = downloadRequesting
	}
	claimants, nextDueAt := s.listClaimants(now)
	if d.PenalizeTimeouts(now, &d.request); d.firstHeight != s.getNextHeight() && d.request.IsDue(now) {
		d.firstHeight, d.request = s.getNextHeight(), retry.Request{}
		d.requestID++
	}
	for _, source := range s.selectSources(now, &d.requester, peer.ID{}, claimants) {
		// The source has a certificate at its claimed height, which commits the imported blocks up to there.
		index := d.findClaim(source)
		query := &RangeRequest{min(d.firstHeight, d.claims[index].height), s.getLagLimit(now)}
		s.sendRequest(now, &d.requester, source, KindGetBlocks, query)
		d.state, d.claims = max(d.state, downloadRequesting), slices.Delete(d.claims, index, index+1)
	}
	if !d.request.IsStarted() {
		d.state = downloadIdle
	}
	return peer.PickEarliest(nextDueAt, d.request.GetRetryTime(now))
}

// getLagLimit returns the size up to which blocks are preferred even to a smaller snapshot. Each snapshot doubles it,
// so that the node finishes even if snapshots fail or take too long.
// The blocks of the last statusInterval have no limit, since a snapshot's round trips would leave the node as far behind.
func (s *Syncer) getLagLimit(now time.Time) uint64 {
	if tip := s.chain.Tip(); tip != nil && s.follower.hasReachedTip && now.Sub(tip.Header.Time.Time()).Abs() < statusInterval {
		return math.MaxUint64
	}
	limit := s.config.MaxCatchUpBytes
	if s.config.HasUnverified == nil { // A gateway must replay the skipped blocks for their receipts anyway.
		limit = max(limit, s.chain.EstimateSnapshotBytes())
	} else if s.download.isEmpty {
		limit = min(limit, targetRunBytes) // The quorum may be waiting for this validator.
	}
	return limit << min(s.snapshot.attemptCount, bits.LeadingZeros64(limit))
}

func (s *Syncer) handleBlocks(received *response) error {
	d, now, from, header := &s.download, received.receivedAt, received.source, received.Envelope
	if header.Kind == KindData {
		return s.enqueueRuns(now, &queuedRun{sourceHeight: header.Height, done: func(doneAt time.Time, run *queuedRun, err error) {
			if err == nil && !run.isApplied && header.RequestID == d.requestID && s.getNextHeight() <= d.firstHeight {
				err = errNoProgress
			}
			if run.isApplied {
				s.measureLink(doneAt, received)
			}
			if err != nil {
				s.failSource(doneAt, &d.requester, from, err)
			} else if run.isApplied || header.RequestID == d.requestID {
				d.RecordDelivery(now, &d.request, from)
				s.finishBlocks(doneAt, from, header, run.isApplied)
			}
		}}, received.body)
	}
	d.request.RecordRefusal(from)
	switch {
	case header.RequestID != d.requestID:
	case header.Height < d.firstHeight:
		if d.AddPenalty(now, from); len(s.snapshot.offers) > 0 {
			s.snapshot.offerCount++ // The offer may be the only one, and its source is asked again only after retry.MaxTimeout.
		}
	case d.firstHeight == s.getNextHeight():
		s.snapshot.offersRequestedAt[from] = now.Add(-received.responseTime)
		s.recordSnapshotOffer(now, from)
	}
	return nil
}

// failSource logs the first failure of each penalty.
func (s *Syncer) failSource(now time.Time, r *requester, source peer.ID, cause error) {
	if !r.IsIgnored(now, source) {
		s.config.Logger.Info("cannot sync from a source", "source", source, "height", s.getHeight(), "reason", cause)
	}
	r.RecordFailure(now, &r.request, source)
}

func (s *Syncer) finishBlocks(now time.Time, source peer.ID, response Envelope, isApplied bool) {
	d, f := &s.download, &s.follower
	if response.Height <= s.getFinalHeight() {
		d.state = downloadIdle
		if !response.IsLagging {
			f.downloadedTipEnd = response.Height + 1
			f.hasReachedTip = f.hasReachedTip || response.Height <= s.getHeight()
		}
		if f.isEnabled && isApplied && slices.Contains(s.config.ListSources(), source) {
			s.setFeedSource(source) // It has delivered what the feed had not.
		}
	} else if isApplied {
		d.state = downloadStreaming
		s.recordClaim(source, response.Height, now)
	}
}
