package execution

import (
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/signature"
)

// minApprovalBatchSize is the number of signatures below which a larger batch gains more than another core.
const minApprovalBatchSize = 128

// verifyOrders verifies the approvals of the orders among candidates in large batches, and records the results in
// hasValidSignatures. It takes only orders that would verify them if they came first, and no more than one block executes.
func (e *execution) verifyOrders(candidates []*protocol.Transaction, checker *authorizer) {
	var items []signature.Item
	var itemIDs []protocol.Hash
	for _, transaction := range candidates {
		if transaction.Kind != protocol.KindOrder {
			continue
		} else if e.examinedOrderCount++; e.examinedOrderCount > protocol.MaxBlockStakingOperations {
			break
		} else if _, err := checker.authorizeTransaction(transaction); err != nil {
			continue
		}
		order := new(protocol.Order)
		_ = codec.Decode(transaction.Payload, order) // Validate has decoded the same bytes.
		if order.CheckApprovers(new(e.accounts.ReadAccountKeys(order.Account))) == nil {
			items = protocol.AppendApprovalItems(items, order.Approvals, &order.OrderContent)
			for len(itemIDs) < len(items) {
				itemIDs = append(itemIDs, transaction.ID)
			}
		}
	}
	batchSize := max(minApprovalBatchSize, len(items)/max(1, e.maxCoreCount)+1)
	invalidIndexes := make([][]int, len(items)/batchSize+1)
	parallel.RunRanges(e.maxCoreCount, len(items), batchSize, func(begin, end int) {
		invalidIndexes[begin/batchSize] = signature.FindInvalid(items[begin:end])
	})
	for _, id := range itemIDs {
		e.hasValidSignatures[id] = true
	}
	for batch, indexes := range invalidIndexes {
		for _, index := range indexes {
			e.hasValidSignatures[itemIDs[batch*batchSize+index]] = false
		}
	}
}

// isApproved is protocol.Order.VerifyApprovals for the order in the transaction with transactionID.
func (e *execution) isApproved(order *protocol.Order, transactionID protocol.Hash, account *protocol.Account) bool {
	if isValid, isVerified := e.hasValidSignatures[transactionID]; isVerified {
		return isValid && order.CheckApprovers(account) == nil
	}
	return order.VerifyApprovals(account) == nil
}
