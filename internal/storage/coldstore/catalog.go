package coldstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/nalora/nalora/internal/storage/store"
)

const (
	// directoryShift puts the segments that begin within 2^16 heights into one directory.
	directoryShift    = 16
	segmentNameFormat = "%016x-%016x"
	maxSuspects       = 64
	// maxListedSegments bounds the memory of one listing. It is more than ten years at any load that a committee can archive.
	maxListedSegments = 1 << 26
)

// segment is a range of at most maxSegmentBlocks heights.
type segment = store.Range

type listedSegment struct {
	segment
	copies copySet
}

// catalog holds the names of one kind of object. They are only claims of the stores.
type catalog struct {
	prefix   string
	suspects chan segment // Segments of which a read has failed.

	mutex sync.RWMutex
	// segments ascends. They overlap only if a writer began in the middle of the chain. Readers share it, so no element is overwritten.
	segments []segment
	copies   []copySet      // Of each of segments.
	heights  store.RangeSet // The union of segments.
}

func newCatalog(prefix string) *catalog {
	return &catalog{prefix: prefix, suspects: make(chan segment, maxSuspects)}
}

func (c *catalog) getName(heights segment) string {
	return fmt.Sprintf("%s%012x/"+segmentNameFormat, c.prefix, heights.Begin>>directoryShift, heights.Begin, heights.End)
}

func (c *catalog) parseName(name string) (heights segment, isValid bool) {
	_, err := fmt.Sscanf(path.Base(name), segmentNameFormat, &heights.Begin, &heights.End)
	return heights, err == nil && 0 < heights.Begin && heights.Begin < heights.End &&
		heights.End-heights.Begin <= maxSegmentBlocks && c.getName(heights) == name
}

func (c *catalog) reportSuspect(heights segment) {
	select {
	case c.suspects <- heights:
	default:
	}
}

func (c *catalog) addCopies(heights segment, added copySet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, isListed := slices.BinarySearchFunc(c.segments, heights, func(listed, target segment) int {
		return cmp.Or(cmp.Compare(listed.Begin, target.Begin), cmp.Compare(listed.End, target.End))
	})
	if !isListed {
		if index < len(c.segments) {
			c.segments = slices.Clip(c.segments)
		}
		c.segments, c.copies = slices.Insert(c.segments, index, heights), slices.Insert(c.copies, index, 0)
		c.heights = c.heights.AddRange(heights.Begin, heights.End)
	}
	c.copies[index] |= added
}

// findSegment returns the segment with the most copies that contains height.
func (c *catalog) findSegment(height uint64) (found listedSegment, isFound bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	end := sort.Search(len(c.segments), func(index int) bool { return c.segments[index].Begin > height })
	for index := end - 1; index >= 0 && height-c.segments[index].Begin < maxSegmentBlocks; index-- {
		listed := listedSegment{c.segments[index], c.copies[index]}
		if height < listed.End && listed.copies.countCopies() > found.copies.countCopies() {
			found, isFound = listed, true
		}
	}
	return found, isFound
}

// listSegments returns the segments that begin below endHeight, which the caller must not modify, and the lowest height that none covers.
func (c *catalog) listSegments(endHeight uint64) (_ []segment, missingHeight uint64) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	count := sort.Search(len(c.segments), func(index int) bool { return c.segments[index].Begin >= endHeight })
	return c.segments[:count:count], c.heights.FindMissing(1)
}

// refreshCatalog adds the segments that contain firstHeight or later ones. It lists the copies concurrently, so that a slow one
// hides nothing that another has.
func (a *Archive) refreshCatalog(c *catalog, firstHeight uint64) error {
	failures := make([]error, len(a.config.Copies))
	var tasks sync.WaitGroup
	for index, listed := range a.config.Copies {
		tasks.Go(func() {
			ctx, cancel := context.WithCancelCause(a.ctx)
			defer cancel(nil)
			idleTimer, nameCount := time.AfterFunc(requestTimeout, func() { cancel(context.DeadlineExceeded) }), 0
			defer idleTimer.Stop()
			startAfter := c.getName(segment{Begin: firstHeight - min(firstHeight, maxSegmentBlocks)})
			visitName := func(name string) {
				if nameCount++; nameCount <= maxListedSegments {
					idleTimer.Reset(requestTimeout)
				}
				if heights, isValid := c.parseName(name); isValid && nameCount <= maxListedSegments {
					c.addCopies(heights, 1<<index)
				}
			}
			if err := a.runUnlessSuspended(index, func() error {
				err := listed.List(ctx, c.prefix, startAfter, visitName)
				if err != nil {
					err = cmp.Or(context.Cause(ctx), err)
				}
				return err
			}); err != nil {
				failures[index] = fmt.Errorf("list %s: %w", listed, err)
			}
		})
	}
	tasks.Wait()
	return errors.Join(failures...)
}
