package mempool

import (
	"fmt"
	"time"

	"github.com/nalora/nalora/protocol"
)

// HasUnverified reports whether a transaction of body is in none of the verified batches that it names.
func (p *Pool) HasUnverified(body *protocol.Body) bool {
	remaining := body.Transactions
	for _, id := range body.BatchIDs {
		if named := p.entries[id]; named != nil && named.state == stateValid {
			remaining = named.dropExecuted(remaining, func(int) {})
		}
	}
	return len(remaining) > 0
}

// ResolveUnverified returns the transactions of the batches with ids, in order, or *MissingBatchesError. It starts no signature check.
func (p *Pool) ResolveUnverified(now time.Time, ids []protocol.Hash) (transactions []*protocol.Transaction, _ error) {
	p.decodeRequired(now, ids)
	p.verifier.required = nil
	var missingIDs []protocol.Hash
	cost := 0
	for _, id := range ids {
		if named := p.entries[id]; named == nil {
			missingIDs = append(missingIDs, id)
		} else if cost += named.getCost(); cost > MaxProposalCost {
			return nil, fmt.Errorf("batches have a cost above the limit of %d", MaxProposalCost)
		} else {
			transactions = append(transactions, named.transactions...)
		}
	}
	if len(missingIDs) > 0 {
		return nil, &MissingBatchesError{IDs: missingIDs}
	}
	return transactions, nil
}
