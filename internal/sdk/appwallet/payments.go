package appwallet

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Payment is that of web/src/types.ts.
type Payment struct {
	Key        *string          `json:"key"`
	Recipient  protocol.Address `json:"recipient"`
	Amount     uint64           `json:"amount,string"`
	Reference  string           `json:"reference"`
	MaxFee     *uint64          `json:"maxFee,string"`
	ValidUntil time.Time        `json:"validUntil"`
}

// statusExpired is the Status "expired" of web/src/types.ts.
const statusExpired client.Status = "expired"

// SignedPayment is that of web/src/types.ts. One that version 1 signed has a nonce instead of a key.
type SignedPayment struct {
	ID          string `json:"id"`
	Transaction string `json:"transaction"`
	Key         string `json:"key"`
}

// Result is PaymentResult of web/src/types.ts, and a KeyResult if it has a Key.
type Result struct {
	ID          string `json:"id"`
	Key         string `json:"key,omitzero"`
	Status      string `json:"status"`
	IsFinal     bool   `json:"isFinal"`
	Fee         int64  `json:"fee,string"`
	Reason      string `json:"reason,omitzero"`
	RefusalCode string `json:"refusalCode,omitzero"`
	// AuthorizationID is set if the transaction has created one. LegIDs holds those of an executed capture, separated by spaces.
	AuthorizationID string `json:"authorizationId,omitzero"`
	LegIDs          string `json:"legIds,omitzero"`
}

func convertResult(result client.Result) *Result {
	converted := &Result{Key: result.Key, Status: string(result.Status), IsFinal: result.Status.IsFinal()}
	if result.ID != (protocol.Hash{}) {
		converted.ID = result.ID.String()
	}
	// Any other receipt is that of another payment, which used the key or nonce.
	if receipt := result.Receipt; receipt != nil && (receipt.TransactionID == result.ID || receipt.Kind == protocol.ReceiptCancelled) {
		converted.Fee = int64(receipt.Fee)
		if id, isCreated := receipt.GetAuthorizationID(); isCreated && result.Status == client.StatusSettled {
			converted.AuthorizationID = id.String()
		}
	}
	if result.Status == client.StatusRejected {
		converted.Reason = result.Receipt.Reason.String()
	} else if result.Err != nil {
		converted.Reason = result.Err.Error()
	}
	if refusal, isRefusal := errors.AsType[*client.RefusalError](result.Err); isRefusal {
		converted.RefusalCode = refusal.GetCodeName()
	}
	return converted
}

// convertPayment validates request without I/O.
func (w *Wallet) convertPayment(request Payment) (payment client.Payment, err error) {
	payment = client.Payment{
		Recipient: request.Recipient, Amount: request.Amount, Reference: []byte(request.Reference),
		MaxFee: request.MaxFee, ValidUntil: request.ValidUntil,
	}
	if err := w.account.ValidatePayment(payment); err != nil {
		return payment, WrapInvalidInput(err)
	}
	if request.Key != nil {
		payment.Key = *request.Key
		_, err = protocol.HashPaymentKey(w.account.GetAddress(), payment.Key) // An empty key must not mean a random one.
	}
	return payment, err
}

// ValidatePayment performs no I/O.
func (w *Wallet) ValidatePayment(request Payment) error {
	_, err := w.convertPayment(request)
	return err
}

// CheckRecipient is client.Client.CheckRecipients for one address.
func (w *Wallet) CheckRecipient(ctx context.Context, recipient protocol.Address) (string, error) {
	statuses, err := w.client.CheckRecipients(ctx, []protocol.Address{recipient})
	if errors.Is(err, protocol.ErrUnknownShard) {
		return "", WrapInvalidInput(err)
	} else if err != nil {
		return "", err
	}
	return statuses[0].GetName(), nil
}

// preparePayment validates request. A payment without a key is new, so it is refused if the balance does not cover it.
func (w *Wallet) preparePayment(ctx context.Context, request Payment) (client.Payment, error) {
	payment, err := w.convertPayment(request)
	if err != nil || request.Key != nil {
		return payment, err
	}
	balance, err := w.readBalance(ctx)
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
			ErrInvalidInput, formatAmount(tariff.Fee), formatAmount(*payment.MaxFee))
	}
	if balance.Account.Balance < payment.Amount+tariff.Fee {
		return payment, fmt.Errorf("%w: %s plus the fee of %s exceeds the balance of %s",
			ErrInvalidInput, formatAmount(payment.Amount), formatAmount(tariff.Fee), formatAmount(balance.Account.Balance))
	}
	payment.Key, err = w.account.GenerateKey(ctx)
	return payment, err
}

// GenerateKey is client.Account.GenerateKey.
func (w *Wallet) GenerateKey(ctx context.Context) (string, error) {
	return w.account.GenerateKey(ctx)
}

// Pay fails only before anything is sent. Later errors are the reason of a result, which holds the key.
func (w *Wallet) Pay(ctx context.Context, request Payment, notifyDebited func()) (*Result, error) {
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
func (w *Wallet) isUnused(ctx context.Context, payment client.Payment) bool {
	if payment.Key == "" {
		balance, err := w.readBalance(ctx)
		return err == nil && balance.Account.Nonces.IsUnused(payment.Nonce)
	}
	areUsed, err := w.account.ListUsedKeys(ctx, []string{payment.Key})
	return err == nil && !areUsed[0]
}

// hasPassed reports whether a verified block of the account's shard is later than validUntil. The local clock decides nothing.
func (w *Wallet) hasPassed(ctx context.Context, validUntil protocol.Timestamp) bool {
	balance, err := w.readBalance(ctx)
	return err == nil && balance.Header.Time > validUntil
}

// LookUpKey returns the status unknown if no gateway has a receipt.
func (w *Wallet) LookUpKey(ctx context.Context, key string) (*Result, error) {
	result, err := w.account.LookUpKey(ctx, key)
	if errors.Is(err, client.ErrNotFound) {
		err = nil
	}
	return convertResult(result), err
}

// CancelKey fails only for an invalid key.
func (w *Wallet) CancelKey(ctx context.Context, key string) (*Result, error) {
	if _, err := protocol.HashPaymentKey(w.account.GetAddress(), key); err != nil {
		return nil, err
	}
	result, _ := w.account.CancelKey(ctx, key)
	return convertResult(result), nil
}

// SignPayment sends nothing.
func (w *Wallet) SignPayment(ctx context.Context, request Payment) (*SignedPayment, error) {
	ctx = w.account.StartCall(ctx)
	payment, err := w.preparePayment(ctx, request)
	if err != nil {
		return nil, err
	}
	transaction, err := w.account.SignPayment(ctx, payment)
	if err != nil {
		return nil, err
	}
	return &SignedPayment{
		ID: transaction.ID.String(), Transaction: base64.StdEncoding.EncodeToString(transaction.Bytes()), Key: payment.Key,
	}, nil
}

// SubmitPayment cancels a payment of this account that has expired.
func (w *Wallet) SubmitPayment(ctx context.Context, payment SignedPayment, notifyDebited func()) (*Result, error) {
	transaction := &protocol.Transaction{}
	if err := DecodeBase64(payment.Transaction, transaction); err != nil {
		return nil, WrapInvalidInput(err)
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
func (w *Wallet) resolveRefusal(ctx context.Context, transaction *protocol.Transaction, key string) (result client.Result) {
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

// DecodeBase64 decodes the canonical encoding in text.
func DecodeBase64(text string, value codec.Value) error {
	data, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return err
	}
	return codec.Decode(data, value)
}
