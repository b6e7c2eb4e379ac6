package statesync

import (
	"time"

	"github.com/nalora/nalora/internal/peer"
)

// A source may need seconds for one answer, but a validator that the quorum needs cannot wait that long
// for a dead one. So the request is repeated, and a live source answers each repetition.
const (
	partResendInterval = 300 * time.Millisecond
	// The tolerated silence grows by partSilenceStep with each snapshot, so that a slow link finishes too.
	partSilenceTimeout = 750 * time.Millisecond
	partSilenceStep    = 250 * time.Millisecond
)

func (s *Syncer) beginSnapshot(now time.Time, sourceHeight uint64) {
	d := &s.download
	s.config.Logger.Info("downloading a snapshot", "source", d.source, "height", s.getHeight(), "source_height", sourceHeight)
	d.restore = s.chain.BeginRestore()
	d.snapshotCount++
	s.requestParts(now)
}

func (s *Syncer) requestParts(now time.Time) {
	d := &s.download
	s.sendRequest(now, &d.exchange, KindGetParts, new(d.restore.GetNextRequest()))
	d.resendAt = now.Add(partResendInterval)
	s.handleWorking(now, d.request)
}

func (s *Syncer) handleWorking(now time.Time, answered request) {
	if d := &s.download; answered == d.request {
		d.silenceDeadline = now.Add(partSilenceTimeout + time.Duration(d.snapshotCount)*partSilenceStep)
	}
}

func (s *Syncer) tickPartRequest(now time.Time) time.Time {
	d := &s.download
	if d.restore == nil || d.deadline.IsZero() {
		return time.Time{}
	}
	if !now.Before(d.silenceDeadline) {
		s.abandonRequest(now)
		return time.Time{}
	}
	if !now.Before(d.resendAt) {
		s.sendMessage(d.source, KindGetParts, d.id, new(d.restore.GetNextRequest()))
		d.resendAt = now.Add(partResendInterval)
	}
	return peer.PickEarliest(d.resendAt, d.silenceDeadline)
}

func (s *Syncer) finishParts(now time.Time, isFinished bool, err error) {
	d := &s.download
	if !isFinished {
		if d.restore.GetNextRequest().Height > s.getHeight() {
			s.requestParts(now)
			return
		}
		d.restore.Abort() // The chain has overtaken the snapshot.
	}
	d.restore = nil
	if err != nil {
		s.failDownload(now, err)
		return
	}
	d.refusalCount, s.backfill.snapshotSource = 0, d.source
	s.beginDownload(now, d.source)
}
