package coldstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/storage/objectstore"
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

// segmentCheck is the state of ensureCopies. Several can run concurrently, so it uses only the thread-safe fields of series.
type segmentCheck struct {
	*series
	heights segment
	valid   []byte // An object that has been verified.

	order          writeOrder
	writtenCount   atomic.Int32 // The copies that have accepted an upload.
	isBuilt        bool         // valid is the object of the node's own data.
	hasOtherWriter bool         // A copy has received the object from another node, unless it was listed before.
}

// ensureCopies is segmentCheck.ensureCopies for the goroutine of s.
func (s *series) ensureCopies(heights segment) (verified copySet, _ error) {
	check := &segmentCheck{series: s, heights: heights}
	verified, err := check.ensureCopies()
	if check.isBuilt {
		s.isStandby = check.hasOtherWriter
	}
	return verified, err
}

// ensureCopies downloads and verifies every copy of a segment, and writes those that are missing or damaged, from another or from the
// node. It returns the copies that it has verified, and an error unless those are all.
func (c *segmentCheck) ensureCopies() (verified copySet, _ error) {
	s, heights := c.series, c.heights
	own, err := s.catalog.readBranch(heights)
	if err != nil {
		return 0, err
	}
	name := s.catalog.formatName(own)
	copies := make([]*segmentCopy, len(s.archive.config.Copies))
	for index, store := range s.archive.config.Copies {
		remote := remoteObject{ctx: s.archive.ctx, store: store, name: s.catalog.getStoredName(heights, index)}
		copies[index] = &segmentCopy{remote, index, downloadPool.Get().(*[]byte), nil}
		defer downloadPool.Put(copies[index].data)
	}
	c.verifyCopies(copies, nil)
	// Another node may have repaired an object of format version 3, which this one has not listed since.
	renamed := slices.DeleteFunc(slices.Clone(copies), func(other *segmentCopy) bool {
		return other.name == name || !c.isFaulty(other)
	})
	for _, next := range renamed {
		next.name = name
	}
	c.verifyCopies(renamed, nil)
	if c.hasOtherWriter = c.valid != nil; slices.ContainsFunc(copies, c.isFaulty) {
		c.writeCopies(copies, name)
	}
	var failures []error
	for _, checked := range copies {
		if checked.err != nil {
			failures = append(failures, fmt.Errorf("%s/%s: %w", checked.store, checked.name, checked.err))
		} else if named, isValid := s.catalog.parseName(checked.name); isValid {
			named.copies = 1 << checked.index
			verified |= named.copies
			s.catalog.addClaims(named)
		}
	}
	return verified, errors.Join(failures...)
}

// verifyIndependentCopies is ensureCopies, and fails unless RequiredCopies different stores have passed.
func (s *series) verifyIndependentCopies(now time.Time, heights segment) error {
	verified, err := s.getVerifiedCopies(heights)
	if verified.countCopies() >= RequiredCopies {
		err = s.checkIndependence(now, verified)
	}
	return err
}

// verifyCopies sets the err of each of copies. It first uploads uploaded, unless that is nil. The stores work concurrently.
func (c *segmentCheck) verifyCopies(copies []*segmentCopy, uploaded []byte) {
	var requests sync.WaitGroup
	for _, next := range copies {
		requests.Go(func() {
			next.err = c.archive.runUnlessSuspended(next.index, func() (err error) {
				if uploaded != nil {
					err = c.uploadCopy(next, uploaded)
				}
				if err == nil {
					err = c.downloadCopy(next, int64(len(uploaded)))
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

// uploadCopy lets the next segment be written once the required copies have accepted data, unless another node uploads too.
func (c *segmentCheck) uploadCopy(next *segmentCopy, data []byte) error {
	err := next.uploadAll(data)
	if err == nil && int(c.writtenCount.Add(1)) == min(RequiredCopies, len(c.archive.config.Copies)) {
		c.order.notifyNext(!c.hasOtherWriter)
	}
	return err
}

// downloadCopy first verifies an object that exceeds both maxUnverifiedBytes and expectedSize in its store.
func (c *segmentCheck) downloadCopy(next *segmentCopy, expectedSize int64) error {
	size, err := next.getSize()
	if err == nil && size > max(maxUnverifiedBytes, expectedSize) {
		err = c.verifyContent(next.remoteObject, size)
	}
	if err == nil {
		*next.data, err = next.downloadAll(*next.data, size)
	}
	return err
}

// isFaulty reports whether checked is to be written. A store with checksums reports damage as any error, and writing verified bytes is
// harmless. But an object is not built for a store that fails every request.
func (c *segmentCheck) isFaulty(checked *segmentCopy) bool {
	return checked.err != nil && checked.isResponsive() && !errors.Is(checked.err, objectstore.ErrRangeIgnored) &&
		!errors.Is(checked.err, objectstore.ErrThrottled) && !errors.Is(checked.err, damage.ErrUnavailable) &&
		(c.valid != nil || needsUpload(checked.err) || errors.Is(checked.err, errRequestFailed))
}

func (c *segmentCopy) isResponsive() bool {
	return !errors.Is(c.err, context.DeadlineExceeded) && !errors.Is(c.err, context.Canceled) && !errors.Is(c.err, errSuspended)
}

// writeCopies writes the faulty ones of copies under name.
func (c *segmentCheck) writeCopies(copies []*segmentCopy, name string) {
	responsive := slices.DeleteFunc(slices.Clone(copies), func(other *segmentCopy) bool { return !other.isResponsive() })
	faulty := slices.DeleteFunc(slices.Clone(copies), func(other *segmentCopy) bool { return !c.isFaulty(other) })
	var listErrs [maxCopies]error
	var encryptionErr, buildErr error
	var request sync.WaitGroup
	request.Go(func() { listErrs, encryptionErr = c.archive.checkEncryption(responsive) })
	if c.valid == nil {
		buildErr = c.buildObject(c.heights, c.verifyData)
		c.isBuilt = buildErr == nil
	}
	if buildErr = cmp.Or(buildErr, c.order.waitForPrevious()); buildErr == nil && c.isBuilt {
		// Of several nodes that have built the object, all but the first find it. They write only the copies that do not verify.
		_, err := faulty[0].getSize()
		if c.hasOtherWriter = err == nil && errors.Is(faulty[0].err, fs.ErrNotExist); c.hasOtherWriter {
			c.verifyCopies(faulty, nil)
			faulty = slices.DeleteFunc(faulty, func(other *segmentCopy) bool { return !c.isFaulty(other) })
		}
	}
	request.Wait()
	faulty = slices.DeleteFunc(faulty, func(next *segmentCopy) bool {
		err := cmp.Or(encryptionErr, buildErr, listErrs[next.index])
		if next.err = errors.Join(err, next.err); err == nil {
			next.name = name
		}
		return err != nil
	})
	listed := c.catalog.findListing(c.heights).getCopies()
	c.verifyCopies(faulty, c.valid)
	for _, next := range faulty {
		if next.err == nil && listed&(1<<next.index) != 0 {
			c.repairedCount.Add(1)
		}
	}
}

// needsUpload reports whether err shows that an object is missing or damaged, rather than that its store or this node has failed.
func needsUpload(err error) bool {
	return (errors.Is(err, fs.ErrNotExist) || errors.Is(err, errInvalid)) && !errors.Is(err, damage.ErrUnavailable)
}

func (c *segmentCheck) verifyContent(reader io.ReaderAt, size int64) error {
	opened, err := c.archive.openObject(reader, size)
	if err == nil {
		err = opened.runRead(func(source *object) error { return c.verifyObject(c.heights, source) })
	}
	if err == nil || errors.Is(err, damage.ErrUnavailable) { // That is a lack of this node, not a fault of the object.
		return err
	}
	return fmt.Errorf("%w: %w", errInvalid, err)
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
	if err := c.verifyContent(memoryReader(data), int64(len(data))); err != nil {
		return err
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
