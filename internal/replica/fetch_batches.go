package replica

import (
	"time"

	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
)

const (
	// batchFetchDelay lets a gateway's batch arrive just after the proposal that names it.
	batchFetchDelay = 15 * time.Millisecond
	// batchRetryInterval is long because a slow reply means that the leader's uplink is full.
	batchRetryInterval = time.Second
)

type batchFetch struct {
	fetch
	leader peer.ID // Of the proposal that names the batch.
}

// requireBatches requests the batches from leader when due, and returns the time of the next attempt.
func (f *fetcher) requireBatches(now time.Time, leader peer.ID, ids []protocol.Hash) (retryAt time.Time) {
	var dueIDs []protocol.Hash
	for _, id := range ids {
		state := f.batches[id]
		if state == nil || state.leader != leader {
			state = &batchFetch{fetch: fetch{dueAt: now.Add(batchFetchDelay)}, leader: leader}
			f.batches[id] = state
		}
		if state.markRequired(now, batchRetryInterval) {
			dueIDs = append(dueIDs, id)
		}
		retryAt = peer.PickEarliest(retryAt, state.dueAt)
	}
	if len(dueIDs) > 0 {
		f.send(leader, &FetchMessage{Kind: FetchBatchRequest, BatchIDs: dueIDs})
	}
	return retryAt
}

func (f *fetcher) serveBatches(now time.Time, to peer.ID, ids []protocol.Hash) {
	for _, id := range ids {
		if batch := f.pool.GetPayload(id); batch != nil {
			f.sendReply(now, to, &FetchMessage{Kind: FetchBatchReply, Batch: batch})
		}
	}
}
