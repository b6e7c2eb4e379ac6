package coldstore

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// failedScrub is a segment of which a copy is still damaged or unreadable.
type failedScrub struct {
	heights segment
	err     error
}

// scrubNext verifies and repairs a segment of which a read has failed, or else now and then a random one.
func (s *series) scrubNext(now time.Time) {
	if len(s.failedScrubs) > 0 && !now.Before(s.retryScrubAt) {
		if s.scrubSegment(now, s.failedScrubs[0].heights) != nil {
			s.retryScrubAt = now.Add(scrubRetryInterval)
		}
	}
	select {
	case heights := <-s.catalog.suspects:
		if !s.catalog.isAbandoned(heights) { // The read can have preceded its removal.
			_ = s.scrubSegment(now, heights)
		}
	default:
		if s.scrubAt = cmp.Or(s.scrubAt, now.Add(scrubInterval)); now.Before(s.scrubAt) {
			return
		}
		listed, isFound := s.findSegment(rand.N(max(1, s.archivedHeight.Load()))) //nolint:gosec // It only spreads the work.
		if s.scrubAt = now.Add(scrubInterval); isFound {
			_ = s.scrubSegment(now, listed.segment)
		}
	}
}

// scrubSegment moves heights to the end of failedScrubs if it fails, and otherwise removes it.
func (s *series) scrubSegment(now time.Time, heights segment) error {
	_, err := s.ensureCopies(heights)
	if len(s.failedScrubs) == 0 {
		s.retryScrubAt = now.Add(scrubRetryInterval)
	}
	if err != nil && s.catalog.findListing(heights).branchCopies == 0 { // Another gateway may have superseded it with other bounds.
		s.listAgain(now, &s.branchCheck.listAt, heights.Begin, s.archive.getAllCopies(), minRelistInterval)
		s.branchCheck.retryAt = time.Time{}
	}
	s.recordScrub(heights, err)
	return err
}

func (s *series) recordScrub(heights segment, err error) {
	s.failedScrubs = slices.DeleteFunc(s.failedScrubs, func(failed failedScrub) bool { return failed.heights == heights })
	if err != nil && len(s.failedScrubs) < maxSuspects {
		s.failedScrubs = append(s.failedScrubs, failedScrub{heights, err})
	}
}

func (s *series) getScrubError() error {
	if len(s.failedScrubs) == 0 {
		return nil
	}
	return s.failedScrubs[0].err
}
