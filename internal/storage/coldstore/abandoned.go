package coldstore

import (
	"errors"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
)

// The names of format version 3 have no branch. That version replaced an abandoned branch's object if its heights were the same, and
// otherwise left it beside those of its own branch. So only a segment that overlaps another needs a check.

// overlapCheck is the progress of the series of blocks through the overlapping segments.
type overlapCheck struct {
	ownSegments map[segment]bool
	retryAt     time.Time
}

// listOverlappingVersion3 returns the segments without a name of this branch that overlap another.
func (c *catalog) listOverlappingVersion3() (overlapping []listedSegment) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	var earlierEnd uint64
	for index, heights := range c.segments {
		hasOverlap := heights.Begin < earlierEnd || (index+1 < len(c.segments) && c.segments[index+1].Begin < heights.End)
		if earlierEnd = max(earlierEnd, heights.End); hasOverlap && c.listings[index].branchCopies == 0 {
			overlapping = append(overlapping, listedSegment{heights, c.listings[index].version3Copies})
		}
	}
	return overlapping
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

// checkOverlaps removes the overlapping segments whose headers are of another branch in every copy that lists them.
func (s *series) checkOverlaps(now time.Time) {
	check := &s.overlaps
	if now.Before(check.retryAt) || !s.hasListedReleased() {
		return
	}
	check.retryAt = now.Add(scrubRetryInterval)
	for _, listed := range s.catalog.listOverlappingVersion3() {
		if check.ownSegments[listed.segment] || !s.config.Chain.HasHeaderHash(listed.End-1) {
			continue
		}
		conflicting, err := s.findConflictingCopies(listed)
		if conflicting == listed.copies {
			s.archive.blocks.removeAbandoned(listed.segment)
			s.archive.receipts.removeAbandoned(listed.segment)
		} else if check.ownSegments[listed.segment] = err == nil; err != nil {
			check.retryAt = now.Add(scrubInterval)
			return
		}
	}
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
