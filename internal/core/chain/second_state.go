package chain

import (
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/storage/store"
)

// scratchName is the Config.ScratchDirectory of a chain that is not read-only.
const scratchName = "scratch"

// SecondState re-executes finalized blocks beside the chain's own state, with which it shares the memory limit. Accounts that do not
// fit go to an indexed checkpoint in Config.ScratchDirectory. Its user must call Close, and must catch ledger.ErrUnreadableState.
type SecondState struct {
	*ledger.State
	chain   *Chain
	scratch *scratchCheckpoint // Nil while all accounts are in memory.
	changes *ledger.ChangeSet  // Since the end of scratch.
}

// scratchCheckpoint is named by no manifest, and ends with its process.
type scratchCheckpoint struct {
	runStorage
	path                 string
	table                *ledger.PageTable
	snapshotBytes, bytes uint64
}

// loadSecondState returns the state of stored, verified against its header. It is safe off the loop.
func (c *Chain) loadSecondState(stored checkpoint) (*SecondState, error) {
	s := &SecondState{chain: c}
	c.secondStateCount.Add(1)
	if err := ledger.CatchUnreadableState(func() error { return s.load(stored) }); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *SecondState) load(stored checkpoint) (err error) {
	var paged *pagedCheckpoint
	if stored.id != 0 && s.exceedsLimit(int(stored.header.Accounts.Size)) {
		if s.State, paged, _, err = s.chain.openIndexedState(stored); err != nil {
			return err
		}
	}
	if paged == nil {
		if s.State, _, err = s.chain.loadState(stored); err != nil {
			return err
		}
		return s.LimitMemory()
	}
	// The node can delete stored while this state is in use.
	defer func() { _ = paged.Close() }() // Nothing was written.
	return s.writeSnapshot()
}

// getResidentLimit ignores Limits.ResidentAccounts under a known memory limit, so that a state which fits is not written.
func (s *SecondState) getResidentLimit() int {
	if s.chain.config.GetMemoryLimit == nil {
		return s.chain.config.Limits.ResidentAccounts
	}
	return s.chain.applyMemoryLimit(math.MaxInt32, bytesPerResidentAccount)
}

func (s *SecondState) exceedsLimit(accountCount int) bool {
	return s.chain.config.ScratchDirectory != "" && accountCount > s.getResidentLimit()
}

// LimitMemory must follow each Commit. After an error the state can only be closed.
func (s *SecondState) LimitMemory() (err error) {
	switch {
	case s.scratch == nil && !s.exceedsLimit(s.CountResidentAccounts()):
		return nil
	case !s.Committed().SupportsIncrements():
		return s.chain.checkResidentState(s.Committed().CountAccounts())
	case s.scratch == nil || s.scratch.bytes > 2*s.scratch.snapshotBytes:
		err = s.writeSnapshot()
	case s.CountPinnedRecords() > s.chain.getPinnedLimit()/2:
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
	config := &s.chain.config
	next := &scratchCheckpoint{path: config.FS.PathJoin(config.ScratchDirectory, strconv.FormatUint(s.chain.scratchCount.Add(1), 10))}
	next.table = ledger.NewPageTable(next)
	unused := next
	defer func() { s.deleteScratch(unused) }()
	if err := s.extendScratch(next, s.EncodeIndexedSnapshot()); err != nil {
		return err
	}
	next.snapshotBytes, unused, s.scratch = next.bytes, s.scratch, next
	s.SetReaderCount(s.chain.getReaderCount())
	return nil
}

// extendScratch appends the records of encoder to target, and makes the state read from it.
func (s *SecondState) extendScratch(target *scratchCheckpoint, encoder *ledger.CheckpointEncoder) error {
	defer encoder.Release()
	segments, err := store.OpenPrefix(s.chain.config.FS, target.path, target.bytes)
	if err != nil {
		return err
	}
	for err == nil {
		record := encoder.EncodeRecord(segments.GetPayloadPosition())
		if record == nil {
			err = segments.Sync()
			break
		}
		if err = (checkpointWriter{segments}).writeRecord(record); s.chain.isClosed.Load() {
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

// encodeCheckpoint returns a snapshot that loadSecondState can open within the same memory.
func (s *SecondState) encodeCheckpoint() *ledger.CheckpointEncoder {
	if s.scratch != nil {
		return s.EncodeIndexedSnapshot()
	}
	return s.EncodeSnapshot()
}

func (s *SecondState) deleteScratch(unused *scratchCheckpoint) {
	if unused != nil {
		_ = errors.Join(unused.Close(), s.chain.config.FS.RemoveAll(unused.path)) // The next Open deletes what remains.
	}
}

// Close returns the state's share of the memory, and deletes its files. s may be nil.
func (s *SecondState) Close() {
	if s != nil {
		s.deleteScratch(s.scratch)
		s.chain.secondStateCount.Add(-1)
	}
}
