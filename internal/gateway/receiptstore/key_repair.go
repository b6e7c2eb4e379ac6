package receiptstore

import (
	"math"

	"github.com/nalora/nalora/internal/gateway/index"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol/codec"
)

// findHoles returns the damaged positions of the key log whose keys have not been written again, and about the size of the log
// and its index, which is what adding all keys again takes.
func (k *keyLog) findHoles(pace func(int) error) (holes store.RangeSet, storedBytes uint64, err error) {
	_, err = k.log.Scan(k.index.GetMinValue(), math.MaxUint64, store.Visitor{
		VisitRecord: func(_ store.Position, record []byte) error {
			storedBytes += indexEntryBytes
			return pace(len(record))
		},
		VisitDamage: func(damaged store.Range) error {
			holes = holes.AddRange(damaged.Begin, damaged.End)
			return nil
		},
	})
	floor, end := k.index.GetMinValue(), k.log.GetEnd()
	return holes.RemoveRange(0, floor).RemoveSet(k.getHoles()), storedBytes + end - min(floor, end), err
}

func (k *keyLog) getHoles() store.RangeSet {
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	return k.holes
}

// ignoreHoles makes lookups skip holes, whose keys have been added again.
func (k *keyLog) ignoreHoles(holes store.RangeSet) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, hole := range holes {
		k.holes, k.hasNewHoles = k.holes.AddRange(hole.Begin, hole.End), true
	}
}

// indexLog adds the entries of all records to the index again.
func (k *keyLog) indexLog(pace func(int) error) error {
	indexer := keyIndexer{keys: k}
	floor := k.index.GetMinValue()
	_, err := k.log.Scan(floor, math.MaxUint64, store.Visitor{VisitRecord: func(position store.Position, record []byte) error {
		if err := pace(len(record)); err != nil {
			return err
		}
		return indexer.visitRecord(position, record)
	}})
	if err != nil {
		return err
	}
	return k.flushEntries(indexer.entries, keyLogSummary{})
}

// keyIndexer collects the index entries of stored records, and flushes them in groups.
type keyIndexer struct {
	keys    *keyLog
	entries []index.Entry
}

func (i *keyIndexer) visitRecord(position store.Position, encoded []byte) error {
	if len(i.entries) >= defaultFlushEntries {
		if err := i.keys.flushEntries(i.entries, keyLogSummary{}); err != nil {
			return err
		}
		i.entries = nil
	}
	var record keyRecord
	err := codec.Decode(encoded, &record)
	i.entries = append(i.entries, record.newIndexEntry(position))
	return err
}
