package accounts

import (
	"math"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/hashtable"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
)

const (
	// minEvictionSteps is the number of pages that one call of EvictPages may free, besides two for each page loaded since the last.
	minEvictionSteps = 1024
	// A round has one transaction, credit or record for each residentsPerRoundItem of the limit of resident accounts. An item loads
	// at most three pages, so a round exceeds that limit by at most 3/8, and by at most 50 MB.
	residentsPerRoundItem = 8 * recordstore.RecordsPerPage
	maxRoundLength        = 2048
	minRoundLength        = 8
)

// CountResidents returns the number of accounts in resident pages, plus the weights of their extensions.
func (t *Table) CountResidents() int {
	return t.Size - 1 - t.Pager.AbsentCount*recordstore.RecordsPerPage + t.Pager.residentWeight
}

// ExceedsResidentLimit reports whether the table has a page table, and more accounts than may be resident.
func (t *Table) ExceedsResidentLimit() bool {
	return t.Pager.Table != nil && t.Pager.MaxResidentCount > 0 && t.Size-1+t.Pager.peakWeight > t.Pager.MaxResidentCount
}

// GetRoundLength returns the number of transactions, credits or records whose pages may be loaded between two evictions.
func (t *Table) GetRoundLength() int {
	if !t.ExceedsResidentLimit() {
		return math.MaxInt32
	}
	return min(maxRoundLength, max(minRoundLength, t.Pager.MaxResidentCount/residentsPerRoundItem))
}

// EvictPages frees the pages that were loaded first. DirtySet must be empty, because a page is verified against the tree when it returns.
func (t *Table) EvictPages() {
	p := &t.Pager
	stepCount := min(len(p.Queue), minEvictionSteps+2*p.loadedCount)
	if p.loadedCount = 0; !t.ExceedsResidentLimit() || t.CountResidents() <= p.MaxResidentCount {
		return
	}
	p.Mutex.Lock()
	defer p.Mutex.Unlock()
	clear(t.guesses[:])
	for ; stepCount > 0 && t.CountResidents() > p.MaxResidentCount; stepCount-- {
		pageIndex := p.Queue[0]
		p.Queue = p.Queue[1:]
		p.setDelta(pageIndex, t.CopyRecords(pageIndex, p.Changes.Modified.GetPageMask(pageIndex)))
		t.Index.visitPage(&t.Store, pageIndex, (*hashtable.Set).DeleteSlot)
		p.addResidentWeight(-t.Extensions[pageIndex].SumWeights())
		t.Pages[pageIndex], t.Extensions[pageIndex] = nil, nil
		t.Tree.SetPage(pageIndex, nil)
		p.AbsentCount++
	}
}

// setDelta needs the mutex. An empty delta removes the page's.
func (p *Pager) setDelta(pageIndex uint32, delta recordstore.PageDelta) {
	p.DeltaRecordCount += delta.CountRecords() - p.Deltas[pageIndex].CountRecords()
	if len(delta) == 0 {
		delete(p.Deltas, pageIndex)
	} else {
		p.Deltas[pageIndex] = delta
	}
}

// TrimDeltas drops the records that a new table holds. It needs the mutex.
func (p *Pager) TrimDeltas() {
	previous := p.Deltas
	p.Deltas, p.DeltaRecordCount = map[uint32]recordstore.PageDelta{}, 0
	isStored := func(entry recordstore.UndoEntry) bool { return !p.Changes.Modified.ContainsIndex(entry.Index) }
	for pageIndex, delta := range previous {
		switch recordMask := delta.GetRecordMask(); recordMask & p.Changes.Modified.GetPageMask(pageIndex) {
		case 0:
		case recordMask:
			p.setDelta(pageIndex, delta)
		default:
			p.setDelta(pageIndex, slices.DeleteFunc(slices.Clone(delta), isStored))
		}
	}
}
