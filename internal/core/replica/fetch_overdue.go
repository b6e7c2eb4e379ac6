package replica

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// maxRecentSize bounds the transfers and credits of the finalized blocks that are kept for urgent requests.
const maxRecentSize = 4 * maxAncestorSize

func countBlockSize(block *protocol.Block) int {
	return len(block.Body.Transactions) + ledger.CountCredits(&block.Body)
}

// FetchBlock implements consensus.Application. It waits neither for proposals nor for sync, since faulty members can prolong both.
func (a *application) FetchBlock(now time.Time, hash protocol.Hash, holders []peer.ID) (isHeld bool) {
	f, finalHash := &a.fetcher, a.chain.GetCommitted().Hash
	if deferred := a.chain.GetDeferredTip(); deferred != nil {
		finalHash = deferred.Certificate.Vote.HeaderHash
	}
	for hash != finalHash && hash != a.chain.GetCommitted().Hash {
		header := f.findHeldBlock(hash)
		if header == nil {
			f.requestUrgently(now, hash, holders)
			return false
		}
		hash = header.ParentHash
	}
	return true
}

// requestUrgently asks all holders at once, and once. Later attempts are those of requireBlock.
func (f *fetcher) requestUrgently(now time.Time, hash protocol.Hash, holders []peer.ID) {
	state := f.blocks[hash]
	if state == nil {
		state = &blockFetch{missingItem: newMissingItem(now.Add(fetchDelay))}
		f.blocks[hash] = state
	}
	state.requiredAt = now
	if !state.isUrgent {
		state.isUrgent = true
		request := &FetchMessage{Kind: FetchBlockRequest, Hash: hash, Height: f.chain.GetCommitted().Header.Height, IsUrgent: true}
		for _, holder := range holders {
			f.send(holder, request)
		}
	}
}

// retainBlock keeps the newest finalized blocks. A faulty leader can have a block finalized before a request for it arrives.
func (f *fetcher) retainBlock(result *ledger.Result) {
	f.recentBlocks = append(f.recentBlocks, orphan{hash: result.Version.Hash, block: result.Block})
	size := 0
	for index := len(f.recentBlocks) - 2; index >= 0; index-- {
		if size += countBlockSize(f.recentBlocks[index].block); size > maxRecentSize || len(f.recentBlocks)-index > maxOrphans {
			f.recentBlocks = slices.Delete(f.recentBlocks, 0, index+1)
			return
		}
	}
}

// findServedBlock returns the unfinalized block with hash, or nil. An urgent request also gets a recently finalized one, if
// those reach back to the requester's height. Otherwise sync is quicker.
func (f *fetcher) findServedBlock(hash protocol.Hash, request *FetchMessage) *protocol.Block {
	index := slices.IndexFunc(f.recentBlocks, func(recent orphan) bool { return recent.hash == hash })
	if index >= 0 && request.IsUrgent && f.recentBlocks[0].block.Header.Height-1 <= request.Height {
		return f.recentBlocks[index].block
	}
	return f.chain.GetPendingBlock(hash)
}

// recycleBatches frees the memory of the batches that earlier finalizations have consumed, unless a block that is still in use has them.
func (r *Replica) recycleBatches(committed []*ledger.Result) {
	held := slices.Collect(r.chain.ListResidentBlocks)
	for _, result := range committed {
		held = append(held, result.Block)
	}
	for _, kept := range slices.Concat(r.fetcher.recentBlocks, r.fetcher.orphans) {
		held = append(held, kept.block)
	}
	r.pool.RecycleBatches(held)
}
