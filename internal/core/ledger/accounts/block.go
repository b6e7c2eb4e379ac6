package accounts

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/nonceset"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// minParallelCount is the number of modified records below which other cores gain less than it costs to wake them.
const minParallelCount = 256

// undoLog reverts the table to its state before one block.
type undoLog struct {
	recordstore.UndoList
	storeSize int
	roots     commitment.ReplacedRoots
	// previousTree is set if the block has changed the layout.
	previousTree *commitment.Tree
	// savedLength is the number of entries that the views have seen.
	savedLength int
}

// blockState is what the table tracks while a block executes. A block of a table that exceeds its resident limit executes in rounds,
// after each of which any page can be evicted.
type blockState struct {
	undo *undoLog // Nil between blocks.
	// The next group is empty between rounds. dirtyIndexes holds the records whose leaves are out of date, linkedPages the pages with
	// a new link, and extendedIndexes the records with a new extension.
	dirtyIndexes, linkedPages, extendedIndexes []uint32
	// missingKeyHashes holds those that the checkpoint is known to lack.
	missingKeyHashes map[[20]byte]struct{}
	// earlierSet holds the records of the finished rounds, or is empty.
	earlierSet recordstore.IndexSet
	sortBuffer []uint32
	deferred   deferredUpdate
}

func (t *Table) countCommitted() int {
	if len(t.speculative) == 0 {
		return t.Size
	}
	return t.speculative[0].storeSize
}

// RunBlock pushes a speculative block in layout, which must not be below the table's. execute modifies the records, and must end
// with FinishBlock.
func (t *Table) RunBlock(layout protocol.StateLayout, coreCount int, execute func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	undo := new(undoLog)
	if last := len(t.spareLogs) - 1; last >= 0 {
		undo, t.spareLogs = t.spareLogs[last], t.spareLogs[:last]
	}
	undo.storeSize, undo.previousTree = t.Size, t.beginLayout(layout, coreCount)
	t.evictBeforeRound()
	t.block.undo = undo
	execute()
	t.saveForViews()
	t.speculative, t.block.undo = append(t.speculative, undo), nil
}

// FinishEarlyRound finishes a round that is not the block's last, and evicts pages. All receipts must be hashed.
func (t *Table) FinishEarlyRound(coreCount int) {
	t.completeRecords(coreCount)
	t.updateTree(nil, coreCount)
	t.block.earlierSet.GrowSet(t.Size)
	for entry := range t.block.undo.ListEntries() {
		t.block.earlierSet.InsertIndex(entry.Index)
	}
	t.evictBeforeRound()
}

// FinishBlock finishes the last round on at most coreCount cores. Each record that needs a blind gets a new one from secret.
func (t *Table) FinishBlock(secret *protocol.Hash, coreCount int) {
	t.completeRecords(coreCount)
	t.finishLinkedBlock(secret, coreCount)
}

// finishLinkedBlock follows completeRecords.
func (t *Table) finishLinkedBlock(secret *protocol.Hash, coreCount int) {
	t.updateTree(secret, coreCount)
	// The secret depends on the whole block, so the earlier rounds have hashed their records with the old blinds.
	for round := range slices.Chunk(t.block.earlierSet.TakeIndexes(nil), t.GetRoundLength()) {
		t.evictBeforeRound()
		t.loadRecords(round)
		for _, index := range round {
			if t.GetRecord(index).Has(recordstore.NeedsBlind) {
				t.block.dirtyIndexes = append(t.block.dirtyIndexes, index)
			}
		}
		t.updateTree(secret, coreCount)
	}
	t.block.earlierSet = t.block.earlierSet[:0]
}

// completeRecords links the round's new accounts, and hashes its extensions.
func (t *Table) completeRecords(coreCount int) {
	if linkedSize := max(t.tree.CountRecords(), t.block.deferred.size); linkedSize < t.Size {
		t.linkAccounts(linkedSize, coreCount)
	}
	var modifiedSets []*nonceset.Set
	for _, index := range t.block.extendedIndexes {
		extended := t.GetExtension(index)
		t.GetRecord(index).Flags &^= recordstore.OwnsExtension
		if extended.Controls != nil && extended.Controls.IsEmpty() {
			extended.Controls = nil
		}
		weight := extended.ComputeWeight() // It is 0 if the extension is empty.
		t.pager.addResidentWeight(weight - extended.Weight)
		extended.Weight = weight
		if set := &extended.UnusedNonces; extended.IsEmpty() {
			t.SetExtension(index, nil)
		} else if len(set.Pages) > 0 && set.Hash.IsZero() {
			modifiedSets = append(modifiedSets, set)
		}
	}
	nonceset.HashSets(modifiedSets, coreCount)
	t.block.extendedIndexes = t.block.extendedIndexes[:0]
	clear(t.block.missingKeyHashes)
}

// updateTree empties dirtyIndexes and linkedPages. If secret is nil, it derives no blind.
func (t *Table) updateTree(secret *protocol.Hash, coreCount int) {
	block := &t.block
	if t.HasDeferredUpdate() {
		block.dirtyIndexes = block.deferred.takeIndexes(block.dirtyIndexes, t.Size)
	} else {
		block.dirtyIndexes, block.sortBuffer = sortIndexes(block.dirtyIndexes, block.sortBuffer, t.Size)
	}
	slices.Sort(block.linkedPages)
	block.linkedPages = slices.Compact(block.linkedPages)
	for _, changes := range t.changeSets {
		changes.insertIndexes(block.dirtyIndexes, block.linkedPages)
	}
	var replaced *commitment.ReplacedRoots
	if block.undo != nil {
		replaced = &block.undo.roots
	}
	if len(block.dirtyIndexes) < minParallelCount {
		coreCount = 1
	}
	t.tree.Update(block.dirtyIndexes, block.linkedPages, secret, coreCount, replaced)
	block.dirtyIndexes, block.linkedPages = block.dirtyIndexes[:0], block.linkedPages[:0]
}

// sortIndexes sorts indexes below size by their digits. It returns the sorted slice and the other one, either of which can be buffer.
func sortIndexes(indexes, buffer []uint32, size int) (sorted, other []uint32) {
	const digitBits, minRadixLength = 9, 128
	if len(indexes) < minRadixLength {
		slices.Sort(indexes)
		return indexes, buffer
	}
	buffer = slices.Grow(buffer[:0], len(indexes))[:len(indexes)]
	for shift := 0; size>>shift > 0; shift += digitBits {
		var starts [1 << digitBits]uint32
		for _, index := range indexes {
			starts[index>>shift%(1<<digitBits)]++
		}
		var start uint32
		for digit, count := range starts {
			starts[digit], start = start, start+count
		}
		for _, index := range indexes {
			position := &starts[index>>shift%(1<<digitBits)]
			buffer[*position] = index
			*position++
		}
		indexes, buffer = buffer, indexes
	}
	return indexes, buffer
}

// Commit makes the oldest speculative block permanent.
func (t *Table) Commit() { t.dropUndoLog(0) }

func (t *Table) dropUndoLog(position int) {
	undo := t.speculative[position]
	undo.ReleasePages()
	*undo = undoLog{roots: commitment.ReplacedRoots{Accounts: undo.roots.Accounts[:0], Links: undo.roots.Links[:0]}}
	t.speculative, t.spareLogs = slices.Delete(t.speculative, position, position+1), append(t.spareLogs, undo)
}

// Rollback undoes the newest block on at most coreCount cores. It recomputes the tree's nodes, so that a block need not save them.
func (t *Table) Rollback(coreCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.HasDeferredUpdate() {
		t.updateTree(nil, coreCount)
	}
	last := len(t.speculative) - 1
	undo := t.speculative[last]
	for offset, entry := range t.listOrderEntries(undo.storeSize) {
		t.index.removeRecord(&t.Store, uint32(undo.storeSize+offset))
		t.order.DeleteEntry(entry)
	}
	t.Size = undo.storeSize
	var absentEntries []*recordstore.UndoEntry
	for entry := range undo.ListEntries() {
		if t.Pages[entry.Index/pageLength] == nil {
			absentEntries = append(absentEntries, entry)
		} else {
			t.restoreRecord(entry)
		}
	}
	t.updateTree(nil, coreCount)
	for round := range slices.Chunk(absentEntries, t.GetRoundLength()) {
		indexes := make([]uint32, len(round))
		for position, entry := range round {
			indexes[position] = entry.Index
		}
		t.loadRecords(indexes)
		for _, entry := range round {
			t.restoreRecord(entry)
		}
		t.updateTree(nil, coreCount)
	}
	t.revertLayout(undo.previousTree)
	t.dropUndoLog(last)
}

func (t *Table) restoreRecord(entry *recordstore.UndoEntry) {
	if int(entry.Index) < t.Size {
		t.block.dirtyIndexes = append(t.block.dirtyIndexes, entry.Index)
		if t.GetRecord(entry.Index).LinkHash != entry.Record.LinkHash {
			t.block.linkedPages = append(t.block.linkedPages, entry.Index/pageLength)
		}
	}
	t.pager.addResidentWeight(entry.Extension.GetWeight() - t.GetExtension(entry.Index).GetWeight())
	entry.RestoreRecord(&t.Store, entry.Index)
}
