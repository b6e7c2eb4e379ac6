package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/mempool"
	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// batchFetchDelay lets a gateway's batch arrive just after the proposal that names it.
	batchFetchDelay = 15 * time.Millisecond
	// blockFetchDelay lets a late proposal execute from the pool, which is cheaper than fetching its block.
	blockFetchDelay = 100 * time.Millisecond
	// blockRetryInterval is short because the member that was asked may be dead.
	blockRetryInterval = 250 * time.Millisecond
	// batchRetryInterval is long because a slow reply means that the leader's uplink is full.
	batchRetryInterval = time.Second
	// blockFetchFanout is the number of members asked at once, since a dead one ends a walk over them.
	blockFetchFanout = 3
	// fetchLifetime ends a fetch that nothing has required since.
	fetchLifetime = time.Second
	// maxOrphans bounds the fetched blocks that wait for their parent. Blocks are fetched from the newest
	// backwards, so the newest one is evicted, and is fetched again after the older ones are imported.
	maxOrphans = 16
	// maxReplyBytes bounds the batches sent for one request.
	maxReplyBytes = 16 << 20
)

var tagFetch = codec.Tag{Domain: "FE", Version: 1}

type fetchKind uint8

const (
	fetchBatchRequest fetchKind = iota + 1
	fetchBatchReply
	fetchBlockRequest
	fetchBlockReply
)

// fetchMessage is the payload of peer.TopicFetch.
type fetchMessage struct {
	Kind     fetchKind
	BatchIDs []protocol.Hash
	Batch    []byte
	Hash     protocol.Hash
	Block    *protocol.Block // Nil in a reply if the block is finalized or unknown.
}

func (m *fetchMessage) Code(c *codec.Codec) {
	c.Tag(tagFetch)
	c.Uint8((*uint8)(&m.Kind))
	switch m.Kind {
	case fetchBatchRequest:
		codec.List(c, &m.BatchIDs, protocol.MaxBlockBatches, (*protocol.Hash).Code)
	case fetchBatchReply:
		c.Bytes(&m.Batch, mempool.MaxBatchBytes)
	case fetchBlockRequest:
		m.Hash.Code(c)
	case fetchBlockReply:
		m.Hash.Code(c)
		codec.Optional(c, &m.Block, (*protocol.Block).Code)
	default:
		c.Failf("unknown fetch message kind %d", m.Kind)
	}
}

// fetch is the retry state of one missing batch or block.
type fetch struct {
	requiredAt   time.Time
	dueAt        time.Time
	attemptCount int
	isVerifying  bool
	leader       peer.ID // Of the proposal that names the batch.
	// memberOffset walks over the members; remainingMembers bounds the walk between two attempts.
	memberOffset, remainingMembers int
}

// fetcher obtains the batches and unfinalized blocks that consensus is waiting for, and serves them.
type fetcher struct {
	*Replica
	batches map[protocol.Hash]*fetch
	blocks  map[protocol.Hash]*fetch
	orphans []orphan // Ordered from newest to oldest.
}

// orphan is a fetched block with valid signatures.
type orphan struct {
	hash  protocol.Hash
	block *protocol.Block
}

func (f *fetcher) send(to peer.ID, message *fetchMessage) {
	f.config.Network.Send(to, peer.TopicFetch, codec.Encode(message))
}

// touchFetch returns the fetch of id, which it starts if need be, and whether a request is due.
func touchFetch(now time.Time, fetches map[protocol.Hash]*fetch, id protocol.Hash, delay, retryInterval time.Duration) (state *fetch, isDue bool) {
	if state = fetches[id]; state == nil {
		state = &fetch{dueAt: now.Add(delay)}
		fetches[id] = state
	}
	state.requiredAt = now
	if isDue = !now.Before(state.dueAt); isDue {
		state.dueAt = now.Add(retryInterval)
		state.attemptCount++
	}
	return state, isDue && !state.isVerifying
}

// requireBatches requests the batches from leader when due, and returns the time of the next attempt.
func (f *fetcher) requireBatches(now time.Time, leader peer.ID, ids []protocol.Hash) (retryAt time.Time) {
	var dueIDs []protocol.Hash
	for _, id := range ids {
		if state := f.batches[id]; state != nil && state.leader != leader {
			delete(f.batches, id)
		}
		state, isDue := touchFetch(now, f.batches, id, batchFetchDelay, batchRetryInterval)
		state.leader = leader
		if isDue {
			dueIDs = append(dueIDs, id)
		}
		retryAt = peer.PickEarliest(retryAt, state.dueAt)
	}
	if len(dueIDs) > 0 {
		f.send(leader, &fetchMessage{Kind: fetchBatchRequest, BatchIDs: dueIDs})
	}
	return retryAt
}

// requireBlock requests the block, or its oldest missing ancestor, when due. The first request goes to
// source, and later ones to the other members in turn. It returns the time of the next attempt.
func (f *fetcher) requireBlock(now time.Time, hash protocol.Hash, source peer.ID) (retryAt time.Time) {
	delay := blockFetchDelay
	for _, waiting := range f.orphans {
		if waiting.hash == hash {
			hash, delay = waiting.block.Header.ParentHash, 0
		}
	}
	// A validator that falls behind requires a new block in every view, so the delay counts from the first.
	for _, state := range f.blocks {
		if state.attemptCount > 0 && !state.isVerifying {
			delay = 0
		}
	}
	state, isDue := touchFetch(now, f.blocks, hash, delay, blockRetryInterval)
	if !isDue {
		return state.dueAt
	}
	state.remainingMembers = len(f.listSyncSources())
	if state.attemptCount == 1 {
		state.memberOffset = f.config.Random.IntN(protocol.MaxCommitteeSize)
		if source != f.self && source != (peer.ID{}) {
			f.send(source, &fetchMessage{Kind: fetchBlockRequest, Hash: hash})
			return state.dueAt
		}
	}
	for range blockFetchFanout {
		f.askNextMember(hash, state)
	}
	return state.dueAt
}

// askNextMember requests a block that, after disk losses, only one member may hold.
func (f *fetcher) askNextMember(hash protocol.Hash, state *fetch) {
	members := f.listSyncSources()
	if state.remainingMembers == 0 || len(members) == 0 {
		return
	}
	state.remainingMembers--
	state.memberOffset++
	member := members[state.memberOffset%len(members)]
	f.send(member, &fetchMessage{Kind: fetchBlockRequest, Hash: hash})
}

func (f *fetcher) handle(now time.Time, from peer.ID, payload []byte) error {
	var message fetchMessage
	if err := codec.Decode(payload, &message); err != nil {
		return err
	}
	switch message.Kind {
	case fetchBatchRequest:
		byteCount := 0
		for _, id := range message.BatchIDs {
			if batch := f.pool.GetPayload(id); batch != nil && byteCount < maxReplyBytes {
				byteCount += len(batch)
				f.send(from, &fetchMessage{Kind: fetchBatchReply, Batch: batch})
			}
		}
	case fetchBatchReply:
		return f.pool.AddIf(now, from, message.Batch, func(id protocol.Hash) bool { return f.batches[id] != nil })
	case fetchBlockRequest:
		f.send(from, &fetchMessage{Kind: fetchBlockReply, Hash: message.Hash, Block: f.chain.GetPendingBlock(message.Hash)})
	case fetchBlockReply:
		return f.handleBlock(now, from, message.Hash, message.Block)
	}
	return nil
}

func (f *fetcher) handleBlock(now time.Time, from peer.ID, hash protocol.Hash, block *protocol.Block) error {
	state := f.blocks[hash]
	switch {
	case state == nil || state.isVerifying:
		return nil
	case block == nil:
		f.syncer.CatchUp(now, from)
		if state.attemptCount > 1 {
			f.askNextMember(hash, state)
		}
		return nil
	case protocol.HashValue(&block.Header) != hash || block.Body.ComputeHash() != block.Header.BodyHash:
		return fmt.Errorf("fetched block does not have the hash %s", hash)
	}
	state.isVerifying = true
	transactions := f.pool.ListUnverified(&block.Body)
	var invalidIndexes []int
	f.config.Compute.Go(func() { invalidIndexes = protocol.FindInvalidSignatures(transactions) }, func(time.Time) {
		if len(invalidIndexes) > 0 {
			f.config.Logger.Error("a certified block holds an invalid signature", "height", block.Header.Height, "hash", hash)
			return
		}
		delete(f.blocks, hash)
		f.orphans = append(f.orphans, orphan{hash, block})
		slices.SortStableFunc(f.orphans, func(first, second orphan) int { return int(second.block.Header.Height - first.block.Header.Height) })
		f.orphans = f.orphans[max(0, len(f.orphans)-maxOrphans):]
	})
	return nil
}

// tick imports the orphans whose parent is now stored, and forgets obsolete fetches.
func (f *fetcher) tick(now time.Time) {
	for index := len(f.orphans) - 1; index >= 0; index-- {
		committed, header := f.chain.State().Committed(), &f.orphans[index].block.Header
		if header.Height > committed.Header.Height {
			if header.ParentHash != committed.Hash && f.chain.GetPendingBlock(header.ParentHash) == nil {
				continue
			}
			if err := f.chain.Import(f.orphans[index].block); err != nil {
				f.config.Logger.Error("cannot import a certified block", "height", header.Height, "error", err)
			}
		}
		f.orphans = slices.Delete(f.orphans, index, index+1)
	}
	for _, fetches := range [...]map[protocol.Hash]*fetch{f.batches, f.blocks} {
		for id, state := range fetches {
			if now.Sub(state.requiredAt) > fetchLifetime {
				delete(fetches, id)
			}
		}
	}
}
