package archive

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/gateway/index"
	"github.com/nalora/nalora/internal/store"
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
	if err := a.storeQueued(); err != nil {
		return errors.Join(err, a.log.Sync()) // The sync makes room for the next attempt.
	}
	if !a.isFlushDue() {
		return a.log.Sync()
	}
	firstHeight, floor, err := a.findRetentionBoundary()
	if err != nil {
		return a.recordDamage(err)
	}
	a.storeMutex.Lock()
	a.index.Freeze()
	point := &recoveryPoint{position: a.log.GetEnd(), heights: a.heights.Load().removeBelow(firstHeight)}
	frozenCount := a.unflushedCount
	a.heights.Store(&point.heights)
	a.storeMutex.Unlock()
	if err := a.log.Sync(); err != nil {
		return err
	}
	// The keys must be durable before the recovery point passes their receipts.
	if err := a.keys.flush(); err != nil {
		return err
	}
	if err := a.index.Flush(codec.Encode(point), floor<<chunkLevel); err != nil {
		return err
	}
	a.storeMutex.Lock()
	a.unflushedCount -= frozenCount
	a.storeMutex.Unlock()
	return a.log.RemoveBefore(floor)
}

func (a *Archive) isFlushDue() bool {
	a.storeMutex.Lock()
	defer a.storeMutex.Unlock()
	return a.unflushedCount >= a.config.FlushEntries
}

// findRetentionBoundary returns the first height to keep and its position, or zeros if nothing can be deleted.
func (a *Archive) findRetentionBoundary() (firstHeight uint64, floor store.Position, err error) {
	if a.config.GetFirstHeight != nil {
		height := a.config.GetFirstHeight()
		err = a.index.Scan(blockListKey, height, height, func(entry index.Entry) bool {
			firstHeight, floor = height, entry.Value>>chunkLevel
			return false
		})
	}
	return firstHeight, floor, err
}

// Maintain stores queued blocks, syncs the archive and compacts its index until ctx ends. It logs failures and tries again.
func (a *Archive) Maintain(ctx context.Context, logger *slog.Logger) {
	errorLog := rate.Sometimes{Interval: errorLogInterval}
	reportError := func(err error) {
		if err != nil && ctx.Err() == nil {
			errorLog.Do(func() { logger.Error("cannot write the receipt archive", "error", err) })
		}
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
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
			tasks.Go(func() { reportError(a.recordDamage(a.index.Compact(ctx))) })
			tasks.Go(func() { reportError(a.recordDamage(markKeyLogError(a.keys.index.Compact(ctx)))) })
		}
	}
}
