package checkpoint

import (
	"math"

	"github.com/nalora/nalora/internal/core/ledger"
)

// SecondState re-executes finalized blocks beside the chain's own state, with which it shares the memory limit. Accounts that do not
// fit go to an indexed checkpoint in Config.ScratchDirectory. Its user must call Close, and must catch ledger.ErrUnreadableState.
type SecondState struct {
	*ledger.State
	owner   *Store
	scratch *Scratch          // Nil while all accounts are in memory.
	changes *ledger.ChangeSet // Since the end of scratch.
}

// LoadSecondState returns the state of stored, verified against its header. It is safe off the loop.
func (s *Store) LoadSecondState(stored Checkpoint) (*SecondState, error) {
	state := &SecondState{owner: s}
	s.secondStateCount.Add(1)
	if err := ledger.CatchUnreadableState(func() error { return state.load(stored) }); err != nil {
		state.Close()
		return nil, err
	}
	return state, nil
}

func (s *SecondState) load(stored Checkpoint) (err error) {
	if stored.ID == 0 {
		s.State, s.scratch, err = s.owner.buildGenesisState(s.owner.newScratch(), s.owner.getSecondStateLimit)
		return err
	}
	accountCount, err := s.owner.countAccounts(&stored)
	if err != nil {
		return err
	}
	var paged *Paged
	if s.exceedsLimit(int(accountCount)) {
		if s.State, paged, _, err = s.owner.OpenIndexedState(stored); err != nil {
			return err
		}
	}
	if paged == nil {
		if s.State, _, err = s.owner.LoadState(stored); err != nil {
			return err
		}
		return s.LimitMemory()
	}
	// The node can delete stored while this state is in use.
	defer func() { _ = paged.Close() }() // Nothing was written.
	return s.writeSnapshot()
}

// getSecondStateLimit ignores Config.ResidentAccounts under a known memory limit, so that a state which fits is not written.
func (s *Store) getSecondStateLimit() int {
	if s.config.GetMemoryLimit == nil {
		return s.config.ResidentAccounts
	}
	return s.ApplyMemoryLimit(math.MaxInt32, BytesPerResidentAccount)
}

func (s *SecondState) exceedsLimit(accountCount int) bool {
	return s.owner.config.ScratchDirectory != "" && accountCount > s.owner.getSecondStateLimit()
}

// LimitMemory must follow each Commit. After an error the state can only be closed.
func (s *SecondState) LimitMemory() (err error) {
	switch {
	case s.scratch == nil && !s.exceedsLimit(s.CountResidentAccounts()):
		return nil
	case !s.Committed().SupportsIncrements():
		return s.owner.CheckResidentState(s.Committed().CountAccounts())
	case s.scratch == nil || s.scratch.table == nil || s.scratch.bytes > 2*s.scratch.snapshotBytes:
		err = s.writeSnapshot()
	case s.CountPinnedRecords() > s.owner.GetPinnedLimit()/2:
		err = s.extendScratch(s.scratch, s.EncodeIncrement(s.scratch.table, s.changes))
	}
	for previousCount := math.MaxInt; err == nil && s.CountResidentAccounts() < previousCount; { // One call evicts only some pages.
		previousCount = s.CountResidentAccounts()
		s.SetResidentLimit(s.owner.getSecondStateLimit())
	}
	return err
}

// writeSnapshot replaces scratch.
func (s *SecondState) writeSnapshot() error {
	next := s.owner.newScratch()
	next.table = ledger.NewPageTable(next)
	unused := next
	defer func() { unused.Delete() }()
	if err := s.extendScratch(next, s.EncodeIndexedSnapshot()); err != nil {
		return err
	}
	next.snapshotBytes, unused, s.scratch = next.bytes, s.scratch, next
	s.SetReaderCount(s.owner.GetReaderCount())
	return nil
}

// extendScratch appends the records of encoder to target, and makes the state read from it.
func (s *SecondState) extendScratch(target *Scratch, encoder *ledger.CheckpointEncoder) error {
	defer encoder.Release()
	err := target.appendRecords(func() error {
		for record := encoder.EncodeRecord(target.GetPosition()); record != nil; record = encoder.EncodeRecord(target.GetPosition()) {
			if err := target.WriteRecord(record); err != nil {
				return err
			}
		}
		_, err := target.OpenStorage()
		return err
	})
	if err != nil {
		return err
	}
	s.changes.Release()
	s.changes = s.TrackChanges()
	s.ExtendPageTable(target.table, encoder)
	s.UsePageTable(target.table, s.changes)
	return nil
}

// EncodeCheckpoint returns a snapshot that LoadSecondState can open within the same memory.
func (s *SecondState) EncodeCheckpoint() *ledger.CheckpointEncoder {
	if s.scratch != nil && s.Committed().SupportsIncrements() {
		return s.EncodeIndexedSnapshot()
	}
	return s.EncodeSnapshot()
}

// Close returns the state's share of the memory, and deletes its files. s may be nil.
func (s *SecondState) Close() {
	if s != nil {
		s.scratch.Delete()
		s.owner.secondStateCount.Add(-1)
	}
}
