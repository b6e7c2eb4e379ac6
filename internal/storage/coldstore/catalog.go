package coldstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

const (
	// directoryShift puts the segments that begin within 2^16 heights into one directory.
	directoryShift    = 16
	segmentNameFormat = "%016x-%016x"
	branchNameFormat  = segmentNameFormat + "-%016x"
	maxSuspects       = 64
	// maxExtraNames is added to every limit of a copy's names.
	maxExtraNames = 1 << 18
	// memoryPerName of the node's memory allows one more name, which takes about a tenth of that while it is listed.
	memoryPerName = 2 << 10
)

var errTooManyNames = errors.New("it lists more names than the chain's age, the other copies and this node's memory limit allow")

// segment is a range of at most maxSegmentBlocks heights.
type segment = store.Range

type listedSegment struct {
	segment
	copies copySet
}

func compareSegments(left, right segment) int {
	return cmp.Or(cmp.Compare(left.Begin, right.Begin), cmp.Compare(left.End, right.End))
}

// listing holds the names of one segment of this node's branch.
type listing struct {
	branch branchID // Zero without branchCopies.
	// Of a copy that lists both names, only the one with the branch is used. The other is never written.
	branchCopies, version3Copies copySet
	checkedCopies                copySet // Their receipts of format version 3 have proved to be of this branch.
}

func (l listing) getCopies() copySet { return l.branchCopies | l.version3Copies }

// catalog holds the names of one kind of object, except those of other branches. They are only claims of the stores.
type catalog struct {
	prefix   string
	suspects chan segment                      // Segments of which a read has failed.
	trusted  atomic.Pointer[blockstore.Reader] // See getChain.

	claimMutex sync.Mutex // Serializes addClaims, and guards the next group.
	// unresolved holds the claims whose header hash the chain does not have yet, in ascending order.
	unresolved []claim
	// resolvedHashCount is the number of header hashes that the chain had when unresolved was last examined.
	resolvedHashCount uint64

	mutex sync.RWMutex
	// segments ascends. They overlap only if a writer began in the middle of the chain, or ended a segment early.
	segments []segment
	listings []listing // Of each of segments.
	// outermost holds those that a search reads. It can alias segments, and readers share it, so no element of either is overwritten.
	outermost []segment
	// covered ends at the first hole. It begins at 1 unless setStartHeight has been called.
	covered    store.Range
	abandoned  []segment   // Their names of format version 3 belong to another branch.
	hasRemoval atomic.Bool // The series has not seen the last removal of one.

	listedEnd atomic.Uint64
	// The next two count the names of each copy in listings and in unresolved.
	acceptedCounts, unresolvedCounts [maxCopies]atomic.Uint64
	listedCounts                     [maxCopies]atomic.Uint64 // The most names in one listing of each copy, also if they were not kept.
}

func newCatalog(prefix string) *catalog {
	return &catalog{prefix: prefix, suspects: make(chan segment, maxSuspects), covered: store.Range{Begin: 1, End: 1}}
}

func (c *catalog) findListing(heights segment) listing {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if index, isListed := slices.BinarySearchFunc(c.segments, heights, compareSegments); isListed {
		return c.listings[index]
	}
	return listing{}
}

// getName returns the name under which heights is written. No object has it if the chain lacks the header hash.
func (c *catalog) getName(heights segment) string {
	if found := c.findListing(heights); found.branchCopies != 0 {
		return c.formatName(claim{segment: heights, branch: found.branch, hasBranch: true})
	}
	own, _ := c.readBranch(heights)
	return c.formatName(own)
}

// getStoredName returns the name under which heights is read from a copy.
func (c *catalog) getStoredName(heights segment, copyIndex int) string {
	if found := c.findListing(heights); found.branchCopies&(1<<copyIndex) == 0 && found.version3Copies != 0 {
		return c.formatName(claim{segment: heights})
	}
	return c.getName(heights)
}

func (c *catalog) reportSuspect(heights segment) {
	select {
	case c.suspects <- heights:
	default:
	}
}

// mergeClaims adds ascending claims. It copies the segments at most once.
func (c *catalog) mergeClaims(claims []claim) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Those that follow an inserted segment.
	var laterSegments []segment
	var laterListings []listing
	appendLater := func(count int) {
		c.segments, laterSegments = append(c.segments, laterSegments[:count]...), laterSegments[count:]
		c.listings, laterListings = append(c.listings, laterListings[:count]...), laterListings[count:]
	}
	for _, claimed := range claims {
		if !claimed.hasBranch && slices.Contains(c.abandoned, claimed.segment) {
			continue
		}
		appendLater(sort.Search(len(laterSegments), func(index int) bool {
			return compareSegments(laterSegments[index], claimed.segment) > 0
		}))
		index, isListed := slices.BinarySearchFunc(c.segments, claimed.segment, compareSegments)
		if !isListed {
			if index < len(c.segments) {
				c.segments, laterSegments = c.segments[:index:index], c.segments[index:]
				c.listings, laterListings = c.listings[:index:index], c.listings[index:]
			}
			c.segments, c.listings = append(c.segments, claimed.segment), append(c.listings, listing{})
		}
		for copyIndex := range maxCopies {
			c.acceptedCounts[copyIndex].Add(uint64((claimed.copies &^ c.listings[index].getCopies()) >> copyIndex & 1))
		}
		if found := &c.listings[index]; claimed.hasBranch {
			found.branch, found.branchCopies = claimed.branch, found.branchCopies|claimed.copies
		} else {
			found.version3Copies |= claimed.copies
		}
	}
	appendLater(len(laterSegments))
	c.updateOutermost()
	c.updateCovered(c.covered.Begin)
}

// setStartHeight states that no segment is expected below height.
func (c *catalog) setStartHeight(height uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateCovered(height)
}

// updateCovered lets covered begin at startHeight, or at an earlier segment. The caller holds mutex.
func (c *catalog) updateCovered(startHeight uint64) {
	if len(c.segments) > 0 {
		startHeight = min(startHeight, c.segments[0].Begin)
	}
	if startHeight != c.covered.Begin {
		c.covered = store.Range{Begin: startHeight, End: startHeight}
	}
	c.covered.End = c.skipCovered(c.covered.End, func(copySet) bool { return true })
}

// getListedEnd returns the end of the highest segment that a copy has listed, on any branch.
func (c *catalog) getListedEnd() uint64 { return c.listedEnd.Load() }

// findMissingHeight returns the lowest height from height on that is in no segment whose copies satisfy isEnough.
func (c *catalog) findMissingHeight(height uint64, isEnough func(copySet) bool) uint64 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.skipCovered(height, isEnough)
}

// skipCovered is findMissingHeight for a caller that holds mutex.
func (c *catalog) skipCovered(height uint64, isEnough func(copySet) bool) uint64 {
	index := sort.Search(len(c.segments), func(index int) bool { return c.segments[index].Begin+maxSegmentBlocks > height })
	for ; index < len(c.segments) && c.segments[index].Begin <= height; index++ {
		if isEnough(c.listings[index].getCopies()) {
			height = max(height, c.segments[index].End)
		}
	}
	return height
}

// findNextBegin returns the first height of the first segment that begins above height, or else defaultHeight.
func (c *catalog) findNextBegin(height, defaultHeight uint64) uint64 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if index := sort.Search(len(c.segments), func(index int) bool { return c.segments[index].Begin > height }); index < len(c.segments) {
		return c.segments[index].Begin
	}
	return defaultHeight
}

// findSegment returns the segment with the most copies that contains height, apart from excluded.
func (c *catalog) findSegment(height uint64, excluded ...segment) (found listedSegment, isFound bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	end := sort.Search(len(c.segments), func(index int) bool { return c.segments[index].Begin > height })
	for index := end - 1; index >= 0 && height-c.segments[index].Begin < maxSegmentBlocks; index-- {
		listed := listedSegment{c.segments[index], c.listings[index].getCopies()}
		if height < listed.End && listed.copies.countCopies() > found.copies.countCopies() && !slices.Contains(excluded, listed.segment) {
			found, isFound = listed, true
		}
	}
	return found, isFound
}

// listSegments returns the outermost segments that begin below endHeight, which the caller must not modify, and c.covered.
func (c *catalog) listSegments(endHeight uint64) (_ []segment, covered store.Range) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	count := sort.Search(len(c.outermost), func(index int) bool { return c.outermost[index].Begin >= endHeight })
	return c.outermost[:count:count], c.covered
}

func (c *catalog) getTip() *protocol.Header {
	if trusted := c.getChain(); trusted != nil {
		return &trusted.GetCommitted().Header
	}
	return new(protocol.Header)
}

// countPossibleNames assumes the shortest segments, of two blocks.
func countPossibleNames(tip *protocol.Header) uint64 { return maxExtraNames + tip.Height/2 }

// computeNameLimit returns the number of names that the node keeps for one copy. Only a lasting load ends most segments by their
// receipts. That needs memory to spare, or another copy that lists as many.
func (a *Archive) computeNameLimit(c *catalog, copyIndex int, tip *protocol.Header) uint64 {
	spanCount := uint64(max(0, tip.Time.Time().Sub(a.config.GenesisTime.Time())/defaultSegmentSpan))
	limit := tip.Height/maxSegmentBlocks + spanCount*3/2 + a.config.MemoryBytes/memoryPerName
	for other := range a.config.Copies {
		if other != copyIndex {
			limit = max(limit, 2*max(c.listedCounts[other].Load(), c.acceptedCounts[other].Load()))
		}
	}
	return min(maxExtraNames+limit, countPossibleNames(tip))
}

// refreshCatalog adds the segments that contain firstHeight or later ones. It lists the copies concurrently, so that a slow one
// hides nothing that another has.
func (a *Archive) refreshCatalog(c *catalog, firstHeight uint64) error {
	_, err := a.listCopies(c, firstHeight, a.getAllCopies())
	return err
}

func (a *Archive) getAllCopies() copySet { return copySet(1<<len(a.config.Copies) - 1) }

// listCopies is refreshCatalog for some copies. It returns those that it has listed.
func (a *Archive) listCopies(c *catalog, firstHeight uint64, copies copySet) (copySet, error) {
	failures := make([]error, len(a.config.Copies))
	var tasks sync.WaitGroup
	for index, listed := range a.config.Copies {
		if copies&(1<<index) == 0 {
			continue
		}
		tasks.Go(func() {
			if err := a.listCopy(c, firstHeight, index); err != nil {
				failures[index] = fmt.Errorf("list %s: %w", listed, err)
			}
		})
	}
	tasks.Wait()
	for index, err := range failures {
		if err != nil {
			copies &^= 1 << index
		}
	}
	return copies, errors.Join(failures...)
}

func (a *Archive) listCopy(c *catalog, firstHeight uint64, index int) error {
	ctx, cancel := context.WithCancelCause(a.ctx)
	defer cancel(nil)
	idleTimer, nameCount := time.AfterFunc(requestTimeout, func() { cancel(context.DeadlineExceeded) }), uint64(0)
	defer idleTimer.Stop()
	startAfter := c.formatName(claim{segment: segment{Begin: firstHeight - min(firstHeight, maxSegmentBlocks)}})
	var claims []claim
	tip := c.getTip()
	maxCount, maxListedCount := a.computeNameLimit(c, index, tip), countPossibleNames(tip)
	if c.listedCounts[index].Load() > maxCount { // The other copies' limits need no second count.
		maxListedCount = maxCount
	}
	visitName := func(name string) {
		if nameCount++; nameCount > maxListedCount {
			cancel(errTooManyNames)
			return
		}
		if idleTimer.Reset(requestTimeout); nameCount > maxCount {
			claims = nil
		} else if claimed, isValid := c.parseName(name); isValid {
			claimed.copies = 1 << index
			claims = append(claims, claimed)
		}
	}
	err := a.runUnlessSuspended(index, func() error {
		if c.acceptedCounts[index].Load()+c.unresolvedCounts[index].Load() > maxCount {
			return errTooManyNames
		}
		err := a.config.Copies[index].List(ctx, c.prefix, startAfter, visitName)
		if err == nil || nameCount > maxListedCount {
			c.listedCounts[index].Store(max(c.listedCounts[index].Load(), nameCount))
		}
		if nameCount > maxCount {
			return errTooManyNames
		} else if err != nil {
			err = cmp.Or(context.Cause(ctx), err)
		}
		return err
	})
	if nameCount <= maxCount {
		c.addClaims(claims...)
	}
	return err
}
