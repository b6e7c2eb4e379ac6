package coldstore

import (
	"errors"
	"time"

	"github.com/nalora/nalora/internal/core/chain/damage"
)

// holeDelay is how long a node waits for data that neither it nor the archive has, before it continues with later segments.
const holeDelay = 30 * time.Second

// isHoleOverdue reports whether a wait that began at since must end. A node that has the missing data keeps it until it has uploaded it.
func (s *series) isHoleOverdue(now, since time.Time) bool {
	return now.Sub(since) >= holeDelay || s.isBudgetReached()
}

// skipHole advances archivedHeight from height, whose segment the node cannot build, towards a later segment of the archive.
func (s *series) skipHole(now time.Time, height uint64) (hasProgressed bool) {
	end := s.catalog.findNextBegin(height, 0)
	if end == 0 || !s.isHoleOverdue(now, s.blockedSince) || s.catalog.hasUnresolvedBelow(end) {
		return false
	}
	_, coveredBlocks := s.archive.blocks.listSegments(0)
	if s.catalog == s.archive.receipts && coveredBlocks.Begin == 1 && coveredBlocks.End >= end && !s.isBudgetReached() {
		return false // A replay computes them.
	}
	if end = min(end, s.config.Chain.FindStoredHeight(height)); end > height {
		s.skippedHeights, s.blockedSince = s.skippedHeights.AddRange(height, end), time.Time{}
		s.archivedHeight.Store(end)
	} else if s.open.End > height { // The node has the blocks before a lost one.
		_, _ = s.ensureCopies(s.open.segment)
	}
	return s.skipArchived() > height
}

// releaseHole releases the skipped heights from height on, unless the backfill has supplied some of them since.
func (s *series) releaseHole(now time.Time, height uint64) (hasProgressed bool, _ error) {
	end := s.skippedHeights.FindMissing(height)
	if s.config.Chain.FindStoredHeight(height) < end {
		s.skippedHeights = nil
		s.archivedHeight.Store(height)
		return true, nil
	}
	if err := s.checkIndependence(now, s.archive.getAllCopies()); err != nil {
		return false, err
	}
	s.releasedHeight.Store(end)
	s.publishRelease()
	return true, nil
}

// verifySkipped checks the copies of a segment that the node does not store. Its release deletes nothing, but it ends the backfill.
func (s *series) verifySkipped(now time.Time, listed listedSegment) error {
	if err := s.checkIndependence(now, listed.copies); err != nil {
		return err
	}
	earlier, _ := s.catalog.listSegments(listed.End)
	if all, _ := s.catalog.listSegments(s.config.Chain.GetCommitted().Header.Height); len(all)-len(earlier) >= verifiedSkippedSegments {
		return nil
	}
	if err := s.verifyIndependentCopies(now, listed.segment); err != nil {
		if s.unverifiedSince.IsZero() {
			s.unverifiedSince = now
		}
		if !errors.Is(err, damage.ErrUnavailable) || !s.isHoleOverdue(now, s.unverifiedSince) {
			return err
		}
		s.catalog.reportSuspect(listed.segment) // The scrub goes on reporting it.
	}
	s.unverifiedSince = time.Time{}
	return nil
}
