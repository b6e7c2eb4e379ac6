package archive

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
func (a *Archive) Sync() error {
	a.syncMutex.Lock()
	defer a.syncMutex.Unlock()
	// If storing fails, the sync makes room for the next attempt.
	err := errors.Join(a.storeQueued(), a.log.Sync())
	firstHeight := a.flushedFirstHeight
	if a.config.NewColdReader != nil { // Space must also be freed while no transfer is admitted.
		firstHeight = a.config.GetFirstHeight()
	}
	if err == nil && (a.isFlushDue() || firstHeight > a.flushedFirstHeight) {
		if err = a.flushWithRetention(); err == nil {
			a.flushedFirstHeight = firstHeight
		}
	}
	if err != nil {
		a.repair.failedWriteCount.Add(1)
	}
	a.syncErr.Store(&err)
	return err
}

// GetSyncError returns the result of the last Sync.
func (a *Archive) GetSyncError() error { return *a.syncErr.Load() }

func (a *Archive) flushWithRetention() error {
	firstHeight, floor, err := a.findRetentionBoundary()
	if err == nil && a.config.NewColdReader == nil {
		floor, err = a.keepAnchors(floor)
	}
	if errors.Is(a.checkRead(err), store.ErrDamaged) { // Its repair needs this flush.
		firstHeight, floor = 0, 0
	} else if err != nil {
		return err
	}
	a.storeMutex.Lock()
	point, frozenCount := a.freezeIndex(a.log.GetEnd(), firstHeight), a.unflushedCount
	a.storeMutex.Unlock()
	if err := a.log.Sync(); err != nil {
		return err
	}
	if err := a.flushIndex(point, floor); err != nil {
		return err
	}
	a.storeMutex.Lock()
	a.unflushedCount -= frozenCount
	a.storeMutex.Unlock()
	if err := a.log.RemoveBefore(floor); err != nil || a.config.NewColdReader == nil {
		return err
	}
	return a.keys.removeExpired(floor, a.log.GetEnd())
}

// freezeIndex gives up the heights below firstHeight, and returns the recovery point of an index that is complete
// up to position. The caller holds storeMutex.
func (a *Archive) freezeIndex(position store.Position, firstHeight uint64) *recoveryPoint {
	a.index.Freeze()
	point := &recoveryPoint{position: position, coverage: *a.coverage.Load()}
	if firstHeight > 1 {
		point.heights, point.lost = point.heights.RemoveRange(0, firstHeight), point.lost.RemoveRange(0, firstHeight)
		point.firstHeight, point.unusable = max(point.firstHeight, firstHeight), point.unusable.RemoveRange(0, a.getFloor())
	}
	a.coverage.Store(&point.coverage)
	return point
}

func (a *Archive) flushIndex(point *recoveryPoint, floor store.Position) error {
	// The keys must be durable before the recovery point passes their receipts.
	if err := a.keys.flush(); err != nil {
		return err
	}
	return a.index.Flush(codec.Encode(point), floor<<chunkLevel)
}

func (a *Archive) isFlushDue() bool {
	a.storeMutex.Lock()
	defer a.storeMutex.Unlock()
	return a.unflushedCount >= a.config.FlushEntries
}

// Maintain stores queued blocks, syncs and scrubs the archive, and compacts its indexes until ctx ends. It logs failures and tries again.
func (a *Archive) Maintain(ctx context.Context) {
	errorLog := rate.Sometimes{Interval: errorLogInterval}
	reportError := func(err error) {
		if err != nil && ctx.Err() == nil {
			errorLog.Do(func() { a.config.Logger.Error("cannot maintain the receipt archive", "error", err) })
		}
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { a.scrubUntilDone(ctx, reportError) })
	tasks.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-a.queued:
				reportError(a.storeQueued())
			}
		}
	})
	for syncTicks, compactTicks := time.Tick(syncInterval), time.Tick(compactInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-syncTicks:
			reportError(a.Sync())
		case <-compactTicks:
			// A compaction with nothing to claim returns at once, so at most one per level is running.
			tasks.Go(func() { reportError(a.checkRead(a.index.Compact(ctx))) })
			tasks.Go(func() { reportError(a.checkRead(a.keys.index.Compact(ctx))) })
		}
	}
}
