package coldstore

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/protocol"
)

// The names of format version 3 have no branch. That version replaced an abandoned branch's object before it deleted the same heights,
// and otherwise left it beside those of its own branch. So the Archiver checks a segment that overlaps another or is still stored, and a
// Reader checks any other at its first read.

// maxBranchChecks bounds the segments of one step, which delays an upload.
const maxBranchChecks = 8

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
		c.updateOutermost()
		c.updateCovered(c.covered.Begin)
		c.hasRemoval.Store(true)
	}
}

// isAbandoned reports whether only another branch has a segment with heights.
func (c *catalog) isAbandoned(heights segment) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	_, isListed := slices.BinarySearchFunc(c.segments, heights, compareSegments)
	return !isListed && slices.Contains(c.abandoned, heights)
}

// checkBranches removes the doubtful segments whose headers are of another branch in every copy that lists them. A gateway that stores
// their heights then uploads its own.
func (s *series) checkBranches(now time.Time) (hasProgressed bool) {
	check, source, storedHeight := &s.branchCheck, s.config.Chain, uint64(math.MaxUint64)
	if now.Before(check.retryAt) || !s.hasListedReleased() {
		return false
	} else if s.config.Receipts != nil {
		storedHeight = source.FindStoredHeight(s.releasedHeight.Load())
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
		} else if failure = err; errors.Is(err, blockstore.ErrConflict) {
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

// markBranchChecked records that the object of heights in a copy has passed checkBranch. No node replaces such an object.
func (c *catalog) markBranchChecked(heights segment, copyIndex int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index, isListed := slices.BinarySearchFunc(c.segments, heights, compareSegments); isListed {
		c.listings[index].checkedCopies |= 1 << copyIndex
	}
}

// checkBranch fails for an object of format version 3 that another branch has written, whose index would deny this branch's receipts.
// It compares the time of each block with its header, and proves one receipt of the last block that has any.
func (o receiptObject) checkBranch() error {
	found, copyIndex := o.archive.receipts.findListing(o.heights), o.source.copyIndex
	if found.version3Copies == 0 || (found.branchCopies|found.checkedCopies)&(1<<copyIndex) != 0 {
		return nil
	}
	directory, err := o.readDirectory()
	if err != nil {
		return err
	}
	var last *protocol.Header
	end := min(o.heights.End, o.tipHeight+1)
	for height := o.heights.Begin; height < end; height++ {
		header, err := o.ReadHeader(height)
		if err != nil {
			return err
		}
		if offset := height - o.heights.Begin; offset >= uint64(len(directory.blockTimes)) || directory.blockTimes[offset] != header.Time {
			return fmt.Errorf("%w: the time of block %d does not match its header", errInvalid, height)
		} else if header.Receipts.Size > 0 {
			last = header
		}
	}
	if last != nil {
		err = o.verifyFirstEntry(last)
	}
	if err == nil && end == o.heights.End {
		o.archive.receipts.markBranchChecked(o.heights, copyIndex)
	}
	return err
}

// verifyFirstEntry proves the first receipt of a block that has one.
func (o receiptObject) verifyFirstEntry(header *protocol.Header) error {
	tree, err := o.readTree(header)
	if err != nil {
		return err
	}
	entry, err := o.readTreeEntry(header.Height, tree, 0)
	if err != nil {
		return err
	}
	return o.verifyEntry(entry)
}
