package accounts

import (
	"cmp"
	"slices"
	"sync"

	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/hashtable"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// Pager keeps the pages of idle accounts out of memory. An absent page is its content in table with its delta on top,
// and its accounts are not in the accountIndex. The first page, and a last page that is not full, are never absent.
type Pager struct {
	// Mutex is held while a page is installed or evicted or table changes, and by a Snapshot while it looks at them.
	Mutex   sync.Mutex
	Table   *PageTable // Nil if the state has no indexed checkpoint.
	Changes *ChangeSet // Since the version of table.

	Deltas           map[uint32]recordstore.PageDelta // By page index.
	DeltaRecordCount int

	// residentWeight is the sum of the weights of the resident extensions, and peakWeight its highest value so far.
	residentWeight, peakWeight int

	AbsentCount      int
	MaxResidentCount int // Zero means no limit.
	// Queue holds the resident pages from 1 to LastQueuedPage, in the order of their eviction.
	Queue          []uint32
	LastQueuedPage uint32
	loadedCount    int // Since the last eviction.
	ReaderCount    int
	// runUnlocked is set while a block executes. It lets the snapshots advance during a read.
	runUnlocked func(read func())
}

func (p *Pager) addResidentWeight(weight int) {
	p.residentWeight += weight
	p.peakWeight = max(p.peakWeight, p.residentWeight)
}

// LoadParties loads the senders of transactions, and the recipients of those that authorize accepts now. The others pay no fee.
func (t *Table) LoadParties(transactions []*protocol.Transaction, authorize func(*protocol.Transaction) (uint32, error)) {
	if t.LoadSenders(transactions); t.Pager.AbsentCount == 0 {
		return
	}
	var addresses []protocol.Address
	for _, transaction := range transactions {
		if !t.IsUnknown(&transaction.Recipient) {
			continue
		}
		if _, err := authorize(transaction); err == nil {
			addresses = append(addresses, transaction.Recipient)
		}
	}
	t.loadAccounts(addresses)
}

// IsUnknown reports whether address is of this shard and has no resident account.
func (t *Table) IsUnknown(address *protocol.Address) bool {
	return address.Shard == t.Shard && t.Index.findRecord(&t.Store, &address.KeyHash) == recordstore.ListHeadIndex
}

// LoadRecipients loads the accounts that entries credit.
func (t *Table) LoadRecipients(entries []protocol.OutboxEntry) {
	if t.Pager.AbsentCount == 0 {
		return
	}
	addresses := make([]protocol.Address, len(entries))
	for position := range entries {
		addresses[position] = entries[position].Recipient
	}
	t.loadAccounts(addresses)
}

// LoadSenders loads the senders of transactions.
func (t *Table) LoadSenders(transactions []*protocol.Transaction) {
	if t.Pager.AbsentCount == 0 {
		return
	}
	addresses := make([]protocol.Address, 0, len(transactions))
	for _, transaction := range transactions {
		addresses = append(addresses, transaction.Sender)
	}
	t.loadAccounts(addresses)
}

// loadAccounts loads those of the accounts at addresses that exist. It overwrites addresses.
func (t *Table) loadAccounts(addresses []protocol.Address) {
	addresses = slices.DeleteFunc(addresses, func(address protocol.Address) bool { return !t.IsUnknown(&address) })
	hashes, candidates := protocol.HashEach(addresses), make([][]uint32, len(addresses))
	t.runReads(len(hashes), func(begin, end int) {
		for position := begin; position < end; position++ {
			candidates[position] = t.Order.ListCandidates(&hashes[position])
		}
	})
	t.loadRecords(slices.Concat(candidates...))
}

// loadRecords loads the pages of the records at indexes. Outside a block it can evict any other page.
func (t *Table) loadRecords(indexes []uint32) {
	if t.Pager.runUnlocked == nil {
		t.EvictPages()
	}
	var pageIndexes []uint32
	for _, index := range indexes {
		if t.Pages[index/recordstore.RecordsPerPage] == nil {
			pageIndexes = append(pageIndexes, index/recordstore.RecordsPerPage)
		}
	}
	if len(pageIndexes) == 0 {
		return
	}
	slices.Sort(pageIndexes)
	pageIndexes = slices.Compact(pageIndexes)
	reads := make([]PageRead, len(pageIndexes))
	t.runReads(len(reads), func(begin, end int) { t.readAbsentPages(reads[begin:end], pageIndexes[begin:end]) })
	for position := range reads {
		t.InstallPage(&reads[position])
	}
	t.Pager.Queue = append(t.Pager.Queue, pageIndexes...)
	t.Pager.loadedCount += len(reads)
}

// runReads is parallel.RunRanges for tasks that can panic with ErrUnreadableState. It moves a panic to the caller's goroutine.
// A range has at most maxGroupPages reads.
func (t *Table) runReads(readCount int, runTask func(begin, end int)) {
	rangeLength := min(maxGroupPages, 1+readCount/max(1, t.Pager.ReaderCount))
	failures := make([]any, 1+readCount/rangeLength)
	runTasks := func() {
		parallel.RunRanges(t.Pager.ReaderCount, readCount, rangeLength, func(begin, end int) {
			defer func() { failures[begin/rangeLength] = recover() }()
			runTask(begin, end)
		})
	}
	if t.Pager.runUnlocked != nil && readCount > 1 {
		t.Pager.runUnlocked(runTasks)
	} else {
		runTasks()
	}
	if failure := cmp.Or(failures...); failure != nil {
		panic(failure)
	}
}

// PrepareRead returns the read of the absent page at pageIndex.
func (t *Table) PrepareRead(pageIndex uint32) *PageRead {
	read := t.Pager.Table.prepareRead(t.Shard, t.Tree, pageIndex, nil)
	read.delta = t.Pager.Deltas[pageIndex]
	return &read
}

func (t *Table) readAbsentPage(pageIndex uint32) *PageRead {
	read := t.PrepareRead(pageIndex)
	checkpointio.AbortOnError(read.Storage, read.ReadPage())
	return read
}

// InstallPage makes the page of a finished read resident.
func (t *Table) InstallPage(read *PageRead) {
	t.Pager.Mutex.Lock()
	defer t.Pager.Mutex.Unlock()
	t.Pages[read.PageIndex], t.Extensions[read.PageIndex] = read.Records.Pages[0], read.Records.Extensions[0]
	t.Pager.addResidentWeight(t.Extensions[read.PageIndex].SumWeights())
	t.Tree.SetPage(read.PageIndex, read.nodes)
	t.Index.visitPage(&t.Store, read.PageIndex, (*hashtable.Set).InsertSlot)
	t.Pager.setDelta(read.PageIndex, nil)
	t.Pager.AbsentCount--
}

// SumBalances returns the sum of all balances, modulo 2^64. It leaves absent pages absent.
func (t *Table) SumBalances() (amount uint64) {
	for pageIndex, records := range t.Pages[:recordstore.CountPages(t.Size)] {
		if records == nil {
			records = t.readAbsentPage(uint32(pageIndex)).Records.Pages[0]
		}
		for offset := range min(recordstore.RecordsPerPage, t.Size-pageIndex*recordstore.RecordsPerPage) {
			amount += records[offset].Balance
		}
	}
	return amount
}
