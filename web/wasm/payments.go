//go:build js && wasm

package main

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// paymentRequest is Payment of web/src/types.ts.
type paymentRequest struct {
	Key        *string          `json:"key"`
	Recipient  protocol.Address `json:"recipient"`
	Amount     uint64           `json:"amount,string"`
	Reference  string           `json:"reference"`
	MaxFee     *uint64          `json:"maxFee,string"`
	ValidUntil time.Time        `json:"validUntil"`
}

// statusExpired is the Status "expired" of web/src/types.ts.
const statusExpired client.Status = "expired"

// signedPayment is SignedPayment of web/src/types.ts. One that version 1 signed has a nonce instead of a key.
type signedPayment struct {
	Transaction string `json:"transaction"`
	Key         string `json:"key"`
}

// convertResult returns a PaymentResult of web/src/types.ts, which is a KeyResult if result has a key.
func convertResult(result client.Result) map[string]any {
	converted := map[string]any{"id": "", "status": string(result.Status), "isFinal": result.Status.IsFinal(), "fee": "0"}
	if result.Key != "" {
		converted["key"] = result.Key
	}
	if result.ID != (protocol.Hash{}) {
		converted["id"] = result.ID.String()
	}
	// Any other receipt is that of another payment, which used the key or nonce.
	if receipt := result.Receipt; receipt != nil && (receipt.TransactionID == result.ID || receipt.Kind == protocol.ReceiptCancelled) {
		converted["fee"] = fmt.Sprint(receipt.Fee)
	}
	if result.Status == client.StatusRejected {
		converted["reason"] = result.Receipt.Reason.String()
	} else if result.Err != nil {
		converted["reason"] = result.Err.Error()
	}
	if refusal, isRefusal := errors.AsType[*client.RefusalError](result.Err); isRefusal {
		converted["refusalCode"] = refusal.GetCodeName()
	}
	return converted
}

// convertPayment validates request without I/O.
func (w *wallet) convertPayment(request paymentRequest) (payment client.Payment, err error) {
	payment = client.Payment{
		Recipient: request.Recipient, Amount: request.Amount, Reference: []byte(request.Reference),
		MaxFee: request.MaxFee, ValidUntil: request.ValidUntil,
	}
	if err := w.account.ValidatePayment(payment); err != nil {
		return payment, fmt.Errorf("%w: %w", errInvalidInput, err)
	}
	if request.Key != nil {
		payment.Key = *request.Key
		_, err = protocol.HashPaymentKey(w.account.GetAddress(), payment.Key) // An empty key must not mean a random one.
	}
	return payment, err
}

func (w *wallet) validatePayment(_ context.Context, request paymentRequest, _ func()) (any, error) {
	_, err := w.convertPayment(request)
	return nil, err
}

// preparePayment validates request. A payment without a key is new, so it is refused if the balance does not cover it.
func (w *wallet) preparePayment(ctx context.Context, request paymentRequest) (client.Payment, error) {
	payment, err := w.convertPayment(request)
	if err != nil || request.Key != nil {
		return payment, err
	}
	balance, _, err := w.readBalance(ctx)
	if err != nil {
		return payment, err
	}
	tariff, err := w.client.GetTariff(ctx, w.account.GetAddress().Shard)
	if err != nil {
		return payment, err
	}
	formatAmount := tariff.Currency.FormatAmount
	if payment.MaxFee != nil && *payment.MaxFee < tariff.Fee {
		return payment, fmt.Errorf("%w: the fee of %s exceeds maxFee, %s",
			errInvalidInput, formatAmount(tariff.Fee), formatAmount(*payment.MaxFee))
	}
	if balance.Account.Balance < payment.Amount+tariff.Fee {
		return payment, fmt.Errorf("%w: %s plus the fee of %s exceeds the balance of %s",
			errInvalidInput, formatAmount(payment.Amount), formatAmount(tariff.Fee), formatAmount(balance.Account.Balance))
	}
	payment.Key, err = w.account.GenerateKey(ctx)
	return payment, err
}

func (w *wallet) generateKey(ctx context.Context, _ struct{}, _ func()) (any, error) {
	return w.account.GenerateKey(ctx)
}

// pay fails only before anything is sent. Later errors are the reason of a result, which holds the key.
func (w *wallet) pay(ctx context.Context, request paymentRequest, notifyDebited func()) (any, error) {
	ctx = w.account.StartCall(ctx)
	payment, err := w.preparePayment(ctx, request)
	if err != nil {
		return nil, err
	}
	result, _ := w.account.PayWithCallbacks(ctx, payment, client.Callbacks{OnDebited: func(client.Result) { notifyDebited() }})
	validUntil := payment.ValidUntil
	if result.Status == client.StatusRefused && !validUntil.IsZero() && w.hasPassed(ctx, protocol.NewTimestamp(validUntil)) &&
		w.isUnused(ctx, payment) {
		result = client.Result{Key: payment.Key, Status: statusExpired}
	}
	return convertResult(result), nil
}

// isUnused reports whether the key or nonce of payment is proved to be unused, at or above every block that the wallet has verified.
func (w *wallet) isUnused(ctx context.Context, payment client.Payment) bool {
	if payment.Key == "" {
		balance, _, err := w.readBalance(ctx)
		return err == nil && balance.Account.Nonces.IsUnused(payment.Nonce)
	}
	areUsed, err := w.account.ListUsedKeys(ctx, []string{payment.Key})
	return err == nil && !areUsed[0]
}

// hasPassed reports whether a verified block of the account's shard is later than validUntil. The local clock decides nothing.
func (w *wallet) hasPassed(ctx context.Context, validUntil protocol.Timestamp) bool {
	balance, _, err := w.readBalance(ctx)
	return err == nil && balance.Header.Time > validUntil
}

func (w *wallet) lookUpKey(ctx context.Context, key string, _ func()) (any, error) {
	result, err := w.account.LookUpKey(ctx, key)
	if errors.Is(err, client.ErrNotFound) {
		err = nil
	}
	return convertResult(result), err
}

func (w *wallet) cancelKey(ctx context.Context, key string, _ func()) (any, error) {
	if _, err := protocol.HashPaymentKey(w.account.GetAddress(), key); err != nil {
		return nil, err
	}
	result, _ := w.account.CancelKey(ctx, key)
	return convertResult(result), nil
}

func (w *wallet) signPayment(ctx context.Context, request paymentRequest, _ func()) (any, error) {
	ctx = w.account.StartCall(ctx)
	payment, err := w.preparePayment(ctx, request)
	if err != nil {
		return nil, err
	}
	transaction, err := w.account.SignPayment(ctx, payment)
	if err != nil {
		return nil, err
	}
	return map[string]any{
		"id": transaction.ID.String(), "transaction": base64.StdEncoding.EncodeToString(transaction.Bytes()), "key": payment.Key,
	}, nil
}

func (w *wallet) submitPayment(ctx context.Context, payment signedPayment, notifyDebited func()) (any, error) {
	transaction := &protocol.Transaction{}
	if err := decodeBase64(payment.Transaction, transaction); err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalidInput, err)
	}
	submission := client.Submission{Transaction: transaction, OnDebited: func(client.Result) { notifyDebited() }}
	result, _ := w.client.Execute(ctx, submission)
	if result.Status == client.StatusRefused && transaction.Sender == w.account.GetAddress() {
		if resolved := w.resolveRefusal(ctx, transaction, payment.Key); resolved.Receipt != nil {
			result, _ = w.client.Execute(ctx, submission)
		} else if resolved.Status == statusExpired {
			result = resolved
		}
	}
	switch {
	case result.Status == client.StatusRefused:
		result.Status = client.StatusUnknown
	case result.Status == client.StatusNotExecuted:
		result.ID = transaction.ID // Not that of a cancellation.
	case !transaction.HasMaxFee && result.ID != transaction.ID && result.Receipt != nil:
		// Only version 1 signed no fee limit. It chose the nonce for its caller and signed each payment once, so an
		// equal one under that nonce is another payment.
		result = client.Result{ID: transaction.ID, Status: client.StatusNotExecuted}
	}
	return convertResult(result), nil
}

// resolveRefusal uses up the key or nonce of a refused transaction of this account, so that it gets a final result. It
// signs the payment again until its expiry, which renews a stale point, and cancels it from then on. Both keep its fee
// limit, and the status is statusExpired if the cancellation is refused.
func (w *wallet) resolveRefusal(ctx context.Context, transaction *protocol.Transaction, key string) (result client.Result) {
	hashedKey, _ := protocol.HashPaymentKey(transaction.Sender, key) // It is zero without a key.
	payment := client.Payment{
		Recipient: transaction.Recipient, Amount: transaction.Amount, Reference: transaction.Payload,
		Nonce: transaction.Nonce, ValidUntil: transaction.ValidUntil.Time(),
	}
	if transaction.HasMaxFee {
		payment.MaxFee = &transaction.MaxFee
	}
	if !transaction.PaymentKey.IsZero() {
		if payment.Key = key; transaction.PaymentKey != hashedKey {
			return result
		}
	}
	if w.hasPassed(ctx, transaction.ValidUntil) {
		if result, _ = w.account.CancelPayment(ctx, payment); result.Status == client.StatusRefused && w.isUnused(ctx, payment) {
			result = client.Result{ID: transaction.ID, Status: statusExpired}
		}
	} else if payment.Key != "" {
		result, _ = w.account.Pay(ctx, payment)
	}
	return result
}
