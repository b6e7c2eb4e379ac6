package receiptstore

import (
	"cmp"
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
	// repairPause keeps a repair that fails from reading the whole store continuously.
	repairPause = time.Second
)

// repairState is what a Store knows about its damage.
type repairState struct {
	// isDamaged is set from a failed read until a scrub has completed. It lifts the scrub's rate limit.
	isDamaged                       atomic.Bool
	repairedCount, failedWriteCount atomic.Uint64
	relocationCount                 atomic.Uint64 // It rises after blocks are copied, and before their originals are deleted.
}

// checkRead schedules a repair if err shows damage, and then adds ErrIncomplete to it.
func (s *Store) checkRead(err error) error {
	if errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrNotFound) {
		s.repair.isDamaged.Store(true)
		return fmt.Errorf("%w: %w: %w", ErrIncomplete, store.ErrDamaged, err)
	}
	return err
}

// GetHealth returns the counts of storage faults. The receipts of one block count as one record.
func (s *Store) GetHealth() store.Health {
	health := store.Health{
		DamagedRecords:  s.coverage.Load().lost.CountMembers(),
		RepairedRecords: s.repair.repairedCount.Load(), FailedWrites: s.repair.failedWriteCount.Load(),
	}
	if s.repair.isDamaged.Load() {
		health.DamagedRecords++
	}
	return health
}

// ListMissingHeights returns the heights from firstHeight to tipHeight that the owner must Add again.
func (s *Store) ListMissingHeights(firstHeight, tipHeight uint64) store.RangeSet {
	queue, stored := s.listQueued(), s.coverage.Load() // A block leaves the queue after it is stored.
	if stored.needsExpiredKeys {
		// The range extends to the tip, so that the owner's retention does not give it up at once.
		return store.RangeSet{}.AddRange(s.FindMissingHeight(1), tipHeight+1)
	}
	missing := store.RangeSet{}.AddRange(max(firstHeight, stored.firstHeight), tipHeight+1).RemoveSet(stored.heights)
	for _, block := range queue {
		missing = missing.RemoveRange(block.height, block.height+1)
	}
	return missing
}

// scrubUntilDone scrubs after each scrubPause, and at once after a read has found damage.
func (s *Store) scrubUntilDone(ctx context.Context, reportError func(error)) {
	limiter, nextAt := rate.NewLimiter(scrubBytesPerSecond, scrubBytesPerSecond), time.Now().Add(scrubPause)
	pace := func(byteCount int) error {
		if s.repair.isDamaged.Load() {
			return ctx.Err()
		}
		return limiter.WaitN(ctx, min(byteCount+scrubReadBytes, scrubBytesPerSecond))
	}
	for pause := repairPause; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		if pause = repairPause; s.repair.isDamaged.Load() || time.Now().After(nextAt) {
			err := s.Scrub(pace)
			if reportError(err); errors.Is(err, ErrBudgetExhausted) {
				pause = scrubPause
			}
			nextAt = time.Now().Add(scrubPause)
		}
	}
}

// Scrub reads the whole store while lookups continue, and calls pace with the size of each read. It rebuilds a
// damaged index from its log, and lost keys from the receipts. It drops the blocks that have lost a record, which
// ListMissingHeights then names. Calls must not overlap.
func (s *Store) Scrub(pace func(byteCount int) error) error {
	keyHoles, keyBytes, err := s.keys.findHoles(pace)
	if err != nil {
		return err
	}
	var postponedErr error
	if len(keyHoles) > 0 {
		if s.repair.isDamaged.Store(true); s.config.Budget.HasRoom(keyBytes) {
			s.config.Budget.RecordWrite(keyBytes)
		} else { // The other repairs continue, because deletion can depend on them.
			keyHoles, postponedErr = nil, fmt.Errorf("%w: rebuilding the log of payment keys needs %d bytes", ErrBudgetExhausted, keyBytes)
		}
	}
	if err = s.keys.index.Verify(pace); errors.Is(s.checkRead(err), store.ErrDamaged) {
		err = s.countRepair("the index of payment keys", s.keys.index.Rebuild(func() error { return s.keys.indexLog(pace) }))
	}
	if err != nil {
		return err
	}
	if err = s.index.Verify(pace); errors.Is(s.checkRead(err), store.ErrDamaged) {
		err = s.countRepair("the index of receipts", s.index.Rebuild(func() error { return s.scrubReceipts(pace, true, keyHoles) }))
	} else if err == nil {
		err = s.scrubReceipts(pace, false, keyHoles)
	}
	if len(keyHoles) > 0 {
		err = s.countRepair("the log of payment keys", err)
	}
	if err = cmp.Or(err, postponedErr); err == nil {
		s.repair.isDamaged.Store(false)
	}
	return err
}

func (s *Store) countRepair(subject string, err error) error {
	if err == nil {
		s.config.Logger.Warn("stored data was damaged and has been rebuilt", "record", subject)
		s.repair.repairedCount.Add(1)
	}
	return err
}

// scrubReceipts reads the log of receipts. It adds its index entries again if shouldIndex is set, and its keys if
// the key log has keyHoles.
func (s *Store) scrubReceipts(pace func(int) error, shouldIndex bool, keyHoles store.RangeSet) error {
	s.storeMutex.Lock()
	lost, end, relocationCount := s.coverage.Load().heights, s.log.GetEnd(), s.repair.relocationCount.Load()
	s.storeMutex.Unlock()
	if err := s.log.Sync(); err != nil {
		return err
	}
	var maxHeight uint64
	scanner := blockScanner{visitBlock: func(block *storedBlock) error {
		lost, maxHeight = lost.RemoveRange(block.height, block.height+1), max(maxHeight, block.height)
		if err := s.compareWithHeader(block.record); err != nil || (!shouldIndex && len(keyHoles) == 0) {
			return err
		}
		return s.restoreBlock(block, shouldIndex, len(keyHoles) > 0, block.height == maxHeight)
	}}
	findNewHoles := func() store.RangeSet {
		return scanner.holes.RemoveRange(0, s.getFloor()).RemoveSet(s.coverage.Load().unusable)
	}
	if _, err := s.log.Scan(s.getFloor(), end, store.Visitor{
		VisitRecord: func(position store.Position, record []byte) error {
			return errors.Join(scanner.visitRecord(position, record), pace(len(record)))
		},
		VisitDamage: func(damaged store.Range) error {
			err := scanner.visitDamage(damaged)
			if len(findNewHoles()) > 0 {
				s.repair.isDamaged.Store(true)
			}
			return err
		},
	}); err != nil {
		return err
	}
	if s.repair.relocationCount.Load() != relocationCount { // Their copies are beyond end.
		return errRelocated
	}
	lost = lost.RemoveRange(0, s.coverage.Load().firstHeight) // Deleted during the scan.
	if !shouldIndex && len(keyHoles) == 0 && len(findNewHoles()) == 0 && len(lost) == 0 {
		return nil
	}
	s.dropBlocks(lost, scanner.unusable, len(keyHoles) > 0 && s.config.NewColdReader == nil)
	s.keys.ignoreHoles(keyHoles)
	return s.Sync()
}

// restoreBlock adds the index entries or the keys of a stored block again.
func (s *Store) restoreBlock(block *storedBlock, shouldIndex, shouldAddKeys, isHighest bool) error {
	if shouldAddKeys && s.config.Budget.IsExhausted() { // New blocks have taken the room since the start of the scrub.
		return ErrBudgetExhausted
	}
	entries, err := block.decodeEntries(func(receipts []protocol.Receipt) {
		if shouldAddKeys {
			s.keys.addKeys(receipts)
		}
	})
	if err != nil {
		return err
	}
	s.storeMutex.Lock()
	if s.unflushedCount += len(entries); shouldIndex {
		s.index.Add(appendBlockEntry(entries, block.height, block.position, isHighest))
	}
	s.storeMutex.Unlock()
	if s.isFlushDue() {
		return s.Sync()
	}
	return nil
}

// dropBlocks removes the lost heights, hides the unusable positions from lookups, and makes a flush due.
func (s *Store) dropBlocks(lost, unusable store.RangeSet, hasLostKeys bool) {
	s.storeMutex.Lock()
	defer s.storeMutex.Unlock()
	next := *s.coverage.Load()
	lost = lost.RemoveSet(lost.RemoveSet(next.heights)) // Retention may have removed some during the scan.
	next.heights = next.heights.RemoveSet(lost)
	for _, heights := range lost {
		s.config.Logger.Error("stored receipts are damaged; recomputing them", "first_height", heights.Begin, "last_height", heights.End-1)
		next.lost = next.lost.AddRange(heights.Begin, heights.End)
	}
	for _, positions := range unusable {
		next.unusable = next.unusable.AddRange(positions.Begin, positions.End)
	}
	next.needsExpiredKeys = next.needsExpiredKeys || (hasLostKeys && next.heights.FindMissing(1) < next.firstHeight)
	s.coverage.Store(&next)
	s.unflushedCount += s.config.FlushEntries
}
