package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/internal/consensus"
	"github.com/nalora/nalora/internal/ledger"
	"github.com/nalora/nalora/internal/mempool"
	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const maxProposalBytes = 12 << 20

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
	isDecoded := len(payload) == len(a.decodedPayload) && &payload[0] == &a.decodedPayload[0]
	if !isDecoded {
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
	}
	if errors.Is(err, mempool.ErrUnverified) {
		a.isExecuting = true
		return nil, consensus.ErrNotReady
	}
	if err != nil {
		return nil, err
	}
	result, err := a.chain.Execute(parentHash, proposed.Time, &body)
	if err != nil {
		return nil, err
	}
	a.executedAt, a.executedLeader, a.isExecuting = now, leader, true
	a.blockLimit.recordExecution(len(body.Transactions), ledger.CountCredits(&body))
	return &result.Block.Header, nil
}
