package mempool

import "github.com/nalora/nalora/protocol"

// authorizationCost is the cost of opening, capturing or closing an authorization, which changes a slot, a reserve and the slot index.
// journal/authorizations.md has the measurements.
const authorizationCost = 3

// ComputeExecutionCost returns the cost of executing transaction, in transfers, without the signatures that it may verify.
// transaction need not be valid.
func ComputeExecutionCost(transaction *protocol.Transaction) int {
	switch transaction.Kind {
	case protocol.KindAuthorize, protocol.KindRelease:
		return authorizationCost
	case protocol.KindCapture:
		return authorizationCost + protocol.ReadLegCount(transaction.Payload)
	default:
		return 1
	}
}

// SumBatchCosts returns what the batches with ids use of a block's limit.
func SumBatchCosts(ids []protocol.Hash) (cost int) {
	for _, id := range ids {
		cost += GetBatchCost(id)
	}
	return cost
}

// SumCosts returns the cost of the batches in all queues.
func (p *Pool) SumCosts() (cost int) {
	for _, queue := range p.sources {
		cost += queue.cost
	}
	return cost
}
