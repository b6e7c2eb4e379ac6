package accounts

import (
	"encoding/binary"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/addressorder"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/nonceset"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/digest"
)

// Table is the accounts of a shard with their indexes and their Merkle tree.
type Table struct {
	recordstore.Store
	Index *accountIndex
	// guesses caches the results of PrepareLookups by the first bits of the address, which spares FindAccount its search.
	guesses [1024]uint32
	Order   addressorder.Order
	Tree    *merkle.PagedTree
	Pager   Pager
	Undo    recordstore.UndoLog // Of the executing block.
	// extendedIndexes holds the records to which the executing block has given a new extension.
	extendedIndexes []uint32
	// Migration is set from PrepareMigration until the first block of version 2 is committed.
	Migration *migration

	ChangeSets []*ChangeSet // Those that are not released.

	// DirtySet holds the records whose leaves are out of date. It is empty between rounds.
	DirtySet     IndexSet
	dirtyIndexes []uint32
	// A block of a state that exceeds its resident limit executes in rounds, after each of which any page can be evicted.
	// earlierSet holds the records of its finished rounds, or is empty. undo holds these and DirtySet.
	earlierSet IndexSet
}

// NewTable indexes store on at most coreCount cores, given the leaves of the state tree. sortEntries must return
// the result of SortPrefixes.
func NewTable(store recordstore.Store, leaves []protocol.Hash, coreCount int, sortEntries func() []addressorder.Entry) *Table {
	t := &Table{Store: store}
	for _, extensions := range store.Extensions {
		t.Pager.addResidentWeight(extensions.SumWeights())
	}
	parallel.Run(coreCount,
		func() { t.Order = addressorder.NewOrder(sortEntries(), store.Size) },
		func() { t.Tree = merkle.NewPagedTree(leaves) },
		func() { t.Index = NewAccountIndex(&store, coreCount) },
	)
	t.DirtySet.GrowSet(t.Size)
	return t
}

// GetGuess returns the cached record index for address, which can be wrong.
func (t *Table) GetGuess(address *protocol.Address) *uint32 {
	return &t.guesses[int(binary.LittleEndian.Uint16(address.KeyHash[:]))%len(t.guesses)]
}

// FindAccount returns the record index of the account at address. It can read the checkpoint.
func (t *Table) FindAccount(address *protocol.Address) (index uint32, isFound bool) {
	if guess := *t.GetGuess(address); guess != recordstore.ListHeadIndex && int(guess) < t.Size &&
		t.GetRecord(guess).HasKeyHash(&address.KeyHash) {
		return guess, address.Shard == t.Shard
	}
	index = t.Index.findRecord(&t.Store, &address.KeyHash)
	if index == recordstore.ListHeadIndex && t.Pager.AbsentCount > 0 {
		t.loadAccounts([]protocol.Address{*address})
		index = t.Index.findRecord(&t.Store, &address.KeyHash)
	}
	return index, index != recordstore.ListHeadIndex && address.Shard == t.Shard
}

// ReadAccountKeys is State.GetAccountKeys.
func (t *Table) ReadAccountKeys(address protocol.Address) protocol.Account {
	account := protocol.Account{Address: address}
	if index, isFound := t.FindAccount(&address); isFound {
		extended := t.ReadExtension(index)
		account.Key, account.RecoveryKey, account.Controls = extended.Key, extended.RecoveryKey, extended.Controls.Clone()
	}
	return account
}

// ModifyRecord returns the record at index for writing. The first call in a block saves it for undo.
func (t *Table) ModifyRecord(index uint32) *recordstore.Record {
	target := t.GetRecord(index)
	if t.DirtySet.InsertIndex(index) && !t.earlierSet.ContainsIndex(index) {
		saved := t.Undo.AppendEntry()
		saved.Extension, saved.Index = t.GetExtension(index), index
		saved.Record = *target
	}
	return target
}

// ModifyExtension returns the extension of the record at index for writing, and allocates it if need be.
func (t *Table) ModifyExtension(index uint32) *recordstore.Extension {
	current := t.ReadExtension(index)
	if t.GetRecord(index).OwnsExtension {
		return current
	}
	t.ModifyRecord(index).OwnsExtension = true
	copied := &recordstore.Extension{
		Key: current.Key, RecoveryKey: current.RecoveryKey, UnusedNonces: current.UnusedNonces.Clone(), Controls: current.Controls.Clone(),
		Weight: current.Weight,
	}
	t.SetExtension(index, copied)
	t.extendedIndexes = append(t.extendedIndexes, index)
	return copied
}

// UseNonce marks a usable nonce as used, and returns the nonces that this voids.
func (t *Table) UseNonce(index uint32, nonce uint64) (voided protocol.NonceRanges) {
	target := t.ModifyRecord(index)
	if nonce < target.HighestNonce {
		t.ModifyExtension(index).UnusedNonces.RemoveNonce(nonce)
		return nil
	}
	if nonce > target.HighestNonce+1 {
		t.ModifyExtension(index).UnusedNonces.InsertRange(protocol.NonceRange{First: target.HighestNonce + 1, Last: nonce - 1})
	}
	target.HighestNonce = nonce
	if t.ReadExtension(index).UnusedNonces.IsVoidedBy(nonce) {
		return t.ModifyExtension(index).UnusedNonces.RemoveVoided(nonce)
	}
	return nil
}

// FindOrCreateAccount returns the index of the account at address, which must be on this shard. FinishBlock links a new one.
func (t *Table) FindOrCreateAccount(address *protocol.Address) uint32 {
	if index, isFound := t.FindAccount(address); isFound {
		return index
	}
	index := uint32(t.Size)
	t.GrowStore(t.Size + 1)
	t.DirtySet.GrowSet(t.Size)
	*t.GetRecord(index) = recordstore.Record{KeyHash: address.KeyHash}
	t.SetExtension(index, nil)
	t.ModifyRecord(index)
	t.Index.insertRecord(&t.Store, index)
	return index
}

// linkAccounts inserts at most digest.BatchSize new records into the sorted list of protocol.AccountLink.
func (t *Table) linkAccounts(indexes []uint32) {
	addressHashes := t.ListLinkStarts(indexes)
	for position, index := range indexes {
		t.Order.Created.Set(addressorder.NewEntry(&addressHashes[position], index))
	}
	neighbors := make([]uint32, 0, 3*len(indexes))
	var offsets [digest.BatchSize + 1]int
	for position, index := range indexes {
		neighbors = append(neighbors, slices.DeleteFunc(t.Order.ListNeighbors(&addressHashes[position]),
			func(neighbor uint32) bool { return neighbor == index })...)
		offsets[position+1] = len(neighbors)
	}
	t.loadRecords(neighbors)
	t.PrefetchRecords(neighbors)
	neighborHashes := t.ListLinkStarts(neighbors)

	links, linkedIndexes := make([]protocol.AccountLink, 0, 2*len(indexes)), make([]uint32, 0, 2*len(indexes))
	for position, index := range indexes {
		first, end := offsets[position], offsets[position+1]
		split, previousIndex := addressorder.SelectLink(&addressHashes[position], neighbors[first:end], neighborHashes[first:end])
		links = append(links, protocol.AccountLink{AddressHash: split.AddressHash, NextHash: addressHashes[position]},
			protocol.AccountLink{AddressHash: addressHashes[position], NextHash: split.NextHash})
		linkedIndexes = append(linkedIndexes, previousIndex, index)
	}
	for position, linkHash := range protocol.HashEach(links) {
		t.ModifyRecord(linkedIndexes[position]).LinkHash = linkHash
	}
}

// BeginBlock starts an undo log.
func (t *Table) BeginBlock(runUnlocked func(read func())) {
	t.EvictPages()
	t.Undo, t.Pager.runUnlocked = recordstore.UndoLog{StoreSize: t.Size}, runUnlocked
}

// FinishEarlyRound finishes a round that is not the block's last, and evicts pages. All receipts must be hashed.
func (t *Table) FinishEarlyRound(coreCount int) {
	t.finishRound(nil, coreCount)
	t.earlierSet.GrowSet(t.Size)
	for entry := range t.Undo.ListEntries() {
		t.earlierSet.InsertIndex(entry.Index)
	}
	t.EvictPages()
}

// FinishBlock finishes the last round on at most coreCount cores, and returns the block's undo log.
// In version 2 each account with a receipt gets a new blind from secret.
func (t *Table) FinishBlock(secret *protocol.Hash, coreCount int) recordstore.UndoLog {
	t.finishRound(secret, coreCount)
	// The secret depends on the whole block, so the earlier rounds have hashed their records with the old blinds.
	for round := range slices.Chunk(t.earlierSet.takeIndexes(nil), t.GetRoundLength()) {
		t.EvictPages()
		t.loadRecords(round)
		for _, index := range round {
			if t.GetRecord(index).NeedsBlind {
				t.DirtySet.InsertIndex(index)
			}
		}
		t.updateTree(secret, coreCount)
	}
	undo := t.Undo
	t.Undo, t.earlierSet, t.Pager.runUnlocked = recordstore.UndoLog{}, t.earlierSet[:0], nil
	return undo
}

// finishRound links the new accounts, and updates the tree once for all modified ones.
func (t *Table) finishRound(secret *protocol.Hash, coreCount int) {
	linkedSize := int(t.Tree.Size())
	for batch := range slices.Chunk(recordstore.ListIndexes(linkedSize, t.Size-linkedSize), digest.BatchSize) {
		t.linkAccounts(batch)
	}
	var modifiedSets []*nonceset.Set
	for _, index := range t.extendedIndexes {
		extended := t.GetExtension(index)
		t.GetRecord(index).OwnsExtension = false
		if extended.Controls != nil && extended.Controls.IsEmpty() {
			extended.Controls = nil
		}
		weight := extended.ComputeWeight() // It is 0 if the extension is empty.
		t.Pager.addResidentWeight(weight - extended.Weight)
		extended.Weight = weight
		if set := &extended.UnusedNonces; extended.IsEmpty() {
			t.SetExtension(index, nil)
		} else if len(set.Pages) > 0 && set.Hash.IsZero() {
			modifiedSets = append(modifiedSets, set)
		}
	}
	nonceset.HashSets(modifiedSets, coreCount)
	t.extendedIndexes = t.extendedIndexes[:0]
	t.updateTree(secret, coreCount)
}

// RevertBlock undoes the newest block. It recomputes the tree's nodes, so that a block need not save them.
func (t *Table) RevertBlock(undo *recordstore.UndoLog, coreCount int) {
	created := recordstore.ListIndexes(undo.StoreSize, t.Size-undo.StoreSize)
	addressHashes := t.ListLinkStarts(created)
	for position, index := range slices.Backward(created) {
		t.Index.removeRecord(&t.Store, index)
		t.Order.Created.Delete(addressorder.NewEntry(&addressHashes[position], index))
	}
	t.SwapRecords(undo, coreCount)
}

// SwapRecords exchanges the records and the size in undo with those of the table, and updates the tree. It is its own inverse.
func (t *Table) SwapRecords(undo *recordstore.UndoLog, coreCount int) {
	t.Size, undo.StoreSize = undo.StoreSize, t.Size
	var absentEntries []*recordstore.UndoEntry
	for entry := range undo.ListEntries() {
		if t.Pages[entry.Index/recordstore.RecordsPerPage] == nil {
			absentEntries = append(absentEntries, entry)
		} else {
			t.swapRecord(entry)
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
			t.swapRecord(entry)
		}
		t.updateTree(nil, coreCount)
	}
}

func (t *Table) swapRecord(entry *recordstore.UndoEntry) {
	current, currentExtension := *t.GetRecord(entry.Index), t.GetExtension(entry.Index)
	entry.RestoreRecord(&t.Store, entry.Index)
	t.Pager.addResidentWeight(entry.Extension.GetWeight() - currentExtension.GetWeight())
	entry.Record, entry.Extension = current, currentExtension
	if int(entry.Index) < t.Size {
		t.DirtySet.InsertIndex(entry.Index)
	}
}

// updateTree empties DirtySet. If secret is nil, it derives no blind.
func (t *Table) updateTree(secret *protocol.Hash, coreCount int) {
	t.dirtyIndexes = t.DirtySet.takeIndexes(t.dirtyIndexes[:0])
	for _, changes := range t.ChangeSets {
		changes.insertIndexes(t.dirtyIndexes)
	}
	t.Tree.Update(t.Size, t.dirtyIndexes, coreCount, func(leaves []protocol.Hash, indexes []uint32) {
		t.HashLeaves(leaves, indexes, secret)
	})
}

// ModifyControls returns the controls of the record at index for writing, and allocates them if need be.
func (t *Table) ModifyControls(index uint32) *protocol.Controls {
	extended := t.ModifyExtension(index)
	if extended.Controls == nil {
		extended.Controls = new(protocol.Controls)
	}
	return extended.Controls
}

// FreezeOrder returns runs that hold exactly the first committedSize records.
func (t *Table) FreezeOrder(committedSize int) []addressorder.FrozenRun {
	o := &t.Order
	if committedSize > o.Runs[len(o.Runs)-1].EndIndex {
		frozen := o.Created
		o.Runs, o.Created = append(o.Runs, addressorder.FrozenRun{Run: frozen, EndIndex: committedSize}), addressorder.NewEntryTree()
		for offset, addressHash := range t.ListLinkStarts(recordstore.ListIndexes(committedSize, t.Size-committedSize)) {
			entry := addressorder.NewEntry(&addressHash, uint32(committedSize+offset))
			frozen.Delete(entry)
			o.Created.Set(entry)
		}
	}
	return o.Runs
}
