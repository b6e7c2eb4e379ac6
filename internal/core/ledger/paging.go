package ledger

import (
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// SetReaderCount lets ReaderCount goroutines read absent accounts at a time. It changes no result.
func (s *State) SetReaderCount(readerCount int) { s.accounts.Pager.ReaderCount = readerCount }

// ExtendPageTable adds the records of encoder, which must all be in the table's storage.
func (s *State) ExtendPageTable(table *PageTable, encoder *CheckpointEncoder) {
	s.accounts.Pager.Mutex.Lock()
	defer s.accounts.Pager.Mutex.Unlock()
	table.GrowTable(encoder.snapshot.size)
	for index := range uint32(encoder.entries.Len()) {
		table.AddEntry(encoder.entries.GetElement(index))
	}
	if encoder.order != nil {
		table.SetOrder(encoder.order)
	}
}

// UsePageTable makes the state read absent accounts through table. Its version must not be older than that of the previous
// table, and changes must have started at it.
func (s *State) UsePageTable(table *PageTable, changes *ChangeSet) {
	p := &s.accounts.Pager
	p.Mutex.Lock()
	defer p.Mutex.Unlock()
	changes.ReferenceCount++
	p.Changes.Release()
	p.Table, p.Changes = table, changes
	p.TrimDeltas()
	s.accounts.Order.ReplaceRuns(table.Order)
	for int(p.LastQueuedPage)+1 < table.Size/recordstore.RecordsPerPage {
		if p.LastQueuedPage++; s.accounts.Pages[p.LastQueuedPage] != nil {
			p.Queue = append(p.Queue, p.LastQueuedPage)
		}
	}
}

// IsNonResident reports whether address is of this shard, and its account does not exist or is not in memory.
func (s *State) IsNonResident(address *protocol.Address) bool { return s.accounts.IsUnknown(address) }

// SetResidentLimit makes a state with a page table keep about MaxResidentCount accounts in memory, also while a block executes.
// It changes no result. One call evicts for a few milliseconds at most, and later loads continue that.
func (s *State) SetResidentLimit(maxResidentCount int) {
	s.accounts.Pager.MaxResidentCount = max(1, maxResidentCount)
	s.accounts.EvictPages()
}

// CountResidentAccounts returns the number of accounts in resident pages. Here and in every count of pinned or saved records, an
// account with a large extension counts as several.
func (s *State) CountResidentAccounts() int { return s.accounts.CountResidents() }

// CountPinnedRecords returns the number of records that only a newer page table can free: the modified ones of absent pages, and
// the new ones.
func (s *State) CountPinnedRecords() int {
	p := &s.accounts.Pager
	if !s.accounts.ExceedsResidentLimit() {
		return p.DeltaRecordCount
	}
	return p.DeltaRecordCount + s.accounts.Size - p.Table.Size
}

// TrackChanges starts a ChangeSet at Committed. That must not be of version 1, because the first block of
// version 2 modifies every account. It needs exclusive access.
func (s *State) TrackChanges() *ChangeSet {
	changes := &ChangeSet{Accounts: s.accounts, InitialSize: s.committed.CountRecords(), ReferenceCount: 1}
	for _, segment := range s.committedKeys {
		changes.Queue = append(changes.Queue, recentkeys.Segment{Hash: segment.Hash})
	}
	changes.Modified.GrowSet(s.accounts.Size)
	for index := range s.speculative {
		for entry := range s.speculative[index].Undo.ListEntries() {
			changes.Modified.InsertIndex(entry.Index)
		}
	}
	s.accounts.ChangeSets = append(s.accounts.ChangeSets, changes)
	return changes
}
