package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/failover"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	minCreditPollDelay = 100 * time.Millisecond
	maxCreditPollDelay = 2 * time.Second
)

// LookUpID returns the verified state of the transaction id, given the shard of its sender or of its
// recipient. On the recipient's shard the Result has only a Credit. The error wraps ErrNotFound if no
// gateway has a receipt.
func (c *Client) LookUpID(ctx context.Context, shard protocol.ShardID, id protocol.Hash) (Result, error) {
	receipt, err := c.findReceipt(ctx, shard, id)
	if err != nil {
		return Result{ID: id, Status: StatusUnknown, Err: err}, err
	}
	return c.resolveReceipt(ctx, receipt), nil
}

// LookUpNonce returns the verified state of whichever transaction used nonce, or StatusNotExecuted if
// the nonce is void. The error wraps ErrNotFound if no gateway has a receipt.
func (a *Account) LookUpNonce(ctx context.Context, nonce uint64) (Result, error) {
	var receipt *protocol.Receipt
	token, err := a.IssueToken(ctx, protocol.ScopeHistory)
	if err == nil {
		receipt, err = a.client.queryReceipt(ctx, token.Address.Shard,
			func(ctx context.Context, service api.GatewayServiceClient) ([]byte, error) {
				response, err := service.GetNonceReceipt(ctx, &api.GetNonceReceiptRequest{Token: codec.Encode(token), Nonce: nonce})
				return response.GetReceiptProof(), err
			}, func(receipt *protocol.Receipt) bool { return lightclient.ConsumesNonce(receipt, token.Address, nonce) })
	}
	switch {
	case err != nil:
		return Result{Nonce: nonce, Status: StatusUnknown, Err: err}, err
	case receipt.Kind == protocol.ReceiptVoid:
		return Result{Nonce: nonce, Status: StatusNotExecuted, Receipt: receipt}, nil
	}
	return a.client.resolveReceipt(ctx, receipt), nil
}

// resolveReceipt looks up the credit of a cross-shard debit. Without one the result is StatusDebited.
func (c *Client) resolveReceipt(ctx context.Context, receipt *protocol.Receipt) Result {
	result := Result{ID: receipt.TransactionID, Nonce: receipt.Nonce, Status: lightclient.ClassifyOwnReceipt(receipt), Receipt: receipt}
	if receipt.Kind == protocol.ReceiptCredit {
		result.Receipt, result.Credit = nil, receipt
	}
	if result.Status == StatusDebited {
		destination := receipt.Counterparty.Shard
		adoptionErr := c.verifier.AdoptPeerCommittee(ctx, receipt.Account.Shard, destination)
		if credit, err := c.findReceipt(ctx, destination, result.ID); err != nil {
			result.Err = errors.Join(err, adoptionErr)
		} else {
			result.Status, result.Credit = StatusSettled, credit
		}
	}
	return result
}

func (c *Client) findReceipt(ctx context.Context, shard protocol.ShardID, id protocol.Hash) (*protocol.Receipt, error) {
	return c.queryReceipt(ctx, shard, func(ctx context.Context, service api.GatewayServiceClient) ([]byte, error) {
		response, err := service.GetReceipt(ctx, &api.GetReceiptRequest{TransactionId: id.String()})
		return response.GetReceiptProof(), err
	}, func(receipt *protocol.Receipt) bool {
		return receipt.TransactionID == id && lightclient.ClassifyOwnReceipt(receipt) != StatusUnknown && !isLocalCredit(receipt)
	})
}

// isLocalCredit reports whether receipt is the credit of a same-shard transfer. It has the transfer's ID
// but not its fee, so the client requires the debit instead.
func isLocalCredit(receipt *protocol.Receipt) bool {
	return receipt.Kind == protocol.ReceiptCredit && receipt.Counterparty.Shard == receipt.Account.Shard
}

// queryReceipt returns the first verified receipt that isAnswer accepts.
func (c *Client) queryReceipt(ctx context.Context, shard protocol.ShardID,
	fetchProof func(context.Context, api.GatewayServiceClient) ([]byte, error), isAnswer func(*protocol.Receipt) bool,
) (*protocol.Receipt, error) {
	return lightclient.Query(ctx, c.verifier, shard, func(ctx context.Context, source *lightclient.Gateway) (*protocol.Receipt, error) {
		encoded, err := fetchProof(ctx, getService(source))
		if err != nil {
			return nil, convertError(err)
		}
		proof, err := c.verifyReceipts(ctx, source, encoded)
		if err != nil {
			return nil, err
		}
		for index := range proof.Receipts {
			if isAnswer(&proof.Receipts[index]) {
				return &proof.Receipts[index], nil
			}
		}
		return nil, fmt.Errorf("%w: the receipts answer another request", protocol.ErrInvalidProof)
	})
}

func (c *Client) verifyReceipts(ctx context.Context, source *lightclient.Gateway, encoded []byte) (*protocol.ReceiptProof, error) {
	proof := &protocol.ReceiptProof{}
	if err := codec.Decode(encoded, proof); err != nil {
		return nil, err
	}
	return proof, c.verifier.VerifyReceipts(ctx, source, proof)
}

// ResolveRepeat interprets the result of a payment that was signed again under its stored Nonce. If an
// earlier signing of the same payment used that nonce, it returns that transaction's result instead of
// StatusNotExecuted, and waits for its credit until ctx ends. Otherwise it returns result itself.
func (a *Account) ResolveRepeat(ctx context.Context, payment Payment, result Result) Result {
	earlier := result.Receipt
	if result.Status != StatusNotExecuted || earlier == nil || !payment.matchesReceipt(earlier) {
		return result
	}
	for delay := minCreditPollDelay; ; delay = min(2*delay, maxCreditPollDelay) {
		result = a.client.resolveReceipt(ctx, earlier)
		if result.Status != StatusDebited || a.client.ctx.Err() != nil || !failover.Sleep(ctx, delay) {
			return result
		}
	}
}

// matchesReceipt reports whether receipt is the sender's receipt of a transfer with the content of p.
func (p *Payment) matchesReceipt(receipt *protocol.Receipt) bool {
	return receipt.UsesNonce() && receipt.Operation == protocol.KindTransfer &&
		receipt.Counterparty == p.Recipient && receipt.Amount == p.Amount && bytes.Equal(receipt.Reference, p.Reference)
}
