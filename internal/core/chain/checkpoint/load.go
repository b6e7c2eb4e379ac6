package checkpoint

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol/codec"
)

// readAheadBytes is how much of a checkpoint is read while the previous part is decoded.
const readAheadBytes = 8 << 20

// LoadState returns the state of stored, which is not the genesis, with all its accounts in memory, and the size
// of the checkpoint without its increments.
func (s *Store) LoadState(stored Checkpoint) (state *ledger.State, snapshotBytes uint64, err error) {
	accountCount, err := s.countAccounts(&stored)
	if err == nil {
		err = s.CheckResidentState(accountCount)
	}
	if err != nil {
		return nil, 0, err
	}
	loader, err := ledger.NewCheckpointLoader(s.config.Genesis, &stored.Header, s.config.CoreCount)
	if err != nil {
		return nil, 0, err
	}
	segments, err := s.OpenRecords(&stored)
	if err == nil {
		snapshotBytes, err = segments.GetFirstSegmentEnd(), s.readCheckpoint(segments, loader)
	}
	if err == nil {
		state, err = loader.Finish()
	}
	if err != nil {
		return nil, 0, s.wrapLoadError(stored.ID, err)
	}
	return state, snapshotBytes, nil
}

// countAccounts returns the number of accounts in stored. Its state tree has one to three leaves for each.
func (s *Store) countAccounts(stored *Checkpoint) (count uint64, err error) {
	var newestManifest []byte
	segments, err := s.OpenRecords(stored)
	if err == nil {
		newestManifest, err = readNewestManifest(segments)
	}
	if err == nil {
		count, err = ledger.CountCheckpointAccounts(&stored.Header, newestManifest)
	}
	if err != nil {
		return 0, s.wrapLoadError(stored.ID, err)
	}
	return count, nil
}

// readNewestManifest returns the first record of the last segment.
func readNewestManifest(segments *store.Segments) ([]byte, error) {
	ranges := segments.ListSegmentRanges()
	if len(ranges) == 0 {
		return nil, ReportDamage(store.Range{})
	}
	newest := ranges[len(ranges)-1]
	record, err := segments.Read(newest.Begin)
	if errors.Is(err, store.ErrNotFound) {
		err = errors.Join(ReportDamage(newest), err)
	}
	return record, err
}

func (s *Store) wrapLoadError(id uint64, err error) error {
	// A checkpoint that a newer release wrote is not damaged, and must not be discarded.
	if errors.Is(err, ledger.ErrInvalidSnapshot) && !errors.Is(err, codec.ErrUnsupportedVersion) {
		err = fmt.Errorf("%w: %w", store.ErrDamaged, err)
	}
	return fmt.Errorf("load the checkpoint in %s: %w", s.GetPath(id), err)
}

// OpenRecords returns the records of stored, without any later increment.
func (s *Store) OpenRecords(stored *Checkpoint) (*store.Segments, error) {
	return store.OpenPrefix(s.config.FS, s.GetPath(stored.ID), stored.Bytes)
}

// ReportDamage is the store.Visitor.VisitDamage of a checkpoint, all of whose records are required.
func ReportDamage(damaged store.Range) error {
	return fmt.Errorf("%w: the checkpoint has no valid record at position %d", store.ErrDamaged, damaged.Begin)
}

func (s *Store) readCheckpoint(segments *store.Segments, loader *ledger.CheckpointLoader) error {
	snapshotEnd := segments.GetFirstSegmentEnd()
	visitor := store.Visitor{VisitDamage: ReportDamage}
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
		parallel.Run(s.config.CoreCount,
			func() { decodeErr = loader.AddSnapshotRecords(previous) },
			func() {
				position, readErr = segments.Scan(position, min(snapshotEnd, position+readAheadBytes), visitor)
			},
		)
		if err := cmp.Or(decodeErr, readErr); err != nil {
			return err
		}
	}
	return nil
}
