package ledger

import (
	"iter"
	"sync"
)

const undoPageLength = 64

// undoEntry is the value of one account before a block first modified it.
type undoEntry struct {
	extension *extension
	index     uint32
	record    record
}

// restoreRecord writes the saved value to the record at index in store.
func (e *undoEntry) restoreRecord(store *recordStore, index uint32) {
	*store.getRecord(index) = e.record
	store.setExtension(index, e.extension)
}

type undoPage [undoPageLength]undoEntry

var undoPagePool = sync.Pool{New: func() any { return new(undoPage) }}

// undoList is a list of entries in pages that all blocks and snapshots recycle, so it grows without a copy or garbage.
type undoList struct {
	pages  []*undoPage
	length int
}

// appendEntry returns a new last entry, whose fields the caller must all set.
func (l *undoList) appendEntry() *undoEntry {
	offset := l.length % undoPageLength
	if offset == 0 {
		l.pages = append(l.pages, undoPagePool.Get().(*undoPage))
	}
	l.length++
	return &l.pages[len(l.pages)-1][offset]
}

func (l *undoList) listEntries() iter.Seq[*undoEntry] { return l.listEntriesFrom(0) }

func (l *undoList) listEntriesFrom(firstPosition int) iter.Seq[*undoEntry] {
	return func(yield func(*undoEntry) bool) {
		for position := firstPosition; position < l.length; position++ {
			if !yield(&l.pages[position/undoPageLength][position%undoPageLength]) {
				return
			}
		}
	}
}

// releasePages empties the list.
func (l *undoList) releasePages() {
	for _, released := range l.pages {
		undoPagePool.Put(released)
	}
	*l = undoList{}
}

// undoLog reverts the accounts to their state before one block.
type undoLog struct {
	undoList
	storeSize int
	// savedLength is the number of entries that State.saveForSnapshots has seen.
	savedLength int
}
