package ledger

import (
	"math"
	"math/bits"
	"slices"
)

const (
	// minEvictionSteps is the number of pages that one call of evictPages may free, besides two for each page loaded since the last.
	minEvictionSteps = 1024
	// A round has one transaction, credit or record for each residentsPerRoundItem of the limit of resident accounts. An item loads
	// at most three pages, so a round exceeds that limit by at most 3/8, and by at most 50 MB.
	residentsPerRoundItem = 8 * recordsPerPage
	maxRoundLength        = 2048
	minRoundLength        = 8
)

// pageDelta holds the records of an absent page that differ from the page table, by ascending index. It is immutable.
type pageDelta []undoEntry

func (d pageDelta) getRecordMask() (recordMask uint32) {
	for position := range d {
		recordMask |= 1 << (d[position].index % recordsPerPage)
	}
	return recordMask
}

// countRecords includes the weights of the extensions.
func (d pageDelta) countRecords() int {
	count := len(d)
	for position := range d {
		count += d[position].extension.getWeight()
	}
	return count
}

// restoreRecords writes the records to store, which must cover their page.
func (d pageDelta) restoreRecords(store *recordStore) {
	for position := range d {
		d[position].restoreRecord(store, d[position].index-uint32(store.firstLeaf))
	}
}

// SetResidentLimit makes a state with a page table keep about maxResidentCount accounts in memory, also while a block executes.
// It changes no result. One call evicts for a few milliseconds at most, and later loads continue that.
func (s *State) SetResidentLimit(maxResidentCount int) {
	s.accounts.pager.maxResidentCount = max(1, maxResidentCount)
	s.accounts.evictPages()
}

// CountResidentAccounts returns the number of accounts in resident pages. Here and in every count of pinned or saved records, an
// account with a large extension counts as several.
func (s *State) CountResidentAccounts() int { return s.accounts.countResidents() }

// CountPinnedRecords returns the number of records that only a newer page table can free: the modified ones of absent pages, and
// the new ones.
func (s *State) CountPinnedRecords() int {
	p := &s.accounts.pager
	if !s.accounts.exceedsResidentLimit() {
		return p.deltaRecordCount
	}
	return p.deltaRecordCount + s.accounts.size - p.table.size
}

func (t *accountTable) countResidents() int {
	return t.size - 1 - t.pager.absentCount*recordsPerPage + t.pager.residentWeight
}

// exceedsResidentLimit reports whether the table has a page table, and more accounts than may be resident.
func (t *accountTable) exceedsResidentLimit() bool {
	return t.pager.table != nil && t.pager.maxResidentCount > 0 && t.size-1+t.pager.peakWeight > t.pager.maxResidentCount
}

// getRoundLength returns the number of transactions, credits or records whose pages may be loaded between two evictions.
func (t *accountTable) getRoundLength() int {
	if !t.exceedsResidentLimit() {
		return math.MaxInt32
	}
	return min(maxRoundLength, max(minRoundLength, t.pager.maxResidentCount/residentsPerRoundItem))
}

// evictPages frees the pages that were loaded first. dirtySet must be empty, because a page is verified against the tree when it returns.
func (t *accountTable) evictPages() {
	p := &t.pager
	stepCount := min(len(p.queue), minEvictionSteps+2*p.loadedCount)
	if p.loadedCount = 0; !t.exceedsResidentLimit() || t.countResidents() <= p.maxResidentCount {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	clear(t.guesses[:])
	for ; stepCount > 0 && t.countResidents() > p.maxResidentCount; stepCount-- {
		pageIndex := p.queue[0]
		p.queue = p.queue[1:]
		p.setDelta(pageIndex, t.copyRecords(pageIndex, p.changes.modified.getPageMask(pageIndex)))
		t.index.visitPage(&t.recordStore, pageIndex, (*keySet).deleteSlot)
		p.addResidentWeight(-t.extensions[pageIndex].sumWeights())
		t.pages[pageIndex], t.extensions[pageIndex] = nil, nil
		t.tree.SetPage(pageIndex, nil)
		p.absentCount++
	}
}

func (s *recordStore) copyRecords(pageIndex, recordMask uint32) pageDelta {
	copied := make(pageDelta, 0, bits.OnesCount32(recordMask))
	for ; recordMask != 0; recordMask &= recordMask - 1 {
		index := pageIndex*recordsPerPage + uint32(bits.TrailingZeros32(recordMask))
		copied = append(copied, undoEntry{extension: s.getExtension(index), index: index, record: *s.getRecord(index)})
	}
	return copied
}

// setDelta needs the mutex. An empty delta removes the page's.
func (p *pager) setDelta(pageIndex uint32, delta pageDelta) {
	p.deltaRecordCount += delta.countRecords() - p.deltas[pageIndex].countRecords()
	if len(delta) == 0 {
		delete(p.deltas, pageIndex)
	} else {
		p.deltas[pageIndex] = delta
	}
}

// trimDeltas drops the records that a new table holds. It needs the mutex.
func (p *pager) trimDeltas() {
	previous := p.deltas
	p.deltas, p.deltaRecordCount = map[uint32]pageDelta{}, 0
	isStored := func(entry undoEntry) bool { return !p.changes.modified.containsIndex(entry.index) }
	for pageIndex, delta := range previous {
		switch recordMask := delta.getRecordMask(); recordMask & p.changes.modified.getPageMask(pageIndex) {
		case 0:
		case recordMask:
			p.setDelta(pageIndex, delta)
		default:
			p.setDelta(pageIndex, slices.DeleteFunc(slices.Clone(delta), isStored))
		}
	}
}
