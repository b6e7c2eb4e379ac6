package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// After absenceProofDelay, a lookup by key or nonce also reads the account. An unused one has no receipt, so the lookup would
// otherwise wait for every gateway, also for a frozen one.
const absenceProofDelay = 1500 * time.Millisecond

// ErrUnrelatedTransaction means that a transaction has a receipt, but not for the account that looked it up. It wraps ErrNotFound.
var ErrUnrelatedTransaction = fmt.Errorf("%w for this account", ErrNotFound)

// LookUpID returns the verified state of the transaction id, given the shard of its sender or of its
// recipient. On the recipient's shard the Result has only a Credit. The error wraps ErrNotFound if no
// gateway has a receipt. The transaction can be between any two accounts: see Account.LookUpID.
func (c *Client) LookUpID(ctx context.Context, shard protocol.ShardID, id protocol.Hash) (Result, error) {
	receipt, err := c.findReceipt(ctx, shard, id)
	if err != nil {
		return Result{ID: id, Status: StatusUnknown, Err: err}, err
	}
	return c.resolveReceipt(ctx, receipt), nil
}

// LookUpID is Client.LookUpID for a transaction of this account, or one that has paid it. For any other the error wraps
// ErrNotFound, also for a rejected transfer to this account, which anyone can make with any amount.
func (a *Account) LookUpID(ctx context.Context, id protocol.Hash) (Result, error) {
	result, err := a.client.LookUpID(ctx, a.config.Address.Shard, id)
	if receipt := cmp.Or(result.Receipt, result.Credit); err == nil && receipt.Account != a.config.Address &&
		(receipt.Counterparty != a.config.Address || result.Status != StatusSettled) {
		err = fmt.Errorf("%w: transaction %s is not from %s and has not paid it", ErrUnrelatedTransaction, id, a.config.Address)
		return Result{ID: id, Status: StatusUnknown, Err: err}, err
	}
	return result, err
}

// LookUpKey returns the verified state of the payment that key names. The error wraps ErrNotFound if no gateway
// has a receipt. That is not a proof: repeat the payment, or call CancelKey.
func (a *Account) LookUpKey(ctx context.Context, key string) (Result, error) {
	paymentKey, err := protocol.HashPaymentKey(a.config.Address, key)
	result := Result{Status: StatusUnknown, Err: err}
	if err == nil {
		result, err = a.lookUpConsumer(ctx, protocol.TransactionContent{PaymentKey: paymentKey})
	}
	if imported := result.Receipt; result.Status == StatusImported {
		result, err = a.LookUpNonce(ctx, imported.ImportedNonce)
		result = restrictToImport(imported, result)
	}
	result.Key = key
	return result, err
}

// restrictToImport converts the result of whichever transaction used the nonce of imported into that of its payment.
func restrictToImport(imported *protocol.Receipt, result Result) Result {
	receipt := result.Receipt
	if receipt == nil || result.Status == StatusNotExecuted ||
		lightclient.DescribesTransfer(receipt, imported.Counterparty, imported.Amount, imported.Reference) {
		return result
	}
	return Result{ID: imported.TransactionID, Nonce: result.Nonce, Status: StatusNotExecuted, Receipt: receipt}
}

// LookUpNonce returns the verified state of whichever transaction used nonce, or StatusNotExecuted if
// the nonce is void. The error wraps ErrNotFound if no gateway has a receipt.
func (a *Account) LookUpNonce(ctx context.Context, nonce uint64) (Result, error) {
	return a.lookUpConsumer(ctx, protocol.TransactionContent{Nonce: nonce})
}

// lookUpConsumer returns the state of the transaction that used the PaymentKey of identity, or else its Nonce.
func (a *Account) lookUpConsumer(ctx context.Context, identity protocol.TransactionContent) (Result, error) {
	identity.Sender = a.config.Address
	var receipt *protocol.Receipt
	queryCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(absenceProofDelay, func() {
		if a.isProvedUnused(queryCtx, identity) {
			cancel(ErrNotFound)
		}
	}).Stop()
	err := a.readWithToken(func() error {
		token, err := a.IssueToken(ctx, protocol.ScopeHistory)
		if err != nil {
			return err
		}
		receipt, err = a.client.queryReceipt(queryCtx, identity.Sender.Shard,
			func(ctx context.Context, service api.GatewayServiceClient) ([]byte, error) {
				encodedToken := codec.Encode(token)
				if key := identity.PaymentKey; !key.IsZero() {
					response, err := service.GetKeyReceipt(ctx, &api.GetKeyReceiptRequest{Token: encodedToken, PaymentKey: key.String()})
					return response.GetReceiptProof(), err
				}
				response, err := service.GetNonceReceipt(ctx, &api.GetNonceReceiptRequest{Token: encodedToken, Nonce: identity.Nonce})
				return response.GetReceiptProof(), err
			}, func(receipt *protocol.Receipt) bool { return receipt.Consumes(&identity) })
		return err
	})
	if err != nil && (errors.Is(context.Cause(queryCtx), ErrNotFound) || (isHistoryIncomplete(err) && a.isProvedUnused(ctx, identity))) {
		err = ErrNotFound
	}
	switch {
	case err != nil:
		return Result{Nonce: identity.Nonce, Status: StatusUnknown, Err: err}, err
	case receipt.Kind == protocol.ReceiptVoid:
		return Result{Nonce: identity.Nonce, Status: StatusNotExecuted, Receipt: receipt}, nil
	}
	return a.client.resolveReceipt(ctx, receipt), nil
}

// isProvedUnused reports whether a block that follows the call shows the PaymentKey of identity, or else its Nonce, as unused.
func (a *Account) isProvedUnused(ctx context.Context, identity protocol.TransactionContent) bool {
	if identity.Nonce > protocol.KeyedNonceBase { // Nonces has neither those of keys nor those of orders.
		return false
	}
	balance, err := a.AwaitBalance(ctx)
	if err != nil {
		return false
	}
	if identity.PaymentKey.IsZero() {
		return balance.Account.Nonces.IsUnused(identity.Nonce)
	}
	if a.SyncKeys(ctx) != nil {
		return false
	}
	point, isUsed, err := a.findIndexedKey(ctx, identity.PaymentKey)
	return err == nil && !isUsed && point >= balance.Account.PaymentKeys.Count
}

// resolveReceipt looks up the credit of a cross-shard debit. Without one the result is StatusDebited.
func (c *Client) resolveReceipt(ctx context.Context, receipt *protocol.Receipt) Result {
	result := newReceiptResult(receipt)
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

// maxPendingQueries bounds repeatWhilePending, because a gateway's claim proves nothing.
const maxPendingQueries = 20

// repeatWhilePending repeats a query that has failed while a gateway was reading the archive, unless another one has found nothing.
// runQuery passes each gateway's error through recordError.
func repeatWhilePending[T any](ctx context.Context, runQuery func(recordError func(error) error) (T, error)) (T, error) {
	for queryCount := 1; ; queryCount++ {
		var isPending, isAbsent atomic.Bool
		result, err := runQuery(func(err error) error {
			if refusal, isRefusal := errors.AsType[*RefusalError](err); isRefusal && refusal.Code == api.RefusalCode_REFUSAL_CODE_PENDING {
				isPending.Store(true)
			} else if errors.Is(err, ErrNotFound) {
				isAbsent.Store(true)
			}
			return err
		})
		if err == nil || !isPending.Load() || isAbsent.Load() || ctx.Err() != nil || queryCount == maxPendingQueries {
			return result, err
		}
	}
}

// queryReceipt returns the first verified receipt that isRequested accepts.
func (c *Client) queryReceipt(ctx context.Context, shard protocol.ShardID,
	fetchProof func(context.Context, api.GatewayServiceClient) ([]byte, error), isRequested func(*protocol.Receipt) bool,
) (*protocol.Receipt, error) {
	return repeatWhilePending(ctx, func(recordError func(error) error) (*protocol.Receipt, error) {
		return lightclient.Query(ctx, c.verifier, shard, func(ctx context.Context, source *lightclient.Gateway) (*protocol.Receipt, error) {
			encoded, err := fetchProof(ctx, getService(source))
			if err != nil {
				return nil, recordError(convertError(err))
			}
			proof, err := c.verifyReceipts(ctx, source, encoded)
			if err != nil {
				return nil, err
			}
			for index := range proof.Receipts {
				if isRequested(&proof.Receipts[index]) {
					return &proof.Receipts[index], nil
				}
			}
			return nil, fmt.Errorf("%w: the receipts match another request", protocol.ErrInvalidProof)
		})
	})
}

func (c *Client) verifyReceipts(ctx context.Context, source *lightclient.Gateway, encoded []byte) (*protocol.ReceiptProof, error) {
	proof := &protocol.ReceiptProof{}
	if err := codec.Decode(encoded, proof); err != nil {
		return nil, err
	}
	return proof, c.verifier.VerifyReceipts(ctx, source, proof)
}
