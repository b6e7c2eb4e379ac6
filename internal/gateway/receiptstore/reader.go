package receiptstore

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/nalora/nalora/internal/gateway/index"
	"github.com/nalora/nalora/internal/storage/coldstore"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Lookup errors.
var (
	// ErrNotFound means that no block up to the reader's height has the receipt.
	ErrNotFound = errors.New("no such receipt")
	// ErrIncomplete means that the receipt may be in a block that the store lacks.
	ErrIncomplete = errors.New("this gateway has not indexed the receipts of all blocks")
	// ErrExpired is an ErrIncomplete that will not end, because the store lacks only blocks beyond its retention.
	ErrExpired = fmt.Errorf("%w, because of its retention", ErrIncomplete)
	// ErrUnconfirmed is an ErrIncomplete whose only cause is that no second copy of the archive has confirmed a miss.
	ErrUnconfirmed  = fmt.Errorf("%w, and cannot confirm their absence from the archive now", ErrIncomplete)
	errDeleted      = fmt.Errorf("%w: some were deleted during the request", ErrIncomplete)
	errPageTooLarge = errors.New("the entries exceed the memory of a reader")
)

const (
	// maxLoadedBytes is the memory at which a Reader is full. One void receipt can take over 2 MiB.
	maxLoadedBytes  = 16 << 20
	nonceRangeBytes = 16
	// maxGroupChunks bounds the chunks that a Reader loads before it checks its memory.
	maxGroupChunks = 128
	// maxPageBytes bounds the encodings of a page, unless it has only two entries.
	maxPageBytes = 1 << 20
)

// Match is a stored receipt.
type Match struct {
	Receipt *protocol.Receipt
	Encoded []byte // The encoding of Receipt.
	Height  uint64
	Index   uint64       // In the block's receipt tree.
	chunk   *chunkRecord // Nil if the receipt comes from the cold store.
}

// IsAnchor reports whether the receipt has expired, so that only the hash in its successor or its account proves it.
func (m *Match) IsAnchor() bool { return m.Height == anchorHeight }

// Reader serves the lookups of one request as of one height. It keeps every chunk and void receipt that it reads, and
// is not safe for concurrent use.
type Reader struct {
	store       *Store
	height      uint64
	coverage    *coverage // At the reader's creation.
	chunks      map[store.Position]*chunkRecord
	floors      [2]store.Position // The result of getFloors at the reader's creation.
	cold        *coldstore.Reader // Nil unless NewColdReader has created the reader.
	coldHeights store.Range       // The heights that cold, or an earlier lookup, searches.

	voidReceipts map[uint64]*protocol.Receipt // By location.
	loadedBytes  int                          // Of chunks and voidReceipts.
}

// IsFull reports whether further lookups should use a new Reader.
func (r *Reader) IsFull() bool { return r.loadedBytes >= maxLoadedBytes }

func (s *Store) getFloors() [2]store.Position {
	return [...]store.Position{s.getFloor(), s.keys.index.GetMinValue()}
}

// checkRead is Store.checkRead, except that a record that may have been deleted during the lookup is no damage.
func (r *Reader) checkRead(err error) error {
	if err != nil && r.floors != r.store.getFloors() {
		return errDeleted
	}
	return r.store.checkRead(err)
}

// NewReader returns a Reader of the blocks up to height.
func (s *Store) NewReader(height uint64) *Reader {
	if slices.ContainsFunc(s.listQueued(), func(block queuedBlock) bool { return block.height <= height }) {
		_ = s.storeQueued() // After a failure, which Maintain reports, heights are missing.
	}
	return &Reader{
		store: s, height: height, coverage: s.coverage.Load(), chunks: map[store.Position]*chunkRecord{}, floors: s.getFloors(),
		voidReceipts: map[uint64]*protocol.Receipt{},
	}
}

// explainMiss returns the error of a lookup that has found no match for a receipt that cannot be below minHeight. A repair or the
// retention can add and remove blocks during a lookup, so absence requires them both before and after it.
func (r *Reader) explainMiss(minHeight uint64) error {
	current := r.store.coverage.Load()
	findMissing := func(first uint64) uint64 {
		findLocal := func(first uint64) uint64 {
			return min(r.coverage.heights.FindMissing(first), current.heights.FindMissing(first))
		}
		if first = findLocal(first); r.coldHeights.Begin <= first && first < r.coldHeights.End {
			return findLocal(r.coldHeights.End)
		}
		return first
	}
	missingHeight, firstKept := findMissing(minHeight), current.firstHeight
	if missingHeight > r.height {
		return ErrNotFound
	}
	if r.store.HasColdStore() { // Only what a retention had deleted before has expired.
		firstKept = r.coldHeights.Begin
	} else if getFirstHeight := r.store.config.GetFirstHeight; getFirstHeight != nil {
		firstKept = r.store.limitExpiredHeight(max(firstKept, getFirstHeight()))
	}
	if missingHeight = findMissing(max(minHeight, firstKept)); missingHeight > r.height {
		return fmt.Errorf("%w: it keeps the heights from %d on", ErrExpired, firstKept)
	}
	return fmt.Errorf("%w: the first missing height is %d", ErrIncomplete, missingHeight)
}

// isMiss reports whether err is a result of explainMiss.
func isMiss(err error) bool {
	return errors.Is(err, ErrNotFound) ||
		(errors.Is(err, ErrIncomplete) && !errors.Is(err, store.ErrDamaged) && !errors.Is(err, errDeleted))
}

// readChunks reads the chunks of locations that the reader does not have yet.
func (r *Reader) readChunks(locations []uint64) error {
	var positions []store.Position
	for _, location := range locations {
		if r.chunks[location>>chunkLevel] == nil {
			positions = append(positions, location>>chunkLevel)
		}
	}
	slices.Sort(positions)
	positions = slices.Compact(positions)
	records, err := r.store.log.ReadAll(positions)
	for index := 0; err == nil && index < len(records); index++ {
		chunk := &chunkRecord{}
		if err = codec.Decode(records[index], chunk); err == nil {
			r.chunks[positions[index]] = chunk
			r.loadedBytes += len(records[index])
		}
	}
	return err
}

func (r *Reader) decodeMatch(location uint64) (Match, error) {
	position, slot := location>>chunkLevel, location%chunkReceipts
	chunk := r.chunks[position]
	if slot >= uint64(len(chunk.receipts)) {
		return Match{}, fmt.Errorf("%w: the chunk at position %d has no slot %d", store.ErrDamaged, position, slot)
	}
	match := Match{
		Receipt: r.voidReceipts[location],
		Encoded: chunk.receipts[slot],
		Height:  chunk.height,
		Index:   chunk.chunkIndex*chunkReceipts + slot,
		chunk:   chunk,
	}
	if match.Receipt != nil {
		return match, nil
	}
	match.Receipt = new(protocol.Receipt)
	err := codec.Decode(match.Encoded, match.Receipt)
	if rangeCount := len(match.Receipt.Voided); err == nil && rangeCount > 0 {
		r.voidReceipts[location] = match.Receipt
		r.loadedBytes += rangeCount * nonceRangeBytes
	}
	return match, err
}

// scanMatches passes the receipts of a range of the index to visit, until that returns false. It reads
// them in groups of groupSize.
func (r *Reader) scanMatches(key, first, last uint64, groupSize int, visit func(Match) bool) error {
	var readErr error
	locations := make([]uint64, 0, groupSize)
	visitGroup := func() bool {
		group := locations
		locations, readErr = locations[:0], r.readChunks(group)
		for index := 0; readErr == nil && index < len(group); index++ {
			var match Match
			if match, readErr = r.decodeMatch(group[index]); readErr == nil && match.Height <= r.height && !visit(match) {
				return false
			}
		}
		return readErr == nil
	}
	err := r.store.index.Scan(key, first, last, func(entry index.Entry) bool {
		if !r.coverage.unusable.Contains(entry.Value >> chunkLevel) {
			locations = append(locations, entry.Value)
		}
		return len(locations) < groupSize || visitGroup()
	})
	if len(locations) > 0 {
		visitGroup()
	}
	return r.checkRead(errors.Join(err, readErr))
}

func (r *Reader) findMatch(key, ordinal uint64, isExpected func(*protocol.Receipt) bool) (found Match, err error) {
	err = r.scanMatches(key, ordinal, ordinal, 1, func(match Match) bool {
		if isExpected(match.Receipt) {
			found = match
		}
		return found.Receipt == nil
	})
	if err == nil && found.Receipt == nil {
		err = r.explainMiss(1)
	}
	return found, err
}

// FindByID returns the sender's receipt of a transaction, or the credit of a transfer from another shard.
func (r *Reader) FindByID(id protocol.Hash) (Match, error) {
	key, ordinal := splitHash(id, listIDs)
	match, err := r.findMatch(key, ordinal, func(receipt *protocol.Receipt) bool { return receipt.TransactionID == id })
	if isMiss(err) {
		return r.findCold(err, func() (*coldstore.Entry, error) { return r.cold.FindByID(id) })
	}
	return match, err
}

// FindByKey returns the receipt that used a payment key of sender. The caller knows that the key is not among the first point keys
// of sender, so its absence depends only on the blocks from the next key on.
func (r *Reader) FindByKey(sender protocol.Address, paymentKey protocol.PaymentKey, point uint64) (Match, error) {
	key, ordinal := splitHash(hashPaymentKey(&sender, &paymentKey), listPaymentKeys)
	match, err := r.findMatch(key, ordinal, func(receipt *protocol.Receipt) bool {
		return receipt.Account == sender && receipt.PaymentKey == paymentKey
	})
	if isMiss(err) && !errors.Is(err, ErrNotFound) {
		next, nextErr := r.findLocalByNonce(sender, protocol.KeyedNonceBase+point+1)
		if nextErr == nil && !next.Receipt.PaymentKey.IsZero() {
			return match, r.explainMiss(next.Height)
		}
	}
	if isMiss(err) {
		return r.findCold(err, func() (*coldstore.Entry, error) { return r.cold.FindByKey(sender, paymentKey, point) })
	}
	return match, err
}

// ListKeys returns the concatenation of the count payment keys of account that follow its first afterCount.
// The account must have that many at the reader's height.
func (r *Reader) ListKeys(account protocol.Address, afterCount uint64, count int) ([]byte, error) {
	if r.store.isForeign.Load() {
		return nil, fmt.Errorf("%w: %w", ErrIncomplete, ErrForeignBranch)
	}
	keys, err := r.store.keys.listKeys(account, afterCount+1, count, r.fillColdKeys)
	return keys, r.checkRead(err)
}

// FindByNonce returns the receipt that used or voided a nonce of sender.
func (r *Reader) FindByNonce(sender protocol.Address, nonce uint64) (Match, error) {
	match, err := r.findLocalByNonce(sender, nonce)
	if isMiss(err) {
		return r.findCold(err, func() (*coldstore.Entry, error) { return r.cold.FindByNonce(sender, nonce) })
	}
	return match, err
}

func (r *Reader) findLocalByNonce(sender protocol.Address, nonce uint64) (Match, error) {
	match, err := r.findMatch(computeListKey(&sender, listNonces), nonce, func(receipt *protocol.Receipt) bool {
		return receipt.Account == sender && receipt.UsesNonce() && receipt.Nonce == nonce
	})
	if !isMiss(err) {
		return match, err
	}
	// One receipt voids nonces of one window, and later receipts void higher ones, so only the lowest
	// ordinal from nonce on can cover it.
	key := computeListKey(&sender, listVoids)
	lowest := nonce + min(protocol.NonceWindow, math.MaxUint64-nonce)
	if err := r.store.index.Scan(key, nonce, lowest, func(entry index.Entry) bool {
		lowest = min(lowest, entry.Ordinal)
		return true
	}); err != nil {
		return Match{}, r.store.checkRead(err)
	}
	return r.findMatch(key, lowest, func(receipt *protocol.Receipt) bool {
		return receipt.Account == sender && receipt.Voided.Contains(nonce)
	})
}

// ListEntries returns the count receipts of account from firstSequence on, in order, or an error if one is missing. It returns
// fewer if they are very large or come from the cold store. It returns an anchor only for an expired entry.
func (r *Reader) ListEntries(account protocol.Address, firstSequence uint64, count int) ([]Match, error) {
	matches, err := r.listLocalEntries(account, firstSequence, count)
	for errors.Is(err, errPageTooLarge) {
		clear(r.chunks)
		clear(r.voidReceipts)
		r.loadedBytes, count = 0, max(2, count/4)
		matches, err = r.listLocalEntries(account, firstSequence, count)
	}
	if err == nil && r.cold != nil && slices.ContainsFunc(matches, func(match Match) bool { return match.IsAnchor() }) {
		matches, err = r.fillColdEntries(account, firstSequence, matches)
	}
	if err == nil && slices.ContainsFunc(matches, func(match Match) bool { return match.Receipt == nil }) {
		if err = r.explainMiss(1); errors.Is(err, ErrExpired) && r.cold != nil && r.cold.IsGapUnconfirmed() {
			err = ErrUnconfirmed
		}
	}
	for index, byteCount := 0, 0; index < len(matches); index++ {
		if byteCount += len(matches[index].Encoded); byteCount > maxPageBytes && index >= 2 { // An anchor needs its successor.
			return matches[:index], err
		}
	}
	return matches, err
}

// listLocalEntries leaves the Match of a missing entry empty.
func (r *Reader) listLocalEntries(account protocol.Address, firstSequence uint64, count int) ([]Match, error) {
	matches, missingCount, isTooLarge := make([]Match, count), count, false
	err := r.scanMatches(computeListKey(&account, listEntries), firstSequence,
		firstSequence+uint64(count)-1, min(count, maxGroupChunks), func(match Match) bool {
			offset := match.Receipt.Sequence - firstSequence
			if match.Receipt.Account == account && offset < uint64(count) && matches[offset].IsAnchor() { // So is an empty Match.
				if matches[offset] = match; !match.IsAnchor() {
					missingCount--
				}
			}
			isTooLarge = missingCount > 0 && count > 2 && r.IsFull()
			return missingCount > 0 && !isTooLarge
		})
	if isTooLarge {
		return nil, errPageTooLarge
	}
	return matches, err
}

// LoadTree returns the size and the nodes of the receipt tree of one block. The nodes suffice to prove
// any of matches, which must all be in that block.
func (r *Reader) LoadTree(matches []Match) (size uint64, readNode protocol.NodeReader, err error) {
	var block blockRecord
	if matches[0].IsAnchor() {
		return 0, nil, fmt.Errorf("%w: the block of entry %d has expired", ErrExpired, matches[0].Receipt.Sequence)
	}
	if slices.ContainsFunc(matches, func(match Match) bool { return match.chunk == nil || match.chunk.blockPosition < r.floors[0] }) {
		return r.loadColdTree(matches)
	}
	if err := r.store.log.Decode(matches[0].chunk.blockPosition, &block); err != nil {
		return 0, nil, r.checkRead(err)
	}
	leavesByChunk := map[uint64][]protocol.Hash{uint64(len(block.chunkRoots)): block.tailLeaves}
	for _, match := range matches {
		if chunk := match.chunk; leavesByChunk[chunk.chunkIndex] == nil {
			leaves := make([]protocol.Hash, len(chunk.receipts))
			for slot := range leaves {
				leaves[slot] = sha256.Sum256(chunk.receipts[slot])
			}
			leavesByChunk[chunk.chunkIndex] = leaves
		}
	}
	return block.countReceipts(), func(level uint8, index uint64) protocol.Hash {
		if level >= chunkLevel {
			return protocol.NewLeafReader(block.chunkRoots)(level-chunkLevel, index)
		}
		nodesPerChunk := uint64(chunkReceipts >> level)
		return protocol.NewLeafReader(leavesByChunk[index/nodesPerChunk])(level, index%nodesPerChunk)
	}, nil
}
