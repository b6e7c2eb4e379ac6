package replica

import (
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

type batchFetch struct {
	missingItem
	leader peer.ID // The leader whose proposal names the batch.
}

// requireBatches requests the batches from leader when due, and returns the time of the next attempt.
func (f *fetcher) requireBatches(now time.Time, leader peer.ID, ids []protocol.Hash) (retryAt time.Time) {
	var dueIDs []protocol.Hash
	for _, id := range ids {
		state := f.batches[id]
		if state == nil || state.leader != leader {
			state = &batchFetch{missingItem: newMissingItem(now.Add(fetchDelay)), leader: leader}
			f.batches[id] = state
		}
		state.requiredAt = now
		if len(f.batchSources.SelectSources(now, &state.Request, leader, nil)) > 0 {
			dueIDs = append(dueIDs, id)
		}
		retryAt = peer.PickEarliest(retryAt, state.GetRetryTime(now))
	}
	if len(dueIDs) > 0 {
		f.send(leader, &FetchMessage{Kind: FetchBatchRequest, BatchIDs: dueIDs})
	}
	return retryAt
}

func (f *fetcher) serveBatches(now time.Time, to peer.ID, ids []protocol.Hash) {
	for _, id := range ids {
		if batch := f.pool.ServeBatch(now, to, id); batch != nil {
			f.sendReply(now, to, &FetchMessage{Kind: FetchBatchReply, Batch: batch})
		}
	}
}
