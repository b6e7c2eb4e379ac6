package coldstore

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nalora/nalora/protocol"
)

// The objects that a Recovery reads ahead. The blocks of a segment take about 50 MiB.
const (
	prefetchedHeaderLists = 32
	prefetchedSegments    = 4
)

// ErrNotListed means that no copy that can be listed has an object for a height.
var ErrNotListed = errors.New("the archive lists no block")

// Recovery reads an Archive for a node that lacks the header hashes, so the caller verifies the results. Its methods work while any
// copy does, and must not be called concurrently.
type Recovery struct {
	archive     *Archive
	directories *lru.Cache[uint64, []claim] // The names of blocks, in ascending order.
	failures    []error                     // By index of Config.Copies, the first error of a listing.
	headerLists prefetcher[headerList]
	segments    prefetcher[*Segment]
}

// Segment is one copy of an object of blocks. The blocks match their headers, and each is the parent of the next.
type Segment struct {
	Blocks []*protocol.Block
	// Proofs ascend, and prove each closing header and the last one under certificates of the same epoch, which are not verified.
	Proofs    []protocol.HeaderProof
	CopyCount int // Of the copies that list its name.
}

// prefetcher runs each read once, on its own goroutine.
type prefetcher[T any] struct {
	archive *Archive
	reads   *lru.Cache[objectID, func() (T, error)]
}

func newPrefetcher[T any](archive *Archive, capacity int) prefetcher[T] {
	reads, _ := lru.New[objectID, func() (T, error)](capacity) // Fails only for a size below 1.
	return prefetcher[T]{archive, reads}
}

// startRead returns a function that waits for the result.
func (p prefetcher[T]) startRead(id objectID, read func(*object) (T, error)) func() (T, error) {
	wait, isStarted := p.reads.Get(id)
	if !isStarted {
		wait = sync.OnceValues(func() (result T, err error) {
			if err = p.archive.readObject(p.archive.ctx, id, func(source *object) (err error) {
				result, err = read(source)
				return err
			}); err != nil {
				err = fmt.Errorf("%s/%s: %w", p.archive.config.Copies[id.copyIndex], id.name, err)
			}
			return result, err
		})
		p.reads.Add(id, wait)
		go func() { _, _ = wait() }() // The caller of wait receives the error.
	}
	return wait
}

func (s copySet) listIndexes() (indexes []int) {
	for ; s != 0; s &= s - 1 {
		indexes = append(indexes, bits.TrailingZeros8(uint8(s)))
	}
	return indexes
}

// NewRecovery sends no request.
func (a *Archive) NewRecovery() *Recovery {
	directories, _ := lru.New[uint64, []claim](4) // Fails only for a size below 1.
	return &Recovery{
		archive: a, directories: directories, failures: make([]error, len(a.config.Copies)),
		headerLists: newPrefetcher[headerList](a, 2*prefetchedHeaderLists), segments: newPrefetcher[*Segment](a, prefetchedSegments+2),
	}
}

// GetListingError returns why copies could not be listed, or nil. Such a copy may hold more than the Recovery has found.
func (r *Recovery) GetListingError() error { return errors.Join(r.failures...) }

// recordFailures returns an error if every copy has failed.
func (r *Recovery) recordFailures(failures []error) error {
	for index, err := range failures {
		r.failures[index] = cmp.Or(r.failures[index], err)
	}
	if slices.Contains(failures, nil) {
		return nil
	}
	return errors.Join(failures...)
}

// ListSnapshots returns the newest first.
func (r *Recovery) ListSnapshots() ([]Snapshot, error) {
	snapshots, failures := r.archive.listSnapshots()
	return snapshots, r.recordFailures(failures)
}

// CountCopies returns the number of copies that list s.
func (s *Snapshot) CountCopies() int { return s.copies.countCopies() }

// ReadSnapshot yields the parts of s. It reads the copy at the index attempt of those that list s, and another for an unreadable object.
func (r *Recovery) ReadSnapshot(s *Snapshot, attempt int) iter.Seq2[[][]byte, error] {
	copyIndexes := s.copies.listIndexes()
	copyIndexes = append(copyIndexes[attempt:], copyIndexes[:attempt]...)
	objects := newPrefetcher[[][]byte](r.archive, 2*concurrentSnapshotObjects)
	startRead := func(copyIndex int, index uint64) func() ([][]byte, error) {
		return objects.startRead(objectID{copyIndex, s.getPartsName(r.archive.prefix, index)}, func(source *object) ([][]byte, error) {
			return source.readFrames(0, source.countFrames())
		})
	}
	return func(yield func([][]byte, error) bool) {
		for index := range s.objectCount {
			for ahead := range min(concurrentSnapshotObjects, s.objectCount-index) {
				startRead(copyIndexes[0], index+ahead)
			}
			parts, err := startRead(copyIndexes[0], index)()
			for _, copyIndex := range copyIndexes[1:] {
				if firstErr := err; firstErr != nil {
					if parts, err = startRead(copyIndex, index)(); err != nil {
						err = errors.Join(firstErr, err)
					}
				}
			}
			if !yield(parts, err) {
				return
			}
		}
	}
}

// listDirectory returns the names of blocks, of any branch, that begin in the same directory as height.
func (r *Recovery) listDirectory(height uint64) ([]claim, error) {
	directory, blocks := height>>directoryShift, r.archive.blocks
	if claims, isListed := r.directories.Get(directory); isListed {
		return claims, nil
	}
	names, failures := r.archive.listNames(blocks.formatDirectory(height), "")
	if err := r.recordFailures(failures); err != nil {
		return nil, err
	}
	var claims []claim
	for name, copies := range names {
		if claimed, isValid := blocks.parseName(name); isValid {
			claimed.copies = copies
			claims = append(claims, claimed)
		}
	}
	slices.SortFunc(claims, func(left, right claim) int {
		return cmp.Or(compareSegments(left.segment, right.segment), cmp.Compare(left.branch, right.branch))
	})
	r.directories.Add(directory, claims)
	return claims, nil
}

// findClaims returns the names that contain height, and those of the same directories that begin below and above them.
func (r *Recovery) findClaims(height uint64) (containing, below, above []claim, _ error) {
	claims, err := r.listDirectory(height)
	if lowest := height - min(height, maxSegmentBlocks); err == nil && lowest>>directoryShift != height>>directoryShift {
		var earlier []claim
		earlier, err = r.listDirectory(lowest)
		claims = slices.Concat(earlier, claims)
	}
	end, _ := slices.BinarySearchFunc(claims, height+1, func(claimed claim, begin uint64) int { return cmp.Compare(claimed.Begin, begin) })
	begin := end
	for index := end - 1; index >= 0 && height-claims[index].Begin < maxSegmentBlocks; index-- {
		if height < claims[index].End {
			containing, begin = append(containing, claims[index]), index
		}
	}
	if err == nil && len(containing) == 0 {
		err = fmt.Errorf("%w at height %d", ErrNotListed, height)
	}
	return containing, claims[:begin], claims[end:], err
}

// ReadAncestors is a blockstore.AncestorReader.
func (r *Recovery) ReadAncestors(height uint64, hash protocol.Hash) ([]protocol.Hash, error) {
	containing, below, _, err := r.findClaims(height)
	if err != nil {
		return nil, err
	}
	startRead := func(claimed claim, copyIndex int) func() (headerList, error) {
		return r.headerLists.startRead(objectID{copyIndex, r.archive.blocks.formatName(claimed)}, func(source *object) (headerList, error) {
			return decodeHeaders(claimed.segment, source)
		})
	}
	for _, claimed := range slices.Backward(below[max(0, len(below)-prefetchedHeaderLists):]) {
		startRead(claimed, claimed.copies.listIndexes()[0])
	}
	failures := []error{fmt.Errorf("%w of the header %s at height %d", ErrUnavailable, hash, height)}
	for _, claimed := range containing {
		for _, copyIndex := range claimed.copies.listIndexes() {
			headers, err := startRead(claimed, copyIndex)()
			if failures = append(failures, err); err != nil || protocol.HashValue(&headers[height-claimed.Begin]) != hash {
				continue
			}
			var hashes []protocol.Hash
			for index := range height - claimed.Begin + 1 {
				hashes = append(hashes, headers[index].ParentHash)
			}
			return append(hashes, hash), nil
		}
	}
	return nil, errors.Join(failures...)
}

// Rejection is a name of which no copy is valid.
type Rejection struct {
	CopyCount int
	Err       error
}

// ReadSegments passes verify the copies of each name that contains height, until it accepts one.
func (r *Recovery) ReadSegments(height uint64, verify func(*Segment) error) (rejections []Rejection, _ error) {
	containing, _, above, err := r.findClaims(height)
	if err != nil {
		return nil, err
	}
	blocks := r.archive.blocks
	for _, claimed := range slices.Concat(containing[:1], above[:min(len(above), prefetchedSegments)]) {
		r.startSegmentRead(claimed, objectID{claimed.copies.listIndexes()[0], blocks.formatName(claimed)})
	}
	for _, claimed := range containing {
		if _, err := r.readAnyCopy(claimed, blocks.formatName(claimed), verify); err != nil {
			rejections = append(rejections, Rejection{CopyCount: claimed.copies.countCopies(), Err: err})
		}
	}
	return rejections, nil
}

func (r *Recovery) readAnyCopy(claimed claim, name string, verify func(*Segment) error) (*Segment, error) {
	var failures []error
	for _, copyIndex := range claimed.copies.listIndexes() {
		loaded, err := r.startSegmentRead(claimed, objectID{copyIndex, name})()
		if err == nil {
			if err = verify(loaded); err == nil {
				return loaded, nil
			}
			err = fmt.Errorf("%s/%s: %w", r.archive.config.Copies[copyIndex], name, err)
		}
		failures = append(failures, err)
	}
	return nil, errors.Join(failures...)
}

func (r *Recovery) startSegmentRead(claimed claim, id objectID) func() (*Segment, error) {
	return r.segments.startRead(id, func(source *object) (*Segment, error) {
		proved, err := decodeProvedHeaders(claimed.segment, source)
		switch {
		case err != nil:
			return nil, err
		case len(proved.proofs) == 0:
			return nil, errors.New("it has no certificate, as before format version 5, so only a later snapshot can restore a node")
		case claimed.hasBranch && newBranchID(protocol.HashValue(&proved.headers[len(proved.headers)-1])) != claimed.branch:
			return nil, fmt.Errorf("%w: its last header is not that of its name", errInvalid)
		}
		if err = proved.checkProofs(); err == nil {
			source, err = source.loadFrames()
		}
		if err != nil {
			return nil, err
		}
		blocks, err := decodeBlocks(proved.headers, source)
		return &Segment{Blocks: blocks, Proofs: proved.proofs, CopyCount: claimed.copies.countCopies()}, err
	})
}

// CountCopiesAt returns the number of copies that list an object of blocks with height.
func (r *Recovery) CountCopiesAt(height uint64) int {
	containing, _, _, _ := r.findClaims(height) // It is empty after an error.
	var listing copySet
	for _, claimed := range containing {
		listing |= claimed.copies
	}
	return listing.countCopies()
}

// CountCopiesAbove returns the number of copies that list an object of blocks that begins above height. Later reads list the copies
// again, which running nodes may have extended.
func (r *Recovery) CountCopiesAbove(height uint64) (int, error) {
	r.directories.Purge()
	blocks := r.archive.blocks
	names, failures := r.archive.listNames(blocks.prefix, blocks.formatName(claim{segment: segment{Begin: height + 1}}))
	var listing copySet
	for name, copies := range names {
		if _, isValid := blocks.parseName(name); isValid {
			listing |= copies
		}
	}
	for index, err := range failures {
		if errors.Is(err, errTooManyNames) {
			listing, failures[index] = listing|1<<index, nil
		}
	}
	return listing.countCopies(), r.recordFailures(failures)
}

// Release lets the chain delete the blocks below height.
func (r *Recovery) Release(height uint64) { r.archive.releasedHeight.Store(height) }
