package replica

import (
	"maps"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// fetchDelay lets a batch or a proposal arrive just after the message that names it, which is cheaper than a fetch.
	fetchDelay = 15 * time.Millisecond
	// backlogFetchDelay replaces it for a validator that is behind its input. It exceeds the longest time between two Ticks.
	backlogFetchDelay = 2 * retry.MinTimeout
	// replyBytesPerSecond bounds the replies to one peer, whose requests are a few bytes each.
	replyBytesPerSecond = 32 << 20
	// reservedBytesPerSecond is the part of that which each peer has for itself. All share the rest, so that a third of the
	// members cannot fill a link of 1 Gbit/s.
	reservedBytesPerSecond = replyBytesPerSecond / 4
	replyBurstBytes        = replyBytesPerSecond / 2 // Of each budget.
)

// missingItem is a batch or a block that consensus is waiting for.
type missingItem struct {
	retry.Request
	requiredAt time.Time
}

func newMissingItem(dueAt time.Time) (item missingItem) {
	item.Postpone(dueAt)
	return item
}

// isObsolete reports whether the item's newest attempt has passed without anything requiring it.
func (m *missingItem) isObsolete(now time.Time) bool { return now.Sub(m.requiredAt) > retry.MaxTimeout }

// fetcher obtains the batches and unfinalized blocks that consensus is waiting for, and serves them.
type fetcher struct {
	*Replica
	mirrored mirroredHistory
	// Leaders and holders of blocks have separate penalties, since a leader's reply waits behind its proposals.
	batchSources, listedSources, blockSources *retry.Fetcher
	batches                                   map[protocol.Hash]*batchFetch
	endorsedBatches                           map[protocol.Hash]*missingItem
	blocks                                    map[protocol.Hash]*blockFetch
	entries                                   entryFetch
	// blocksAllowedAt and batchesAllowedAt are the earliest times of the next requests.
	blocksAllowedAt, batchesAllowedAt time.Time
	tickedAt                          time.Time
	isBehindInput                     bool     // From consensus.Status.
	orphans                           []orphan // Ordered from newest to oldest.
	recentBlocks                      []orphan // The newest finalized blocks, oldest first.
	// replyBudgets holds the peers that have been served recently.
	replyBudgets map[peer.ID]*rate.Limiter
	sharedBudget *rate.Limiter
}

func newFetcher(r *Replica) fetcher {
	return fetcher{
		Replica:         r,
		batchSources:    retry.New(r.config.Random, 1),
		listedSources:   retry.New(r.config.Random, blockFetchFanout),
		blockSources:    retry.New(r.config.Random, blockFetchFanout),
		batches:         map[protocol.Hash]*batchFetch{},
		endorsedBatches: map[protocol.Hash]*missingItem{},
		blocks:          map[protocol.Hash]*blockFetch{},
		replyBudgets:    map[peer.ID]*rate.Limiter{},
		sharedBudget:    rate.NewLimiter(replyBytesPerSecond-reservedBytesPerSecond, replyBurstBytes),
	}
}

func (f *fetcher) getFetchDelay() time.Duration {
	if f.isBehindInput {
		return backlogFetchDelay
	}
	return fetchDelay
}

// observeProgress runs in each Tick. A validator that works through its proposals requests no block. One that is behind its input requests
// nothing until it has run for backlogFetchDelay without progress, since a second copy of its input would put it further behind.
func (f *fetcher) observeProgress(now time.Time, isBehindInput, hasProgressed bool) {
	wasPaused := now.Sub(f.tickedAt) > backlogFetchDelay && !f.tickedAt.IsZero()
	f.tickedAt, f.isBehindInput = now, isBehindInput
	if hasProgressed {
		f.blocksAllowedAt = peer.PickLatest(f.blocksAllowedAt, now.Add(retry.MinTimeout))
	}
	if wasPaused || (isBehindInput && hasProgressed) {
		f.batchesAllowedAt = now.Add(backlogFetchDelay)
		f.blocksAllowedAt = peer.PickLatest(f.blocksAllowedAt, f.batchesAllowedAt)
		f.syncer.PostponeDownload(f.batchesAllowedAt)
	}
}

func (f *fetcher) send(to peer.ID, message *FetchMessage) {
	f.config.Network.Send(to, peer.TopicFetch, codec.Encode(message))
}

func (f *fetcher) sendReply(now time.Time, to peer.ID, reply *FetchMessage) {
	f.sendWithinBudget(now, to, peer.TopicFetch, func() []byte { return codec.Encode(reply) })
}

// sendWithinBudget sends the result of encode, unless that is nil or the peer's own budget and the shared one are used up.
func (f *fetcher) sendWithinBudget(now time.Time, to peer.ID, topic peer.Topic, encode func() []byte) {
	budget := f.replyBudgets[to]
	if budget == nil {
		budget = rate.NewLimiter(reservedBytesPerSecond, replyBurstBytes)
		f.replyBudgets[to] = budget
	}
	if budget.TokensAt(now) <= 0 {
		budget = f.sharedBudget
	}
	if budget.TokensAt(now) <= 0 {
		return
	}
	if payload := encode(); payload != nil {
		budget.ReserveN(now, min(len(payload), budget.Burst())) // It would reserve nothing for more.
		f.config.Network.Send(to, topic, payload)
	}
}

func (f *fetcher) handle(now time.Time, from peer.ID, payload []byte) error {
	if reply := new(blockReplyHeader); codec.Decode(payload, reply) == nil && f.blocks[reply.hash] == nil {
		return nil // Decoding would hash up to 32 MiB of transactions on the event loop.
	}
	var message FetchMessage
	if err := codec.Decode(payload, &message); err != nil {
		return err
	}
	switch message.Kind {
	case FetchBatchRequest:
		f.serveBatches(now, from, message.BatchIDs)
	case FetchBatchReply:
		isRequired := func(id protocol.Hash) bool { return f.batches[id] != nil || f.endorsedBatches[id] != nil }
		return f.pool.AddFetched(now, from, message.Batch, isRequired)
	case FetchEntryRequest:
		return f.serveEntries(now, from, message.Ranges)
	case FetchBlockRequest:
		f.serveBlocks(now, from, &message)
	case FetchBlockReply:
		return f.handleBlocks(now, from, message.Hash, message.Blocks)
	}
	return nil
}

// tick imports fetched blocks, and forgets obsolete fetches and full budgets.
func (f *fetcher) tick(now time.Time) {
	f.importOrphans()
	f.applyMirroredHistory(now)
	maps.DeleteFunc(f.batches, func(_ protocol.Hash, state *batchFetch) bool { return state.isObsolete(now) })
	maps.DeleteFunc(f.endorsedBatches, func(_ protocol.Hash, state *missingItem) bool { return state.isObsolete(now) })
	maps.DeleteFunc(f.blocks, func(_ protocol.Hash, state *blockFetch) bool { return state.isObsolete(now) })
	maps.DeleteFunc(f.replyBudgets, func(_ peer.ID, budget *rate.Limiter) bool { return budget.TokensAt(now) >= float64(budget.Burst()) })
}
