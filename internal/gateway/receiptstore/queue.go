package receiptstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

// Beyond either bound, Add stores the queued blocks itself.
const (
	maxQueuedBlocks   = 256
	maxQueuedReceipts = 1 << 18
)

// ErrBudgetExhausted reports a write that must wait for room in the disk budget.
var ErrBudgetExhausted = errors.New("the disk budget is exhausted")

type queuedBlock struct {
	height   uint64
	receipts []protocol.Receipt
	readNode protocol.NodeReader
}

// Add accepts the receipts of the finalized block at height, whose tree readNode reads, and ignores a
// height that it already has. Maintain encodes and indexes them on another goroutine, but every later
// Reader and Sync includes them. While the disk fails they stay in memory, so the caller must stop when CheckCapacity fails.
func (s *Store) Add(height uint64, receipts []protocol.Receipt, readNode protocol.NodeReader) {
	s.queueMutex.Lock()
	s.queue = append(s.queue, queuedBlock{height: height, receipts: receipts, readNode: readNode})
	s.queuedReceiptCount += len(receipts)
	isFull := len(s.queue) > maxQueuedBlocks || s.queuedReceiptCount > maxQueuedReceipts
	s.queueMutex.Unlock()
	if isFull {
		_ = s.storeQueued() // After a failure, which Maintain reports, the blocks stay queued.
	}
	select {
	case s.queued <- struct{}{}:
	default:
	}
}

// CheckCapacity returns an error from the time that a failing disk has let Config.MaxBufferedBytes wait until a Sync has written them.
// It also fails while the disk budget is exhausted.
func (s *Store) CheckCapacity() error {
	if s.config.Budget.IsExhausted() {
		return ErrBudgetExhausted
	}
	if err := s.GetSyncError(); err != nil {
		if bufferedBytes := s.log.CountBufferedBytes(); bufferedBytes >= s.config.MaxBufferedBytes {
			return fmt.Errorf("%w with %d bytes of receipts: %w", store.ErrBufferFull, bufferedBytes, err)
		}
	}
	return nil
}

// ReserveRoom records the receipts of a recomputed block in Config.Budget, or returns false if they must wait. They can use part of
// the reserve, because the archive may need them before anything can be deleted.
func (s *Store) ReserveRoom(receipts []protocol.Receipt) bool {
	const receiptBytes = 320 // With the entries of the indexes.
	byteCount := uint64(receiptBytes * (1 + len(receipts)))
	for index := range receipts {
		byteCount += uint64(len(receipts[index].Reference))
	}
	hasRoom := s.config.Budget.HasRoomWithReserve(byteCount)
	if hasRoom {
		s.config.Budget.RecordWrite(byteCount)
	}
	return hasRoom
}

func (s *Store) listQueued() []queuedBlock {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	return slices.Clone(s.queue)
}

// storeQueued stores the blocks that Add has accepted so far. After an error the rest stay queued.
func (s *Store) storeQueued() error {
	s.storeMutex.Lock()
	defer s.storeMutex.Unlock()
	for _, block := range s.listQueued() {
		if err := s.storeBlock(block); err != nil {
			return err
		}
		s.queueMutex.Lock()
		s.queue = slices.Delete(s.queue, 0, 1)
		s.queuedReceiptCount -= len(block.receipts)
		s.queueMutex.Unlock()
	}
	return nil
}

// FindMissingHeight returns the lowest height at or above first whose receipts the store does not have.
func (s *Store) FindMissingHeight(first uint64) uint64 {
	// A block leaves the queue after it is stored, so reading in this order misses none.
	queue := s.listQueued()
	for heights := s.coverage.Load().heights; ; first++ {
		first = heights.FindMissing(first)
		if !slices.ContainsFunc(queue, func(block queuedBlock) bool { return block.height == first }) {
			return first
		}
	}
}
