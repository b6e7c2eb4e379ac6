package recordstore

import (
	"iter"
	"math/bits"
	"sync"
)

const undoPageLength = 64

// UndoEntry is the value of one account before a block first modified it.
type UndoEntry struct {
	Extension *Extension
	Index     uint32
	Record    Record
}

// RestoreRecord writes the saved value to the record at index in store.
func (e *UndoEntry) RestoreRecord(store *Store, index uint32) {
	*store.GetRecord(index) = e.Record
	store.SetExtension(index, e.Extension)
}

type undoPage [undoPageLength]UndoEntry

var undoPagePool = sync.Pool{New: func() any { return new(undoPage) }}

// UndoList is a list of entries in pages that all blocks and snapshots recycle, so it grows without a copy or garbage.
type UndoList struct {
	pages  []*undoPage
	Length int
}

// AppendEntry returns a new last entry, whose fields the caller must all set.
func (l *UndoList) AppendEntry() *UndoEntry {
	offset := l.Length % undoPageLength
	if offset == 0 {
		l.pages = append(l.pages, undoPagePool.Get().(*undoPage))
	}
	l.Length++
	return &l.pages[len(l.pages)-1][offset]
}

// ListEntries yields the entries in order.
func (l *UndoList) ListEntries() iter.Seq[*UndoEntry] { return l.ListEntriesFrom(0) }

// ListEntriesFrom yields the entries from firstPosition on.
func (l *UndoList) ListEntriesFrom(firstPosition int) iter.Seq[*UndoEntry] {
	return func(yield func(*UndoEntry) bool) {
		for position := firstPosition; position < l.Length; position++ {
			if !yield(&l.pages[position/undoPageLength][position%undoPageLength]) {
				return
			}
		}
	}
}

// ReleasePages empties the list.
func (l *UndoList) ReleasePages() {
	for _, released := range l.pages {
		undoPagePool.Put(released)
	}
	*l = UndoList{}
}

// PageDelta holds the records of an absent page that differ from the page table, by ascending index. It is immutable.
type PageDelta []UndoEntry

// GetRecordMask returns a bit for each record, by its offset in the page.
func (d PageDelta) GetRecordMask() (recordMask uint32) {
	for position := range d {
		recordMask |= 1 << (d[position].Index % RecordsPerPage)
	}
	return recordMask
}

// CountRecords includes the weights of the extensions.
func (d PageDelta) CountRecords() int {
	count := len(d)
	for position := range d {
		count += d[position].Extension.GetWeight()
	}
	return count
}

// CopyRecords returns the records in recordMask of the page at pageIndex.
func (s *Store) CopyRecords(pageIndex, recordMask uint32) PageDelta {
	copied := make(PageDelta, 0, bits.OnesCount32(recordMask))
	for ; recordMask != 0; recordMask &= recordMask - 1 {
		index := pageIndex*RecordsPerPage + uint32(bits.TrailingZeros32(recordMask))
		copied = append(copied, UndoEntry{Extension: s.GetExtension(index), Index: index, Record: *s.GetRecord(index)})
	}
	return copied
}

// RestoreRecords writes the records to the page of store that starts at firstIndex.
func (d PageDelta) RestoreRecords(store *Store, firstIndex uint32) {
	for position := range d {
		d[position].RestoreRecord(store, firstIndex+d[position].Index%RecordsPerPage)
	}
}
