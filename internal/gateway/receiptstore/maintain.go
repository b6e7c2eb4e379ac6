package receiptstore

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	syncInterval     = 250 * time.Millisecond
	compactInterval  = 2 * time.Second
	errorLogInterval = 10 * time.Second
)

// Sync makes every block added so far durable. If a flush of the index is due, it also does that and applies
// the retention. After an error it can be called again.
func (s *Store) Sync() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	// If storing fails, the sync makes room for the next attempt.
	err := errors.Join(s.storeQueued(), s.log.Sync())
	firstHeight := s.flushedFirstHeight
	// Space must also be freed while no transfer is admitted.
	if s.HasColdStore() || s.needsSpace() {
		firstHeight = s.config.GetFirstHeight()
	}
	if err == nil && (s.isFlushDue() || firstHeight != s.flushedFirstHeight) {
		var isFinished bool
		if isFinished, err = s.flushWithRetention(); err == nil && isFinished {
			s.flushedFirstHeight = firstHeight
		}
	}
	if err != nil {
		s.repair.failedWriteCount.Add(1)
	}
	s.syncErr.Store(&err)
	return err
}

// GetSyncError returns the result of the last Sync.
func (s *Store) GetSyncError() error { return *s.syncErr.Load() }

// flushWithRetention reports whether it has deleted all that it can.
func (s *Store) flushWithRetention() (isFinished bool, _ error) {
	firstHeight, floor, err := s.findRetentionBoundary()
	if errors.Is(s.checkRead(err), store.ErrDamaged) { // Its repair needs this flush.
		firstHeight, floor = 0, 0
	} else if err != nil {
		return false, err
	}
	initialFloor := s.getFloor()
	err = s.flushAndDelete(firstHeight, firstHeight, floor)
	return s.getFloor() >= floor || s.getFloor() == initialFloor, err
}

// flushAndDelete gives up the heights below firstHeight, and deletes the log below floor.
// The blocks there from copiedHeight on have a copy.
func (s *Store) flushAndDelete(firstHeight, copiedHeight uint64, floor store.Position) (err error) {
	isArchived := s.isHistoryArchived()
	if !isArchived {
		floor, err = s.keepAnchors(floor, copiedHeight)
	}
	if errors.Is(s.checkRead(err), store.ErrDamaged) {
		firstHeight, floor = 0, 0
	} else if err != nil {
		return err
	}
	s.storeMutex.Lock()
	point, frozenCount := s.freezeIndex(s.log.GetEnd(), firstHeight), s.unflushedCount
	s.storeMutex.Unlock()
	if err := s.log.Sync(); err != nil {
		return err
	}
	if err := s.flushIndex(point, floor); err != nil {
		return err
	}
	s.storeMutex.Lock()
	s.unflushedCount -= frozenCount
	s.storeMutex.Unlock()
	if err := s.log.RemoveBefore(floor); err != nil || !isArchived {
		return err
	}
	keptBytes := s.config.KeptKeyBytes
	if s.needsSpace() {
		keptBytes = 0
	}
	return s.keys.removeExpired(floor, s.log.GetEnd(), keptBytes)
}

// freezeIndex gives up the heights below firstHeight, and returns the recovery point of an index that is complete
// up to position. The caller holds storeMutex.
func (s *Store) freezeIndex(position store.Position, firstHeight uint64) *recoveryPoint {
	s.index.Freeze()
	point := &recoveryPoint{position: position, coverage: *s.coverage.Load()}
	if firstHeight > 1 {
		point.heights, point.lost = point.heights.RemoveRange(0, firstHeight), point.lost.RemoveRange(0, firstHeight)
		point.firstHeight, point.unusable = max(point.firstHeight, firstHeight), point.unusable.RemoveRange(0, s.getFloor())
	}
	s.coverage.Store(&point.coverage)
	return point
}

func (s *Store) flushIndex(point *recoveryPoint, floor store.Position) error {
	// The keys must be durable before the recovery point passes their receipts.
	if err := s.keys.flush(); err != nil {
		return err
	}
	return s.index.Flush(codec.Encode(point), floor<<chunkLevel)
}

func (s *Store) isFlushDue() bool {
	s.storeMutex.Lock()
	defer s.storeMutex.Unlock()
	return s.unflushedCount >= s.config.FlushEntries
}

// Maintain stores queued blocks, syncs and scrubs the store, and compacts its indexes until ctx ends. It logs failures and tries again.
func (s *Store) Maintain(ctx context.Context) {
	errorLog := rate.Sometimes{Interval: errorLogInterval}
	reportError := func(err error) {
		if err != nil && ctx.Err() == nil && !errors.Is(err, errRelocated) {
			errorLog.Do(func() { s.config.Logger.Error("cannot maintain the receipt store", "error", err) })
		}
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { s.scrubUntilDone(ctx, reportError) })
	tasks.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-s.queued:
				reportError(s.storeQueued())
			}
		}
	})
	for syncTicks, compactTicks := time.Tick(syncInterval), time.Tick(compactInterval); ; {
		select {
		case <-ctx.Done():
			tasks.Wait() // Not deferred: the tasks end only with ctx, so a panic would wait here instead of ending the process.
			return
		case <-syncTicks:
			err := s.Sync()
			if err == nil {
				err = s.ReclaimSpace()
			}
			reportError(err)
		case <-compactTicks:
			// A compaction with nothing to claim returns at once, so at most one per level is running.
			tasks.Go(func() { reportError(s.checkRead(s.index.Compact(ctx))) })
			tasks.Go(func() { reportError(s.checkRead(s.keys.index.Compact(ctx))) })
		}
	}
}
