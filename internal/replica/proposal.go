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
	// minBlockInterval spaces blocks, whose votes, certificates and fsyncs cost the same at any size.
	minBlockInterval = 20 * time.Millisecond
	// proposalTransactions keeps the execution of one block well below the view timeout.
	proposalTransactions = 12288
	maxProposalBytes     = 12 << 20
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
	return a.pool.Select(excludedIDs, proposalTransactions, head.Header.Height)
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
	dueAt := a.chain.State().Committed().Committee.Document.EndsAt.Time()
	if now.Before(dueAt) && len(a.selectBatches()) == 0 && len(a.relay.CollectSlices()) == 0 && len(a.notices.listPending()) == 0 {
		a.requestTick(dueAt)
		return false
	}
	return true
}

// BuildProposal implements consensus.Application.
func (a *application) BuildProposal(now time.Time, parentHash protocol.Hash) ([]byte, error) {
	if err := a.chain.MoveHead(parentHash); err != nil {
		return nil, err
	}
	return codec.Encode(&proposal{
		Time: max(protocol.NewTimestamp(now), a.chain.State().Head().Header.Time+1),
		Body: protocol.Body{BatchIDs: a.selectBatches(), Slices: a.relay.CollectSlices(), Notices: a.notices.listPending()},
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
	return &result.Block.Header, nil
}
