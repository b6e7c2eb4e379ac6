package chain

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol/codec"
)

// checkpointReadBytes is how much of a checkpoint is read while the previous part is decoded.
const checkpointReadBytes = 8 << 20

// LoadOldestState returns a new copy of the oldest state from which the stored blocks lead to the tip:
// the genesis state if no block is missing or the archive starts there, and otherwise the checkpoint. It is safe off the loop.
func (c *Chain) LoadOldestState() (*SecondState, error) {
	stored := c.manifest.Load()
	if (c.config.Archive != nil && c.ReadArchiveStart(ArchivedBlocks) <= 1) || (stored.firstHeight == 1 && len(stored.gaps) == 0) {
		return c.LoadGenesisState()
	}
	return c.loadSecondState(stored.restart.checkpoint)
}

// LoadGenesisState returns a new copy of the state at height 0. It is safe off the loop.
func (c *Chain) LoadGenesisState() (*SecondState, error) { return c.loadSecondState(checkpoint{}) }

// loadState returns the state of stored with all its accounts in memory, and the size of the checkpoint without its increments.
func (c *Chain) loadState(stored checkpoint) (state *ledger.State, snapshotBytes uint64, err error) {
	accountCount := stored.header.Accounts.Size
	if stored.id == 0 {
		accountCount = c.config.countAllocations()
	}
	if err := c.checkResidentState(accountCount); err != nil {
		return nil, 0, err
	}
	if stored.id == 0 {
		allocations, err := c.config.LoadAllocations()
		if err != nil {
			return nil, 0, err
		}
		state, err = ledger.NewState(c.config.Genesis, c.config.Shard, allocations, c.config.CoreCount)
		return state, 0, err
	}
	loader, err := ledger.NewCheckpointLoader(c.config.Genesis, &stored.header, c.config.CoreCount)
	if err != nil {
		return nil, 0, err
	}
	segments, err := c.openCheckpoint(&stored)
	if err == nil {
		snapshotBytes, err = segments.GetFirstSegmentEnd(), c.readCheckpoint(segments, loader)
	}
	if err == nil {
		state, err = loader.Finish()
	}
	if err != nil {
		return nil, 0, c.wrapLoadError(stored.id, err)
	}
	return state, snapshotBytes, nil
}

func (c *Chain) wrapLoadError(id uint64, err error) error {
	// A checkpoint that a newer release wrote is not damaged, and must not be discarded.
	if errors.Is(err, ledger.ErrInvalidSnapshot) && !errors.Is(err, codec.ErrUnsupportedVersion) {
		err = fmt.Errorf("%w: %w", store.ErrDamaged, err)
	}
	return fmt.Errorf("load the checkpoint in %s: %w", c.files.getCheckpointPath(id), err)
}

// openCheckpoint returns the records of stored, without any later increment.
func (c *Chain) openCheckpoint(stored *checkpoint) (*store.Segments, error) {
	return store.OpenPrefix(c.config.FS, c.files.getCheckpointPath(stored.id), stored.bytes)
}

func reportCheckpointDamage(damaged store.Range) error {
	return fmt.Errorf("%w: the checkpoint has no valid record at position %d", store.ErrDamaged, damaged.Begin)
}

func (c *Chain) readCheckpoint(segments *store.Segments, loader *ledger.CheckpointLoader) error {
	snapshotEnd := segments.GetFirstSegmentEnd()
	visitor := store.Visitor{VisitDamage: reportCheckpointDamage}
	visitor.VisitRecord = func(_ store.Position, record []byte) error { return loader.AddIncrementRecord(record) }
	if _, err := segments.Scan(snapshotEnd, segments.GetEnd(), visitor); err != nil {
		return err
	}
	var records [][]byte
	visitor.VisitRecord = func(_ store.Position, record []byte) error {
		records = append(records, record)
		return nil
	}
	for position := store.Position(0); position < snapshotEnd || len(records) > 0; {
		previous := records
		records = nil
		var readErr, decodeErr error
		parallel.Run(c.config.CoreCount,
			func() { decodeErr = loader.AddSnapshotRecords(previous) },
			func() {
				position, readErr = segments.Scan(position, min(snapshotEnd, position+checkpointReadBytes), visitor)
			},
		)
		if err := cmp.Or(decodeErr, readErr); err != nil {
			return err
		}
	}
	return nil
}
