package mempool

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// dropExecuted returns what follows the transactions of e at the start of executed, and calls visit with the index in e of each.
// A body keeps the order of its batches and omits the skipped transactions, so one pass matches it against them.
func (e *entry) dropExecuted(executed []*protocol.Transaction, visit func(index int)) []*protocol.Transaction {
	for index, transaction := range e.transactions {
		if len(executed) > 0 && executed[0].ID == transaction.ID {
			visit(index)
			executed = executed[1:]
		}
	}
	return executed
}

// RecordOwnBlock notes the batches of this validator's executed proposal whose bytes are mostly those of skipped transactions.
func (p *Pool) RecordOwnBlock(body *protocol.Body) {
	executed, proposedCount := body.Transactions, 0
	for _, id := range body.BatchIDs {
		if named := p.entries[id]; named != nil {
			named.isMostlySkipped, proposedCount = false, proposedCount+len(named.transactions)
		}
	}
	if proposedCount == len(executed) {
		return
	}
	for _, id := range body.BatchIDs {
		if named := p.entries[id]; named != nil {
			var executedBytes, totalBytes int
			for _, transaction := range named.transactions {
				totalBytes += len(transaction.Bytes())
			}
			executed = named.dropExecuted(executed, func(index int) { executedBytes += len(named.transactions[index].Bytes()) })
			named.isMostlySkipped = 2*executedBytes < totalBytes
		}
	}
}

// ServeBatch returns the encoding of the batch with id for requester, or nil.
//
// A gateway that sends a batch to the leader alone makes the leader upload it to every member. If the batch also pays
// no fees, the gateway is ignored for a growing time. Either fact alone can occur with an honest gateway.
func (p *Pool) ServeBatch(now time.Time, requester peer.ID, id protocol.Hash) []byte {
	requested := p.entries[id]
	if requested == nil {
		return nil
	}
	if requested.isMostlySkipped && !slices.Contains(requested.requesters, requester) {
		if requested.requesters = append(requested.requesters, requester); p.config.IsMajority(requested.requesters) {
			p.penalizeSources(now, requested)
		}
	}
	return requested.getPayload()
}
