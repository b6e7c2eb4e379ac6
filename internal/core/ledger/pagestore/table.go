package pagestore

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/nalora/nalora/internal/core/ledger/addressorder"
	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/paged"
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
)

// MaxExtentCount is the highest argument of Table.SelectRecords.
const MaxExtentCount = 8

// Table locates the accounts in one indexed checkpoint.
type Table struct {
	Storage checkpointio.Storage
	Size    int // The number of records.
	Order   addressorder.FrozenRun
	// extents holds, by page and oldest first, the extents with the newest encoding of a record. The others are zero.
	extents paged.Array[[MaxExtentCount]Extent]
	mutex   sync.Mutex // Guards the next fields during concurrent calls of AddEntries.
	// longLists replaces extents for the pages that have more: those that a snapshot splits, and those of an earlier release.
	longLists  map[uint32][]Extent
	largePages recordstore.IndexSet // The pages that have had an extent with a large record.
}

// NewTable returns the empty table of the checkpoint in storage.
func NewTable(storage checkpointio.Storage) *Table {
	return &Table{Storage: storage, longLists: map[uint32][]Extent{}}
}

// GrowTable extends the table to size records.
func (t *Table) GrowTable(size int) {
	t.Size = size
	t.extents.Resize(recordstore.CountPages(size))
	t.largePages.GrowSet(recordstore.CountPages(size))
}

// SetOrder sets the address order that the checkpoint's snapshot holds.
func (t *Table) SetOrder(run *addressorder.StoredRun) {
	run.Storage, t.Order = t.Storage, addressorder.FrozenRun{Run: run, EndIndex: run.CountEntries()}
}

// HasLargeRecord reports whether any entry of the page at pageIndex has had that flag.
func (t *Table) HasLargeRecord(pageIndex uint32) bool { return t.largePages.ContainsIndex(pageIndex) }

// listExtents returns the table's own list for the page at pageIndex.
func (t *Table) listExtents(pageIndex uint32) []Extent {
	extents, count := t.extents.GetElement(pageIndex), 0
	for count < len(extents) && extents[count].RecordMask != 0 {
		count++
	}
	if count == 0 {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if long, isLong := t.longLists[pageIndex]; isLong {
			return long
		}
	}
	return extents[:count]
}

// PrefetchPage prefetches what the other methods read for the page at pageIndex, if the table has that.
func (t *Table) PrefetchPage(pageIndex uint32) {
	if int(pageIndex) < t.extents.Len() {
		prefetch.Value(t.extents.GetElement(pageIndex))
	}
}

// AddEntries adds the newest extents of pages in order, and drops those that they make obsolete. Calls for different pages
// may be concurrent.
func (t *Table) AddEntries(entries []Entry) {
	for position := range entries {
		t.PrefetchPage(entries[min(position+prefetch.BatchSize, len(entries)-1)].PageIndex)
		t.addEntry(&entries[position])
	}
}

func (t *Table) addEntry(entry *Entry) {
	if entry.RecordMask == 0 {
		return
	}
	if entry.HasLargeRecord {
		t.mutex.Lock()
		t.largePages.InsertIndex(entry.PageIndex)
		t.mutex.Unlock()
	}
	var newer coverage
	extents := t.listExtents(entry.PageIndex)
	wasLong := len(extents) > MaxExtentCount
	newer.addExtent(entry.Extent)
	for position := len(extents) - 1; position >= 0; position-- {
		if !newer.addExtent(extents[position]) {
			extents = slices.Delete(extents, position, position+1)
		}
	}
	if extents = append(extents, entry.Extent); len(extents) <= MaxExtentCount && !wasLong {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(extents) > MaxExtentCount {
		t.longLists[entry.PageIndex], *t.extents.GetElement(entry.PageIndex) = extents, [MaxExtentCount]Extent{}
	} else {
		copy(t.extents.GetElement(entry.PageIndex)[:], extents)
		delete(t.longLists, entry.PageIndex)
	}
}

// coverage holds the records of some extents of one page, and those of them that are whole.
type coverage struct{ recordMask, wholeMask uint32 }

// addExtent takes an extent that is older than the others, and reports whether a read needs it.
func (c *coverage) addExtent(extent Extent) (isNeeded bool) {
	isNeeded = extent.RecordMask&^c.recordMask != 0
	if c.recordMask |= extent.RecordMask; !extent.isPartial() {
		isNeeded = extent.RecordMask&^c.wholeMask != 0
		c.wholeMask |= extent.RecordMask
	}
	return isNeeded
}

// SelectRecords returns the records that the next extent of the page at pageIndex must hold: those in modifiedMask, and those
// whose repetition leaves the page with at most maxExtentCount extents. It then also repeats each further extent that is no larger
// than its successor, so that few records are repeated often. isWhole means that the extent must not be partial.
func (t *Table) SelectRecords(pageIndex, modifiedMask uint32, maxExtentCount int) (recordMask uint32, isWhole bool) {
	if int(pageIndex) >= t.extents.Len() {
		return modifiedMask, true
	}
	extents, recordMask := t.listExtents(pageIndex), modifiedMask
	if len(extents) < maxExtentCount {
		return recordMask, false
	}
	for position, extent := range slices.Backward(extents) {
		addedCount := bits.OnesCount32(extent.RecordMask &^ recordMask)
		if position+1 < maxExtentCount && addedCount > bits.OnesCount32(extents[position+1].RecordMask) {
			break
		}
		recordMask, isWhole = recordMask|extent.RecordMask, isWhole || !extent.isPartial()
	}
	return recordMask, isWhole
}
