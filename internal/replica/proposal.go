package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/internal/consensus"
	"github.com/nalora/nalora/internal/mempool"
	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// The votes, certificates and fsyncs of a block cost as much as about 400 transfers at any size. So a
	// block follows its parent after minBlockInterval, or after smallBlockInterval if it would hold fewer
	// than smallBlockSize transfers and credits. Under heavy load execution itself spaces the blocks.
	minBlockInterval   = 20 * time.Millisecond
	smallBlockInterval = 60 * time.Millisecond
	smallBlockSize     = 24
	maxProposalBytes   = 12 << 20
)

var tagProposal = codec.Tag{Domain: "PP", Version: 1}

// proposal is the payload of a consensus proposal. Body has no transactions: they are those of its batches.
type proposal struct {
	Time protocol.Timestamp
	Body protocol.Body
}

func (p *proposal) Code(c *codec.Codec) {
	c.Tag(tagProposal)
	p.Time.Code(c)
	p.Body.Code(c)
	if len(p.Body.Transactions) > 0 {
		c.Failf("proposal carries %d transactions, expected only batch IDs", len(p.Body.Transactions))
	}
}

// selectBatches returns the batches that no unfinalized ancestor of the next block has consumed.
func (a *application) selectBatches() []protocol.Hash {
	head := a.chain.State().Head()
	excludedIDs := map[protocol.Hash]bool{}
	for block := a.chain.GetPendingBlock(head.Hash); block != nil; block = a.chain.GetPendingBlock(block.Header.ParentHash) {
		for _, id := range block.Body.BatchIDs {
			excludedIDs[id] = true
		}
	}
	return a.pool.Select(excludedIDs, a.blockLimit.getTransactionLimit(), head.Header.Height)
}

// HasWork implements consensus.Application.
func (a *application) HasWork(now time.Time) bool {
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
	switch {
	case a.pool.CountBatchTransactions(batchIDs)+creditCount >= smallBlockSize:
		return a.executedAt.Add(minBlockInterval)
	case len(batchIDs) > 0 || hasSlices || len(a.notices.listPending()) > 0:
		return peer.PickEarliest(endsAt, a.executedAt.Add(smallBlockInterval))
	}
	return endsAt
}

// BuildProposal implements consensus.Application.
func (a *application) BuildProposal(now time.Time, parentHash protocol.Hash) ([]byte, error) {
	if err := a.chain.MoveHead(parentHash); err != nil {
		return nil, err
	}
	return codec.Encode(&proposal{
		Time: max(protocol.NewTimestamp(now), a.chain.State().Head().Header.Time+1),
		Body: protocol.Body{
			BatchIDs: a.selectBatches(), Slices: a.relay.CollectSlices(a.blockLimit.getCreditLimit()), Notices: a.notices.listPending(),
		},
	}), nil
}

// decodeProposal keeps its last result, because the engine repeats ExecuteProposal until the batches are verified.
func (a *application) decodeProposal(payload []byte) (*proposal, error) {
	if len(payload) == 0 || len(payload) > maxProposalBytes {
		return nil, fmt.Errorf("proposal has %d bytes, expected 1 to %d", len(payload), maxProposalBytes)
	}
	if len(payload) != len(a.decodedPayload) || &payload[0] != &a.decodedPayload[0] {
		decoded := new(proposal)
		if err := codec.Decode(payload, decoded); err != nil {
			return nil, err
		}
		a.decodedPayload, a.decodedProposal = payload, decoded
	}
	return a.decodedProposal, nil
}

// ExecuteProposal implements consensus.Application.
func (a *application) ExecuteProposal(now time.Time, leader peer.ID, parentHash protocol.Hash, payload []byte) (*protocol.Header, error) {
	proposed, err := a.decodeProposal(payload)
	if err != nil {
		return nil, err
	}
	if allowedAt := proposed.Time.Time().Add(-protocol.MaxClockDrift); now.Before(allowedAt) {
		a.requestTick(allowedAt)
		return nil, consensus.ErrNotReady
	}
	body := proposed.Body
	body.Transactions, err = a.pool.Resolve(body.BatchIDs)
	if missing, isMissing := errors.AsType[*mempool.MissingBatchesError](err); isMissing {
		a.requestTick(a.fetcher.requireBatches(now, leader, missing.IDs))
		return nil, consensus.ErrNotReady
	} else if errors.Is(err, mempool.ErrUnverified) {
		return nil, consensus.ErrNotReady
	} else if err != nil {
		return nil, err
	}
	result, err := a.chain.Execute(parentHash, proposed.Time, &body)
	if err != nil {
		return nil, err
	}
	a.executedAt, a.executedLeader = now, leader
	creditCount := 0
	for index := range body.Slices {
		creditCount += len(body.Slices[index].Entries)
	}
	a.blockLimit.recordExecution(len(body.Transactions), creditCount)
	return &result.Block.Header, nil
}
