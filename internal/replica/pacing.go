package replica

import (
	"time"

	"github.com/nalora/nalora/internal/peer"
)

// The votes, certificates and fsyncs of a block cost as much as about 400 transfers at any size, so a leader
// waits for a block to fill. Sizes count transfers and credits. Under heavy load execution itself spaces the blocks.
const (
	minBlockInterval   = 20 * time.Millisecond
	smallBlockInterval = 60 * time.Millisecond // Of a block below smallBlockSize.
	smallBlockSize     = 24
	largeBlockSize     = 2048

	// Votes take long to become durable when the machine is short of CPU or disk. Every other step of a transfer
	// then waits too, so fewer blocks shorten its latency. A block below largeBlockSize waits for a multiple of the excess.
	normalWriteLatency       = 8 * time.Millisecond
	intervalPerExcessLatency = 40
	maxBlockInterval         = 300 * time.Millisecond
)

// computeBlockInterval returns the time from the execution of a block to the proposal of a child of blockSize.
func computeBlockInterval(blockSize int, writeLatency time.Duration) time.Duration {
	interval := minBlockInterval
	if blockSize >= largeBlockSize {
		return interval
	}
	if blockSize < smallBlockSize {
		interval = smallBlockInterval
	}
	return min(interval+intervalPerExcessLatency*max(0, writeLatency-normalWriteLatency), maxBlockInterval)
}

// HasWork implements consensus.Application.
func (a *application) HasWork(now time.Time) bool {
	a.pool.StartVerifiers()
	if dueAt := a.executedAt.Add(minBlockInterval); now.Before(dueAt) {
		a.requestTick(dueAt)
		return false
	}
	// The head may be a block of a nullified view, whose batches and slices must be proposed again.
	if a.chain.MoveHead(a.loadedHash) != nil {
		return true // BuildProposal reports the error.
	}
	dueAt := a.computeProposalTime()
	if now.Before(dueAt) {
		a.requestTick(dueAt)
	}
	return !now.Before(dueAt)
}

// computeProposalTime returns when the pending work justifies a block, at the latest the end of the epoch.
func (a *application) computeProposalTime() time.Time {
	batchIDs := a.selectBatches()
	creditCount, hasSlices := a.relay.CountPending()
	endsAt := a.chain.State().Committed().Committee.Document.EndsAt.Time()
	if len(batchIDs) == 0 && !hasSlices && len(a.notices.listPending()) == 0 {
		return endsAt
	}
	interval := computeBlockInterval(a.pool.CountBatchTransactions(batchIDs)+creditCount, a.writeLatency)
	return peer.PickEarliest(endsAt, a.executedAt.Add(interval))
}
