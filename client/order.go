package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// orderPollInterval separates the lookups of an executed order whose result is not final.
const orderPollInterval = 100 * time.Millisecond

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
// by this call or by an earlier one with the same approvals, the result has the receipts of the order's account and recipient.
// Otherwise it is that of the submission, whose rejection leaves the order valid until it expires or its nonce is used.
func (a *Account) ExecuteOrder(ctx context.Context, order protocol.Order) (Result, error) {
	order.Approvals = slices.SortedFunc(slices.Values(order.Approvals), func(first, second protocol.Approval) int {
		return bytes.Compare(first.Key[:], second.Key[:])
	})
	submission, err := a.ExecuteOperation(ctx, protocol.NewOrderOperation(&order))
	if err != nil {
		return submission, err
	}
	for id := protocol.HashValue(&order); ; {
		result, err := a.client.LookUpID(ctx, order.Account.Shard, id)
		if errors.Is(err, ErrNotFound) && submission.Status != StatusSettled {
			return submission, nil
		} else if result.Status.IsFinal() {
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
