package appwallet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// RequestTerms describe a new signed payment request. A ValidForMs of 0 means an hour.
type RequestTerms struct {
	Amount     uint64 `json:"amount,string"`
	Reference  string `json:"reference"`
	ValidForMs int64  `json:"validForMs"`
}

// PaymentRequest is a signed payment request whose signature is valid.
type PaymentRequest struct {
	Link        string `json:"link"`
	Payee       string `json:"payee"`
	Amount      int64  `json:"amount,string"`
	Reference   string `json:"reference"`
	ExpiresAtMs int64  `json:"expiresAt"`
	// PaymentReference is that of the credit which pays it.
	PaymentReference string `json:"paymentReference"`
}

func convertRequest(request *protocol.PaymentRequest, err error) (*PaymentRequest, error) {
	if err != nil {
		return nil, err
	}
	return &PaymentRequest{
		Link: request.String(), Payee: request.Payee.String(), Amount: int64(request.Amount), Reference: request.Reference,
		ExpiresAtMs: request.ExpiresAt.Time().UnixMilli(), PaymentReference: request.FormatPaymentReference(),
	}, nil
}

// CreateRequest is client.Account.CreateRequest.
func (w *Wallet) CreateRequest(ctx context.Context, terms RequestTerms) (*PaymentRequest, error) {
	if maxMs := client.MaxRequestValidity.Milliseconds(); terms.ValidForMs < 0 || terms.ValidForMs > maxMs {
		return nil, fmt.Errorf("%w: validForMs is %d, expected 0 to %d", ErrInvalidInput, terms.ValidForMs, maxMs)
	}
	validity := time.Duration(terms.ValidForMs) * time.Millisecond
	return convertRequest(w.account.CreateRequest(ctx,
		client.RequestTerms{Amount: terms.Amount, Reference: terms.Reference, ValidFor: validity}))
}

func (w *Wallet) parseLink(link string) (*protocol.PaymentRequest, error) {
	request, err := w.client.GetNetwork().ParseRequest(link)
	return request, WrapInvalidInput(err)
}

// ParseRequest performs no I/O.
func (w *Wallet) ParseRequest(link string) (*PaymentRequest, error) {
	return convertRequest(w.parseLink(link))
}

// RequestPayment names a request to pay.
type RequestPayment struct {
	Link                    string  `json:"link"`
	MaxFee                  *uint64 `json:"maxFee,string"`
	AcceptsUnverifiedSigner bool    `json:"acceptsUnverifiedSigner"`
}

// PayRequest is client.Account.PayRequest. It has the status expired if the request has expired unpaid.
func (w *Wallet) PayRequest(ctx context.Context, payment RequestPayment, notifyDebited func()) (*Result, error) {
	request, err := w.parseLink(payment.Link)
	if err != nil {
		return nil, err
	}
	result, err := w.account.PayRequest(ctx, request, client.RequestPaymentOptions{
		MaxFee: payment.MaxFee, AcceptsUnverifiedSigner: payment.AcceptsUnverifiedSigner,
		OnDebited: func(client.Result) { notifyDebited() },
	})
	if errors.Is(err, client.ErrRequestExpired) {
		result.Status = statusExpired
	}
	return convertCall(result, err)
}

// convertCall returns an error only for input that a repetition cannot make valid.
func convertCall(result client.Result, err error) (*Result, error) {
	if err != nil && (isInputError(err) || errors.Is(err, client.ErrUnverifiedSigner)) {
		return nil, err
	}
	return convertResult(result), nil
}

// GetRequestState returns a client.RequestState.
func (w *Wallet) GetRequestState(ctx context.Context, link string) (string, error) {
	request, err := w.parseLink(link)
	if err != nil {
		return "", err
	}
	status, err := w.requests.GetStatus(ctx, request)
	if err != nil {
		return "", err
	}
	return string(status.State), nil
}

// Refund is client.Refund.
type Refund struct {
	OriginalID protocol.Hash `json:"originalId"`
	ID         string        `json:"id"`
	Amount     uint64        `json:"amount,string"`
	MaxFee     *uint64       `json:"maxFee,string"`
}

// Refund is client.Account.Refund.
func (w *Wallet) Refund(ctx context.Context, refund Refund, notifyDebited func()) (*Result, error) {
	result, _, err := w.account.Refund(ctx, client.Refund{
		OriginalID: refund.OriginalID, ID: refund.ID, Amount: refund.Amount, MaxFee: refund.MaxFee,
		OnDebited: func(client.Result) { notifyDebited() },
	})
	return convertCall(result, err)
}

// RefundTotals are the verified refunds of one payment. Count includes rejected ones.
type RefundTotals struct {
	Refunded   int64 `json:"refunded,string"`
	Refundable int64 `json:"refundable,string"`
	Count      int   `json:"count"`
}

// GetRefundTotals sums client.Account.ListRefunds.
func (w *Wallet) GetRefundTotals(ctx context.Context, originalID protocol.Hash) (*RefundTotals, error) {
	history, err := w.account.ListRefunds(ctx, originalID)
	if err != nil {
		return nil, err
	}
	return &RefundTotals{Refunded: int64(history.Refunded), Refundable: int64(history.ComputeRemainder()), Count: len(history.Results)}, nil
}
