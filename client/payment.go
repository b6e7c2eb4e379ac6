package client

import (
	"context"
	"fmt"
	"time"

	"github.com/nalora/nalora/protocol"
)

// DefaultValidity is the time for which a signing of a payment without a ValidUntil can execute.
const DefaultValidity = 10 * time.Minute

// Payment is an unsigned transfer.
type Payment struct {
	// Key names the payment within its account, in 1 to protocol.MaxPaymentKeyBytes bytes: use the ID of your own
	// record. One key pays once, from any process on any host. Without Key and Nonce, the payment gets a new random key.
	Key       string
	Recipient protocol.Address
	Amount    uint64 // In minor units.
	Reference []byte // At most protocol.MaxReferenceBytes, which reach the payee.
	// MaxFee is the highest fee that the payment may cost. The default is the fee in force when the call starts.
	MaxFee *uint64
	// Nonce names the payment instead of Key, for a caller that numbers its transactions itself.
	Nonce uint64
	// ValidUntil is when this call's signings expire. By default each lasts DefaultValidity, and the payment is
	// signed again while the call's context lasts.
	ValidUntil time.Time
}

// Pay signs payment and waits for its result. Concurrent calls share requests, so use many for volume.
// The error is nil exactly if the result is final, so check Result.Status. After an error, repeat the call with
// Key set to Result.Key: the result is that of whichever signing executed. If the key names a payment with
// another recipient, amount or reference, the error wraps ErrKeyConflict.
func (a *Account) Pay(ctx context.Context, payment Payment) (Result, error) {
	return a.newSettlement(protocol.KindTransfer, payment).awaitResult(ctx)
}

// PayWithCallbacks is Pay for a caller that also shows the progress. Either of callbacks may be nil.
func (a *Account) PayWithCallbacks(ctx context.Context, payment Payment, callbacks Callbacks) (Result, error) {
	pending := a.newSettlement(protocol.KindTransfer, payment)
	pending.callbacks = callbacks
	return pending.awaitResult(ctx)
}

// SubmitPayment is Pay without the wait for the result. It blocks while 32,768 of the account's payments
// have no receipt yet. After an error nothing was sent, and no callback runs.
func (a *Account) SubmitPayment(ctx context.Context, payment Payment, callbacks Callbacks) error {
	_, err := a.newSettlement(protocol.KindTransfer, payment).start(ctx, callbacks)
	return err
}

// ValidatePayment returns the error with which Pay would refuse payment before any I/O, or nil.
func (a *Account) ValidatePayment(payment Payment) error {
	return a.newSettlement(protocol.KindTransfer, payment).validateContent()
}

// SignPayment validates and signs payment, and sends nothing. With Nonce and MaxFee it contacts no gateway.
// A transaction with a key becomes stale once the ledger forgets a key that the account used after the signing.
func (a *Account) SignPayment(ctx context.Context, payment Payment) (*protocol.Transaction, error) {
	pending := a.newSettlement(protocol.KindTransfer, payment)
	pending.callStart = a.findCallStart(ctx)
	if err := pending.prepareContent(ctx); err != nil {
		return nil, err
	}
	return pending.signContent(ctx)
}

// Execute is Client.Execute for a transaction that is already signed.
func (a *Account) Execute(ctx context.Context, transaction *protocol.Transaction) (Result, error) {
	return a.client.Execute(ctx, Submission{Transaction: transaction})
}

// ExecuteOperation is Pay, under a new random key, for a transaction other than a transfer. To rotate keys, pass
// protocol.NewSetAccountKeysOperation, and open the account with the new Signer once that is settled.
func (a *Account) ExecuteOperation(ctx context.Context, operation protocol.Operation) (Result, error) {
	return a.ExecuteKeyedOperation(ctx, "", operation)
}

// ExecuteKeyedOperation is ExecuteOperation under key, as in Payment.Key, so that it can be repeated. If another client
// has executed it, the error wraps ErrUnknownPayload.
func (a *Account) ExecuteKeyedOperation(ctx context.Context, key string, operation protocol.Operation) (Result, error) {
	content := Payment{Key: key, Recipient: a.config.Address, Amount: operation.Amount, Reference: operation.Payload}
	return a.newSettlement(operation.Kind, content).awaitResult(ctx)
}

// CancelKey uses key up, for the fee, unless a payment has used it. It returns the result of the key:
// StatusNotExecuted, or that of the payment that came first.
func (a *Account) CancelKey(ctx context.Context, key string) (Result, error) {
	return a.newSettlement(protocol.KindCancel, Payment{Key: key, Recipient: a.config.Address}).awaitResult(ctx)
}

// CancelPayment is CancelKey or CancelNonce for the Key or Nonce of payment. It costs at most payment.MaxFee.
func (a *Account) CancelPayment(ctx context.Context, payment Payment) (Result, error) {
	return a.CancelWithCallbacks(ctx, payment, Callbacks{})
}

// CancelWithCallbacks is CancelPayment with the callbacks of PayWithCallbacks. They report the payment if that came first.
func (a *Account) CancelWithCallbacks(ctx context.Context, payment Payment, callbacks Callbacks) (Result, error) {
	cancellation := Payment{Key: payment.Key, Nonce: payment.Nonce, Recipient: a.config.Address, MaxFee: payment.MaxFee}
	pending := a.newSettlement(protocol.KindCancel, cancellation)
	pending.callbacks = callbacks
	return pending.awaitResult(ctx)
}

// SubmitCancellation is CancelKey without the wait for the result, as SubmitPayment is for Pay. It costs at most maxFee.
func (a *Account) SubmitCancellation(ctx context.Context, key string, maxFee uint64, callbacks Callbacks) error {
	_, err := a.newSettlement(protocol.KindCancel, Payment{Key: key, Recipient: a.config.Address, MaxFee: &maxFee}).start(ctx, callbacks)
	return err
}

// CancelNonce is CancelKey for a nonce.
func (a *Account) CancelNonce(ctx context.Context, nonce uint64) (Result, error) {
	return a.newSettlement(protocol.KindCancel, Payment{Nonce: nonce, Recipient: a.config.Address}).awaitResult(ctx)
}

// ImportKey records on the ledger that payment.Key names the payment with this content under payment.Nonce. From
// then on, paying that key on any host is paying under that nonce. It can be repeated, and concurrent calls share
// requests. The error wraps ErrKeyConflict if the key already names something else.
func (a *Account) ImportKey(ctx context.Context, payment Payment) error {
	result, err := a.newSettlement(protocol.KindImport, payment).awaitResult(ctx)
	switch {
	case result.Receipt == nil, result.Status == StatusConflict:
		return err
	case result.Receipt.ImportedNonce != payment.Nonce:
		return fmt.Errorf("%w: it has the receipt %s of transaction %s, expected an import of nonce %d",
			ErrKeyConflict, result.Receipt.Kind, result.ID, payment.Nonce)
	}
	return nil
}
