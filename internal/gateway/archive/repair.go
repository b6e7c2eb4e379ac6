package archive

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

const (
	scrubBytesPerSecond = 4 << 20
	// scrubReadBytes is added to the size of each read, for its system calls.
	scrubReadBytes = 1024
	scrubPause     = 10 * time.Second
	// repairPause keeps a repair that fails from reading the whole archive continuously.
	repairPause = time.Second
)

// repairState is what an Archive knows about its damage.
type repairState struct {
	// isDamaged is set from a failed read until a scrub has completed. It lifts the scrub's rate limit.
	isDamaged                       atomic.Bool
	repairedCount, failedWriteCount atomic.Uint64
}

// checkRead schedules a repair if err shows damage, and then adds ErrIncomplete to it.
func (a *Archive) checkRead(err error) error {
	if errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrNotFound) {
		a.repair.isDamaged.Store(true)
		return fmt.Errorf("%w: %w: %w", ErrIncomplete, store.ErrDamaged, err)
	}
	return err
}

// GetHealth returns the counts of storage faults. The receipts of one block count as one record.
func (a *Archive) GetHealth() store.Health {
	health := store.Health{
		DamagedRecords:  a.coverage.Load().lost.CountMembers(),
		RepairedRecords: a.repair.repairedCount.Load(), FailedWrites: a.repair.failedWriteCount.Load(),
	}
	if a.repair.isDamaged.Load() {
		health.DamagedRecords++
	}
	return health
}

// ListMissingHeights returns the heights from firstHeight to tipHeight that the owner must Add again.
func (a *Archive) ListMissingHeights(firstHeight, tipHeight uint64) store.RangeSet {
	queue, stored := a.listQueued(), a.coverage.Load() // A block leaves the queue after it is stored.
	if stored.needsExpiredKeys {
		// The range extends to the tip, so that the owner's retention does not give it up at once.
		return store.RangeSet{}.AddRange(a.FindMissingHeight(1), tipHeight+1)
	}
	missing := store.RangeSet{}.AddRange(max(firstHeight, stored.firstHeight), tipHeight+1).RemoveSet(stored.heights)
	for _, block := range queue {
		missing = missing.RemoveRange(block.height, block.height+1)
	}
	return missing
}

// scrubUntilDone scrubs after each scrubPause, and at once after a read has found damage.
func (a *Archive) scrubUntilDone(ctx context.Context, reportError func(error)) {
	limiter, nextAt := rate.NewLimiter(scrubBytesPerSecond, scrubBytesPerSecond), time.Now().Add(scrubPause)
	pace := func(byteCount int) error {
		if a.repair.isDamaged.Load() {
			return ctx.Err()
		}
		return limiter.WaitN(ctx, min(byteCount+scrubReadBytes, scrubBytesPerSecond))
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(repairPause):
		}
		if a.repair.isDamaged.Load() || time.Now().After(nextAt) {
			reportError(a.Scrub(pace))
			nextAt = time.Now().Add(scrubPause)
		}
	}
}

// Scrub reads the whole archive while lookups continue, and calls pace with the size of each read. It rebuilds a
// damaged index from its log, and lost keys from the receipts. It drops the blocks that have lost a record, which
// ListMissingHeights then names. Calls must not overlap.
func (a *Archive) Scrub(pace func(byteCount int) error) error {
	keyHoles, err := a.keys.findHoles(pace)
	if err != nil {
		return err
	}
	if len(keyHoles) > 0 {
		a.repair.isDamaged.Store(true)
	}
	if err = a.keys.index.Verify(pace); errors.Is(a.checkRead(err), store.ErrDamaged) {
		err = a.countRepair("the index of payment keys", a.keys.index.Rebuild(func() error { return a.keys.indexLog(pace) }))
	}
	if err != nil {
		return err
	}
	if err = a.index.Verify(pace); errors.Is(a.checkRead(err), store.ErrDamaged) {
		err = a.countRepair("the index of receipts", a.index.Rebuild(func() error { return a.scrubReceipts(pace, true, keyHoles) }))
	} else if err == nil {
		err = a.scrubReceipts(pace, false, keyHoles)
	}
	if len(keyHoles) > 0 {
		err = a.countRepair("the log of payment keys", err)
	}
	if err == nil {
		a.repair.isDamaged.Store(false)
	}
	return err
}

func (a *Archive) countRepair(subject string, err error) error {
	if err == nil {
		a.config.Logger.Warn("stored data was damaged and has been rebuilt", "record", subject)
		a.repair.repairedCount.Add(1)
	}
	return err
}

// scrubReceipts reads the log of receipts. It adds its index entries again if shouldIndex is set, and its keys if
// the key log has keyHoles.
func (a *Archive) scrubReceipts(pace func(int) error, shouldIndex bool, keyHoles store.RangeSet) error {
	a.storeMutex.Lock()
	lost, end := a.coverage.Load().heights, a.log.GetEnd()
	a.storeMutex.Unlock()
	if err := a.log.Sync(); err != nil {
		return err
	}
	var maxHeight uint64
	scanner := blockScanner{visitBlock: func(block *storedBlock) error {
		lost, maxHeight = lost.RemoveRange(block.height, block.height+1), max(maxHeight, block.height)
		if !shouldIndex && len(keyHoles) == 0 {
			return nil
		}
		return a.restoreBlock(block, shouldIndex, len(keyHoles) > 0, block.height == maxHeight)
	}}
	findNewHoles := func() store.RangeSet {
		return scanner.holes.RemoveRange(0, a.getFloor()).RemoveSet(a.coverage.Load().unusable)
	}
	if _, err := a.log.Scan(a.getFloor(), end, store.Visitor{
		VisitRecord: func(position store.Position, record []byte) error {
			return errors.Join(scanner.visitRecord(position, record), pace(len(record)))
		},
		VisitDamage: func(damaged store.Range) error {
			err := scanner.visitDamage(damaged)
			if len(findNewHoles()) > 0 {
				a.repair.isDamaged.Store(true)
			}
			return err
		},
	}); err != nil {
		return err
	}
	lost = lost.RemoveRange(0, a.coverage.Load().firstHeight) // Deleted during the scan.
	if !shouldIndex && len(keyHoles) == 0 && len(findNewHoles()) == 0 && len(lost) == 0 {
		return nil
	}
	a.dropBlocks(lost, scanner.unusable, len(keyHoles) > 0 && a.config.NewColdReader == nil)
	a.keys.ignoreHoles(keyHoles)
	return a.Sync()
}

// restoreBlock adds the index entries or the keys of a stored block again.
func (a *Archive) restoreBlock(block *storedBlock, shouldIndex, shouldAddKeys, isHighest bool) error {
	entries, err := block.decodeEntries(func(receipts []protocol.Receipt) {
		if shouldAddKeys {
			a.keys.addKeys(receipts)
		}
	})
	if err != nil {
		return err
	}
	a.storeMutex.Lock()
	if a.unflushedCount += len(entries); shouldIndex {
		a.index.Add(appendBlockEntry(entries, block.height, block.position, isHighest))
	}
	a.storeMutex.Unlock()
	if a.isFlushDue() {
		return a.Sync()
	}
	return nil
}

// dropBlocks removes the lost heights, hides the unusable positions from lookups, and makes a flush due.
func (a *Archive) dropBlocks(lost, unusable store.RangeSet, hasLostKeys bool) {
	a.storeMutex.Lock()
	defer a.storeMutex.Unlock()
	next := *a.coverage.Load()
	lost = lost.RemoveSet(lost.RemoveSet(next.heights)) // Retention may have removed some during the scan.
	next.heights = next.heights.RemoveSet(lost)
	for _, heights := range lost {
		a.config.Logger.Error("stored receipts are damaged; recomputing them", "first_height", heights.Begin, "last_height", heights.End-1)
		next.lost = next.lost.AddRange(heights.Begin, heights.End)
	}
	for _, positions := range unusable {
		next.unusable = next.unusable.AddRange(positions.Begin, positions.End)
	}
	next.needsExpiredKeys = next.needsExpiredKeys || (hasLostKeys && next.heights.FindMissing(1) < next.firstHeight)
	a.coverage.Store(&next)
	a.unflushedCount += a.config.FlushEntries
}
