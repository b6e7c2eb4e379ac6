package replica

import (
	"maps"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// fetchLifetime ends a fetch that nothing has required since.
	fetchLifetime = time.Second
	// replyBytesPerSecond bounds the replies to one peer, whose requests are a few bytes each.
	replyBytesPerSecond = 32 << 20
)

// fetch is the retry state of one missing batch or block.
type fetch struct {
	requiredAt   time.Time
	dueAt        time.Time
	attemptCount int
}

// markRequired keeps the fetch alive, and reports whether a request is due.
func (f *fetch) markRequired(now time.Time, retryInterval time.Duration) (isDue bool) {
	f.requiredAt = now
	if now.Before(f.dueAt) {
		return false
	}
	f.dueAt = now.Add(retryInterval)
	f.attemptCount++
	return true
}

func (f *fetch) isObsolete(now time.Time) bool { return now.Sub(f.requiredAt) > fetchLifetime }

// fetcher obtains the batches and unfinalized blocks that consensus is waiting for, and serves them.
type fetcher struct {
	*Replica
	batches map[protocol.Hash]*batchFetch
	blocks  map[protocol.Hash]*blockFetch
	// blocksAllowedAt is the earliest time of the next request for a block.
	blocksAllowedAt time.Time
	orphans         []orphan // Ordered from newest to oldest.
	// replyBudgets holds the peers that have been served recently.
	replyBudgets map[peer.ID]*rate.Limiter
}

func newFetcher(r *Replica) fetcher {
	return fetcher{
		Replica:      r,
		batches:      map[protocol.Hash]*batchFetch{},
		blocks:       map[protocol.Hash]*blockFetch{},
		replyBudgets: map[peer.ID]*rate.Limiter{},
	}
}

func (f *fetcher) send(to peer.ID, message *FetchMessage) {
	f.config.Network.Send(to, peer.TopicFetch, codec.Encode(message))
}

// sendReply drops the reply if the peer has exceeded replyBytesPerSecond.
func (f *fetcher) sendReply(now time.Time, to peer.ID, reply *FetchMessage) {
	budget := f.replyBudgets[to]
	if budget == nil {
		budget = rate.NewLimiter(replyBytesPerSecond, peer.MaxPayloadBytes)
		f.replyBudgets[to] = budget
	}
	if budget.TokensAt(now) > 0 {
		payload := codec.Encode(reply)
		budget.ReserveN(now, len(payload))
		f.config.Network.Send(to, peer.TopicFetch, payload)
	}
}

func (f *fetcher) handle(now time.Time, from peer.ID, payload []byte) error {
	var message FetchMessage
	if err := codec.Decode(payload, &message); err != nil {
		return err
	}
	switch message.Kind {
	case FetchBatchRequest:
		f.serveBatches(now, from, message.BatchIDs)
	case FetchBatchReply:
		return f.pool.AddFetched(now, from, message.Batch, func(id protocol.Hash) bool { return f.batches[id] != nil })
	case FetchBlockRequest:
		f.serveBlocks(now, from, message.Hash, message.Height)
	case FetchBlockReply:
		return f.handleBlocks(now, from, message.Hash, message.Blocks)
	}
	return nil
}

// tick imports fetched blocks, and forgets obsolete fetches and full budgets.
func (f *fetcher) tick(now time.Time) {
	f.importOrphans()
	maps.DeleteFunc(f.batches, func(_ protocol.Hash, state *batchFetch) bool { return state.isObsolete(now) })
	maps.DeleteFunc(f.blocks, func(_ protocol.Hash, state *blockFetch) bool { return state.isObsolete(now) })
	maps.DeleteFunc(f.replyBudgets, func(_ peer.ID, budget *rate.Limiter) bool { return budget.TokensAt(now) >= float64(budget.Burst()) })
}
