package coldstore

import (
	"cmp"
	"fmt"
	"path"
	"sync/atomic"
	"time"
)

const (
	// While a copy lacks released segments, it is listed again after minRelistInterval, or relistFactor times the last listing's duration.
	minRelistInterval = 5 * time.Second
	relistFactor      = 20
)

// coverage is how far the copies list a series without a hole, also below the heights that the node stores.
type coverage struct {
	requiredHeight                atomic.Uint64            // The lowest height that the required copies do not list.
	copyHeights                   [maxCopies]atomic.Uint64 // The lowest height that each copy does not list.
	relistAt, relistExpiredAt     time.Time
	startHeight, savedStartHeight uint64
}

func (c *coverage) resetHeights() {
	c.requiredHeight.Store(0)
	for index := range c.copyHeights {
		c.copyHeights[index].Store(0)
	}
}

// findExpectedHeight returns the height from which the archive must be complete: the lowest that the node has stored, or seen listed,
// since it has had an archive. The node records it, because a listing cannot tell expired blocks from lost objects.
func (s *series) findExpectedHeight() uint64 {
	c, kind := &s.coverage, path.Base(s.catalog.prefix)
	if c.startHeight == 0 {
		c.savedStartHeight = s.config.Chain.ReadArchiveStart(kind)
		c.startHeight = cmp.Or(c.savedStartHeight, s.releasedHeight.Load())
	}
	if segments, _ := s.catalog.listSegments(c.startHeight); len(segments) > 0 {
		c.startHeight = segments[0].Begin
		c.resetHeights()
	}
	if c.startHeight != c.savedStartHeight && s.config.Chain.SaveArchiveStart(kind, c.startHeight) == nil { // The next step retries.
		c.savedStartHeight = c.startHeight
	}
	return c.startHeight
}

// updateCoverage returns an error if fewer than the required copies list a height that the node no longer stores.
func (s *series) updateCoverage(now time.Time) error {
	c, archivedHeight, firstHeight := &s.coverage, s.archivedHeight.Load(), s.findExpectedHeight()
	if s.catalog.hasUnresolvedBelow(archivedHeight) || (firstHeight > 1 && !s.hasListedReleased()) {
		return nil // The header hashes or the listing that tell are still missing.
	}
	s.catalog.setStartHeight(firstHeight)
	advanceHeight := func(height *atomic.Uint64, isEnough func(copySet) bool) uint64 {
		height.Store(s.catalog.findMissingHeight(max(firstHeight, height.Load()), isEnough))
		return height.Load()
	}
	lowestHeight, lowestIndex, incomplete := archivedHeight, 0, copySet(0)
	for index := range s.archive.config.Copies {
		height := advanceHeight(&c.copyHeights[index], func(copies copySet) bool { return copies&(1<<index) != 0 })
		if height < archivedHeight {
			incomplete |= 1 << index
		}
		if height < lowestHeight {
			lowestHeight, lowestIndex = height, index
		}
	}
	requiredHeight := advanceHeight(&c.requiredHeight, s.hasRequiredCopies)
	if lowestHeight < archivedHeight {
		s.listAgain(now, &c.relistAt, lowestHeight, incomplete, minRelistInterval)
	}
	if firstHeight > 1 { // A node without a retention may upload the older segments.
		s.listAgain(now, &c.relistExpiredAt, 1, s.archive.getAllCopies(), scrubInterval)
	}
	if requiredHeight >= archivedHeight {
		return nil
	}
	return fmt.Errorf("too few copies have %s at height %d, which this node does not store; %s needs the objects from height %d",
		s.catalog.prefix, requiredHeight, s.archive.config.Copies[lowestIndex], lowestHeight)
}

// listAgain lists copies from height on if *dueAt has passed, and then postpones it by at least minInterval.
func (s *series) listAgain(now time.Time, dueAt *time.Time, height uint64, copies copySet, minInterval time.Duration) {
	if copies &= s.listedCopies; copies == 0 || now.Before(*dueAt) {
		return
	}
	startedAt := time.Now()
	_, _ = s.archive.listCopies(s.catalog, height, copies) // The next upload reports a failing store.
	for index := range s.completions {
		s.completions[index].height = min(s.completions[index].height, height)
	}
	*dueAt = now.Add(max(minInterval, relistFactor*time.Since(startedAt)))
}

// hasListedReleased reports whether the copies that have been listed include one of any RequiredCopies.
func (s *series) hasListedReleased() bool {
	return s.listedCopies.countCopies() > max(0, len(s.archive.config.Copies)-RequiredCopies)
}

func (s *series) hasRequiredCopies(copies copySet) bool {
	return copies.countCopies() >= min(RequiredCopies, len(s.archive.config.Copies))
}
