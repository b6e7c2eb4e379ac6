package coldstore

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
)

// The names of format version 3 have no branch. That version replaced an abandoned branch's object before it deleted the same heights,
// and otherwise left it beside those of its own branch. So only a segment that overlaps another, or that is still stored, needs a check.

// maxBranchChecks bounds the segments of one step, which delays an upload.
const maxBranchChecks = 8

// version3ListingInterval is the time between a gateway's listings of the heights that have only names of format version 3.
const version3ListingInterval = time.Hour

// branchCheck is the progress of the series of blocks through the doubtful segments.
type branchCheck struct {
	checkedSegments map[segment]bool
	retryAt         time.Time
	listAt          time.Time
}

// listDoubtful returns the segments without a name of this branch that overlap another, or that end above storedHeight.
func (c *catalog) listDoubtful(storedHeight uint64) (doubtful []listedSegment) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	var earlierEnd uint64
	for index, heights := range c.segments {
		hasOverlap := heights.Begin < earlierEnd || (index+1 < len(c.segments) && c.segments[index+1].Begin < heights.End)
		if earlierEnd = max(earlierEnd, heights.End); (hasOverlap || heights.End > storedHeight) && c.listings[index].branchCopies == 0 {
			doubtful = append(doubtful, listedSegment{heights, c.listings[index].version3Copies})
		}
	}
	return doubtful
}

// removeAbandoned drops the name of format version 3 of heights, also from later listings.
func (c *catalog) removeAbandoned(heights segment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.abandoned = append(c.abandoned, heights)
	if index, isListed := slices.BinarySearchFunc(c.segments, heights, compareSegments); isListed && c.listings[index].branchCopies == 0 {
		c.segments = slices.Concat(c.segments[:index], c.segments[index+1:])
		c.listings = slices.Delete(c.listings, index, index+1)
		c.covered.End = c.covered.Begin
		c.updateCovered(c.covered.Begin)
		c.hasRemoval.Store(true)
	}
}

// checkBranches removes the doubtful segments whose headers are of another branch in every copy that lists them. A gateway that stores
// their heights then uploads its own.
func (s *series) checkBranches(now time.Time) (hasProgressed bool) {
	check, source, storedHeight := &s.branchCheck, s.config.Chain, uint64(math.MaxUint64)
	if now.Before(check.retryAt) || !s.hasListedReleased() {
		return false
	} else if s.config.Receipts != nil {
		storedHeight = source.FindStoredHeight(s.releasedHeight.Load())
		s.relistVersion3Heights(now)
	}
	doubtful := slices.DeleteFunc(s.catalog.listDoubtful(storedHeight), func(listed listedSegment) bool {
		return check.checkedSegments[listed.segment] || !source.HasHeaderHash(listed.End-1)
	})
	for _, listed := range doubtful[:min(len(doubtful), maxBranchChecks)] {
		conflicting, err := s.findConflictingCopies(listed)
		if conflicting == listed.copies {
			s.archive.blocks.removeAbandoned(listed.segment)
			s.archive.receipts.removeAbandoned(listed.segment)
		} else if err != nil && !needsUpload(err) { // A release or a read repairs damage.
			check.retryAt = now.Add(scrubInterval)
			return false
		}
		check.checkedSegments[listed.segment] = true
	}
	if len(doubtful) == 0 {
		check.retryAt = now.Add(scrubRetryInterval)
	}
	return len(doubtful) > 0
}

// relistVersion3Heights finds the objects with which another gateway has superseded abandoned ones since this one's start.
func (s *series) relistVersion3Heights(now time.Time) {
	check := &s.branchCheck
	if now.Before(check.listAt) {
		return
	}
	if !check.listAt.IsZero() { // The start has listed every height.
		for _, names := range [...]*catalog{s.archive.blocks, s.archive.receipts} {
			if segments := names.listDoubtful(0); len(segments) > 0 {
				_ = s.archive.refreshCatalog(names, segments[0].Begin) // Other listings report a failing copy.
			}
		}
	}
	check.listAt = now.Add(version3ListingInterval)
}

// findConflictingCopies returns nil as soon as a copy has the headers of this branch.
func (s *series) findConflictingCopies(listed listedSegment) (conflicting copySet, failure error) {
	for index := range s.archive.config.Copies {
		if listed.copies&(1<<index) == 0 {
			continue
		}
		id := objectID{index, s.catalog.formatName(claim{segment: listed.segment})}
		err := s.archive.readObject(s.archive.ctx, id, func(source *object) error {
			_, err := readHeaders(s.config.Chain, listed.segment, source)
			return err
		})
		if err == nil {
			return conflicting, nil
		} else if failure = err; errors.Is(err, chain.ErrConflict) {
			conflicting |= 1 << index
		}
	}
	return conflicting, failure
}

// applyRemovals forgets the progress that may rest on a removed segment.
func (s *series) applyRemovals() {
	if s.catalog.hasRemoval.Swap(false) {
		s.archivedHeight.Store(0)
		s.coverage.resetHeights()
		s.failedScrubs = nil
	}
}
