package accounts

import (
	"math"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/hashtable"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
)

const (
	// minEvictionSteps is the number of pages that one call of evictPages may free, besides two for each page loaded since the last.
	minEvictionSteps = 1024
	// A round has one transaction, credit or record for each residentsPerRoundItem of the limit of resident accounts. An item loads
	// at most three pages, so a round exceeds that limit by at most 3/8, and by at most 50 MB.
	residentsPerRoundItem = 8 * recordstore.RecordsPerPage
	maxRoundLength        = 2048
	minRoundLength        = 8
)

// SetResidentLimit makes a table with a checkpoint keep about maxResidentCount accounts in memory, also while a block executes.
// One call evicts for a few milliseconds at most, and later loads continue that.
func (t *Table) SetResidentLimit(maxResidentCount int) {
	if t.pager.maxResidentCount == 0 && t.pager.absentCount > 0 {
		t.index.reserveCapacity(min(t.Size, maxResidentCount))
	}
	t.pager.maxResidentCount = max(1, maxResidentCount)
	t.evictPages()
}

// CountPinnedRecords returns the number of records that only a newer checkpoint can free: the modified ones of absent pages, and
// the new ones.
func (t *Table) CountPinnedRecords() int {
	if !t.exceedsResidentLimit() {
		return t.pager.deltaRecordCount
	}
	return t.pager.deltaRecordCount + t.Size - t.pager.stored.Size
}

// CountResidents returns the number of accounts in resident pages, plus the weights of their extensions.
func (t *Table) CountResidents() int {
	return t.Size - 1 - t.pager.absentCount*recordstore.RecordsPerPage + t.pager.residentWeight
}

// exceedsResidentLimit reports whether the table has a checkpoint, and more accounts than may be resident.
func (t *Table) exceedsResidentLimit() bool {
	return t.pager.stored != nil && t.pager.maxResidentCount > 0 && t.Size-1+t.pager.peakWeight > t.pager.maxResidentCount
}

// GetRoundLength returns the number of transactions, credits or records whose pages may be loaded between two evictions.
func (t *Table) GetRoundLength() int {
	if !t.exceedsResidentLimit() {
		return math.MaxInt32
	}
	return min(maxRoundLength, max(minRoundLength, t.pager.maxResidentCount/residentsPerRoundItem))
}

// evictPages frees the pages that were loaded first. No record may be dirty, because a page is verified against the tree when it returns.
func (t *Table) evictPages() {
	p := &t.pager
	stepCount := min(len(p.queue), minEvictionSteps+2*p.loadedCount)
	if p.loadedCount = 0; !t.exceedsResidentLimit() || t.CountResidents() <= p.maxResidentCount {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	clear(t.guesses[:])
	maxRecycledCount := 4 * t.GetRoundLength() // A round loads at most three pages for each item.
	for ; stepCount > 0 && t.CountResidents() > p.maxResidentCount; stepCount-- {
		pageIndex := p.queue[0]
		if p.queue = p.queue[1:]; p.unverified.ContainsIndex(pageIndex) {
			p.hasher.dropPage(pageIndex)
			p.removeUnverified(pageIndex)
		}
		p.setDelta(pageIndex, t.CopyRecords(pageIndex, p.changes.modified.GetPageMask(pageIndex)))
		t.index.visitPage(&t.Store, pageIndex, (*hashtable.Set).DeleteSlot)
		p.addResidentWeight(-t.Extensions[pageIndex].SumWeights())
		p.recycler.addPage(pageMemory{t.Pages[pageIndex], t.tree.SwapNodes(pageIndex, nil)}, maxRecycledCount, len(p.queue))
		t.Pages[pageIndex], t.Extensions[pageIndex] = nil, nil
		if prepared := t.migration.tree; prepared != nil {
			prepared.SwapNodes(pageIndex, nil)
		}
		p.absentCount++
	}
}

// setDelta needs the mutex. An empty delta removes the page's.
func (p *pager) setDelta(pageIndex uint32, delta recordstore.PageDelta) {
	p.deltaRecordCount += delta.CountRecords() - p.deltas[pageIndex].CountRecords()
	if len(delta) == 0 {
		delete(p.deltas, pageIndex)
	} else {
		p.deltas[pageIndex] = delta
	}
}

// trimDeltas drops the records that a new checkpoint holds. It needs the mutex.
func (p *pager) trimDeltas() {
	previous := p.deltas
	p.deltas, p.deltaRecordCount = map[uint32]recordstore.PageDelta{}, 0
	isStored := func(entry recordstore.UndoEntry) bool { return !p.changes.modified.ContainsIndex(entry.Index) }
	for pageIndex, delta := range previous {
		switch recordMask := delta.GetRecordMask(); recordMask & p.changes.modified.GetPageMask(pageIndex) {
		case 0:
		case recordMask:
			p.setDelta(pageIndex, delta)
		default:
			p.setDelta(pageIndex, slices.DeleteFunc(slices.Clone(delta), isStored))
		}
	}
}
