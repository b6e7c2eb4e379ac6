package statesync

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/chain"
	"github.com/nalora/nalora/internal/fetch"
	"github.com/nalora/nalora/internal/peer"
)

// offersBeforeSnapshot keeps one response from forcing a snapshot on a node that has blocks.
const offersBeforeSnapshot = 2

type snapshotState uint8

const (
	snapshotIdle snapshotState = iota
	snapshotWaiting
	snapshotStoring
)

// snapshotDownload fetches all parts from one source, because sources take their snapshots at different heights.
type snapshotDownload struct {
	requester
	state snapshotState
	// offers holds the sources that have refused blocks although they are ahead. offerCount includes repetitions.
	offers     []peer.ID
	offerCount int
	// attemptCount counts the snapshots that have ended since consensus or the feed last committed a block.
	attemptCount int

	source           peer.ID
	restore          *chain.Restore
	hasVerifiedParts bool
	resendAt         time.Time
	// deadline is when another offer replaces the source, and allowance what the last response left of it.
	deadline  time.Time
	allowance time.Duration
}

// getPartInterval returns the average response time that a source must keep. It grows with each attempt, so that a slow
// link finishes too.
func (d *snapshotDownload) getPartInterval() time.Duration {
	return time.Duration(d.attemptCount+1) * pollInterval
}

func (s *Syncer) recordSnapshotOffer(now time.Time, source peer.ID) {
	d := &s.snapshot
	if !slices.Contains(d.offers, source) {
		d.offers = append(d.offers, source)
	}
	if d.offerCount++; !s.needsSnapshot() {
		others := slices.DeleteFunc(slices.Clone(s.config.ListSources()), func(id peer.ID) bool { return id == source })
		s.CatchUp(now, s.selectSource(now, others))
	}
}

func (s *Syncer) needsSnapshot() bool {
	d := &s.snapshot
	return len(d.offers) > 0 && (s.getHeight() == 0 || d.offerCount >= min(offersBeforeSnapshot, len(s.config.ListSources())))
}

func (s *Syncer) tickSnapshot(now time.Time) time.Time {
	d := &s.snapshot
	if d.state == snapshotWaiting && d.restore.GetNextRequest().Height <= s.getHeight() {
		s.abortSnapshot(now, nil) // The chain has overtaken it.
	}
	isOther := func(source peer.ID) bool { return source != d.source }
	if d.state == snapshotWaiting && !now.Before(d.deadline) && slices.ContainsFunc(d.offers, isOther) {
		s.abortSnapshot(now, errTimeout)
	}
	if d.state == snapshotIdle && s.needsSnapshot() {
		selected := d.SelectSources(now, &d.request, peer.ID{}, d.offers)
		if len(selected) == 0 {
			return d.request.GetRetryTime(now)
		}
		s.beginSnapshot(now, selected[0])
	}
	if d.state != snapshotWaiting {
		return time.Time{}
	}
	if !now.Before(d.resendAt) {
		d.unanswered[d.source], d.resendAt = d.requestID, now.Add(d.getPartInterval())
		s.sendMessage(d.source, KindGetParts, d.requestID, new(d.restore.GetNextRequest()))
	}
	if now.Before(d.deadline) {
		return peer.PickEarliest(d.resendAt, d.deadline)
	}
	return d.resendAt
}

// beginSnapshot drops the other offers. Polls renew them, so that a partition does not use up attempts.
func (s *Syncer) beginSnapshot(now time.Time, source peer.ID) {
	d := &s.snapshot
	s.config.Logger.Info("downloading a snapshot", "source", source, "height", s.getHeight())
	d.source, d.restore, d.offers, d.allowance = source, s.chain.BeginRestore(), nil, fetch.MaxTimeout
	d.awaitParts(now)
}

func (d *snapshotDownload) awaitParts(now time.Time) {
	d.requestID++
	d.state, d.resendAt, d.deadline = snapshotWaiting, now, now.Add(d.allowance+d.getPartInterval())
}

func (s *Syncer) handleParts(now time.Time, header Envelope, body []byte) {
	d := &s.snapshot
	if d.state != snapshotWaiting || header.RequestID != d.requestID {
		return
	}
	if header.Kind != KindData {
		s.abortSnapshot(now, errRefused)
		return
	}
	d.state, d.allowance = snapshotStoring, min(d.deadline.Sub(now), fetch.MaxTimeout)
	d.restore.AddParts(body, func(now time.Time, isFinished bool, err error) {
		if !isFinished {
			d.hasVerifiedParts = true
			d.awaitParts(now)
			return
		}
		s.endSnapshot(now, err)
	})
}

func (s *Syncer) abortSnapshot(now time.Time, cause error) {
	s.snapshot.restore.Abort()
	s.endSnapshot(now, cause)
}

func (s *Syncer) endSnapshot(now time.Time, err error) {
	d := &s.snapshot
	d.state, d.restore, d.hasVerifiedParts = snapshotIdle, nil, false
	d.attemptCount++
	if err != nil {
		s.failSource(now, &d.requester, d.source, err)
	} else {
		d.request = fetch.Request{}
		s.CatchUp(now, d.source)
	}
}
