package mobile

import (
	"cmp"
	"context"

	"github.com/nalora/nalora/internal/sdk/appwallet"
	"github.com/nalora/nalora/protocol"
)

// PaymentRequest is a signed request. It has Link, Payee, Amount, Reference, ExpiresAtMs and PaymentReference.
type PaymentRequest appwallet.PaymentRequest

// RefundTotals has Refunded, Refundable and Count.
type RefundTotals appwallet.RefundTotals

// CreateRequest signs a new request for a payment to this account. A validForMs of 0 means an hour.
func (w *Wallet) CreateRequest(amount int64, reference string, validForMs int64) (*PaymentRequest, error) {
	request, err := runCall(func(ctx context.Context) (*appwallet.PaymentRequest, error) {
		if err := checkAmounts(amount, 0); err != nil {
			return nil, err
		}
		return w.wallet.CreateRequest(ctx, appwallet.RequestTerms{Amount: uint64(amount), Reference: reference, ValidForMs: validForMs})
	})
	return (*PaymentRequest)(request), err
}

// ParseRequest returns the terms of a link, for the payer's review. It contacts no gateway.
func (w *Wallet) ParseRequest(link string) (*PaymentRequest, error) {
	request, err := w.wallet.ParseRequest(link)
	return (*PaymentRequest)(request), addErrorCode(err)
}

// PayRequest pays link once, however often and on whichever device it is called. acceptsUnverifiedSigner is the payer's consent after
// the error unverified_signer. listener may be nil.
func (w *Wallet) PayRequest(link string, maxFee int64, acceptsUnverifiedSigner bool, listener DebitListener) (*Result, error) {
	payment := appwallet.RequestPayment{Link: link, MaxFee: new(uint64(maxFee)), AcceptsUnverifiedSigner: acceptsUnverifiedSigner}
	return runPayment(func(ctx context.Context) (*appwallet.Result, error) {
		if err := checkAmounts(0, maxFee); err != nil {
			return nil, err
		}
		return w.wallet.PayRequest(ctx, payment, adaptListener(listener))
	})
}

// GetRequestState returns "open", "paid" or "expired".
func (w *Wallet) GetRequestState(link string) (string, error) {
	return runCall(func(ctx context.Context) (string, error) { return w.wallet.GetRequestState(ctx, link) })
}

func parseID(text string) (id protocol.Hash, err error) {
	err = id.UnmarshalText([]byte(text))
	return id, appwallet.WrapInvalidInput(err)
}

// Refund returns amount of the payment originalID to its sender, or with 0 all that remains. One refundID pays once.
func (w *Wallet) Refund(originalID, refundID string, amount, maxFee int64) (*Result, error) {
	return runPayment(func(ctx context.Context) (*appwallet.Result, error) {
		id, err := parseID(originalID)
		if err := cmp.Or(err, checkAmounts(amount, maxFee)); err != nil {
			return nil, err
		}
		refund := appwallet.Refund{OriginalID: id, ID: refundID, Amount: uint64(amount), MaxFee: new(uint64(maxFee))}
		return w.wallet.Refund(ctx, refund, func() {})
	})
}

// GetRefundTotals returns how much of the payment originalID this account has refunded.
func (w *Wallet) GetRefundTotals(originalID string) (*RefundTotals, error) {
	totals, err := runCall(func(ctx context.Context) (*appwallet.RefundTotals, error) {
		id, err := parseID(originalID)
		if err != nil {
			return nil, err
		}
		return w.wallet.GetRefundTotals(ctx, id)
	})
	return (*RefundTotals)(totals), err
}

// ProvedPayment has ID, Sender, Recipient, Amount, Reference and TimeMs.
type ProvedPayment appwallet.ProvedPayment

// ExportProof returns a text that proves the settled payment id, from or to this account, to anybody.
func (w *Wallet) ExportProof(id string) (string, error) {
	return runCall(func(ctx context.Context) (string, error) {
		parsed, err := parseID(id)
		if err != nil {
			return "", err
		}
		return w.wallet.ExportProof(ctx, parsed)
	})
}

// VerifyProof returns the payment that a result of ExportProof proves, between any two accounts.
func (w *Wallet) VerifyProof(proof string) (*ProvedPayment, error) {
	payment, err := runCall(func(ctx context.Context) (*appwallet.ProvedPayment, error) { return w.wallet.VerifyProof(ctx, proof) })
	return (*ProvedPayment)(payment), err
}
