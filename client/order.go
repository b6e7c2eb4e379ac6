package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// orderPollInterval separates the lookups of an executed order whose result is not final.
const orderPollInterval = 100 * time.Millisecond

// maxApprovalSubsets bounds the IDs under which ExecuteOrder looks for an earlier execution. It covers 6 approvals.
const maxApprovalSubsets = 64

// ErrOrderUndecided means that the submission of an order was rejected for a reason that also applies after the order has
// executed with other approvals.
var ErrOrderUndecided = errors.New("no receipt shows whether the order has executed with other approvals")

// ApproveOrder adds the signature of the account's Signer to order, in place of an earlier one. It performs no network I/O.
func (a *Account) ApproveOrder(ctx context.Context, order *protocol.Order) error {
	if err := order.Validate(a.client.network.ID, len(a.client.network.Genesis.Shards)); err != nil {
		return err
	}
	key := a.config.Signer.PublicKey()
	signed, err := signMessage(ctx, a.config.Signer, codec.Encode(&order.OrderContent))
	if err != nil {
		return err
	}
	order.Approvals = slices.DeleteFunc(order.Approvals, func(approval protocol.Approval) bool { return approval.Key == key })
	order.Approvals = append(order.Approvals, protocol.Approval{Key: key, Signature: signed})
	return nil
}

// ExecuteOrder submits the order of any account of this shard, pays the fee, and waits as Pay does. If the order has executed,
// by this call or by an earlier one, the result has the receipts of the order's account and recipient. If another order has
// used its nonce, it is StatusNotExecuted. If neither is known after the rejection order_nonce or not_approved, it is
// StatusUnknown with ErrOrderUndecided and the submission's receipt. Any other rejection is that of the submission, and leaves
// the order valid until it expires or its nonce is used. As with CancelKey, the result of a cancellation is that of its nonce:
// StatusNotExecuted, or that of the order that came first.
func (a *Account) ExecuteOrder(ctx context.Context, order protocol.Order) (Result, error) {
	order.Approvals = slices.SortedFunc(slices.Values(order.Approvals), func(first, second protocol.Approval) int {
		return bytes.Compare(first.Key[:], second.Key[:])
	})
	submission, err := a.ExecuteOperation(ctx, protocol.NewOrderOperation(&order))
	if err != nil {
		return submission, err
	}
	for id, hasExecuted := protocol.HashValue(&order), submission.Status == StatusSettled; ; {
		result, err := a.client.LookUpID(ctx, order.Account.Shard, id)
		// Under a retention, gateways cannot state that they lack a receipt.
		if (errors.Is(err, ErrNotFound) || isHistoryIncomplete(err)) && !hasExecuted {
			if result = a.explainRejection(ctx, &order, submission); result.Status != StatusDebited {
				return result, result.Err
			}
			id = result.ID
		}
		if hasExecuted = hasExecuted || result.Receipt != nil; result.Status.IsFinal() {
			return result, nil
		}
		select {
		case <-ctx.Done():
			result.Err = fmt.Errorf("wait for order %s, whose submission is %s: %w", id, submission.Status, context.Cause(ctx))
			return result, result.Err
		case <-time.After(orderPollInterval):
		}
	}
}

// explainRejection returns the result of an order that has not executed with its present approvals.
func (a *Account) explainRejection(ctx context.Context, order *protocol.Order, submission Result) Result {
	reason := submission.Receipt.Reason
	if reason != protocol.ReasonOrderNonce && reason != protocol.ReasonNotApproved {
		return submission // The ledger checks those two first, so the order's nonce was unused.
	}
	ids := listSubsetIDs(*order)
	reader := a.client.OpenAccount(AccountConfig{Address: order.Account, Signer: a.config.Signer})
	transaction := &protocol.Transaction{TransactionContent: order.BuildContent()}
	transaction.Nonce += protocol.OrderNonceBase
	if found, err := reader.LookUpNonce(ctx, transaction.Nonce); err == nil {
		if slices.Contains(ids, found.ID) || order.Kind == protocol.KindCancel {
			return found
		}
		switch status := lightclient.ClassifyReceipt(transaction, found.Receipt); {
		case found.Receipt.Operation != order.Kind, status == StatusNotExecuted:
			return Result{ID: protocol.HashValue(order), Nonce: transaction.Nonce, Status: StatusNotExecuted, Receipt: found.Receipt}
		case status != StatusUnknown:
			return found
		}
	} else if found := a.client.lookUpAnyID(ctx, order.Account.Shard, ids); found != nil {
		return *found
	}
	submission.Status, submission.Err = StatusUnknown, fmt.Errorf("the submission is rejected (%s), and %w", reason, ErrOrderUndecided)
	return submission
}

// listSubsetIDs returns the IDs of order with up to maxApprovalSubsets proper subsets of its approvals, the largest first.
func listSubsetIDs(order protocol.Order) (ids []protocol.Hash) {
	for queue := [][]protocol.Approval{order.Approvals}; len(queue) > 0 && len(queue[0]) > 1; queue = queue[1:] {
		for index := range queue[0] {
			order.Approvals = slices.Concat(queue[0][:index], queue[0][index+1:])
			if id := protocol.HashValue(&order); len(ids) < maxApprovalSubsets && !slices.Contains(ids, id) {
				ids, queue = append(ids, id), append(queue, order.Approvals)
			}
		}
	}
	return ids
}

// lookUpAnyID returns the state of the one of ids that has a receipt, or nil.
func (c *Client) lookUpAnyID(ctx context.Context, shard protocol.ShardID, ids []protocol.Hash) *Result {
	var found atomic.Pointer[Result]
	var lookups errgroup.Group
	lookups.SetLimit(8)
	for _, id := range ids {
		lookups.Go(func() error {
			result, err := c.LookUpID(ctx, shard, id)
			if err == nil {
				found.Store(&result)
			}
			return err
		})
	}
	_ = lookups.Wait() // All but one must fail.
	return found.Load()
}
