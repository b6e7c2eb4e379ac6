package ledger

import (
	"cmp"
	"slices"
	"sync"

	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/protocol"
)

// minEvictionSteps is the number of pages that one call of EvictPages may examine, besides two for each page loaded since the last.
const minEvictionSteps = 1024

// pager keeps the pages of idle accounts out of memory. An absent page has not been modified since the version of table,
// and its accounts are not in the accountIndex. The first page, and a last page that is not full, are never absent.
type pager struct {
	// mutex is held while a page is installed or table changes, and by a Snapshot while it looks at either.
	mutex   sync.Mutex
	table   *PageTable // Nil if the state has no indexed checkpoint.
	changes *ChangeSet // Since the version of table.

	absentCount int
	// queue holds the resident pages from 1 to lastQueuedPage, in the order of their eviction.
	queue          []uint32
	lastQueuedPage uint32
	loadedCount    int // Since the last eviction.
	readerCount    int
}

// SetReaderCount lets readerCount goroutines read absent accounts at a time. It changes no result.
func (s *State) SetReaderCount(readerCount int) { s.accounts.pager.readerCount = readerCount }

// CountResidentAccounts returns the number of accounts in memory.
func (s *State) CountResidentAccounts() int {
	return s.accounts.size - 1 - s.accounts.pager.absentCount*recordsPerPage
}

// ExtendPageTable adds the records of encoder, which must all be in the table's storage.
func (s *State) ExtendPageTable(table *PageTable, encoder *CheckpointEncoder) {
	s.accounts.pager.mutex.Lock()
	defer s.accounts.pager.mutex.Unlock()
	table.growTable(encoder.snapshot.size)
	for index := range uint32(encoder.entries.Len()) {
		table.addEntry(encoder.entries.GetElement(index))
	}
	if encoder.order != nil {
		table.setOrder(encoder.order)
	}
}

// UsePageTable makes the state read absent accounts through table. Its version must not be older than that of the previous
// table, and changes must have started at it.
func (s *State) UsePageTable(table *PageTable, changes *ChangeSet) {
	p := &s.accounts.pager
	p.mutex.Lock()
	defer p.mutex.Unlock()
	changes.referenceCount++
	p.changes.Release()
	p.table, p.changes = table, changes
	s.accounts.order.replaceRuns(table.order)
	for int(p.lastQueuedPage)+1 < table.size/recordsPerPage {
		if p.lastQueuedPage++; s.accounts.pages[p.lastQueuedPage] != nil {
			p.queue = append(p.queue, p.lastQueuedPage)
		}
	}
}

// EvictPages frees accounts that the page table holds, towards maxResidentCount. One call takes a few milliseconds at most,
// or a fraction of the time that loading has taken since the previous call.
func (s *State) EvictPages(maxResidentCount int) {
	t, p := s.accounts, &s.accounts.pager
	stepCount := min(len(p.queue), minEvictionSteps+2*p.loadedCount)
	if p.loadedCount = 0; stepCount == 0 || s.CountResidentAccounts() <= maxResidentCount {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	clear(t.guesses[:])
	for ; stepCount > 0 && s.CountResidentAccounts() > maxResidentCount; stepCount-- {
		pageIndex := p.queue[0]
		if p.queue = p.queue[1:]; p.changes.modified.getPageMask(pageIndex) != 0 {
			p.queue = append(p.queue, pageIndex)
			continue
		}
		t.index.visitPage(&t.recordStore, pageIndex, (*keySet).deleteSlot)
		t.pages[pageIndex], t.extensions[pageIndex] = nil, nil
		t.tree.SetPage(pageIndex, nil)
		p.absentCount++
	}
}

// loadBody loads the accounts that the transactions and credits of body name.
func (t *accountTable) loadBody(body *protocol.Body) {
	if t.pager.absentCount == 0 {
		return
	}
	addresses := make([]protocol.Address, 0, 2*len(body.Transactions))
	for _, transaction := range body.Transactions {
		addresses = append(addresses, transaction.Sender, transaction.Recipient)
	}
	for index := range body.Slices {
		for position := range body.Slices[index].Entries {
			addresses = append(addresses, body.Slices[index].Entries[position].Recipient)
		}
	}
	t.loadAccounts(addresses)
}

// loadSenders loads the senders of the transactions that are not nil.
func (t *accountTable) loadSenders(transactions []*protocol.Transaction) {
	if t.pager.absentCount == 0 {
		return
	}
	addresses := make([]protocol.Address, 0, len(transactions))
	for _, transaction := range transactions {
		if transaction != nil {
			addresses = append(addresses, transaction.Sender)
		}
	}
	t.loadAccounts(addresses)
}

// loadAccounts loads those of the accounts at addresses that exist. It overwrites addresses.
func (t *accountTable) loadAccounts(addresses []protocol.Address) {
	addresses = slices.DeleteFunc(addresses, func(address protocol.Address) bool {
		return address.Shard != t.shard || t.index.findRecord(&t.recordStore, &address.KeyHash) != listHeadIndex
	})
	hashes, candidates := protocol.HashEach(addresses), make([][]uint32, len(addresses))
	t.runReads(len(hashes), func(position int) { candidates[position] = t.order.listCandidates(&hashes[position]) })
	t.loadRecords(slices.Concat(candidates...))
}

// loadRecords loads the pages of the records at indexes.
func (t *accountTable) loadRecords(indexes []uint32) {
	var pageIndexes []uint32
	for _, index := range indexes {
		if t.pages[index/recordsPerPage] == nil {
			pageIndexes = append(pageIndexes, index/recordsPerPage)
		}
	}
	if len(pageIndexes) == 0 {
		return
	}
	slices.Sort(pageIndexes)
	pageIndexes = slices.Compact(pageIndexes)
	reads := make([]*pageRead, len(pageIndexes))
	t.runReads(len(reads), func(position int) { reads[position] = t.readAbsentPage(pageIndexes[position]) })
	for _, read := range reads {
		t.installPage(read)
	}
	t.pager.queue = append(t.pager.queue, pageIndexes...)
	t.pager.loadedCount += len(reads)
}

// runReads is parallel.RunIndexes for tasks that can panic with ErrUnreadableState. It moves a panic to the caller's goroutine.
func (t *accountTable) runReads(taskCount int, runTask func(index int)) {
	failures := make([]any, taskCount)
	parallel.RunIndexes(t.pager.readerCount, taskCount, func(index int) {
		defer func() { failures[index] = recover() }()
		runTask(index)
	})
	if failure := cmp.Or(failures...); failure != nil {
		panic(failure)
	}
}

func (t *accountTable) prepareRead(pageIndex uint32) *pageRead {
	return new(t.pager.table.prepareRead(t.shard, t.tree, pageIndex))
}

func (t *accountTable) readAbsentPage(pageIndex uint32) *pageRead {
	read := t.prepareRead(pageIndex)
	abortOnError(read.storage, read.readPage())
	return read
}

func (t *accountTable) installPage(read *pageRead) {
	t.pager.mutex.Lock()
	defer t.pager.mutex.Unlock()
	t.pages[read.pageIndex], t.extensions[read.pageIndex] = read.records.pages[0], read.records.extensions[0]
	t.tree.SetPage(read.pageIndex, read.nodes)
	t.index.visitPage(&t.recordStore, read.pageIndex, (*keySet).insertSlot)
	t.pager.absentCount--
}

// sumBalances returns the sum of all balances, modulo 2^64. It leaves absent pages absent.
func (t *accountTable) sumBalances() (amount uint64) {
	for pageIndex, records := range t.pages[:countPages(t.size)] {
		if records == nil {
			records = t.readAbsentPage(uint32(pageIndex)).records.pages[0]
		}
		for offset := range min(recordsPerPage, t.size-pageIndex*recordsPerPage) {
			amount += records[offset].balance
		}
	}
	return amount
}
