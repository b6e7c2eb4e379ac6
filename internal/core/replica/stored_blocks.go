package replica

import (
	"cmp"
	"fmt"
	"maps"
	"time"

	"github.com/nalora/nalora/internal/core/blockdelta"
	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// ExecutionResult is the content of consensus.Majority.Result.
type ExecutionResult struct {
	Header protocol.Header
	Delta  blockdelta.Delta
	// Slices replace those of a proposal that omits entries, because a member that trails has no room for the newest ones.
	Slices []protocol.Slice
}

// Code implements codec.Value.
func (r *ExecutionResult) Code(c *codec.Codec) {
	r.Header.Code(c)
	r.Delta.Code(c)
	codec.List(c, &r.Slices, protocol.MaxBlockSlices, (*protocol.Slice).Code)
}

func encodeResult(proposed *Proposal, candidates *protocol.Body, block *protocol.Block) []byte {
	result := &ExecutionResult{Header: block.Header, Delta: *blockdelta.Compute(candidates, &block.Body)}
	if len(proposed.OmittedEntries) > 0 {
		result.Slices = candidates.Slices
	}
	return codec.Encode(result)
}

// storedBlock describes an unfinalized block that StoreProposal has built.
type storedBlock struct {
	height     uint64
	parentHash protocol.Hash
	batchIDs   []protocol.Hash
}

// StoreProposal implements consensus.Application. The chain verifies the transactions' signatures once the block is final.
func (a *application) StoreProposal(
	now time.Time, leader peer.ID, parentHash protocol.Hash, payload []byte, majority *consensus.Majority,
) (*protocol.Header, error) {
	result, hash := new(ExecutionResult), majority.Votes.Vote.HeaderHash
	if err := codec.Decode(majority.Result, result); err != nil {
		return nil, err
	}
	header := &result.Header
	if protocol.HashValue(header) != hash || header.ParentHash != parentHash {
		return nil, fmt.Errorf("the result's header is not block %s with parent %s", hash, parentHash)
	}
	proposed, err := a.checkProposal(now, leader, parentHash, payload)
	if err != nil {
		return nil, err
	}
	if header.Time != proposed.Time {
		return nil, fmt.Errorf("the result has time %d, expected the proposal's time %d", header.Time, proposed.Time)
	}
	body := proposed.Body
	if body.Transactions, err = a.pool.ResolveUnverified(now, body.BatchIDs); err != nil {
		return nil, a.fetchMissingBatches(now, leader, err)
	}
	if len(proposed.OmittedEntries) > 0 {
		body.Slices = result.Slices
	}
	block, err := result.Delta.BuildBlock(header, &body)
	if err != nil {
		return nil, err
	}
	// The delta can remove the notice or the marker with which the candidates have passed these checks.
	if err := cmp.Or(a.checker.CheckRestartNotice(parentHash, block.Body.Notices), a.checkSliceSources(block.Body.Slices),
		a.checkRestartMarkers(block.Body.Slices)); err != nil {
		return nil, err
	}
	if err := a.chain.ImportCertified(block); err != nil {
		return nil, err
	}
	if a.storedBlocks == nil {
		a.storedBlocks = map[protocol.Hash]storedBlock{}
	}
	a.storedBlocks[hash] = storedBlock{header.Height, parentHash, block.Body.BatchIDs}
	a.isExecuting = true
	a.chain.YieldExecution(now)
	return header, nil
}

// applyFinalization leaves the execution of a stored block to the chain's steps, between which this validator votes.
func (a *application) applyFinalization(now time.Time, finalization *protocol.Certificate) error {
	hash := finalization.Vote.HeaderHash
	final, isStored := a.storedBlocks[hash]
	if !isStored {
		maps.DeleteFunc(a.storedBlocks, func(_ protocol.Hash, stored storedBlock) bool {
			return stored.height <= a.chain.GetCommitted().Header.Height
		})
		return a.chain.Finalize(now, finalization)
	}
	if err := a.chain.DeferFinalization(now, finalization); err != nil {
		return err
	}
	// The batches would otherwise count as waiting until the execution.
	for stored := final; isStored; stored, isStored = a.storedBlocks[stored.parentHash] {
		a.pool.Consume(now, stored.batchIDs)
	}
	maps.DeleteFunc(a.storedBlocks, func(_ protocol.Hash, stored storedBlock) bool { return stored.height <= final.height })
	return nil
}
