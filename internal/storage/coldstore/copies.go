package coldstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/protocol"
)

// suspensionTime is how long the Archiver skips a copy that has timed out.
const suspensionTime = time.Minute

var errSuspended = fmt.Errorf("it has timed out within the last %s", suspensionTime)

// suspensions keeps the timeouts of spare copies from slowing the others. RequiredCopies are never suspended.
type suspensions struct {
	mutex sync.Mutex
	ends  map[int]time.Time // By index of Config.Copies.
}

func (a *Archive) runUnlessSuspended(copyIndex int, run func() error) error {
	s := &a.suspensions
	s.mutex.Lock()
	maps.DeleteFunc(s.ends, func(_ int, end time.Time) bool { return time.Now().After(end) })
	_, isSuspended := s.ends[copyIndex]
	if s.mutex.Unlock(); isSuspended {
		return errSuspended
	}
	err := run()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(err, context.DeadlineExceeded) && len(s.ends) < len(a.config.Copies)-RequiredCopies {
		s.ends[copyIndex] = time.Now().Add(suspensionTime)
	}
	return err
}

// downloadPool recycles the buffers of whole objects, because a validator pays more for new memory than for verifying it.
var downloadPool = sync.Pool{New: func() any { return new([]byte) }}

// segmentCopy is the object of one segment in one store.
type segmentCopy struct {
	remoteObject
	index int     // In Config.Copies.
	data  *[]byte // From downloadPool.
	err   error
}

// segmentCheck is the state of ensureCopies.
type segmentCheck struct {
	*series
	heights segment
	valid   []byte // An object that has been verified.
}

// ensureCopies downloads and verifies every copy of a segment, and writes those that are missing or damaged, from another or from the
// node. It returns the copies that it has verified, and an error unless those are all.
func (s *series) ensureCopies(heights segment) (verified copySet, _ error) {
	check, name := &segmentCheck{series: s, heights: heights}, s.catalog.getName(heights)
	copies := make([]*segmentCopy, len(s.archive.config.Copies))
	for index, store := range s.archive.config.Copies {
		copies[index] = &segmentCopy{remoteObject{ctx: s.archive.ctx, store: store, name: name}, index, downloadPool.Get().(*[]byte), nil}
		defer downloadPool.Put(copies[index].data)
	}
	check.verifyCopies(copies, nil)
	faulty := slices.DeleteFunc(slices.Clone(copies), func(other *segmentCopy) bool { return !needsUpload(other.err) })
	if len(faulty) > 0 {
		check.writeCopies(faulty)
	}
	var failures []error
	for _, checked := range copies {
		if checked.err == nil {
			verified |= 1 << checked.index
		} else {
			failures = append(failures, fmt.Errorf("%s/%s: %w", checked.store, name, checked.err))
		}
	}
	if verified != 0 {
		s.catalog.addCopies(heights, verified)
	}
	return verified, errors.Join(failures...)
}

// verifyCopies sets the err of each of copies. It first uploads uploaded, unless that is nil. The stores work concurrently.
func (c *segmentCheck) verifyCopies(copies []*segmentCopy, uploaded []byte) {
	var requests sync.WaitGroup
	for _, next := range copies {
		requests.Go(func() {
			next.err = c.archive.runUnlessSuspended(next.index, func() (err error) {
				if uploaded != nil {
					err = next.uploadAll(uploaded)
				}
				if err == nil {
					*next.data, err = next.downloadAll(*next.data)
				}
				return err
			})
		})
	}
	requests.Wait()
	for _, next := range copies {
		if next.err == nil {
			next.err = c.verifyData(*next.data)
		}
	}
}

func (c *segmentCheck) writeCopies(faulty []*segmentCopy) {
	if c.valid == nil {
		if err := c.buildObject(c.heights, c.verifyData); err != nil {
			for _, next := range faulty {
				next.err = errors.Join(next.err, err)
			}
			return
		}
		// Of several nodes that have built the object, all but the first find it.
		_, err := faulty[0].getSize()
		c.isStandby = err == nil && errors.Is(faulty[0].err, fs.ErrNotExist)
	}
	listed, _ := c.catalog.findSegment(c.heights.Begin)
	c.verifyCopies(faulty, c.valid)
	for _, next := range faulty {
		if next.err == nil && listed.copies&(1<<next.index) != 0 {
			c.repairedCount.Add(1)
		}
	}
}

// needsUpload reports whether err shows that an object is missing or damaged, rather than that its store or this node has failed.
func needsUpload(err error) bool {
	return (errors.Is(err, fs.ErrNotExist) || errors.Is(err, errInvalid)) && !errors.Is(err, chain.ErrUnavailable)
}

// verifyData sets valid if it succeeds.
func (c *segmentCheck) verifyData(data []byte) error {
	if c.valid != nil && bytes.Equal(data, c.valid) {
		return nil
	}
	known, isKnown := c.digests.Get(c.heights)
	if isKnown && known == sha256.Sum256(data) {
		c.valid = data
		return nil
	}
	opened, err := c.archive.openObject(memoryReader(data), int64(len(data)))
	if err == nil {
		err = c.verifyObject(c.heights, opened)
	}
	if errors.Is(err, chain.ErrUnavailable) { // That is a lack of this node, not a fault of the object.
		return err
	} else if err != nil {
		return fmt.Errorf("%w: %w", errInvalid, err)
	}
	if c.valid = data; c.heights.End > c.archivedHeight.Load() {
		c.digests.Add(c.heights, protocol.Hash(sha256.Sum256(data)))
	}
	return nil
}

// buildObject passes the object of the node's own data to verifyData.
func (s *series) buildObject(heights segment, verifyData func([]byte) error) error {
	frames, err := s.buildFrames(heights)
	if err != nil {
		return err
	}
	data, err := s.archive.encodeObject(frames)
	if err != nil {
		return err
	}
	return verifyData(data)
}
