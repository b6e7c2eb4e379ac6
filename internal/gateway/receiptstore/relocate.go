package receiptstore

import (
	"errors"

	"github.com/nalora/nalora/internal/gateway/index"
	"github.com/nalora/nalora/internal/storage/store"
)

// Only whole files at the start of the log can be deleted. So a block that must stay keeps the older ones that were recomputed after
// it, and the rest of a file that was written under a larger budget. Relocation moves such blocks to the end of the log.
const (
	// Relocation runs while the budget has no room for reclaimFileCount more files.
	reclaimFileCount = 8
	// One step copies about stepFileCount files, and then deletes their originals.
	stepFileCount = 2
)

var errRelocated = errors.New("blocks were relocated during the scan")

func (s *Store) needsSpace() bool {
	return s.config.GetFirstHeight != nil && !s.config.Budget.HasRoom(reclaimFileCount*s.config.SegmentBytes)
}

// ReclaimSpace runs one step of relocation, if the budget needs it and it can free what the last Sync could not.
func (s *Store) ReclaimSpace() error {
	if !s.needsSpace() {
		return nil
	}
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	firstHeight := s.flushedFirstHeight
	if s.relocatedEnd <= s.getFloor() { // Otherwise the last step has not deleted its originals.
		if !s.hasBlockedGarbage(firstHeight) {
			return nil
		} else if err := s.relocateBlocks(firstHeight); err != nil {
			return err
		}
	}
	s.repair.relocationCount.Add(1)
	return s.flushAndDelete(0, firstHeight, s.relocatedEnd)
}

// hasBlockedGarbage reports whether the log has blocks below firstHeight, or far more deleted data than stored blocks.
func (s *Store) hasBlockedGarbage(firstHeight uint64) bool {
	stored, bounds := s.coverage.Load(), s.log.GetBounds()
	if stored.needsExpiredKeys { // Its blocks count until all have been added.
		return false
	}
	floor := min(max(s.getFloor(), bounds.Begin), bounds.End)
	garbageBytes := floor - bounds.Begin
	if keyBounds := s.keys.log.GetBounds(); s.isHistoryArchived() {
		garbageBytes += keyBounds.End - keyBounds.Begin
	}
	return (len(stored.heights) > 0 && stored.heights[0].Begin < firstHeight) ||
		garbageBytes > max(2*(bounds.End-floor), reclaimFileCount*s.config.SegmentBytes)
}

// relocateBlocks advances relocatedEnd from the floor. It copies the blocks from firstHeight on, and gives up the others.
func (s *Store) relocateBlocks(firstHeight uint64) error {
	s.storeMutex.Lock()
	end := s.log.GetEnd() // The durable part can end within a block.
	s.storeMutex.Unlock()
	if err := s.log.Sync(); err != nil {
		return err
	}
	begin, copyEnd := max(s.getFloor(), s.log.GetBounds().Begin), end+stepFileCount*s.config.SegmentBytes
	isStarted := false
	scanner := blockScanner{visitBlock: func(block *storedBlock) error {
		if s.relocatedEnd = block.position; isStarted && (block.position >= begin+maxExpiredBytes/2 || s.log.GetEnd() >= copyEnd) {
			return errStepFinished
		}
		isStarted = true
		return s.relocateBlock(block, firstHeight)
	}}
	_, err := s.log.Scan(begin, end, store.Visitor{VisitRecord: scanner.visitRecord, VisitDamage: func(damaged store.Range) error {
		if !s.coverage.Load().unusable.Contains(damaged.Begin) { // Only a scrub can tell which heights it has cost.
			return s.checkRead(store.ErrDamaged)
		}
		return scanner.visitDamage(damaged)
	}})
	if err == nil {
		s.relocatedEnd = end
	} else if !errors.Is(err, errStepFinished) {
		return err
	}
	if !s.isHistoryArchived() {
		return nil
	}
	_, err = s.keys.log.Append(new(keyRecord)) // It starts a new file if the newest one is full, which can then be deleted.
	return errors.Join(err, s.keys.log.Sync())
}

func (s *Store) relocateBlock(block *storedBlock, firstHeight uint64) error {
	s.storeMutex.Lock()
	defer s.storeMutex.Unlock()
	next := *s.coverage.Load()
	if !next.heights.Contains(block.height) {
		return nil
	} else if block.height < firstHeight {
		next.heights, next.firstHeight = next.heights.RemoveRange(block.height, block.height+1), max(next.firstHeight, firstHeight)
		s.coverage.Store(&next)
		return nil
	}
	position, err := s.log.Append(block.record)
	if err != nil {
		return err
	}
	var entries []index.Entry
	for _, chunk := range block.chunks {
		receipts, err := chunk.decodeReceipts()
		if err != nil {
			return err
		}
		copied := chunkRecord{blockPosition: position, height: block.height, chunkIndex: chunk.chunkIndex}
		if entries, err = s.appendChunks(entries, copied, receipts); err != nil {
			return err
		} else if s.HasColdStore() { // Keys are deleted with the position of their receipts.
			s.keys.addKeys(receipts)
		}
	}
	s.index.Add(entries)
	return nil
}
