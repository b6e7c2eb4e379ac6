package archive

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

type queuedBlock struct {
	height   uint64
	receipts []protocol.Receipt
	readNode protocol.NodeReader
}

// Add accepts the receipts of the finalized block at height, whose tree readNode reads, and ignores a
// height that it already has. Maintain encodes and indexes them on another goroutine, but every later
// Reader and Sync includes them. While the disk fails they stay in memory, so the caller must stop when CheckCapacity fails.
func (a *Archive) Add(height uint64, receipts []protocol.Receipt, readNode protocol.NodeReader) {
	a.queueMutex.Lock()
	a.queue = append(a.queue, queuedBlock{height: height, receipts: receipts, readNode: readNode})
	a.queuedReceiptCount += len(receipts)
	isFull := len(a.queue) > maxQueuedBlocks || a.queuedReceiptCount > maxQueuedReceipts
	a.queueMutex.Unlock()
	if isFull {
		_ = a.storeQueued() // After a failure, which Maintain reports, the blocks stay queued.
	}
	select {
	case a.queued <- struct{}{}:
	default:
	}
}

// CheckCapacity returns an error from the time that a failing disk has let Config.MaxBufferedBytes wait until a Sync has written them.
// It also fails while the disk budget is exhausted.
func (a *Archive) CheckCapacity() error {
	if a.config.IsBudgetExhausted != nil && a.config.IsBudgetExhausted() {
		return errors.New("the disk budget is exhausted")
	}
	if err := a.GetSyncError(); err != nil {
		if bufferedBytes := a.log.CountBufferedBytes(); bufferedBytes >= a.config.MaxBufferedBytes {
			return fmt.Errorf("%w with %d bytes of receipts: %w", store.ErrBufferFull, bufferedBytes, err)
		}
	}
	return nil
}

func (a *Archive) listQueued() []queuedBlock {
	a.queueMutex.Lock()
	defer a.queueMutex.Unlock()
	return slices.Clone(a.queue)
}

// storeQueued stores the blocks that Add has accepted so far. After an error the rest stay queued.
func (a *Archive) storeQueued() error {
	a.storeMutex.Lock()
	defer a.storeMutex.Unlock()
	for _, block := range a.listQueued() {
		if err := a.storeBlock(block); err != nil {
			return err
		}
		a.queueMutex.Lock()
		a.queue = slices.Delete(a.queue, 0, 1)
		a.queuedReceiptCount -= len(block.receipts)
		a.queueMutex.Unlock()
	}
	return nil
}

// FindMissingHeight returns the lowest height at or above first whose receipts the archive does not have.
func (a *Archive) FindMissingHeight(first uint64) uint64 {
	// A block leaves the queue after it is stored, so reading in this order misses none.
	queue := a.listQueued()
	for heights := a.coverage.Load().heights; ; first++ {
		first = heights.FindMissing(first)
		if !slices.ContainsFunc(queue, func(block queuedBlock) bool { return block.height == first }) {
			return first
		}
	}
}
