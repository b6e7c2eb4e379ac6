package statesync

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/chain"
	"github.com/nalora/nalora/internal/peer"
)

const (
	// maxDownloadAttempts bounds the sources that one download tries in a row. Polling starts the next.
	maxDownloadAttempts = 4
	// refusalsBeforeSnapshot keeps a single source from forcing a snapshot on a node that has blocks.
	refusalsBeforeSnapshot = 2
	// The pauses after a download that has reached its source's tip, and after one that has failed.
	minDownloadInterval    = 20 * time.Millisecond
	failedDownloadInterval = 250 * time.Millisecond
)

var (
	errTimeout    = errors.New("the source did not answer in time")
	errBusy       = errors.New("the source is busy")
	errRefused    = errors.New("the source does not have the data")
	errNoProgress = errors.New("the source did not send the requested blocks")
)

// download pulls blocks or a snapshot until a source has nothing newer.
type download struct {
	exchange
	restore     *chain.Restore // Nil while pulling blocks.
	firstHeight uint64         // Of the outstanding request for blocks.
	// isSourceGuessed is set while nothing shows that the source of that request is alive.
	isSourceGuessed bool
	attemptCount    int
	refusalCount    int
	isStreaming     bool // The last answer extended the chain, consensus has not since, and its source has more.
	// snapshotCount counts the snapshots attempted since the node last reached the tip. Each doubles the
	// lag that block sync accepts, so the node finishes even if snapshots fail or take too long.
	snapshotCount int
	allowedAt     time.Time
	// The outstanding request for parts is repeated at resendAt, and fails at silenceDeadline.
	resendAt, silenceDeadline time.Time
	lateRequests              []request // For blocks; timed out, oldest first.
}

func (d *download) isWaitingForBlocks() bool { return d.restore == nil && !d.deadline.IsZero() }

// IsStreaming reports whether a download of several runs is making progress.
func (s *Syncer) IsStreaming() bool { return s.download.isStreaming }

// CatchUp starts a download unless one is running. The hint is a peer that seems to be ahead, or zero.
func (s *Syncer) CatchUp(now time.Time, hint peer.ID) {
	if s.download.isBusy || now.Before(s.download.allowedAt) {
		return
	}
	if hint != (peer.ID{}) && !s.sources.hasPenalty(now, hint) {
		s.beginDownload(now, hint)
	} else if source, isFound := s.sources.selectNext(now); isFound {
		s.beginDownload(now, source)
		s.download.isSourceGuessed = true
	}
}

func (s *Syncer) beginDownload(now time.Time, source peer.ID) {
	s.download.attemptCount = 0
	s.requestBlocks(now, source)
}

func (s *Syncer) requestBlocks(now time.Time, source peer.ID) {
	d := &s.download
	d.source, d.firstHeight, d.isSourceGuessed = source, s.getNextHeight(), false
	maxLagBytes := s.config.MaxCatchUpBytes << min(d.snapshotCount, bits.LeadingZeros64(s.config.MaxCatchUpBytes))
	s.sendRequest(now, &d.exchange, KindGetBlocks, &RangeRequest{d.firstHeight, maxLagBytes})
}

func (s *Syncer) endDownload(nextAllowedAt time.Time) {
	s.download.isBusy, s.download.isStreaming, s.download.allowedAt = false, false, nextAllowedAt
}

// failDownload gives up on the current source.
func (s *Syncer) failDownload(now time.Time, cause error) {
	d := &s.download
	if !s.sources.hasPenalty(now, d.source) {
		s.config.Logger.Info("cannot sync from a source", "source", d.source, "height", s.getHeight(), "reason", cause)
	}
	s.sources.addPenalty(now, d.source, cause)
	if d.restore != nil {
		d.restore.Abort()
		d.restore = nil
	}
	s.retryDownload(now)
}

// retryDownload prefers a source that has just answered a poll.
func (s *Syncer) retryDownload(now time.Time) {
	d, open := &s.download, s.follower.claim
	d.isStreaming = false
	d.attemptCount++
	if d.attemptCount >= maxDownloadAttempts {
		s.endDownload(now.Add(failedDownloadInterval))
	} else if open != nil && open.source != d.source {
		s.follower.claim = nil
		s.requestBlocks(now, open.source)
	} else if source, isFound := s.sources.selectNext(now); isFound {
		s.requestBlocks(now, source)
		d.isSourceGuessed = true
	} else {
		s.endDownload(now.Add(failedDownloadInterval))
	}
}

// abandonRequest stops waiting for the outstanding answer.
func (s *Syncer) abandonRequest(now time.Time) {
	d := &s.download
	d.deadline = time.Time{}
	if d.restore == nil {
		d.lateRequests = append(d.lateRequests[max(0, len(d.lateRequests)-maxLateRequests+1):], d.request)
	}
	s.failDownload(now, errTimeout)
}

func (s *Syncer) handleLateAnswer(now time.Time, answered request, header Envelope, body []byte) error {
	index := slices.Index(s.download.lateRequests, answered)
	if index < 0 {
		return nil
	}
	s.download.lateRequests = slices.Delete(s.download.lateRequests, index, index+1)
	if header.Kind == KindData {
		return s.enqueueRuns(now, &queuedRun{done: func(time.Time, *queuedRun, error) {}}, body)
	}
	if d := &s.download; header.Kind == KindRefusal && header.Height >= s.getNextHeight() {
		// On a slow link every request is repeated elsewhere before its refusal arrives.
		if s.recordRefusal(header) && d.isWaitingForBlocks() {
			d.source = answered.source
			s.beginSnapshot(now, header.Height)
		}
	}
	return nil
}

// recordRefusal reports whether the node should now ask the refusing source for a snapshot. One that is
// lagging itself has an old snapshot, so it serves only as the last attempt.
func (s *Syncer) recordRefusal(refusal Envelope) (needsSnapshot bool) {
	d := &s.download
	d.refusalCount++
	return (d.refusalCount >= refusalsBeforeSnapshot || s.getHeight() == 0) &&
		(!refusal.IsLagging || d.attemptCount+1 >= maxDownloadAttempts)
}

func (s *Syncer) handleDownload(now time.Time, header Envelope, body []byte) error {
	switch d := &s.download; {
	case header.Kind == KindBusy:
		s.failDownload(now, errBusy)
	case header.Kind == KindData && d.restore != nil:
		d.restore.AddParts(body, s.finishParts)
	case header.Kind == KindData:
		return s.enqueueRuns(now, &queuedRun{
			done: func(now time.Time, run *queuedRun, err error) { s.finishBlocks(now, run, header, err) },
		}, body)
	case d.restore != nil:
		s.failDownload(now, errRefused)
	case header.Height < d.firstHeight || d.firstHeight < s.getNextHeight():
		s.endDownload(now.Add(minDownloadInterval))
	case s.recordRefusal(header):
		s.beginSnapshot(now, header.Height)
	default:
		s.retryDownload(now)
	}
	return nil
}

func (s *Syncer) finishBlocks(now time.Time, run *queuedRun, answer Envelope, err error) {
	d := &s.download
	if err == nil && s.getNextHeight() <= d.firstHeight {
		err = errNoProgress
	}
	if err != nil {
		s.failDownload(now, err)
		return
	}
	d.refusalCount, d.isStreaming = 0, run.isApplied
	if s.follower.isEnabled && run.isApplied && slices.Contains(s.sources.list(), d.source) {
		s.setFeedSource(d.source) // It has delivered what the feed had not.
	}
	switch open := s.follower.claim; {
	case answer.Height <= s.getHeight():
		s.follower.hasReachedTip, d.snapshotCount = s.follower.hasReachedTip || !answer.IsLagging, 0
		s.endDownload(now.Add(minDownloadInterval))
	case open != nil && open.height >= s.getNextHeight() && !s.sources.hasPenalty(now, open.source):
		// Changing sources keeps one that sends valid blocks slowly from holding the node back.
		s.follower.claim = nil
		s.beginDownload(now, open.source)
	default:
		s.beginDownload(now, d.source)
	}
}
