package coldstore

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

const (
	// A segment ends with the block that reaches one of three limits.
	maxSegmentBlocks   = 1024
	maxSegmentReceipts = 1 << 17
	defaultSegmentSpan = time.Minute
	// replayDelay is how long a gateway waits for another to upload receipts that it lacks, before it recomputes them.
	replayDelay        = 2 * defaultSegmentSpan
	scrubInterval      = time.Minute
	scrubRetryInterval = 10 * time.Second
	cachedDigestCount  = 1 << 12
	// verifiedSkippedSegments is how many of the newest segments a node verifies before it gives up their backfill. Peers have usually
	// verified and deleted the older ones.
	verifiedSkippedSegments = 32
)

// series archives one kind of object. One goroutine runs its steps.
type series struct {
	*Archiver
	catalog      *catalog
	buildFrames  func(segment) ([][]byte, error)
	verifyObject func(segment, *object) error

	releasedHeight, archivedHeight atomic.Uint64
	lastErr                        atomic.Pointer[error]

	isListed       bool // Every copy has been listed from the genesis.
	isStandby      bool // Another node has uploaded the previous segment.
	hasUploaded    bool // The last uploadSegments has verified all its segments, and no other node has uploaded since.
	isPending      bool // It counts in Archive.pendingSeriesCount.
	hasTriedUpload bool // In the current step.
	open           openSegment
	blockedSince   time.Time // Since when the node has lacked the data of the next segment, or zero.
	scrubAt        time.Time
	uploadErr      error
	completions    [maxCopies]completion // By index of Config.Copies.
	coverage       coverage
	branchCheck    branchCheck
	listedCopies   copySet // They have been listed from the genesis.
	// Neither the node nor the archive has skippedHeights. No copy of the next segment to release has been valid from unverifiedSince on.
	skippedHeights  store.RangeSet
	unverifiedSince time.Time
	// One of failedScrubs is checked again at retryScrubAt, in turns.
	failedScrubs   []failedScrub
	retryScrubAt   time.Time
	handoverListAt time.Time
	handoverErr    error
	// acceptedLag extends StandbyDelay. It is the archive's lowest lag in block time since another node has overtaken this one.
	acceptedLag time.Duration
	// releaseChecks holds those of startReleaseChecks. It is empty outside of a step.
	releaseChecks map[segment]*releaseCheck
	// digests holds the SHA-256 of the objects that an upload has verified, so that their release need not decode them again.
	digests *lru.Cache[segment, protocol.Hash]
}

// completion is the progress of completeNext for one copy, which lists the segments below height.
type completion struct {
	height  uint64
	retryAt time.Time // After a failure.
}

// openSegment is the progress of the search for the end of a segment.
type openSegment struct {
	segment
	receiptCount        uint64
	firstTime, lastTime protocol.Timestamp
}

func newOpenSegment(begin uint64) openSegment {
	return openSegment{segment: segment{Begin: begin, End: begin}}
}

func (s *series) runStep(now time.Time) (hasProgressed bool, err error) {
	var listErr error
	if !s.isListed {
		var listed copySet
		listed, listErr = s.archive.listCopies(s.catalog, 1, ^s.listedCopies)
		s.listedCopies, s.isListed = s.listedCopies|listed, listErr == nil
	}
	s.catalog.addClaims()
	isChecked := s.catalog == s.archive.blocks && s.checkBranches(now)
	s.applyRemovals()
	s.startReleaseChecks()
	isUploaded, uploadErr := s.uploadNext(now)
	isReleased, releaseErr := s.releaseSegments(now)
	s.setPending(isUploaded || isReleased || s.hasTriedUpload || releaseErr != nil)
	s.scrubNext(now)
	s.retryIndependence(now)
	isCompleted := s.completeNext(now)
	isVerified, verifyErr := s.verifyNext(now)
	var isRecomputed bool
	var recomputeErr error
	if s.catalog == s.archive.receipts {
		isRecomputed = s.recomputeNext(now)
		recomputeErr = s.recomputation.err
	}
	err = cmp.Or(uploadErr, releaseErr, listErr, verifyErr)
	if isUploaded { // With more copies than required, an upload can succeed although one fails.
		s.uploadErr = uploadErr
		if s.catalog == s.archive.blocks {
			s.snapshots.isUploader.Store(!s.isStandby)
		}
	}
	s.lastErr.Store(new(errors.Join(cmp.Or(err, s.updateCoverage(now), s.uploadErr, s.getScrubError()), recomputeErr)))
	return isChecked || isUploaded || isReleased || isCompleted || isVerified || isRecomputed, err
}

func (s *series) setPending(isPending bool) {
	if isPending && !s.isPending {
		s.archive.pendingSeriesCount.Add(1)
	} else if !isPending && s.isPending {
		s.archive.pendingSeriesCount.Add(-1)
	}
	s.isPending, s.hasTriedUpload = isPending, false
}

// findSegment ignores a segment that ends above the tip, which this node cannot verify.
func (s *series) findSegment(height uint64) (listedSegment, bool) {
	listed, isFound := s.catalog.findSegment(height)
	return listed, isFound && listed.End <= s.config.Chain.GetCommitted().Header.Height+1
}

// skipArchived advances archivedHeight over the segments that enough copies list.
func (s *series) skipArchived() uint64 {
	height := max(s.archivedHeight.Load(), s.releasedHeight.Load())
	for {
		listed, isFound := s.findSegment(height)
		if !isFound || !s.hasRequiredCopies(listed.copies) {
			s.archivedHeight.Store(height)
			return height
		}
		height, s.blockedSince = listed.End, time.Time{}
	}
}

// findSegmentEnd extends open, and reports whether it is complete and due.
func (s *series) findSegmentEnd(open *openSegment) (isDue bool, err error) {
	tip := &s.config.Chain.GetCommitted().Header
	for open.End-open.Begin < maxSegmentBlocks && open.receiptCount < maxSegmentReceipts &&
		open.lastTime < open.firstTime.Add(s.config.SegmentSpan) {
		if open.End > tip.Height {
			return false, nil
		}
		header, err := s.archive.readHeader(s.archive.ctx, s.config.Chain, open.End)
		if err != nil {
			return true, err
		}
		open.firstTime, open.lastTime = cmp.Or(open.firstTime, header.Time), header.Time
		open.End, open.receiptCount = open.End+1, open.receiptCount+header.Receipts.Size
	}
	return s.isDelayOver(open, s.config.UploadDelay), nil
}

// isDelayOver reports whether open has waited for delay in block time. That stands still for a gateway without room.
func (s *series) isDelayOver(open *openSegment, delay time.Duration) bool {
	return open.lastTime.Add(delay) <= s.config.Chain.GetCommitted().Header.Time || s.isBudgetReached()
}

// uploadNext stores the first segments that the copies lack, once they are complete.
func (s *series) uploadNext(now time.Time) (hasProgressed bool, err error) {
	height := s.skipArchived()
	if s.open.Begin != height {
		s.open = newOpenSegment(height)
	}
	isDue, err := s.findSegmentEnd(&s.open)
	if !isDue && !s.shouldEndEarly() {
		return false, nil
	}
	listErr := s.archive.refreshCatalog(s.catalog, height)
	if s.skipArchived() > height {
		s.enterStandby()
		return true, nil
	}
	if err == nil && s.isStandby && !s.isDelayOver(&s.open, s.config.UploadDelay+s.config.StandbyDelay+s.acceptedLag) {
		return false, listErr
	}
	s.hasTriedUpload = true
	if listed, isFound := s.findSegment(height); isFound {
		_, err = s.ensureCopies(listed.segment)
	} else if err == nil {
		err = s.uploadSegments(s.listDueSegments(s.selectBounds(s.open.segment, !isDue)))
	}
	if hasProgressed = s.skipArchived() > height; hasProgressed || !errors.Is(err, damage.ErrUnavailable) {
		return hasProgressed, cmp.Or(err, listErr)
	}
	if s.catalog == s.archive.receipts && height <= s.archive.GetReleasedHeight() {
		s.archive.awaitedEnd.Store(s.open.End)
	}
	// The node has joined by snapshot. Usually another one uploads the segment soon, or has done so and the header hashes will show it.
	if !s.config.Chain.HasHeaderHash(height) {
		s.blockedSince = now
	}
	if s.blockedSince = cmp.Or(s.blockedSince, now); s.skipHole(now, height) {
		return true, nil
	} else if now.Sub(s.blockedSince) < replayDelay {
		return false, listErr
	}
	if s.catalog == s.archive.receipts {
		s.archive.isReplayNeeded.Store(true)
	}
	return false, err
}

// findReleasable returns the segment that contains height, if RequiredCopies list it and the heights below end have left the window.
func (s *series) findReleasable(height uint64) (listed listedSegment, end uint64, isFound bool) {
	listed, isFound = s.findSegment(height)
	if end = listed.End; s.isBudgetReached() { // The tip stays, and no block may follow it.
		end = min(end, s.config.Chain.GetCommitted().Header.Height)
	}
	return listed, end, isFound && end > height && listed.copies.countCopies() >= RequiredCopies && s.isOutsideWindow(end)
}

// releaseNext verifies the oldest segment that the node stores, if it has left the window, and then allows its deletion.
func (s *series) releaseNext(now time.Time) (hasProgressed bool, err error) {
	source, height := s.config.Chain, s.releasedHeight.Load()
	if s.skippedHeights.Contains(height) {
		return s.releaseHole(now, height)
	}
	listed, end, isFound := s.findReleasable(height)
	if !isFound {
		return false, nil
	}
	if source.FindStoredHeight(height) < listed.End {
		if err = s.verifyIndependentCopies(now, listed.segment); err == nil {
			err = s.ensureLinkedBlocks(listed.segment)
		}
	} else {
		err = s.verifySkipped(now, listed)
	}
	if err != nil {
		return false, err
	}
	s.releasedHeight.Store(end)
	if s.publishRelease(); s.catalog == s.archive.receipts && source.IsHistoryComplete() {
		s.archive.isReplayNeeded.Store(false)
	}
	return true, nil
}

// completeNext writes the oldest archived segment that a copy has missed, whatever the state of the others. Only the gateway that
// uploads does that.
func (s *series) completeNext(now time.Time) (hasProgressed bool) {
	if s.config.Receipts == nil || s.isStandby {
		return false
	}
	for index := range s.archive.config.Copies {
		if s.listedCopies&(1<<index) != 0 && !now.Before(s.completions[index].retryAt) && s.completeCopy(now, index) {
			return true
		}
	}
	return false
}

func (s *series) completeCopy(now time.Time, copyIndex int) (hasProgressed bool) {
	c := &s.completions[copyIndex]
	for c.height = max(1, c.height); c.height < s.archivedHeight.Load(); {
		listed, isFound := s.findSegment(c.height)
		if !isFound { // No copy has it, which updateCoverage reports.
			c.height = s.catalog.findNextBegin(c.height, s.archivedHeight.Load())
			continue
		} else if listed.copies&(1<<copyIndex) != 0 {
			c.height = listed.End
			continue
		}
		var verified copySet
		verified, s.uploadErr = s.ensureCopies(listed.segment)
		if hasProgressed = verified&(1<<copyIndex) != 0; !hasProgressed {
			c.retryAt = now.Add(suspensionTime)
		}
		break
	}
	return hasProgressed
}
