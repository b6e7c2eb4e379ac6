package accounts

import (
	"cmp"
	"slices"
	"sync"

	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/paged"
	"github.com/nalora/nalora/internal/core/ledger/pagestore"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// pager keeps the pages of idle accounts out of memory. An absent page is its content in stored with its delta on top,
// and its accounts are not in the accountIndex. The first page, and a last page that is not full, are never absent.
type pager struct {
	// mutex is held while a page is installed or evicted or stored changes, and by a View while it looks at them.
	mutex   sync.Mutex
	stored  *pagestore.Table // Nil if the table has no indexed checkpoint.
	changes *ChangeSet       // Since the version of stored.

	deltas           map[uint32]recordstore.PageDelta // By page index.
	deltaRecordCount int

	// residentWeight is the sum of the weights of the resident extensions, and peakWeight its highest value so far.
	residentWeight, peakWeight int

	// unverified holds the pages of ReadAllPages that have not been compared with their roots.
	unverified      recordstore.IndexSet
	unverifiedCount int
	hasher          *pageHasher // Nil unless there is one.

	absentCount      int
	maxResidentCount int // Zero means no limit.
	// queue holds the resident pages from 1 to lastQueuedPage, in the order of their eviction.
	queue           []uint32
	lastQueuedPage  uint32
	loadedCount     int // Since the last eviction.
	nextPreloadPage uint32
	readerCount     int
	recycler        recycler
	recordAllocator paged.Allocator[recordstore.Page]
	nodeAllocator   paged.Allocator[merkle.Page]
}

func (p *pager) addResidentWeight(weight int) {
	p.residentWeight += weight
	p.peakWeight = max(p.peakWeight, p.residentWeight)
}

// SetReaderCount lets readerCount goroutines read absent accounts at a time.
func (t *Table) SetReaderCount(readerCount int) { t.pager.readerCount = readerCount }

// ExtendCheckpoint runs extend, which may modify the table's checkpoint, while no view reads that.
func (t *Table) ExtendCheckpoint(extend func()) {
	t.pager.mutex.Lock()
	defer t.pager.mutex.Unlock()
	extend()
}

// UseCheckpoint makes the table read absent accounts through stored. Its version must not be older than that of the previous
// one, and changes must have started at it.
func (t *Table) UseCheckpoint(stored *pagestore.Table, changes *ChangeSet) {
	p := &t.pager
	p.mutex.Lock()
	defer p.mutex.Unlock()
	changes.referenceCount++
	p.changes.Release()
	p.stored, p.changes = stored, changes
	p.trimDeltas()
	t.order.ReplaceRuns(stored.Order)
	for int(p.lastQueuedPage)+1 < stored.Size/pageLength {
		if p.lastQueuedPage++; t.Pages[p.lastQueuedPage] != nil {
			p.queue = append(p.queue, p.lastQueuedPage)
		}
	}
}

// IsNonResident reports whether address is of this shard, and its account does not exist or is not in memory. It reads no record, and so
// errs for about one such address in 40,000 at 12.5 million accounts.
func (t *Table) IsNonResident(address *protocol.Address) bool {
	return address.Shard == t.Shard && t.index.guessRecord(t.index.hashKey(&address.KeyHash)) == listHeadIndex
}

// LoadAccounts loads those accounts that exist at the results of getAddress for the positions below count, for which isNeeded holds
// unless that is nil. It can miss an account, which FindAccount then loads.
func (t *Table) LoadAccounts(count int, getAddress func(position int) *protocol.Address, isNeeded func(position int) bool) {
	var unknown []protocol.Address
	var unverified []uint32
	for begin := 0; begin < count && t.pager.hasUnusablePages(); begin += 2 * prefetch.BatchSize {
		batch := make([]*protocol.Address, 0, 2*prefetch.BatchSize)
		for position := begin; position < min(count, begin+cap(batch)); position++ {
			batch = append(batch, getAddress(position))
		}
		t.PrefetchSlots(batch)
		for offset, address := range batch {
			if address.Shard != t.Shard {
				continue
			}
			if guess := t.index.guessRecord(t.index.hashKey(&address.KeyHash)); t.isUnverified(guess) {
				unverified = append(unverified, guess)
			} else if guess == listHeadIndex && (isNeeded == nil || isNeeded(begin+offset)) {
				unknown = append(unknown, *address)
			}
		}
	}
	if len(unverified) > 0 {
		t.loadRecords(unverified)
	}
	if len(unknown) > 0 {
		t.loadAccounts(unknown)
	}
}

// loadAccounts loads those of the accounts at addresses that exist.
func (t *Table) loadAccounts(addresses []protocol.Address) {
	hashes, candidates := protocol.HashEach(addresses), make([][]uint32, len(addresses))
	t.runReads(t.pager.readerCount, len(hashes), pagestore.MaxBatchPages, func(begin, end int) {
		for position := begin; position < end; position++ {
			candidates[position] = t.order.ListCandidates(&hashes[position])
		}
	})
	for position := range addresses {
		if block := &t.block; len(candidates[position]) == 0 && block.undo != nil {
			if block.missingKeyHashes == nil {
				block.missingKeyHashes = map[[20]byte]struct{}{}
			}
			block.missingKeyHashes[addresses[position].KeyHash] = struct{}{}
		}
	}
	t.loadRecords(slices.Concat(candidates...))
}

// loadRecords loads and verifies the pages of the records at indexes. Outside a block it can evict any other page.
func (t *Table) loadRecords(indexes []uint32) {
	if t.block.undo == nil {
		t.evictPages()
	}
	var pageIndexes, unverifiedPages []uint32
	for _, index := range indexes {
		if t.Pages[index/pageLength] == nil {
			pageIndexes = append(pageIndexes, index/pageLength)
		} else if t.isUnverified(index) {
			unverifiedPages = append(unverifiedPages, index/pageLength)
		}
	}
	slices.Sort(unverifiedPages)
	t.verifyResidentPages(slices.Compact(unverifiedPages))
	if len(pageIndexes) == 0 {
		return
	}
	slices.Sort(pageIndexes)
	pages := t.allocatePages(slices.Compact(pageIndexes))
	t.runReads(t.pager.readerCount, len(pages), pagestore.MaxBatchPages, func(begin, end int) { t.newBatch(pages[begin:end]).MustRead() })
	t.installPages(pages)
}

// allocatePages returns the memory for the pages at pageIndexes.
func (t *Table) allocatePages(pageIndexes []uint32) []pagestore.Page {
	p, pages := &t.pager, make([]pagestore.Page, len(pageIndexes))
	liveCount := min(t.Size, cmp.Or(p.maxResidentCount, t.Size)) / pageLength
	for position, pageIndex := range pageIndexes {
		memory := p.recycler.takePage()
		if memory.records == nil {
			memory.records = p.recordAllocator.Allocate(liveCount)
		}
		if memory.nodes == nil {
			memory.nodes = p.nodeAllocator.Allocate(liveCount)
		}
		pages[position] = pagestore.Page{Index: pageIndex, Records: memory.records, Nodes: memory.nodes}
	}
	return pages
}

// newBatch returns the read of absent pages.
func (t *Table) newBatch(pages []pagestore.Page) *pagestore.Batch {
	for position := range pages {
		page := &pages[position]
		t.tree.PrefetchRoots(pages[min(position+prefetch.BatchSize, len(pages)-1)].Index)
		page.Roots, page.Delta = t.tree.GetPageRoots(page.Index), t.pager.deltas[page.Index]
	}
	return t.pager.stored.NewBatch(t.Shard, t.tree.Layout, pages)
}

// runReads divides readCount reads of the checkpoint among readerCount goroutines, in ranges of at most maxRangeLength. It moves a
// panic with ErrUnreadableState to the caller's goroutine.
func (t *Table) runReads(readerCount, readCount, maxRangeLength int, runTask func(begin, end int)) {
	rangeLength := min(maxRangeLength, 1+readCount/max(1, readerCount))
	failures := make([]any, 1+readCount/rangeLength)
	// A block that mostly reads pages would otherwise starve the checkpoint that frees its memory.
	if t.block.undo != nil && readCount > 1 && t.exceedsResidentLimit() {
		t.saveForViews()
		t.mutex.Unlock()
		defer t.mutex.Lock()
	}
	parallel.RunRanges(readerCount, readCount, rangeLength, func(begin, end int) {
		defer func() { failures[begin/rangeLength] = recover() }()
		runTask(begin, end)
	})
	if failure := cmp.Or(failures...); failure != nil {
		panic(failure)
	}
}

func (t *Table) installPages(pages []pagestore.Page) {
	p := &t.pager
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for position := range pages {
		page := &pages[position]
		t.attachPage(page.Index, page.Records, page.Extensions)
		t.tree.SwapNodes(page.Index, page.Nodes)
	}
	t.index.insertPages(&t.Store, pages, p.readerCount)
	p.loadedCount += len(pages)
}

// attachPage makes the absent page at pageIndex resident, without its nodes and its index slots. It needs the pager's mutex.
func (t *Table) attachPage(pageIndex uint32, records *recordstore.Page, extensions *recordstore.ExtensionPage) {
	p := &t.pager
	t.Pages[pageIndex], t.Extensions[pageIndex] = records, extensions
	p.addResidentWeight(extensions.SumWeights())
	p.setDelta(pageIndex, nil)
	if p.absentCount--; pageIndex > 0 && pageIndex <= p.lastQueuedPage {
		p.queue = append(p.queue, pageIndex)
	}
}

// visitSpans calls visit concurrently for each span, on at most coreCount cores. It leaves absent pages absent.
func (t *Table) visitSpans(coreCount int, visit func(span *recordstore.Store)) {
	t.runReads(coreCount, (t.Size+SpanSize-1)/SpanSize, 1, func(span, _ int) {
		buffer := spanPool.Get().(*recordstore.Store)
		defer spanPool.Put(buffer)
		records := &recordstore.Store{Shard: t.Shard, FirstLeaf: span * SpanSize, Size: min(SpanSize, t.Size-span*SpanSize)}
		begin, end := span*PagesPerSpan, span*PagesPerSpan+recordstore.CountPages(records.Size)
		records.Pages, records.Extensions = slices.Clone(t.Pages[begin:end]), slices.Clone(t.Extensions[begin:end])
		var absentPages []pagestore.Page
		for offset := range records.Pages {
			if !t.isUsable(uint32(begin + offset)) {
				buffer.AllocatePages((offset + 1) * pageLength)
				records.Pages[offset] = buffer.Pages[offset]
				absentPages = append(absentPages, pagestore.Page{Index: uint32(begin + offset), Records: buffer.Pages[offset]})
			}
		}
		if len(absentPages) > 0 {
			t.newBatch(absentPages).MustRead()
		}
		for position := range absentPages {
			records.Extensions[absentPages[position].Index%PagesPerSpan] = absentPages[position].Extensions
		}
		visit(records)
	})
}
