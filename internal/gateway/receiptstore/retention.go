package receiptstore

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/nalora/nalora/internal/gateway/index"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// An anchor is a copy of an account's newest expired entry, without the proof of its block. The hash in the next entry,
// or in the account, proves it. Its time shows a statement that no entry of the period has been left out.
const anchorHeight = 0

// maxExpiredBytes bounds the part of the log that one flush deletes. It is more than the log grows between two.
const maxExpiredBytes = 64 << 20

var errStepFinished = errors.New("the step has reached maxExpiredBytes")

// getFloor returns the position below which retention has deleted the log.
func (s *Store) getFloor() store.Position { return s.index.GetMinValue() >> chunkLevel }

// findRetentionBoundary returns the first height to keep and its position, or zeros if nothing can be deleted.
func (s *Store) findRetentionBoundary() (firstHeight uint64, floor store.Position, err error) {
	if s.config.GetFirstHeight != nil {
		height := s.config.GetFirstHeight()
		err = s.index.Scan(blockListKey, height, height, func(entry index.Entry) bool {
			firstHeight, floor = height, entry.Value>>chunkLevel
			return false
		})
	}
	return firstHeight, floor, err
}

// keepAnchors copies the anchors out of the log below floor, and returns the position up to which it has done so. The blocks from
// firstHeight on have not expired, and neither have those that move to a cold store.
func (s *Store) keepAnchors(floor store.Position, firstHeight uint64) (store.Position, error) {
	if s.config.GetArchiveStart != nil {
		firstHeight = min(firstHeight, cmp.Or(s.config.GetArchiveStart(), firstHeight))
	}
	begin, newest := s.getFloor(), map[protocol.Address]Match{}
	scanner := blockScanner{visitBlock: func(block *storedBlock) error {
		if block.position >= begin+maxExpiredBytes {
			floor = block.position
			return errStepFinished
		} else if block.height != anchorHeight && block.height >= firstHeight {
			return nil
		}
		for _, chunk := range block.chunks {
			for _, encoded := range chunk.receipts {
				match := Match{Receipt: new(protocol.Receipt), Encoded: encoded, Height: block.height}
				if err := codec.Decode(encoded, match.Receipt); err != nil {
					return err
				}
				if other := newest[match.Receipt.Account].Receipt; other == nil || other.Sequence < match.Receipt.Sequence {
					newest[match.Receipt.Account] = match
				}
			}
		}
		return nil
	}}
	floor = min(floor, s.log.GetBounds().End)
	if _, err := s.log.Scan(begin, floor, scanner.newVisitor()); err != nil && !errors.Is(err, errStepFinished) {
		return 0, err
	}
	var anchors []protocol.Receipt
	for _, match := range slices.SortedFunc(maps.Values(newest), func(left, right Match) int {
		return cmp.Compare(left.Receipt.Time, right.Receipt.Time)
	}) {
		if !match.IsAnchor() || !s.isSuperseded(match.Receipt) {
			anchors = append(anchors, *match.Receipt)
		}
	}
	return floor, s.storeAnchors(anchors)
}

// isSuperseded reports whether a later entry of the anchor's account has expired.
func (s *Store) isSuperseded(anchor *protocol.Receipt) (isSuperseded bool) {
	reader := s.NewReader(math.MaxUint64)
	if next, err := reader.ListEntries(anchor.Account, anchor.Sequence+1, 1); err == nil {
		return next[0].IsAnchor()
	}
	// After a read error, which schedules a repair, the anchor stays.
	_ = reader.scanMatches(computeListKey(&anchor.Account, listEntries), anchor.Sequence+1, math.MaxUint64, 1, func(later Match) bool {
		isFound := later.Receipt.Account == anchor.Account
		isSuperseded = isFound && (later.IsAnchor() || !s.HasColdStore()) // The entries in between can be archived.
		return !isFound
	})
	return isSuperseded
}

func (s *Store) storeAnchors(anchors []protocol.Receipt) error {
	s.storeMutex.Lock()
	defer s.storeMutex.Unlock()
	entries, err := s.appendChunks(nil, chunkRecord{height: anchorHeight}, anchors)
	s.index.Add(entries)
	return err
}
