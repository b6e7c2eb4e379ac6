package coldstore

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

const (
	// maxConcurrentProbes bounds the segments that one search reads at a time, and maxTotalProbes those of all searches.
	maxConcurrentProbes = 32
	maxTotalProbes      = 8 * maxConcurrentProbes
	// maxSkippedSegments bounds the unreadable segments that a Reader passes, so that an outage fails it quickly.
	maxSkippedSegments = 4
	cachedHintCount    = 1 << 14
)

// searchState is shared by all Readers of an Archive. Its hints come from verified entries.
type searchState struct {
	probeSlots *semaphore.Weighted
	// hitHeights has the height of each account's last found receipt, because payments are repeated in the groups in which they were
	// made. The zero address stands for the lookups by ID.
	hitHeights *lru.Cache[protocol.Address, uint64]
	cursors    *lru.Cache[cursorKey, cursor]
}

func newSearchState() searchState {
	state := searchState{probeSlots: semaphore.NewWeighted(maxTotalProbes)}
	state.hitHeights, _ = lru.New[protocol.Address, uint64](cachedHintCount) // Fails only for a size below 1.
	state.cursors, _ = lru.New[cursorKey, cursor](cachedHintCount)
	return state
}

// Reader serves the lookups of one request. Every receipt that it returns is verified against the chain. A lookup that finds none rests on
// digests of verified indexes, or on RequiredCopies. A page that ends early is only the claim of the copies that respond.
type Reader struct {
	ctx       context.Context
	archive   *Archive
	trusted   blockstore.Reader
	tipHeight uint64
	segments  []segment
	covered   store.Range
	pause     func()

	searchedHeight, boundHeight uint64
	absences                    []copySet // During findEntry, the copies without a match in each of segments.
	isGapUnconfirmed            bool

	selectedCopy []int         // The only copy to read, or nil.
	skipped      map[int]error // By the index of the segment.
	pageDeadline time.Time     // Zero unless a page may be short.
	observations []observation // Of findSegmentIndex.
	provenTrees  sync.Map      // From the hash of a verified entry to its provenTree.
}

// provenTree is a result of proveEntries.
type provenTree struct {
	size     uint64
	readNode protocol.NodeReader
}

// NewReader returns a Reader of the receipts up to tipHeight.
func (a *Archive) NewReader(ctx context.Context, trusted blockstore.Reader, tipHeight uint64) *Reader {
	reader := &Reader{ctx: ctx, archive: a, trusted: trusted, tipHeight: tipHeight, pause: func() {}, skipped: map[int]error{}}
	reader.segments, reader.covered = a.receipts.listSegments(tipHeight + 1)
	reader.searchedHeight = math.MaxUint64
	return reader
}

// FindUnarchivedHeight returns the lowest height whose receipts fewer than RequiredCopies list.
func (a *Archive) FindUnarchivedHeight() uint64 {
	return a.receipts.findMissingHeight(1, func(copies copySet) bool { return copies.countCopies() >= RequiredCopies })
}

// SetPause makes lookups call pause before each round of reads, on the caller's goroutine. It can block while other lookups run.
func (r *Reader) SetPause(pause func()) { r.pause = pause }

// GetCoveredHeights returns the heights that the segments cover without a hole. A retention had deleted the earlier ones before there
// was an archive.
func (r *Reader) GetCoveredHeights() store.Range { return r.covered }

// probeSegments calls probe for the segments at indexes concurrently.
func probeSegments[Result any](r *Reader, indexes []int, probe func(receiptObject) (Result, error)) ([]Result, []error) {
	results, failures := make([]Result, len(indexes)), make([]error, len(indexes))
	var probes sync.WaitGroup
	for offset, index := range indexes {
		if failures[offset] = r.archive.searches.probeSlots.Acquire(r.ctx, 1); failures[offset] != nil {
			continue
		}
		probes.Go(func() {
			defer r.archive.searches.probeSlots.Release(1)
			failures[offset] = r.readReceipts(r.segments[index], func(source receiptObject) (err error) {
				results[offset], err = probe(source)
				return err
			})
		})
	}
	probes.Wait()
	return results, failures
}

// skipFailure returns nil if a search may continue past the segment at index, whose probe has returned err. What it then finds is
// proved, and searchCopies turns a miss into that error.
func (r *Reader) skipFailure(index int, err error) error {
	if err == nil || r.selectedCopy != nil || r.ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	if r.skipped[index] = err; len(r.skipped) > maxSkippedSegments {
		return err
	}
	return nil
}

// findIndexAtHeight returns the index of the first segment that ends above height, or len(r.segments).
func (r *Reader) findIndexAtHeight(height uint64) int {
	index := sort.Search(len(r.segments), func(index int) bool { return r.segments[index].Begin+maxSegmentBlocks > height })
	for index < len(r.segments) && r.segments[index].End <= height {
		index++
	}
	return index
}

// searchBackward returns the index of the newest of the segments from begin to end-1 in which probe finds an entry, and that entry.
// It skips segments without any of hashes, and doubles its concurrency after each miss.
func (r *Reader) searchBackward(begin, end int, hashes []lookupHash, probe func(receiptObject) (*Entry, error)) (int, *Entry, error) {
	var candidates []int
	for width, size := 1, r.archive.config.GroupSegments; begin < end || len(candidates) > 0; width = min(2*width, maxConcurrentProbes) {
		if r.pause(); len(candidates) == 0 {
			first := max(begin, ((end-1)/size+1-width)*size)
			candidates, end = r.listCandidates(first, end, hashes), first
		}
		indexes := candidates[max(0, len(candidates)-width):]
		candidates = candidates[:len(candidates)-len(indexes)]
		entries, failures := probeSegments(r, indexes, probe)
		for offset, entry := range slices.Backward(entries) {
			if err := r.skipFailure(indexes[offset], failures[offset]); err != nil {
				return 0, nil, err
			} else if entry != nil && failures[offset] == nil {
				return indexes[offset], entry, nil
			}
		}
	}
	return 0, nil, nil
}

// query selects the receipts with hash that satisfy isMatch.
type query struct {
	hash    lookupHash
	isMatch func(*protocol.Receipt) bool
}

// listCopies returns the indexes of the copies in the order in which to read them.
func (r *Reader) listCopies() []int {
	if r.selectedCopy != nil {
		return r.selectedCopy
	}
	return r.archive.rankCopies()
}

// findEntry returns the verified entry of one of answers, which at most one receipt satisfies, or nil. The search ends at the newest
// segment with a match of one of bounds.
func (r *Reader) findEntry(account protocol.Address, answers []query, bounds ...query) (entry *Entry, err error) {
	r.startAbsences()
	defer func() { r.absences = nil }()
	r.boundHeight = 0
	if height, isKnown := r.archive.searches.hitHeights.Get(account); isKnown {
		if index := r.findIndexAtHeight(height); index < len(r.segments) {
			// A failure recurs below if the search needs this segment.
			if entries, failures := probeSegments(r, []int{index}, newProbe(answers, nil)); entries[0] != nil && failures[0] == nil {
				return entries[0], nil
			}
		}
	}
	var hashes []lookupHash
	for _, next := range slices.Concat(answers, bounds) {
		hashes = append(hashes, next.hash)
	}
	err = r.searchCopies(func() (foundHeight uint64, _ error) {
		index, found, err := r.searchBackward(0, len(r.segments), hashes, newProbe(answers, bounds))
		if found == nil {
			return 0, err
		} else if slices.ContainsFunc(answers, func(answer query) bool { return answer.isMatch(found.Receipt) }) {
			entry = found
			return found.Height, nil
		}
		r.boundHeight = found.Height
		for earlier := range index {
			if r.segments[earlier].End <= r.segments[index].End { // Otherwise it contains that segment, and has later heights.
				r.absences[earlier] = provedAbsence
			}
		}
		return 0, nil
	})
	if entry == nil {
		return nil, err
	}
	r.archive.searches.hitHeights.Add(account, entry.Height)
	return entry, nil
}

// newProbe returns a function that finds the verified entry of the first of answers, or else of bounds, that matches in a segment.
func newProbe(answers, bounds []query) func(receiptObject) (*Entry, error) {
	return func(source receiptObject) (*Entry, error) {
		entry, err := source.findOrExclude(answers)
		for index := 0; index < len(bounds) && entry == nil && err == nil; index++ {
			if entry, err = source.findByHash(bounds[index]); entry != nil {
				err = source.verifyEntry(entry)
			}
		}
		return entry, err
	}
}

// GetBoundHeight returns a height below which the last miss needed no search, or 0.
func (r *Reader) GetBoundHeight() uint64 { return r.boundHeight }

// FindByID returns the sender's receipt of a transaction or the credit of a transfer from another shard, or nil.
func (r *Reader) FindByID(id protocol.Hash) (*Entry, error) {
	return r.findEntry(protocol.Address{}, []query{{hashID(&id), func(receipt *protocol.Receipt) bool {
		return receipt.TransactionID == id && isFoundByID(receipt)
	}}})
}

func newNonceQuery(account protocol.Address, nonce uint64) query {
	return query{hashNonce(&account, nonce), func(receipt *protocol.Receipt) bool {
		return receipt.Account == account && receipt.UsesNonce() && receipt.Nonce == nonce
	}}
}

// FindByNonce returns the entry that used or voided a nonce of account, or nil.
func (r *Reader) FindByNonce(account protocol.Address, nonce uint64) (*Entry, error) {
	voidedHash := hashProperty(&account, propertyVoided, nil)
	return r.findEntry(account, []query{newNonceQuery(account, nonce), {voidedHash, func(receipt *protocol.Receipt) bool {
		return receipt.Account == account && receipt.Voided.Contains(nonce)
	}}})
}

// FindByKey returns the entry that used a payment key of account, or nil. The search ends at the account's first point keys.
func (r *Reader) FindByKey(account protocol.Address, key protocol.PaymentKey, point uint64) (*Entry, error) {
	return r.findEntry(account, []query{{hashProperty(&account, propertyKey, key[:]), func(receipt *protocol.Receipt) bool {
		return receipt.Account == account && receipt.PaymentKey == key
	}}}, newNonceQuery(account, protocol.KeyedNonceBase+point+1))
}

// ReadHeader returns the verified header at height.
func (r *Reader) ReadHeader(height uint64) (*protocol.Header, error) {
	return r.archive.readHeader(r.ctx, r.trusted, height)
}

// LoadTree returns the size of the receipt tree of the one block of entries, and the nodes that prove them.
func (r *Reader) LoadTree(entries []Entry) (size uint64, readNode protocol.NodeReader, err error) {
	listed, isFound := r.archive.receipts.findSegment(entries[0].Height)
	if !isFound {
		return 0, nil, fmt.Errorf("%w of the receipts at height %d", ErrUnavailable, entries[0].Height)
	}
	for index := range entries {
		entries[index].hash = sha256.Sum256(entries[index].Encoded)
	}
	cached, _ := r.provenTrees.Load(entries[0].hash)
	if tree, isProven := cached.(provenTree); isProven && len(entries) == 1 {
		return tree.size, tree.readNode, nil
	}
	err = r.readReceipts(listed.segment, func(source receiptObject) (err error) {
		size, readNode, err = source.proveEntries(entries)
		return err
	})
	return size, readNode, err
}
