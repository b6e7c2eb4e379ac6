package pagestore

import (
	"math/bits"
	"slices"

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

// AddEntries adds the newest extents of pages in order, and drops those that they make obsolete.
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
		t.largePages.InsertIndex(entry.PageIndex)
	}
	extents, coveredMask := t.listExtents(entry.PageIndex), entry.RecordMask
	wasLong := len(extents) > MaxExtentCount
	for position := len(extents) - 1; position >= 0; position-- {
		recordMask := extents[position].RecordMask
		if recordMask&^coveredMask == 0 {
			extents = slices.Delete(extents, position, position+1)
		}
		coveredMask |= recordMask
	}
	switch extents = append(extents, entry.Extent); {
	case len(extents) > MaxExtentCount:
		t.longLists[entry.PageIndex], *t.extents.GetElement(entry.PageIndex) = extents, [MaxExtentCount]Extent{}
	case wasLong:
		copy(t.extents.GetElement(entry.PageIndex)[:], extents)
		delete(t.longLists, entry.PageIndex)
	}
}

// SelectRecords returns the records that the next extent of the page at pageIndex must hold: those in modifiedMask, and those
// whose repetition leaves the page with at most maxExtentCount extents. It then also repeats each further extent that is no larger
// than the new one, so that a record is repeated only a logarithmic number of times.
func (t *Table) SelectRecords(pageIndex, modifiedMask uint32, maxExtentCount int) (recordMask uint32) {
	if int(pageIndex) >= t.extents.Len() {
		return modifiedMask
	}
	extents, recordMask := t.listExtents(pageIndex), modifiedMask
	if len(extents) < maxExtentCount {
		return recordMask
	}
	for position, extent := range slices.Backward(extents) {
		if position+1 < maxExtentCount && bits.OnesCount32(extent.RecordMask&^recordMask) > bits.OnesCount32(recordMask) {
			break
		}
		recordMask |= extent.RecordMask
	}
	return recordMask
}
