package mobile

import (
	"context"
	"fmt"
	"time"

	"github.com/nalora/nalora/internal/sdk/appwallet"
	"github.com/nalora/nalora/protocol"
)

// Payment is a transfer as its payer has confirmed it.
type Payment struct {
	// Key names the payment, and pays once from any device. Take it from GenerateKey when the review opens.
	Key       string
	Recipient string
	Amount    int64
	// Reference has at most 64 bytes of UTF-8, and reaches the payee.
	Reference string
	// MaxFee is the highest fee that the payment may cost: the Tariff.Fee that the review showed.
	MaxFee int64
	// ValidUntilMs is the last block time at which it can execute, at most 24 hours ahead, or 0 for no deadline.
	// Count it from Balance.TimeMs.
	ValidUntilMs int64
}

// Result has ID, Key, Status, IsFinal, Fee, Reason and RefusalCode.
type Result appwallet.Result

// DebitListener is told when the money has left the account, and its credit on another shard is outstanding. It must not block.
type DebitListener interface{ OnDebited() }

// adaptListener accepts nil.
func adaptListener(listener DebitListener) func() {
	if listener == nil {
		return func() {}
	}
	return listener.OnDebited
}

func runPayment(method func(context.Context) (*appwallet.Result, error)) (*Result, error) {
	result, err := runCall(method)
	return (*Result)(result), err
}

func checkAmounts(amount, maxFee int64) error {
	if amount < 0 || maxFee < 0 {
		return fmt.Errorf("%w: amount is %d and maxFee is %d, expected 0 or more", appwallet.ErrInvalidInput, amount, maxFee)
	}
	return nil
}

func (p *Payment) convertPayment() (payment appwallet.Payment, err error) {
	payment = appwallet.Payment{Key: &p.Key, Amount: uint64(p.Amount), Reference: p.Reference, MaxFee: new(uint64(p.MaxFee))}
	if p.ValidUntilMs != 0 {
		payment.ValidUntil = time.UnixMilli(p.ValidUntilMs)
	}
	if payment.Recipient, err = protocol.ParseAddress(p.Recipient); err != nil {
		return payment, appwallet.WrapInvalidInput(err)
	}
	return payment, checkAmounts(p.Amount, p.MaxFee)
}

// GenerateKey returns a random Payment.Key. Its first payment needs none of the account's history.
func (w *Wallet) GenerateKey() (string, error) { return runCall(w.wallet.GenerateKey) }

// CheckRecipient returns "ready", "missing", "stalled" or "unchecked". With any but "ready", ask the payer before you pay.
func (w *Wallet) CheckRecipient(recipient string) (string, error) {
	return runCall(func(ctx context.Context) (string, error) {
		address, err := protocol.ParseAddress(recipient)
		if err != nil {
			return "", appwallet.WrapInvalidInput(err)
		}
		return w.wallet.CheckRecipient(ctx, address)
	})
}

// Pay stores payment until ForgetPayment, pays it, and waits for its result. Repeat the call until the result is final or "expired".
// After an error this call has sent nothing. listener may be nil.
func (w *Wallet) Pay(payment *Payment, listener DebitListener) (*Result, error) {
	return runPayment(func(ctx context.Context) (*appwallet.Result, error) {
		if payment == nil {
			return nil, fmt.Errorf("%w: payment is null", appwallet.ErrInvalidInput)
		}
		confirmed := *payment // The app can change its object during the call.
		converted, err := confirmed.convertPayment()
		if err == nil {
			err = w.wallet.ValidatePayment(converted)
		}
		if err == nil {
			err = w.pending.addPayment(confirmed)
		}
		if err != nil {
			return nil, err
		}
		return w.wallet.Pay(ctx, converted, adaptListener(listener))
	})
}

// PaymentList holds payments in no particular order.
type PaymentList struct{ payments []*Payment }

// GetCount returns the number of payments.
func (l *PaymentList) GetCount() int { return len(l.payments) }

// GetPayment returns nil if index is out of range.
func (l *PaymentList) GetPayment(index int) *Payment { return getElement(l.payments, index) }

// ListPendingPayments returns what Pay has stored. After each start of the app, show them and pass each to Pay.
func (w *Wallet) ListPendingPayments() (*PaymentList, error) {
	payments, err := w.pending.listPayments()
	if err != nil {
		return nil, addErrorCode(err)
	}
	return &PaymentList{payments}, nil
}

// ForgetPayment deletes a stored payment, and does not cancel it. Call it once the app has shown or stored the final result.
func (w *Wallet) ForgetPayment(key string) error { return addErrorCode(w.pending.removePayment(key)) }

// LookUpKey returns the result of the payment that key names. The status "unknown" is no proof that there is none.
func (w *Wallet) LookUpKey(key string) (*Result, error) {
	return runPayment(func(ctx context.Context) (*appwallet.Result, error) { return w.wallet.LookUpKey(ctx, key) })
}

// CancelKey uses key up, for the fee. The result is "not_executed", or that of a payment that came first.
func (w *Wallet) CancelKey(key string) (*Result, error) {
	return runPayment(func(ctx context.Context) (*appwallet.Result, error) { return w.wallet.CancelKey(ctx, key) })
}
