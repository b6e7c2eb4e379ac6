package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/protocol"
)

const (
	// MaxRefundIDBytes is what a reference leaves after the word "refund" and the start of the original's ID.
	MaxRefundIDBytes = 40
	// MaxRefundCount bounds the refunds of one payment, rejected ones included, because each call verifies all of them.
	MaxRefundCount       = 1000
	originalIDDigitCount = 16
	maxRefundLookups     = 16
)

var (
	// ErrInvalidRefund means that a refund's ID is malformed, or that its original is not a payment to the account.
	ErrInvalidRefund = errors.New("invalid refund")
	// ErrRefundLimit means that the refunds of a payment would exceed its amount, or MaxRefundCount. The refund has paid nothing.
	ErrRefundLimit = errors.New("the refund exceeds the limit")
)

// Refund returns all or part of a payment to its sender.
type Refund struct {
	OriginalID protocol.Hash // Of a transfer that has paid the account.
	// ID names the refund among those of the original, in 1 to MaxRefundIDBytes visible ASCII characters. The sender sees it.
	ID        string
	Amount    uint64       // In minor units, or 0 for all that remains.
	MaxFee    *uint64      // As in Payment.
	OnDebited func(Result) // As in Callbacks.
}

// RefundHistory is the verified refunds of one payment.
type RefundHistory struct {
	OriginalID protocol.Hash
	Payer      protocol.Address
	Amount     uint64 // Of the original.
	Refunded   uint64 // The sum of the debits in Results.
	// Results has one element, with a Receipt, for each used key. It includes rejections and cancellations.
	Results []Result
}

// ComputeRemainder returns the amount that can still be refunded.
func (h *RefundHistory) ComputeRemainder() uint64 { return h.Amount - min(h.Amount, h.Refunded) }

func (h *RefundHistory) formatReference(refundID string) string {
	return "refund " + h.OriginalID.String()[:originalIDDigitCount] + " " + refundID
}

// FindRefundID returns the Refund.ID of an element of Results, or "" if its key was cancelled or used for something else.
func (h *RefundHistory) FindRefundID(result Result) string {
	id, isRefund := strings.CutPrefix(string(result.Receipt.Reference), h.formatReference(""))
	if !isRefund || result.Receipt.Counterparty != h.Payer {
		return ""
	}
	return id
}

func (h *RefundHistory) addResult(result Result) {
	if key := result.Key; result.Status == StatusConflict {
		result = newReceiptResult(result.Receipt)
		result.Key = key
	}
	h.Results = append(h.Results, result)
	if receipt := result.Receipt; receipt.Kind == protocol.ReceiptDebit && receipt.Counterparty == h.Payer {
		h.Refunded += receipt.Amount
	}
}

// planPayment returns the payment that has executed refund, or else the one that can under the next key.
func (h *RefundHistory) planPayment(refund Refund) (payment Payment, isNew bool, _ error) {
	payment = Payment{Recipient: h.Payer, Reference: []byte(h.formatReference(refund.ID)), MaxFee: refund.MaxFee}
	for _, result := range h.Results {
		if h.FindRefundID(result) != refund.ID {
			continue
		}
		if payment.Key, payment.Amount = result.Key, result.Receipt.Amount; refund.Amount != 0 && refund.Amount != payment.Amount {
			return payment, false, fmt.Errorf("%w: the refund %q has the amount %d, not %d",
				ErrKeyConflict, refund.ID, payment.Amount, refund.Amount)
		}
		return payment, false, nil
	}
	remainder := h.ComputeRemainder()
	payment.Key, payment.Amount = newKeySeries("refund", h.OriginalID).formatKey(len(h.Results)), cmp.Or(refund.Amount, remainder)
	switch {
	case payment.Amount == 0 || payment.Amount > remainder:
		return payment, false, fmt.Errorf("%w: %d of the original's %d minor units are refunded, so %d remain",
			ErrRefundLimit, h.Refunded, h.Amount, remainder)
	case len(h.Results) >= MaxRefundCount:
		return payment, false, fmt.Errorf("%w: the original has %d refunds", ErrRefundLimit, len(h.Results))
	}
	return payment, true, nil
}

// ListRefunds returns the refunds of the payment originalID. The error wraps ErrNotFound if no gateway has that payment.
func (a *Account) ListRefunds(ctx context.Context, originalID protocol.Hash) (*RefundHistory, error) {
	var history *RefundHistory
	var results []Result
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(2 + maxRefundLookups)
	reads.Go(func() (err error) {
		history, err = a.readOriginal(ctx, originalID)
		return err
	})
	reads.Go(func() error {
		series := newKeySeries("refund", originalID)
		count, err := a.countUsedKeys(ctx, series)
		if err != nil {
			return err
		}
		results = make([]Result, count)
		for index := range results {
			reads.Go(func() (err error) {
				results[index], err = a.lookUpUsedKey(ctx, series.formatKey(index))
				return err
			})
		}
		return nil
	})
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	for _, result := range results {
		history.addResult(result)
	}
	return history, nil
}

func (a *Account) readOriginal(ctx context.Context, id protocol.Hash) (*RefundHistory, error) {
	receipt, err := a.client.findReceipt(ctx, a.config.Address.Shard, id)
	if err != nil {
		return nil, fmt.Errorf("look up the original %s: %w", id, err)
	}
	payer, payee, isSettled := receipt.GetSettledParties()
	if !isSettled || payee != a.config.Address || payer == payee {
		return nil, fmt.Errorf("%w: transaction %s is not a payment from another account to %s", ErrInvalidRefund, id, a.config.Address)
	}
	return &RefundHistory{OriginalID: id, Payer: payer, Amount: receipt.Amount}, nil
}

// Refund pays refund once, and returns as Pay does. The refunds of one original never exceed it, from any number of hosts. After
// an error, repeat the call with the same ID. A rejection is final for that ID. The history is nil if it could not be read, and
// otherwise includes the refund once that has a receipt.
func (a *Account) Refund(ctx context.Context, refund Refund) (_ Result, history *RefundHistory, err error) {
	endCall := func(result Result, err error) (Result, *RefundHistory, error) { return result, history, err }
	isInvisible := func(character rune) bool { return character <= ' ' || character > '~' }
	if refund.ID == "" || len(refund.ID) > MaxRefundIDBytes || strings.ContainsFunc(refund.ID, isInvisible) {
		return endCall(newRefusedCall(fmt.Errorf("%w: its ID is %.50q, expected 1 to %d ASCII characters without spaces",
			ErrInvalidRefund, refund.ID, MaxRefundIDBytes)))
	}
	if a.config.Delegation != nil {
		return endCall(newRefusedCall(ErrReadOnly))
	}
	ctx = a.StartCall(ctx)
	if history, err = a.ListRefunds(ctx, refund.OriginalID); err != nil {
		return endCall(newUndecidedCall(err))
	}
	for {
		payment, isNew, err := history.planPayment(refund)
		if err != nil {
			return endCall(newRefusedCall(err))
		}
		result, err := a.PayWithCallbacks(ctx, payment, Callbacks{OnDebited: refund.OnDebited})
		if !isNew || result.Receipt == nil {
			return endCall(result, err)
		}
		if history.addResult(result); result.Status != StatusConflict && result.Status != StatusNotExecuted {
			return endCall(result, err)
		}
		// Another host has used the key first, and its receipt is now part of the history.
	}
}
