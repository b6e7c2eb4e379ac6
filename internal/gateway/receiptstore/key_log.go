package receiptstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/nalora/nalora/internal/gateway/index"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	paymentKeyBytes = len(protocol.PaymentKey{})
	maxRecordKeys   = 4096
)

var (
	tagKeyRecord     = codec.Tag{Domain: "XK", Version: 1}
	tagKeyLogSummary = codec.Tag{Domain: "XL", Version: 1}
)

// keyRecord holds consecutive payment keys of one account. Its index entry has firstNumber as the ordinal.
type keyRecord struct {
	account     protocol.Address
	firstNumber uint64
	keys        []byte
}

// Code implements codec.Value.
func (r *keyRecord) Code(c *codec.Codec) {
	c.Tag(tagKeyRecord)
	r.account.Code(c)
	c.Varint(&r.firstNumber)
	c.Bytes(&r.keys, maxRecordKeys*paymentKeyBytes)
}

func (r *keyRecord) countKeys() uint64 { return uint64(len(r.keys) / paymentKeyBytes) }

func (r *keyRecord) newIndexEntry(position store.Position) index.Entry {
	return index.Entry{Key: computeAccountKey(&r.account), Ordinal: r.firstNumber, Value: position}
}

// keyLogSummary is the recovery point of the key log's index.
type keyLogSummary struct {
	end   store.Position
	holes store.RangeSet
}

// Code implements codec.Value.
func (s *keyLogSummary) Code(c *codec.Codec) {
	isExtended := c.ExtensibleTag(tagKeyLogSummary, len(s.holes) > 0)
	if c.Varint(&s.end); isExtended {
		if s.holes.Code(c); len(s.holes) == 0 {
			c.Failf("a key log summary of version 2 has no hole")
		}
	}
}

// keyLog lists the payment keys of each account. It buffers them until the store flushes its index, so that a busy
// account's keys form few records. After a crash the store's replay supplies the buffered keys again, which can
// store a key twice. Keys are deleted only if a cold store has them.
type keyLog struct {
	log   *store.Segments
	index *index.Index

	indexMutex sync.Mutex // Serializes flushEntries, and guards summary.
	summary    keyLogSummary
	marks      []keyLogMark // Oldest first.

	mutex       sync.RWMutex
	active      *keyBuffer
	frozen      *keyBuffer     // Empty unless a flush is running or has failed. Only the flushing goroutine replaces it.
	holes       store.RangeSet // The damaged positions of log whose keys have been added again.
	hasNewHoles bool           // The stored summary lacks some of holes.
}

// keyLogMark states that the keys below keyEnd belong to receipts below receiptEnd.
type keyLogMark struct{ keyEnd, receiptEnd store.Position }

// removeExpired deletes keys whose receipts were below receiptFloor, except the newest keptBytes of the log. All flushed keys belong to
// receipts below receiptEnd.
func (k *keyLog) removeExpired(receiptFloor, receiptEnd store.Position, keptBytes uint64) error {
	k.indexMutex.Lock()
	defer k.indexMutex.Unlock()
	var floor store.Position
	if len(k.marks) == 0 || k.marks[len(k.marks)-1].keyEnd < k.summary.end {
		k.marks = append(k.marks, keyLogMark{k.summary.end, receiptEnd})
	}
	for len(k.marks) > 0 && k.marks[0].receiptEnd <= receiptFloor && k.marks[0].keyEnd+keptBytes <= k.summary.end {
		floor, k.marks = k.marks[0].keyEnd, k.marks[1:]
	}
	if floor <= k.index.GetMinValue() {
		return nil
	}
	k.index.Freeze()
	if err := k.index.Flush(codec.Encode(&k.summary), floor); err != nil {
		return err
	}
	return k.log.RemoveBefore(floor)
}

// openKeyLog indexes the records that the stored index lacks. The scrubber finds their damage.
func (s *Store) openKeyLog() (*keyLog, error) {
	var summary keyLogSummary
	opened, err := s.openIndex(keyIndexDirectory, &summary)
	if err != nil {
		return nil, err
	}
	k := &keyLog{index: opened, active: newKeyBuffer(), frozen: newKeyBuffer(), holes: summary.holes, summary: summary}
	indexer := keyIndexer{keys: k}
	directory := s.getPath(keyLogDirectory)
	if k.log, err = store.ListSegments(s.config.FS, directory, s.config.SegmentBytes); err == nil {
		err = k.log.Recover(summary.end, store.Visitor{VisitRecord: indexer.visitRecord})
	}
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	k.index.Add(indexer.entries)
	return k, nil
}

// addKeys buffers the payment keys of finalized receipts.
func (k *keyLog) addKeys(receipts []protocol.Receipt) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for slot := range receipts {
		if receipt := &receipts[slot]; !receipt.PaymentKey.IsZero() {
			k.active.addKey(bufferedKey{account: receipt.Account, key: receipt.PaymentKey, number: receipt.GetKeyNumber()})
		}
	}
}

// flush makes the keys so far durable. Calls must not overlap. After an error the next call writes them again.
func (k *keyLog) flush() error {
	k.mutex.Lock()
	for _, unwritten := range k.frozen.keys {
		k.active.addKey(unwritten)
	}
	k.frozen.clearKeys()
	k.frozen, k.active = k.active, k.frozen
	hasNewHoles, holes := k.hasNewHoles, k.holes
	k.mutex.Unlock()
	if len(k.frozen.keys) == 0 && !hasNewHoles {
		return nil
	}
	// After a failure, this keeps repeated records from filling the log's buffer.
	if err := k.log.Sync(); err != nil {
		return err
	}
	entries, err := k.appendFrozen()
	if err = errors.Join(err, k.log.Sync()); err != nil {
		return err
	}
	if err := k.flushEntries(entries, keyLogSummary{end: k.log.GetEnd(), holes: holes}); err != nil {
		return err
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.frozen.clearKeys()
	k.hasNewHoles = !slices.Equal(k.holes, holes)
	return nil
}

// flushEntries adds entries to the index, and makes it durable with summary. A zero summary keeps the stored one.
func (k *keyLog) flushEntries(entries []index.Entry, summary keyLogSummary) error {
	k.indexMutex.Lock()
	defer k.indexMutex.Unlock()
	if summary.end != 0 {
		k.summary = summary
	}
	k.index.Add(entries)
	k.index.Freeze()
	return k.index.Flush(codec.Encode(&k.summary), 0)
}

// appendFrozen appends the frozen keys to the log, and returns the index entries of their records.
func (k *keyLog) appendFrozen() ([]index.Entry, error) {
	entries := make([]index.Entry, 0, len(k.frozen.keys))
	for record := range k.frozen.listRecords {
		position, err := k.log.Append(record)
		if err != nil {
			return nil, err
		}
		entries = append(entries, record.newIndexEntry(position))
	}
	return entries, nil
}

// keyPage collects the keys of one account from firstNumber on, which arrive in any order and may repeat.
type keyPage struct {
	firstNumber  uint64
	keys         []byte
	missingCount int
}

// getKey returns the storage of the key at offset, which is zero while the key is missing.
func (p *keyPage) getKey(offset uint64) *protocol.PaymentKey {
	return (*protocol.PaymentKey)(p.keys[offset*uint64(paymentKeyBytes):])
}

func (p *keyPage) setKey(number uint64, key protocol.PaymentKey) {
	if offset := number - p.firstNumber; offset < uint64(len(p.keys)/paymentKeyBytes) && p.getKey(offset).IsZero() {
		*p.getKey(offset) = key
		p.missingCount--
	}
}

// listKeys returns the concatenation of count keys of account from firstNumber on, or ErrIncomplete. It calls fillMissing
// if it lacks some.
func (k *keyLog) listKeys(
	account protocol.Address, firstNumber uint64, count int, fillMissing func(protocol.Address, *keyPage) error,
) ([]byte, error) {
	page := &keyPage{firstNumber: firstNumber, keys: make([]byte, count*paymentKeyBytes), missingCount: count}
	// A key leaves the buffers after it is indexed, so reading in this order misses none.
	k.mutex.RLock()
	for _, buffer := range [...]*keyBuffer{k.frozen, k.active} {
		for buffered := range buffer.listBucket(*buffer.getHead(&account)) {
			if buffered.account == account {
				page.setKey(buffered.number, buffered.key)
			}
		}
	}
	k.mutex.RUnlock()
	if page.missingCount > 0 {
		if err := k.readRecords(account, page, firstNumber+uint64(count)-1); err != nil {
			return nil, err
		}
	}
	if page.missingCount > 0 {
		if err := fillMissing(account, page); err != nil {
			return nil, err
		}
	}
	if page.missingCount > 0 {
		return nil, fmt.Errorf("%w: it lacks %d of the %d payment keys from number %d on",
			ErrIncomplete, page.missingCount, count, firstNumber)
	}
	return page.keys, nil
}

// readRecords adds the stored keys of account up to lastNumber to page.
func (k *keyLog) readRecords(account protocol.Address, page *keyPage, lastNumber uint64) error {
	var entries []index.Entry
	holes := k.getHoles()
	lowestNumber := page.firstNumber - min(page.firstNumber, maxRecordKeys-1)
	if err := k.index.Scan(computeAccountKey(&account), lowestNumber, lastNumber, func(entry index.Entry) bool {
		if !holes.Contains(entry.Value) {
			entries = append(entries, entry)
		}
		return true
	}); err != nil {
		return err
	}
	// The records that start before the page come last, and are read only until the page is complete.
	slices.SortFunc(entries, func(left, right index.Entry) int { return cmp.Compare(right.Ordinal, left.Ordinal) })
	for len(entries) > 0 && page.missingCount > 0 {
		positions := []store.Position{entries[0].Value}
		for len(positions) < len(entries) && entries[len(positions)].Ordinal >= page.firstNumber {
			positions = append(positions, entries[len(positions)].Value)
		}
		entries = entries[len(positions):]
		slices.Sort(positions)
		records, err := k.log.ReadAll(positions)
		if err != nil {
			return err
		}
		for _, encoded := range records {
			var record keyRecord
			if err := codec.Decode(encoded, &record); err != nil {
				return err
			}
			for offset := 0; record.account == account && offset < int(record.countKeys()); offset++ {
				page.setKey(record.firstNumber+uint64(offset), protocol.PaymentKey(record.keys[offset*paymentKeyBytes:]))
			}
		}
	}
	return nil
}

func (k *keyLog) close() error { return errors.Join(k.log.Close(), k.index.Close()) }
