//go:build js && wasm

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"syscall/js"
	"time"

	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	paymentValidity = 10 * time.Minute
	// maxValidityJitter makes the transactions differ if two wallets of one account sign equal payments under one
	// nonce at the same clock reading. One transaction would execute once, and be reported to both as settled.
	maxValidityJitter = time.Minute
)

func (w *wallet) signPayment(paymentJSON string) (any, error) {
	var payment struct {
		Recipient protocol.Address `json:"recipient"`
		Amount    uint64           `json:"amount,string"`
		Reference string           `json:"reference"`
	}
	err := json.Unmarshal([]byte(paymentJSON), &payment)
	content := protocol.TransactionContent{
		Network: w.network, Sender: w.address, Key: w.key, Recipient: payment.Recipient, Amount: payment.Amount, Nonce: 1,
		ValidUntil: protocol.NewTimestamp(time.Now().Add(paymentValidity - rand.N(maxValidityJitter))), Payload: []byte(payment.Reference),
	}
	if err == nil {
		err = content.Validate(w.network, w.shardCount)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalidInput, err)
	}
	balance, _, err := w.readBalance()
	if err != nil {
		return nil, err
	}
	if !balance.Exists || balance.Account.Balance < payment.Amount {
		return nil, fmt.Errorf("%w: amount %d exceeds the balance %d", errInvalidInput, payment.Amount, balance.Account.Balance)
	}
	w.reservedNonce = max(w.reservedNonce, balance.Account.Nonces.Highest) + 1
	content.Nonce = w.reservedNonce
	signed, err := w.signMessage(codec.Encode(&content))
	if err != nil {
		return nil, err
	}
	transaction := content.AttachSignature(signed)
	return map[string]any{"id": transaction.ID, "transaction": transaction.Bytes()}, nil
}

// paymentResult is PaymentResult of web/src/types.ts.
type paymentResult struct {
	ID      protocol.Hash      `json:"id"`
	Status  lightclient.Status `json:"status"`
	IsFinal bool               `json:"isFinal"`
	Reason  string             `json:"reason,omitempty"`
}

func (w *wallet) submitPayment(encoded string, onDebited js.Value) (any, error) {
	transaction := &protocol.Transaction{}
	if err := decodeBase64(encoded, transaction); err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalidInput, err)
	}
	result := paymentResult{ID: transaction.ID, Status: lightclient.StatusUnknown}
	receipt, err := w.queryReceipt(transaction, transaction.Sender.Shard, "SubmitOne", map[string]any{"transaction": transaction.Bytes()})
	if err == nil {
		if result.Status = lightclient.ClassifyReceipt(transaction, receipt); result.Status == lightclient.StatusRejected {
			result.Reason = receipt.Reason.String()
		}
	} else if sender, _, _ := w.readBalance(); sender != nil && lightclient.IsExpiryProved(transaction, sender) {
		result.Status, result.Reason, err = lightclient.StatusNotExecuted, "expired", nil
	}
	if result.Status == lightclient.StatusDebited {
		onDebited.Invoke()
		// If this fails, the destination's own chain is verified instead.
		_ = w.verifier.AdoptPeerCommittee(context.Background(), transaction.Sender.Shard, transaction.Recipient.Shard)
		if _, err = w.queryReceipt(transaction, transaction.Recipient.Shard, "GetReceipt",
			map[string]any{"transactionId": transaction.ID}); err == nil {
			result.Status = lightclient.StatusSettled
		}
	}
	if result.IsFinal = result.Status.IsFinal(); err != nil {
		result.Reason = err.Error()
	}
	return result, nil
}

// queryReceipt returns a verified receipt of shard that says something about transaction.
func (w *wallet) queryReceipt(
	transaction *protocol.Transaction, shard protocol.ShardID, method string, request map[string]any,
) (*protocol.Receipt, error) {
	return lightclient.Query(context.Background(), w.verifier,
		shard, func(ctx context.Context, source *lightclient.Gateway) (*protocol.Receipt, error) {
			proof := &protocol.ReceiptProof{}
			if err := source.Provider.(*provider).callMethod(ctx, method, request, "receiptProof", proof); err != nil {
				return nil, err
			}
			if err := w.verifier.VerifyReceipts(ctx, source, proof); err != nil {
				return nil, err
			}
			if lightclient.ClassifyReceipt(transaction, &proof.Receipts[0]) == lightclient.StatusUnknown {
				return nil, fmt.Errorf("%w: the receipt answers another request", protocol.ErrInvalidProof)
			}
			return &proof.Receipts[0], nil
		})
}
