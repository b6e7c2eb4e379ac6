package statesync

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/retry"
)

const (
	// offersBeforeSnapshot keeps one response from forcing a snapshot on a node that has blocks.
	offersBeforeSnapshot = 2
	// A response is slow if it takes slowFactor times as long as the fastest.
	slowFactor = 4
	// One request in comparisonPeriod, at random, also goes to an alternate although the source is not slow.
	comparisonPeriod = 4
	// A source that has been fast enough may pause for retry.MaxTimeout, or for 1/pauseDivisor of the download so far, which another
	// source would have to repeat.
	pauseDivisor = 4
	// minSkippedBlocks exceeds the lag that a faulty member can cause by withholding proposals and certificates.
	minSkippedBlocks = 16
	// A download that has waited roomTimeout for the disk budget is deleted, and the next begins roomTimeout later. The work that frees
	// space can use its room meanwhile.
	roomTimeout = 10 * time.Second
)

type snapshotState uint8

const (
	snapshotIdle snapshotState = iota
	snapshotWaiting
	snapshotStoring
	snapshotPaused // It waits for room in the disk budget.
)

// snapshotDownload fetches parts from the source that responded first last time. Some requests also go to an alternate,
// which can respond only if it has the same height. On a stalled shard it has, so a change of the source loses no part.
type snapshotDownload struct {
	requester
	state snapshotState
	// offers holds the sources that have refused blocks although they are ahead. offerCount includes repetitions, and later
	// refusals of sources that are not ahead.
	offers     []peer.ID
	offerCount int
	// offersRequestedAt holds, by source, the time of the request for blocks to which its newest offer responded.
	offersRequestedAt map[peer.ID]time.Time
	// attemptCount counts the snapshots that have ended since consensus or the feed last committed a block.
	// timeoutCount counts those whose source was late.
	attemptCount, timeoutCount int

	source     peer.ID
	alternates []peer.ID // The other sources that have not refused or failed, in the order of their turns.
	// manifestSource has chosen the chunks, or is zero. The valid chunks of other sources need not fit them.
	manifestSource   peer.ID
	restore          *chain.Restore
	hasVerifiedParts bool
	startedAt        time.Time
	certifiedHeight  uint64 // Of restore, or 0. The loop must not read restore while it stores parts.
	awaitedSince     time.Time
	resendAt         time.Time
	fastestResponse  time.Duration // Zero before the first valid response.
	needsComparison  bool          // The next request also goes to an alternate.
	// deadline is when the offer of another snapshot ends the attempt, and allowance what the last response left of it.
	deadline  time.Time
	allowance time.Duration
	// isPrefetching is set while a response is stored whose source has been sent the next request, under requestID. early is the
	// response to that, if it has arrived meanwhile.
	isPrefetching    bool
	isComparisonOwed bool // The prefetched request has missed a comparison, so the next is not prefetched.
	early            *response
	// nextAttemptAt follows an attempt that has found no room.
	nextAttemptAt time.Time
}

// getPartInterval returns the average response time that the sources must keep. Its lower limit leaves room for a
// source's servedBytesPerSecond. It grows with each timeout, so that a slow link finishes too.
func (d *snapshotDownload) getPartInterval() time.Duration {
	return min(max(slowFactor*d.fastestResponse, pollInterval/slowFactor), pollInterval) + time.Duration(d.timeoutCount)*pollInterval
}

// canAskAlternate reports whether an alternate exists and can respond to the next request.
func (d *snapshotDownload) canAskAlternate() bool {
	request := d.restore.GetNextRequest()
	return len(d.alternates) > 0 && (request.Kind == chain.PartHeader || request.IsInterchangeable())
}

// needsNewAttempt reports whether offerer is another source that cannot continue this attempt. A slow link does not make it seem so,
// because its parts would have arrived before its offer.
func (d *snapshotDownload) needsNewAttempt(offerer peer.ID) bool {
	isSilent := d.isAwaited(offerer, d.requestID) && d.offersRequestedAt[offerer].After(d.outstanding[offerer].sentAt)
	return offerer != d.source && (isSilent || !d.canAskAlternate() || !slices.Contains(d.alternates, offerer))
}

// takeAlternate returns the next in turn. After the deadline it prefers one whose offer shows that it is online.
func (d *snapshotDownload) takeAlternate(now time.Time) peer.ID {
	index := max(0, slices.IndexFunc(d.alternates, func(id peer.ID) bool {
		return !now.Before(d.deadline) && slices.Contains(d.offers, id) && !d.isAwaited(id, d.requestID)
	}))
	taken := d.alternates[index]
	d.alternates = append(slices.Delete(d.alternates, index, index+1), taken)
	return taken
}

// IsSkippingBlocks reports whether the node is downloading a certified snapshot that is at least minSkippedBlocks ahead of it.
func (s *Syncer) IsSkippingBlocks() bool {
	return s.snapshot.certifiedHeight >= s.getHeight()+minSkippedBlocks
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
	if d.state == snapshotWaiting && !now.Before(d.deadline) && slices.ContainsFunc(d.offers, d.needsNewAttempt) {
		d.timeoutCount++
		s.abortSnapshot(now, errTimeout)
	}
	if d.state == snapshotIdle && s.needsSnapshot() {
		if now.Before(d.nextAttemptAt) {
			return d.nextAttemptAt
		}
		selected := d.SelectSources(now, &d.request, peer.ID{}, d.offers)
		if len(selected) == 0 {
			return d.request.GetRetryTime(now)
		}
		s.beginSnapshot(now, selected[0])
	}
	if d.state == snapshotPaused || (d.state == snapshotWaiting && !now.Before(d.resendAt)) {
		s.applyDiskBudget(now)
	}
	if d.state == snapshotPaused {
		return now.Add(budgetCheckInterval)
	} else if d.state != snapshotWaiting {
		return time.Time{}
	}
	if !now.Before(d.resendAt) {
		s.requestParts(now)
	}
	if now.Before(d.deadline) {
		return peer.PickEarliest(d.resendAt, d.deadline)
	}
	return d.resendAt
}

// applyDiskBudget pauses, resumes or ends the download before its next request. The time of a pause does not count against the source.
func (s *Syncer) applyDiskBudget(now time.Time) {
	d := &s.snapshot
	switch hasRoom := d.restore.RequestRoom(); {
	case d.state == snapshotWaiting && hasRoom:
	case d.state == snapshotWaiting:
		d.state, d.deadline = snapshotPaused, now.Add(roomTimeout)
	case hasRoom:
		s.awaitParts(now)
	case !now.Before(d.deadline):
		s.config.Logger.Warn("the disk budget has no room for a snapshot", "retry_after", roomTimeout)
		d.restore.Abort()
		d.clearAttempt()
		d.nextAttemptAt = now.Add(roomTimeout)
	}
}

func (d *snapshotDownload) clearAttempt() {
	d.state, d.restore, d.hasVerifiedParts, d.certifiedHeight, d.manifestSource = snapshotIdle, nil, false, 0, peer.ID{}
}

func (s *Syncer) requestParts(now time.Time) {
	d := &s.snapshot
	recipients := []peer.ID{d.source}
	if d.needsComparison && d.canAskAlternate() {
		recipients = append(recipients, d.takeAlternate(now))
	}
	for _, recipient := range recipients {
		s.sendRequest(now, &d.requester, recipient, KindGetParts, new(d.restore.GetNextRequest()))
	}
	d.resendAt, d.needsComparison = now.Add(s.getResendInterval(now)), true
}

// beginSnapshot drops the other offers. Polls renew them, so that a partition does not use up attempts.
func (s *Syncer) beginSnapshot(now time.Time, source peer.ID) {
	d := &s.snapshot
	s.config.Logger.Info("downloading a snapshot", "source", source, "height", s.getHeight())
	d.source, d.restore, d.offers, d.allowance = source, s.chain.BeginRestore(), nil, retry.MaxTimeout
	d.alternates = slices.DeleteFunc(slices.Clone(s.config.ListSources()), func(id peer.ID) bool { return id == source })
	d.SortSources(now, peer.ID{}, d.alternates)
	d.startedAt, d.fastestResponse, d.needsComparison = now, 0, true
	s.awaitParts(now)
}

func (s *Syncer) awaitParts(now time.Time) {
	s.snapshot.requestID++
	s.snapshot.isComparisonOwed = false
	s.setPartsDeadline(now)
}

func (s *Syncer) getResendInterval(now time.Time) time.Duration {
	return max(time.Duration(s.snapshot.timeoutCount+1)*pollInterval, s.link.getTimeout(now))
}

func (s *Syncer) setPartsDeadline(now time.Time) {
	d := &s.snapshot
	d.state, d.awaitedSince, d.resendAt = snapshotWaiting, now, now
	d.deadline = now.Add(d.allowance + max(d.getPartInterval(), s.link.getTimeout(now)))
}

func (s *Syncer) handleParts(received *response) {
	d, receivedAt, from := &s.snapshot, received.receivedAt, received.source
	if d.isPrefetching && received.RequestID == d.requestID {
		d.early = received
	}
	if d.state != snapshotWaiting || received.RequestID != d.requestID {
		return
	}
	if received.Kind != KindData {
		s.removeSnapshotSource(receivedAt, from, errRefused)
		return
	}
	maxAllowance := max(retry.MaxTimeout, receivedAt.Sub(d.startedAt)/pauseDivisor)
	// All times are for a response of the requested size.
	sizeFactor := max(1, len(received.body)/targetRunBytes)
	allowance := d.deadline.Sub(receivedAt) + time.Duration(sizeFactor-1)*d.getPartInterval()
	if d.state, d.allowance = snapshotStoring, min(allowance, maxAllowance); received.silence > retry.MaxTimeout {
		d.allowance = maxAllowance // Another source was no faster.
	}
	if !d.restore.GetNextRequest().IsInterchangeable() {
		d.manifestSource = from
	}
	responseTime := receivedAt.Sub(d.awaitedSince) / time.Duration(sizeFactor)
	s.prefetchParts(received, responseTime)
	d.restore.AddParts(received.body, func(now time.Time, isFinished bool, err error) {
		isPrefetching, early := d.isPrefetching, d.early
		if d.isPrefetching, d.early = false, nil; err == nil {
			s.measureLink(now, received)
		}
		switch {
		case isFinished:
			d.source = from
			s.endSnapshot(now, err)
		case err != nil:
			if from == d.manifestSource {
				s.failSource(now, &d.requester, from, err)
			}
			s.awaitParts(now)
			s.removeSnapshotSource(now, from, err)
		default:
			d.certifiedHeight = d.restore.GetCertifiedHeight()
			d.recordResponse(from, responseTime)
			d.needsComparison = d.needsComparison || (d.isComparisonOwed && !isPrefetching) || s.config.Random.IntN(comparisonPeriod) == 0
			if isPrefetching {
				s.awaitPrefetchedParts(now, receivedAt, early)
			} else {
				s.awaitParts(now)
			}
		}
	})
}

// prefetchParts sends the request that follows received before that is stored, so that the source and the link work meanwhile. It
// does not while a comparison with an alternate is due.
func (s *Syncer) prefetchParts(received *response, responseTime time.Duration) {
	d := &s.snapshot
	next, isKnown := d.restore.PredictNextRequest(received.body)
	isComparisonDue := d.canAskAlternate() && (d.isComparisonOwed || responseTime > slowFactor*d.fastestResponse)
	if isKnown && received.source == d.source && !isComparisonDue && d.restore.RequestRoom() {
		d.requestID, d.isPrefetching = d.requestID+1, true
		s.sendRequest(received.receivedAt, &d.requester, d.source, KindGetParts, &next)
	}
}

// awaitPrefetchedParts is awaitParts for the request that was sent at sentAt. early is its response, or nil.
func (s *Syncer) awaitPrefetchedParts(now, sentAt time.Time, early *response) {
	d := &s.snapshot
	s.setPartsDeadline(now)
	d.isComparisonOwed, d.needsComparison = d.needsComparison, true
	d.awaitedSince, d.resendAt = sentAt, now.Add(s.getResendInterval(now))
	if early != nil {
		d.awaitedSince, early.receivedAt = now.Add(-early.responseTime), now
		s.handleParts(early)
	}
}

// recordResponse makes the sender of a valid response the source.
func (d *snapshotDownload) recordResponse(from peer.ID, responseTime time.Duration) {
	if from != d.source {
		d.alternates = append(slices.DeleteFunc(d.alternates, func(id peer.ID) bool { return id == from }), d.source)
	}
	if !d.hasVerifiedParts || responseTime < d.fastestResponse {
		d.fastestResponse = responseTime
	}
	d.source, d.hasVerifiedParts, d.needsComparison = from, true, responseTime > slowFactor*d.fastestResponse
}

// removeSnapshotSource asks removed no more in this attempt, which ends if no other source can continue it. The penalty then
// goes to the source of the manifest.
func (s *Syncer) removeSnapshotSource(now time.Time, removed peer.ID, cause error) {
	d := &s.snapshot
	switch {
	case removed != d.source:
		d.alternates = slices.DeleteFunc(d.alternates, func(id peer.ID) bool { return id == removed })
	case d.canAskAlternate():
		d.source, d.alternates, d.resendAt = d.alternates[0], d.alternates[1:], now
	default:
		d.source = cmp.Or(d.manifestSource, d.source)
		s.abortSnapshot(now, cause)
	}
}

func (s *Syncer) abortSnapshot(now time.Time, cause error) {
	s.snapshot.restore.Abort()
	s.endSnapshot(now, cause)
}

func (s *Syncer) endSnapshot(now time.Time, err error) {
	d := &s.snapshot
	d.clearAttempt()
	d.attemptCount++
	if err != nil {
		s.failSource(now, &d.requester, d.source, err)
	} else {
		d.request = retry.Request{}
		s.CatchUp(now, d.source)
	}
}
