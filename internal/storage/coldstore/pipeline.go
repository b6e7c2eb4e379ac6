package coldstore

import (
	"errors"
	"sync"
	"time"
)

// A series that trails processes up to ArchiverConfig.ConcurrentSegments per step. It builds, downloads and verifies them concurrently,
// but writes and releases them in ascending order. Every goroutine ends within its step.

var errPreviousNotWritten = errors.New("this node has not written the previous segment")

// writeOrder keeps the uploads of one step from leaving a hole in the archive.
type writeOrder struct {
	// previous receives whether this node has written the previous segment to the required copies. It is nil for the first segment.
	previous <-chan bool
	next     chan bool
}

func (o *writeOrder) waitForPrevious() error {
	if o.previous != nil && !<-o.previous {
		return errPreviousNotWritten
	}
	return nil
}

// notifyNext does not block. The next segment receives the argument of the first call.
func (o *writeOrder) notifyNext(isWritten bool) {
	select {
	case o.next <- isWritten:
	default:
	}
}

// listDueSegments returns first, and the complete and due segments after it that no copy lists. It returns only first unless the last
// upload has succeeded, because a failure or another writer discards the objects of all later segments.
func (s *series) listDueSegments(first segment) []segment {
	due := []segment{first}
	for s.hasUploaded && len(due) < s.config.ConcurrentSegments {
		next := newOpenSegment(due[len(due)-1].End)
		if _, isListed := s.catalog.findSegment(next.Begin); isListed {
			break
		} else if isDue, err := s.findSegmentEnd(&next); !isDue || err != nil {
			break
		}
		due = append(due, s.selectBounds(next.segment, false))
	}
	return due
}

// uploadSegments writes consecutive segments that no copy lists. It returns the error of the first, because a later one that has failed
// is the first of a later step.
func (s *series) uploadSegments(due []segment) error {
	checks, verified, failures := make([]*segmentCheck, len(due)), make([]copySet, len(due)), make([]error, len(due))
	var uploads sync.WaitGroup
	var previous chan bool
	for index, heights := range due {
		check := &segmentCheck{series: s, heights: heights, order: writeOrder{previous: previous, next: make(chan bool, 1)}}
		checks[index], previous = check, check.order.next
		uploads.Go(func() {
			verified[index], failures[index] = check.ensureCopies()
			check.order.notifyNext(false)
		})
	}
	uploads.Wait()
	if checks[0].valid != nil {
		s.isStandby, s.acceptedLag = false, 0
	}
	for index, check := range checks {
		if s.hasUploaded = check.hasOtherWriter || s.hasRequiredCopies(verified[index]); check.hasOtherWriter {
			s.enterStandby()
		}
		if !s.hasUploaded {
			break
		}
	}
	return failures[0]
}

// enterStandby records that another node has uploaded a segment. A node that it has overtaken accepts the current lag: otherwise
// both would upload every segment for as long as the archive trails.
func (s *series) enterStandby() {
	var lag time.Duration
	if last, err := s.config.Chain.ReadHeader(s.skipArchived() - 1); err == nil {
		lag = s.config.Chain.GetCommitted().Header.Time.Time().Sub(last.Time.Time())
	}
	if s.hasUploaded || lag < s.acceptedLag {
		s.acceptedLag = lag
	}
	s.isStandby, s.hasUploaded = true, false
}

// releaseCheck holds the result of ensureCopies once task has ended.
type releaseCheck struct {
	task     sync.WaitGroup
	verified copySet
	err      error
}

// getVerifiedCopies is ensureCopies, unless startReleaseChecks has started that for heights.
func (s *series) getVerifiedCopies(heights segment) (copySet, error) {
	check, isStarted := s.releaseChecks[heights]
	if !isStarted {
		return s.ensureCopies(heights)
	}
	check.task.Wait()
	return check.verified, check.err
}

// startReleaseChecks starts ensureCopies for the next stored segments to release. releaseSegments must follow.
func (s *series) startReleaseChecks() {
	if s.config.ConcurrentSegments <= 1 {
		return
	}
	for height := s.releasedHeight.Load(); len(s.releaseChecks) < s.config.ConcurrentSegments; {
		listed, end, isFound := s.findReleasable(height)
		if !isFound || end != listed.End || s.skippedHeights.Contains(height) || s.config.Chain.FindStoredHeight(height) >= end {
			return
		}
		check := new(releaseCheck)
		check.task.Go(func() { check.verified, check.err = (&segmentCheck{series: s, heights: listed.segment}).ensureCopies() })
		s.releaseChecks[listed.segment], height = check, end
	}
}

// releaseSegments calls releaseNext for each of releaseChecks, and at least once. It stops at the first failure, and discards the
// remaining results.
func (s *series) releaseSegments(now time.Time) (hasProgressed bool, err error) {
	for range max(1, len(s.releaseChecks)) {
		var isReleased bool
		if isReleased, err = s.releaseNext(now); !isReleased {
			break
		}
		hasProgressed = true
	}
	for _, check := range s.releaseChecks {
		check.task.Wait()
	}
	clear(s.releaseChecks)
	return hasProgressed, err
}
