package ledger

import (
	"cmp"
	"slices"
	"sync"

	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/protocol"
)

// pager keeps the pages of idle accounts out of memory. An absent page is its content in table with its delta on top,
// and its accounts are not in the accountIndex. The first page, and a last page that is not full, are never absent.
type pager struct {
	// mutex is held while a page is installed or evicted or table changes, and by a Snapshot while it looks at them.
	mutex   sync.Mutex
	table   *PageTable // Nil if the state has no indexed checkpoint.
	changes *ChangeSet // Since the version of table.

	deltas           map[uint32]pageDelta // By page index.
	deltaRecordCount int

	// residentWeight is the sum of the weights of the resident extensions, and peakWeight its highest value so far.
	residentWeight, peakWeight int

	absentCount      int
	maxResidentCount int // Zero means no limit.
	// queue holds the resident pages from 1 to lastQueuedPage, in the order of their eviction.
	queue          []uint32
	lastQueuedPage uint32
	loadedCount    int // Since the last eviction.
	readerCount    int
	// runUnlocked is set while a block executes. It lets the snapshots advance during a read.
	runUnlocked func(read func())
}

func (p *pager) addResidentWeight(weight int) {
	p.residentWeight += weight
	p.peakWeight = max(p.peakWeight, p.residentWeight)
}

// SetReaderCount lets readerCount goroutines read absent accounts at a time. It changes no result.
func (s *State) SetReaderCount(readerCount int) { s.accounts.pager.readerCount = readerCount }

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
	p.trimDeltas()
	s.accounts.order.replaceRuns(table.order)
	for int(p.lastQueuedPage)+1 < table.size/recordsPerPage {
		if p.lastQueuedPage++; s.accounts.pages[p.lastQueuedPage] != nil {
			p.queue = append(p.queue, p.lastQueuedPage)
		}
	}
}

// loadParties loads the senders of transactions, and the recipients of those that checker accepts now. The others pay no fee.
func (t *accountTable) loadParties(transactions []*protocol.Transaction, checker *authorizer) {
	if t.loadSenders(transactions); t.pager.absentCount == 0 {
		return
	}
	var addresses []protocol.Address
	for _, transaction := range transactions {
		if !t.isUnknown(&transaction.Recipient) {
			continue
		}
		if _, err := checker.authorizeTransaction(transaction); err == nil {
			addresses = append(addresses, transaction.Recipient)
		}
	}
	t.loadAccounts(addresses)
}

// IsNonResident reports whether address is of this shard, and its account does not exist or is not in memory.
func (s *State) IsNonResident(address *protocol.Address) bool { return s.accounts.isUnknown(address) }

// isUnknown reports whether address is of this shard and has no resident account.
func (t *accountTable) isUnknown(address *protocol.Address) bool {
	return address.Shard == t.shard && t.index.findRecord(&t.recordStore, &address.KeyHash) == listHeadIndex
}

// loadRecipients loads the accounts that entries credit.
func (t *accountTable) loadRecipients(entries []protocol.OutboxEntry) {
	if t.pager.absentCount == 0 {
		return
	}
	addresses := make([]protocol.Address, len(entries))
	for position := range entries {
		addresses[position] = entries[position].Recipient
	}
	t.loadAccounts(addresses)
}

// loadSenders loads the senders of transactions.
func (t *accountTable) loadSenders(transactions []*protocol.Transaction) {
	if t.pager.absentCount == 0 {
		return
	}
	addresses := make([]protocol.Address, 0, len(transactions))
	for _, transaction := range transactions {
		addresses = append(addresses, transaction.Sender)
	}
	t.loadAccounts(addresses)
}

// loadAccounts loads those of the accounts at addresses that exist. It overwrites addresses.
func (t *accountTable) loadAccounts(addresses []protocol.Address) {
	addresses = slices.DeleteFunc(addresses, func(address protocol.Address) bool { return !t.isUnknown(&address) })
	hashes, candidates := protocol.HashEach(addresses), make([][]uint32, len(addresses))
	t.runReads(len(hashes), func(begin, end int) {
		for position := begin; position < end; position++ {
			candidates[position] = t.order.listCandidates(&hashes[position])
		}
	})
	t.loadRecords(slices.Concat(candidates...))
}

// loadRecords loads the pages of the records at indexes. Outside a block it can evict any other page.
func (t *accountTable) loadRecords(indexes []uint32) {
	if t.pager.runUnlocked == nil {
		t.evictPages()
	}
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
	reads := make([]pageRead, len(pageIndexes))
	t.runReads(len(reads), func(begin, end int) { t.readAbsentPages(reads[begin:end], pageIndexes[begin:end]) })
	for position := range reads {
		t.installPage(&reads[position])
	}
	t.pager.queue = append(t.pager.queue, pageIndexes...)
	t.pager.loadedCount += len(reads)
}

// runReads is parallel.RunRanges for tasks that can panic with ErrUnreadableState. It moves a panic to the caller's goroutine.
// A range has at most maxGroupPages reads.
func (t *accountTable) runReads(readCount int, runTask func(begin, end int)) {
	rangeLength := min(maxGroupPages, 1+readCount/max(1, t.pager.readerCount))
	failures := make([]any, 1+readCount/rangeLength)
	runTasks := func() {
		parallel.RunRanges(t.pager.readerCount, readCount, rangeLength, func(begin, end int) {
			defer func() { failures[begin/rangeLength] = recover() }()
			runTask(begin, end)
		})
	}
	if t.pager.runUnlocked != nil && readCount > 1 {
		t.pager.runUnlocked(runTasks)
	} else {
		runTasks()
	}
	if failure := cmp.Or(failures...); failure != nil {
		panic(failure)
	}
}

func (t *accountTable) prepareRead(pageIndex uint32) *pageRead {
	read := t.pager.table.prepareRead(t.shard, t.tree, pageIndex, nil)
	read.delta = t.pager.deltas[pageIndex]
	return &read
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
	t.pager.addResidentWeight(t.extensions[read.pageIndex].sumWeights())
	t.tree.SetPage(read.pageIndex, read.nodes)
	t.index.visitPage(&t.recordStore, read.pageIndex, (*keySet).insertSlot)
	t.pager.setDelta(read.pageIndex, nil)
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
