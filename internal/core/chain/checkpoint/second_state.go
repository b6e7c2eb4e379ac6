package checkpoint

import (
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/storage/store"
)

// SecondState re-executes finalized blocks beside the chain's own state, with which it shares the memory limit. Accounts that do not
// fit go to an indexed checkpoint in Config.ScratchDirectory. Its user must call Close, and must catch ledger.ErrUnreadableState.
type SecondState struct {
	*ledger.State
	owner   *Store
	scratch *scratchCheckpoint // Nil while all accounts are in memory.
	changes *ledger.ChangeSet  // Since the end of scratch.
}

// scratchCheckpoint is named by no manifest, and ends with its process.
type scratchCheckpoint struct {
	RunStorage
	path                 string
	table                *ledger.PageTable
	snapshotBytes, bytes uint64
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
	var paged *Paged
	if stored.ID != 0 && s.exceedsLimit(int(stored.Header.Accounts.Size)) {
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

// GetResidentLimit ignores Limits.ResidentAccounts under a known memory limit, so that a state which fits is not written.
func (s *SecondState) getResidentLimit() int {
	if s.owner.config.GetMemoryLimit == nil {
		return s.owner.config.ResidentAccounts
	}
	return s.owner.ApplyMemoryLimit(math.MaxInt32, BytesPerResidentAccount)
}

func (s *SecondState) exceedsLimit(accountCount int) bool {
	return s.owner.config.ScratchDirectory != "" && accountCount > s.getResidentLimit()
}

// LimitMemory must follow each Commit. After an error the state can only be closed.
func (s *SecondState) LimitMemory() (err error) {
	switch {
	case s.scratch == nil && !s.exceedsLimit(s.CountResidentAccounts()):
		return nil
	case !s.Committed().SupportsIncrements():
		return s.owner.CheckResidentState(s.Committed().CountAccounts())
	case s.scratch == nil || s.scratch.bytes > 2*s.scratch.snapshotBytes:
		err = s.writeSnapshot()
	case s.CountPinnedRecords() > s.owner.GetPinnedLimit()/2:
		err = s.extendScratch(s.scratch, s.EncodeIncrement(s.changes))
	}
	for previousCount := math.MaxInt; err == nil && s.CountResidentAccounts() < previousCount; { // One call evicts only some pages.
		previousCount = s.CountResidentAccounts()
		s.SetResidentLimit(s.getResidentLimit())
	}
	return err
}

// writeSnapshot replaces scratch.
func (s *SecondState) writeSnapshot() error {
	config := &s.owner.config
	next := &scratchCheckpoint{path: config.FS.PathJoin(config.ScratchDirectory, strconv.FormatUint(s.owner.scratchCount.Add(1), 10))}
	next.table = ledger.NewPageTable(next)
	unused := next
	defer func() { s.deleteScratch(unused) }()
	if err := s.extendScratch(next, s.EncodeIndexedSnapshot()); err != nil {
		return err
	}
	next.snapshotBytes, unused, s.scratch = next.bytes, s.scratch, next
	s.SetReaderCount(s.owner.GetReaderCount())
	return nil
}

// extendScratch appends the records of encoder to target, and makes the state read from it.
func (s *SecondState) extendScratch(target *scratchCheckpoint, encoder *ledger.CheckpointEncoder) error {
	defer encoder.Release()
	segments, err := store.OpenPrefix(s.owner.config.FS, target.path, target.bytes)
	if err != nil {
		return err
	}
	for err == nil {
		record := encoder.EncodeRecord(segments.GetPayloadPosition())
		if record == nil {
			err = segments.Sync()
			break
		}
		if err = (Writer{segments}).WriteRecord(record); s.owner.config.IsClosed() {
			err = ErrClosed
		}
	}
	if err = errors.Join(err, segments.Close()); err != nil {
		return fmt.Errorf("write the accounts that exceed the memory limit to %s: %w", target.path, err)
	}
	target.bytes = segments.GetEnd()
	target.SetSegments(segments)
	s.changes.Release()
	s.changes = s.TrackChanges()
	s.ExtendPageTable(target.table, encoder)
	s.UsePageTable(target.table, s.changes)
	return nil
}

// EncodeCheckpoint returns a snapshot that LoadSecondState can open within the same memory.
func (s *SecondState) EncodeCheckpoint() *ledger.CheckpointEncoder {
	if s.scratch != nil {
		return s.EncodeIndexedSnapshot()
	}
	return s.EncodeSnapshot()
}

func (s *SecondState) deleteScratch(unused *scratchCheckpoint) {
	if unused != nil {
		_ = errors.Join(unused.Close(), s.owner.config.FS.RemoveAll(unused.path)) // The next Open deletes what remains.
	}
}

// Close returns the state's share of the memory, and deletes its files. s may be nil.
func (s *SecondState) Close() {
	if s != nil {
		s.deleteScratch(s.scratch)
		s.owner.secondStateCount.Add(-1)
	}
}
