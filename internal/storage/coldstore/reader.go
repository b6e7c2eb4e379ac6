package coldstore

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/protocol"
)

// maxConcurrentProbes bounds the segments that one search reads at a time.
const maxConcurrentProbes = 32

// Reader serves the lookups of one request. Every receipt that it returns is verified against the chain. That it finds none is only
// the claim of intact indexes.
type Reader struct {
	ctx       context.Context
	archive   *Archive
	trusted   *chain.Chain
	tipHeight uint64
	segments  []segment
	endHeight uint64
	pause     func()
}

// NewReader returns a Reader of the receipts up to tipHeight.
func (a *Archive) NewReader(ctx context.Context, trusted *chain.Chain, tipHeight uint64) *Reader {
	reader := &Reader{ctx: ctx, archive: a, trusted: trusted, tipHeight: tipHeight, pause: func() {}}
	reader.segments, reader.endHeight = a.receipts.listSegments(tipHeight + 1)
	return reader
}

// SetPause makes lookups call pause before each round of reads, on the caller's goroutine. It can block while other lookups run.
func (r *Reader) SetPause(pause func()) { r.pause = pause }

// GetEndHeight returns the lowest height that no segment covers.
func (r *Reader) GetEndHeight() uint64 { return r.endHeight }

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
		entries, failures := make([]*Entry, len(indexes)), make([]error, len(indexes))
		var probes sync.WaitGroup
		for offset, index := range indexes {
			probes.Go(func() {
				failures[offset] = r.readReceipts(r.segments[index], func(source receiptObject) (err error) {
					entries[offset], err = probe(source)
					return err
				})
			})
		}
		probes.Wait()
		for offset, entry := range slices.Backward(entries) {
			if failures[offset] != nil {
				return 0, nil, failures[offset]
			} else if entry != nil {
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

// findEntry returns the verified entry of the first of queries that matches in the newest segment with any match, or nil.
func (r *Reader) findEntry(queries ...query) (*Entry, error) {
	var hashes []lookupHash
	for _, next := range queries {
		hashes = append(hashes, next.hash)
	}
	_, entry, err := r.searchBackward(0, len(r.segments), hashes, func(source receiptObject) (*Entry, error) {
		for _, next := range queries {
			if entry, err := source.findByHash(next.hash, next.isMatch); err != nil {
				return nil, err
			} else if entry != nil {
				return entry, source.verifyRun([]Entry{*entry})
			}
		}
		return nil, nil
	})
	return entry, err
}

// FindByID returns the sender's receipt of a transaction or the credit of a transfer from another shard, or nil.
func (r *Reader) FindByID(id protocol.Hash) (*Entry, error) {
	return r.findEntry(query{hashID(&id), func(receipt *protocol.Receipt) bool {
		return receipt.TransactionID == id && isFoundByID(receipt)
	}})
}

func newNonceQuery(account protocol.Address, nonce uint64) query {
	return query{hashNonce(&account, nonce), func(receipt *protocol.Receipt) bool {
		return receipt.Account == account && receipt.UsesNonce() && receipt.Nonce == nonce
	}}
}

// FindByNonce returns the entry that used or voided a nonce of account, or nil.
func (r *Reader) FindByNonce(account protocol.Address, nonce uint64) (*Entry, error) {
	voidedHash := hashProperty(&account, propertyVoided, nil)
	return r.findEntry(newNonceQuery(account, nonce), query{voidedHash, func(receipt *protocol.Receipt) bool {
		return receipt.Account == account && receipt.Voided.Contains(nonce)
	}})
}

// FindByKey returns the entry that used a payment key of account, or nil. The search ends at the account's first point keys.
func (r *Reader) FindByKey(account protocol.Address, key protocol.PaymentKey, point uint64) (*Entry, error) {
	entry, err := r.findEntry(query{hashProperty(&account, propertyKey, key[:]), func(receipt *protocol.Receipt) bool {
		return receipt.Account == account && receipt.PaymentKey == key
	}}, newNonceQuery(account, protocol.KeyedNonceBase+point+1))
	if entry == nil || entry.Receipt.PaymentKey != key {
		return nil, err
	}
	return entry, nil
}

// findSegmentIndex returns the index of the first segment in which account has an entry whose ordinal is at least first, or
// len(r.segments). Ordinals ascend, apart from zeros, which are ignored.
func (r *Reader) findSegmentIndex(account protocol.Address, getOrdinal func(*protocol.Receipt) uint64, first uint64) (int, error) {
	found, hashes := len(r.segments), []lookupHash{hashProperty(&account, propertyEntry, nil)}
	for begin, end := 0, len(r.segments); begin < end; {
		middle := (begin + end) / 2
		index, entry, err := r.searchBackward(begin, middle+1, hashes, func(source receiptObject) (*Entry, error) {
			return source.findNewest(account, func(receipt *protocol.Receipt) bool { return getOrdinal(receipt) > 0 })
		})
		switch {
		case err != nil:
			return 0, err
		case entry != nil && getOrdinal(entry.Receipt) >= first:
			found, end = index, index
		default:
			begin = middle + 1
		}
	}
	return found, nil
}

// visitByOrdinal visits the entries of account with consecutive ordinals from first on, at most count of them. With isSequence,
// it need not read the earlier entries of a segment.
func (r *Reader) visitByOrdinal(
	account protocol.Address, getOrdinal func(*protocol.Receipt) uint64, isSequence bool, first uint64, count int, visit func(Entry),
) error {
	next, end := first, first+uint64(count)
	index, err := r.findSegmentIndex(account, getOrdinal, first)
	isLast := func(receipt *protocol.Receipt) bool { return getOrdinal(receipt) >= end-1 }
	for candidates := []int(nil); err == nil && next < end; candidates = candidates[1:] {
		for width := r.archive.config.GroupSegments; len(candidates) == 0; width = min(2*width, maxConcurrentProbes*defaultGroupSegments) {
			if r.pause(); index >= len(r.segments) {
				return nil
			}
			hashes := []lookupHash{hashProperty(&account, propertyEntry, nil)}
			candidates = r.listCandidates(index, min(index+width, len(r.segments)), hashes)
			index += width
		}
		var run []Entry
		var firstSequence uint64
		if isSequence {
			firstSequence = next
		}
		r.pause()
		if err = r.readReceipts(r.segments[candidates[0]], func(source receiptObject) (err error) {
			run, err = source.readRun(account, firstSequence, isLast)
			return err
		}); err != nil {
			break
		}
		for _, entry := range run {
			if ordinal := getOrdinal(entry.Receipt); ordinal > next {
				return nil
			} else if ordinal == next {
				visit(entry)
				next++
			}
		}
	}
	return err
}

// ListEntries returns at most count consecutive entries of account from firstSequence on.
func (r *Reader) ListEntries(account protocol.Address, firstSequence uint64, count int) (entries []Entry, err error) {
	entries = make([]Entry, 0, count)
	getSequence := func(receipt *protocol.Receipt) uint64 { return receipt.Sequence }
	err = r.visitByOrdinal(account, getSequence, true, firstSequence, count, func(entry Entry) { entries = append(entries, entry) })
	return entries, err
}

// VisitKeyedEntries visits the entries of at most count consecutive payment keys of account from firstNumber on.
func (r *Reader) VisitKeyedEntries(account protocol.Address, firstNumber uint64, count int, visit func(Entry)) error {
	return r.visitByOrdinal(account, func(receipt *protocol.Receipt) uint64 {
		if receipt.PaymentKey.IsZero() {
			return 0
		}
		return receipt.GetKeyNumber()
	}, false, firstNumber, count, visit)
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
	err = r.readReceipts(listed.segment, func(source receiptObject) (err error) {
		size, readNode, err = source.proveEntries(entries)
		return err
	})
	return size, readNode, err
}
