package archive

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora/nalora/protocol/codec"
)

const (
	syncInterval     = 250 * time.Millisecond
	compactInterval  = 2 * time.Second
	errorLogInterval = 10 * time.Second
)

// Sync makes every block added so far durable, and flushes the index if that is due. After an error it
// can be called again.
func (a *Archive) Sync() error {
	a.syncMutex.Lock()
	defer a.syncMutex.Unlock()
	point, frozenCount := a.freezeIndexIfDue()
	if err := a.log.Sync(); err != nil || point == nil {
		return err
	}
	if err := a.index.Flush(codec.Encode(point)); err != nil {
		return err
	}
	a.addMutex.Lock()
	defer a.addMutex.Unlock()
	a.unflushedCount -= frozenCount
	return nil
}

func (a *Archive) freezeIndexIfDue() (point *recoveryPoint, frozenCount int) {
	a.addMutex.Lock()
	defer a.addMutex.Unlock()
	if a.unflushedCount < a.flushEntries {
		return nil, 0
	}
	a.index.Freeze()
	return &recoveryPoint{position: a.log.GetEnd(), heights: *a.heights.Load()}, a.unflushedCount
}

// Maintain syncs the archive and compacts its index until ctx ends. It logs failures and tries again.
func (a *Archive) Maintain(ctx context.Context, logger *slog.Logger) {
	errorLog := rate.Sometimes{Interval: errorLogInterval}
	reportError := func(err error) {
		if err != nil && ctx.Err() == nil {
			errorLog.Do(func() { logger.Error("cannot write the receipt archive", "error", err) })
		}
	}
	// A compaction with nothing to claim returns at once, so at most one per level is running.
	var compactions sync.WaitGroup
	defer compactions.Wait()
	for syncTicks, compactTicks := time.Tick(syncInterval), time.Tick(compactInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-syncTicks:
			reportError(a.Sync())
		case <-compactTicks:
			compactions.Go(func() { reportError(a.recordDamage(a.index.Compact(ctx))) })
		}
	}
}
