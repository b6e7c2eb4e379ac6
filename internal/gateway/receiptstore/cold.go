package receiptstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/gateway/index"
	"github.com/nalora/nalora/internal/storage/coldstore"
	"github.com/nalora/nalora/protocol"
)

// errColdStore hides the cause, which names the operator's stores.
var errColdStore = fmt.Errorf("%w, and cannot read them from the archive now", ErrIncomplete)

// ReadBlocks implements coldstore.ReceiptSource.
func (s *Store) ReadBlocks(begin, end uint64) ([][]protocol.Receipt, error) {
	if missingHeight := s.FindMissingHeight(begin); missingHeight < end {
		return nil, fmt.Errorf("%w: the first missing height is %d", ErrIncomplete, missingHeight)
	}
	position := s.getFloor() // A block that was added out of order has no index entry.
	if err := errors.Join(s.storeQueued(), s.log.Sync(), s.index.Scan(blockListKey, begin, begin, func(entry index.Entry) bool {
		position = entry.Value >> chunkLevel
		return false
	})); err != nil {
		return nil, s.checkRead(err)
	}
	blocks, missingCount := make([][]protocol.Receipt, end-begin), end-begin
	scanner := blockScanner{visitBlock: func(block *storedBlock) error {
		if block.height < begin || block.height >= end || blocks[block.height-begin] != nil {
			return nil
		}
		receipts := make([]protocol.Receipt, 0, len(block.chunks)*chunkReceipts)
		for _, chunk := range block.chunks {
			decoded, err := chunk.decodeReceipts()
			if err != nil {
				return err
			}
			receipts = append(receipts, decoded...)
		}
		blocks[block.height-begin] = receipts
		if missingCount--; missingCount == 0 {
			return errStepFinished
		}
		return nil
	}}
	if _, err := s.log.Scan(position, s.log.GetBounds().End, scanner.newVisitor()); missingCount > 0 {
		return nil, errors.Join(fmt.Errorf("%w: %d blocks from height %d on are unreadable", ErrIncomplete, missingCount, begin), err)
	}
	return blocks, nil
}

// FindUnavailableHeight returns the lowest height whose receipts are neither stored nor left to the cold store.
func (s *Store) FindUnavailableHeight() uint64 {
	if s.config.NewColdReader == nil {
		return s.FindMissingHeight(1)
	}
	return s.FindMissingHeight(max(s.config.GetFirstHeight(), s.coverage.Load().firstHeight))
}

// NewColdReader returns a Reader that also searches the cold store, and so waits for the network until ctx ends. It passes
// pause to coldstore.Reader.SetPause.
func (s *Store) NewColdReader(ctx context.Context, height uint64, pause func()) *Reader {
	reader := s.NewReader(height)
	reader.cold = s.config.NewColdReader(ctx, height)
	reader.cold.SetPause(pause)
	reader.coldHeights = reader.cold.GetCoveredHeights()
	return reader
}

// NewReaderAfter returns a Reader for a lookup that has found nothing in the blocks up to searchedHeight.
func (s *Store) NewReaderAfter(searchedHeight, height uint64) *Reader {
	reader := s.NewReader(height)
	reader.coldHeights.End = searchedHeight + 1
	return reader
}

// HasColdStore reports whether NewColdReader may be called.
func (s *Store) HasColdStore() bool { return s.config.NewColdReader != nil }

// limitExpiredHeight returns the height below which the receipts have expired, given that those below firstHeight are deleted.
func (s *Store) limitExpiredHeight(firstHeight uint64) uint64 {
	if s.config.LimitExpiredHeight == nil {
		return firstHeight
	}
	return min(firstHeight, s.config.LimitExpiredHeight())
}

// isHistoryArchived reports whether the cold store has every receipt that may be deleted, and those that a retention deleted before.
func (s *Store) isHistoryArchived() bool {
	return s.config.FindUnarchivedHeight != nil && s.config.GetFirstHeight() <= s.config.FindUnarchivedHeight()
}

// SetPageDeadline lets ListEntries and ListKeys return part of their result, instead of waiting for the cold store after deadline.
func (r *Reader) SetPageDeadline(deadline time.Time) {
	if r.cold != nil {
		r.cold.SetPageDeadline(deadline)
	}
}

// EstimateSequences is coldstore.Reader.EstimateSequences, or returns zeros without a cold store.
func (r *Reader) EstimateSequences(account protocol.Address, startTime protocol.Timestamp) (earlier, later uint64) {
	if r.cold != nil {
		earlier, later, _ = r.cold.EstimateSequences(account, startTime) // After an error they are only further apart.
	}
	return earlier, later
}

// NeedsColdStore reports whether a lookup that has failed with err could succeed with NewColdReader.
func (r *Reader) NeedsColdStore(err error) bool {
	return r.cold == nil && r.store.config.NewColdReader != nil && (errors.Is(err, ErrIncomplete) || errors.Is(err, chain.ErrUnavailable))
}

func (r *Reader) checkColdRead(err error) error {
	if err == nil {
		return nil
	}
	if !errors.Is(err, context.Canceled) {
		r.store.coldErrorLog.Do(func() { r.store.config.Logger.Warn("cannot read from the archive", "error", err) })
	}
	return errColdStore
}

func newColdMatch(entry *coldstore.Entry) Match {
	return Match{Receipt: entry.Receipt, Encoded: entry.Encoded, Height: entry.Height, Index: entry.Index}
}

// findCold continues a lookup that has missed locally with missErr.
func (r *Reader) findCold(missErr error, search func() (*coldstore.Entry, error)) (Match, error) {
	if r.cold == nil {
		return Match{}, missErr
	}
	r.cold.SetSearchedHeight(max(r.coverage.findFirstHeight(r.height), r.store.coverage.Load().findFirstHeight(r.height)))
	entry, err := search()
	if boundHeight := r.cold.GetBoundHeight(); boundHeight != 0 && !errors.Is(missErr, ErrNotFound) {
		missErr = r.explainMiss(boundHeight)
	}
	switch {
	case errors.Is(err, coldstore.ErrUnconfirmed) && errors.Is(missErr, ErrNotFound):
		return Match{}, ErrUnconfirmed
	case err != nil:
		return Match{}, r.checkColdRead(err)
	case entry == nil:
		return Match{}, missErr
	}
	return newColdMatch(entry), nil
}

// findFirstHeight returns the lowest height from which every block up to lastHeight is stored.
func (c *coverage) findFirstHeight(lastHeight uint64) uint64 {
	for _, stored := range c.heights {
		if stored.Begin <= lastHeight && lastHeight < stored.End {
			return stored.Begin
		}
	}
	return lastHeight + 1
}

// fillColdEntries replaces the empty matches and the anchors, of which matches has at least one, with archived entries.
func (r *Reader) fillColdEntries(account protocol.Address, firstSequence uint64, matches []Match) ([]Match, error) {
	begin, end := slices.IndexFunc(matches, func(match Match) bool { return match.IsAnchor() }), len(matches)
	if begin+1 < end && matches[begin].Receipt != nil && matches[begin+1].IsAnchor() { // The cold store can lack an anchor's block.
		begin++
	}
	for !matches[end-1].IsAnchor() {
		end--
	}
	entries, err := r.cold.ListEntries(account, firstSequence+uint64(begin), end-begin)
	for offset := range entries {
		matches[begin+offset] = newColdMatch(&entries[offset])
	}
	if errors.Is(err, coldstore.ErrPageDeadline) || (err == nil && 0 < len(entries) && len(entries) < end-begin) {
		return matches[:begin+len(entries)], nil
	}
	return matches, r.checkColdRead(err)
}

// fillColdKeys adds the archived keys that page lacks, which are at least one.
func (r *Reader) fillColdKeys(account protocol.Address, page *keyPage) error {
	if r.cold == nil {
		return nil
	}
	begin, end := uint64(0), uint64(len(page.keys)/paymentKeyBytes)
	for !page.getKey(begin).IsZero() {
		begin++
	}
	for !page.getKey(end - 1).IsZero() {
		end--
	}
	initialCount := page.missingCount
	err := r.cold.VisitKeyedEntries(account, page.firstNumber+begin, int(end-begin), func(entry coldstore.Entry) {
		page.setKey(entry.Receipt.GetKeyNumber(), entry.Receipt.PaymentKey)
		end = entry.Receipt.GetKeyNumber() + 1 - page.firstNumber
	})
	if errors.Is(err, coldstore.ErrPageDeadline) {
		page.keys, page.missingCount = page.keys[:end*uint64(paymentKeyBytes)], 0
		return nil
	} else if err == nil && 0 < page.missingCount && page.missingCount < initialCount { // Another copy can have the next key.
		return r.fillColdKeys(account, page)
	}
	return r.checkColdRead(err)
}

// loadColdTree is LoadTree for a block that has left the log.
func (r *Reader) loadColdTree(matches []Match) (size uint64, readNode protocol.NodeReader, err error) {
	if r.cold == nil {
		return 0, nil, fmt.Errorf("%w: the block at height %d has been deleted", ErrIncomplete, matches[0].Height)
	}
	entries := make([]coldstore.Entry, len(matches))
	for index, match := range matches {
		entries[index] = coldstore.Entry{Receipt: match.Receipt, Encoded: match.Encoded, Height: match.Height, Index: match.Index}
	}
	size, readNode, err = r.cold.LoadTree(entries)
	return size, readNode, r.checkColdRead(err)
}

func newExpiredBlockError(height uint64) error {
	return fmt.Errorf("%w: the block at height %d has expired", ErrExpired, height)
}

// ProveHeader is chain.Chain.ProveHeader, but can take a deleted header from the cold store.
func (r *Reader) ProveHeader(source *chain.Chain, height uint64, under *protocol.CertifiedHeader) (protocol.HeaderProof, error) {
	proof, err := source.ProveHeader(height, under)
	// The chain applies the retention before the store.
	if err != nil && !r.store.HasColdStore() && height < r.store.limitExpiredHeight(source.GetFirstHeight()) {
		return proof, newExpiredBlockError(height)
	}
	if r.cold == nil || !errors.Is(err, chain.ErrUnavailable) {
		return proof, err
	}
	if proof.Proof, err = source.ProveHistory(height, under.Header.Height); err != nil {
		return proof, err
	}
	if proof.Ancestor, err = r.cold.ReadHeader(height); err != nil && height < r.coldHeights.Begin {
		return proof, newExpiredBlockError(height)
	}
	return proof, r.checkColdRead(err)
}
