package replica

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/mempool"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/protocol"
)

// leaderFetchFanout exceeds the faulty members of 25 equal ones. A leader must reach the only honest holder of an endorsed batch
// in its second attempt, because echoes make that batch due.
const leaderFetchFanout = 9

type batchFetch struct {
	missingItem
	leader peer.ID // The leader whose proposal names the batch.
}

// requireBatches requests the batches from leader when due, and returns the time of the next attempt. It awaits at most
// the cost of one full batch at a time, so that the responses of a removed leader do not delay the next one's term.
func (f *fetcher) requireBatches(now time.Time, leader peer.ID, ids []protocol.Hash) (retryAt time.Time) {
	var dueIDs []protocol.Hash
	awaitedCost := 0
	for index, id := range ids {
		state := f.batches[id]
		if state == nil || state.leader != leader {
			state = &batchFetch{missingItem: newMissingItem(now.Add(f.getFetchDelay())), leader: leader}
			f.batches[id] = state
		}
		state.requiredAt = now
		state.Postpone(f.batchesAllowedAt)
		if awaitedCost += mempool.GetBatchCost(id); awaitedCost > mempool.MaxBatchCost && index > 0 {
			continue
		}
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

// requireEndorsedBatches requests the endorsed batches that the pool lacks from the members that list them, and returns the time of
// the next attempt. Batches that are due together go to the same members.
func (f *fetcher) requireEndorsedBatches(now time.Time) (retryAt time.Time) {
	var holders []peer.ID
	dueIDs := map[peer.ID][]protocol.Hash{}
	for _, listed := range f.pool.ListMissingEndorsed() {
		state := f.endorsedBatches[listed.ID]
		if state == nil {
			state = new(newMissingItem(now))
			f.endorsedBatches[listed.ID] = state
			if f.batches[listed.ID] != nil { // An honest leader's response saves a second download. A faulty one's may never come.
				state.Postpone(now.Add(retry.MinTimeout))
			}
		}
		var preferred peer.ID
		if len(holders) > 0 && slices.Contains(listed.Holders, holders[0]) {
			preferred = holders[0]
		}
		for _, holder := range f.listedSources.SelectSources(now, &state.Request, preferred, listed.Holders) {
			if len(dueIDs[holder]) == 0 {
				holders = append(holders, holder)
			}
			dueIDs[holder] = append(dueIDs[holder], listed.ID)
		}
		state.requiredAt, retryAt = now, peer.PickEarliest(retryAt, state.GetRetryTime(now))
	}
	for _, holder := range holders {
		ids := dueIDs[holder]
		f.send(holder, &FetchMessage{Kind: FetchBatchRequest, BatchIDs: ids[:min(len(ids), protocol.MaxBlockBatches)]})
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
