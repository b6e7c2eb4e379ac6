package ledger

import (
	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/protocol"
)

// ChangeSet collects what has changed since one committed version.
type ChangeSet struct {
	records *accounts.ChangeSet
	// keySegments holds the hashes of that version's segments of recent keys.
	keySegments map[protocol.Hash]bool
}

// TrackChanges starts a ChangeSet at Committed, which must support increments.
func (s *State) TrackChanges() *ChangeSet {
	changes := &ChangeSet{records: s.accounts.TrackChanges(), keySegments: make(map[protocol.Hash]bool, len(s.committedKeys))}
	for _, segment := range s.committedKeys {
		changes.keySegments[segment.Hash] = true
	}
	return changes
}

// Release ends the work that each block does for c, which may be nil, once the State's page table no longer needs it.
func (c *ChangeSet) Release() {
	if c != nil {
		c.records.Release()
	}
}

// ExtendPageTable adds the records of encoder, which must all be in the table's storage.
func (s *State) ExtendPageTable(table *PageTable, encoder *CheckpointEncoder) {
	s.accounts.ExtendCheckpoint(func() {
		table.GrowTable(encoder.snapshot.view.Size)
		for entries := range encoder.entries.ListPages() {
			table.AddEntries(entries)
		}
		if encoder.order != nil {
			table.SetOrder(encoder.order)
		}
	})
}

// UsePageTable makes the state read absent accounts through table. Its version must not be older than that of the previous
// table, and changes must have started at it.
func (s *State) UsePageTable(table *PageTable, changes *ChangeSet) {
	s.accounts.UseCheckpoint(table, changes.records)
}

// SetReaderCount lets readerCount goroutines read absent accounts at a time. It changes no result.
func (s *State) SetReaderCount(readerCount int) { s.accounts.SetReaderCount(readerCount) }

// SetResidentLimit makes a state with a page table keep about maxResidentCount accounts in memory, also while a block executes.
// It changes no result. One call evicts for a few milliseconds at most, and later loads continue that.
func (s *State) SetResidentLimit(maxResidentCount int) { s.accounts.SetResidentLimit(maxResidentCount) }

// CountResidentAccounts returns the number of accounts in resident pages. Here and in every count of pinned or saved records, an
// account with a large extension counts as several.
func (s *State) CountResidentAccounts() int { return s.accounts.CountResidents() }

// CountPinnedRecords returns the number of records that only a newer page table can free: the modified ones of absent pages, and
// the new ones.
func (s *State) CountPinnedRecords() int { return s.accounts.CountPinnedRecords() }

// EstimateRecentKeyBytes returns the memory of the recent payment keys, which grows with the rate of keyed transfers.
func (s *State) EstimateRecentKeyBytes() uint64 { return s.recentKeys.EstimateBytes() }

// IsNonResident reports whether address is of this shard, and its account does not exist or is not in memory.
func (s *State) IsNonResident(address *protocol.Address) bool {
	return s.accounts.IsNonResident(address)
}

// ReadBusyAccounts reads all accounts of a state that has just been opened, if they fit in memory and it will soon need most of them: the
// checkpoint shows a busy shard, or replayBytes of blocks follow it, with a byte for each account. Each page is verified before its first
// use, or by a Preload. It changes no result.
func (s *State) ReadBusyAccounts(replayBytes uint64) {
	if s.wasBusy || replayBytes >= s.committed.CountAccounts() {
		s.accounts.ReadAllPages(s.coreCount)
	}
}

// NeedsPreload reports whether BeginPreload has accounts to read. That needs a resident limit within which all accounts fit.
func (s *State) NeedsPreload() bool { return s.accounts.NeedsPreload() }

// BeginPreload returns the read of the next absent accounts, which takes coreCount cores for a few milliseconds.
func (s *State) BeginPreload(coreCount int) *Preload {
	return s.accounts.BeginPreload(max(1, coreCount))
}
