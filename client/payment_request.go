package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// DefaultRequestValidity is the default of RequestTerms.ValidFor.
	DefaultRequestValidity = time.Hour
	// MaxRequestValidity bounds RequestTerms.ValidFor.
	MaxRequestValidity = 366 * 24 * time.Hour
)

var (
	// ErrRequestExpired means that the account has not paid a request, and that its shard has certified a time after the expiry.
	ErrRequestExpired = errors.New("the payment request has expired")
	// ErrUnverifiedSigner means that Client.IsRequestSignedByPayee is false.
	ErrUnverifiedSigner = errors.New("the request is not signed by the payee's key: somebody else has made it, or that key was replaced")
)

// RequestTerms describe a new payment request.
type RequestTerms struct {
	Amount    uint64 // In minor units.
	Reference string // At most protocol.MaxRequestReferenceBytes.
	ValidFor  time.Duration
}

// CreateRequest signs a request for a payment to the account. It costs nothing, and stores nothing: keep its link.
// Each call returns another request, which can be paid by itself.
func (a *Account) CreateRequest(ctx context.Context, terms RequestTerms) (_ *protocol.PaymentRequest, err error) {
	if a.config.Delegation != nil {
		return nil, ErrReadOnly
	}
	if terms.ValidFor < 0 || terms.ValidFor > MaxRequestValidity {
		return nil, fmt.Errorf("%w: the validity is %s, expected at most %s",
			protocol.ErrInvalidRequest, terms.ValidFor, MaxRequestValidity)
	}
	client, shard := a.client, a.config.Address.Shard
	request := &protocol.PaymentRequest{
		Network: client.network.ID, Payee: a.config.Address, Amount: terms.Amount, Reference: terms.Reference,
		ExpiresAt: 1, Key: a.config.Signer.PublicKey(),
	}
	if err := cmp.Or(request.ValidateContent(), shard.Validate(len(client.blockTimes))); err != nil {
		return nil, err
	}
	if client.isHeaderOld(protocol.Timestamp(client.blockTimes[shard].Load())) {
		header, err := client.GetHeader(ctx, shard)
		if err != nil {
			return nil, err
		}
		client.recordBlockTime(shard, header.Time)
	}
	request.IssuedAt = protocol.Timestamp(client.blockTimes[shard].Load())
	request.ExpiresAt = client.estimateBlockTime(shard).Add(max(time.Microsecond, cmp.Or(terms.ValidFor, DefaultRequestValidity)))
	_, _ = rand.Read(request.Salt[:]) // Documented never to fail.
	if request.Signature, err = signMessage(ctx, a.config.Signer, request.EncodeContent()); err != nil {
		return nil, err
	}
	return request, nil
}

// ParseRequest returns the verified request of link, which may have expired. It performs no I/O.
func (n *Network) ParseRequest(link string) (*protocol.PaymentRequest, error) {
	request, err := protocol.ParsePaymentRequest(link)
	if err != nil {
		return nil, err
	}
	if err := n.verifyRequest(request); err != nil {
		return nil, err
	}
	return request, nil
}

func (n *Network) verifyRequest(request *protocol.PaymentRequest) error {
	return request.Verify(n.ID, len(n.Genesis.Shards))
}

// IsRequestSignedByPayee reports whether the key of a verified request is the first or the current one of its payee. The first one
// needs no I/O. No proof discloses another account's current key, so for that it takes a gateway's statement.
func (c *Client) IsRequestSignedByPayee(ctx context.Context, request *protocol.PaymentRequest) (bool, error) {
	if request.HasAddressKey() {
		return true, nil
	}
	header, err := c.GetHeader(ctx, request.Payee.Shard)
	if err != nil {
		return false, err
	}
	query := &api.FindAccountsRequest{Addresses: codec.Encode(&request.Payee), Key: request.Key[:], MinHeight: header.Height}
	return lightclient.Query(ctx, c.verifier, request.Payee.Shard, func(ctx context.Context, source *lightclient.Gateway) (bool, error) {
		response, err := getService(source).FindAccounts(ctx, query)
		return response.GetHasKey(), convertError(err)
	})
}

// RequestPaymentOptions configure PayRequest. The zero value is valid.
type RequestPaymentOptions struct {
	MaxFee *uint64 // As in Payment.
	// AcceptsUnverifiedSigner records the payer's consent to ErrUnverifiedSigner. The money reaches request.Payee in either case.
	AcceptsUnverifiedSigner bool
	OnDebited               func(Result) // As in Callbacks.
}

// PayRequest pays request once, however often and from however many devices the account calls it, and returns as Pay does.
// After a rejection or a cancellation, the next call makes a new attempt. A paid request keeps its result after its expiry.
func (a *Account) PayRequest(ctx context.Context, request *protocol.PaymentRequest, options RequestPaymentOptions) (Result, error) {
	if err := a.client.network.verifyRequest(request); err != nil {
		return newRefusedCall(err)
	}
	if request.Payee == a.config.Address {
		return newRefusedCall(fmt.Errorf("%w: this account is its payee", protocol.ErrInvalidRequest))
	}
	payment := Payment{
		Recipient: request.Payee, Amount: request.Amount, Reference: []byte(request.FormatPaymentReference()), MaxFee: options.MaxFee,
	}
	if err := a.ValidatePayment(payment); err != nil {
		return newRefusedCall(err)
	}
	ctx = a.StartCall(ctx)
	series, expiresAt := newKeySeries("request", request.ComputeHash()), request.ExpiresAt
	for previous := (Result{}); ; {
		attempt, err := a.findAttempt(ctx, series, expiresAt)
		switch {
		case err != nil:
			return newUndecidedCall(err)
		case previous.Key != "" && attempt.paid == nil:
			return previous, nil // No other device has paid since this call's attempt failed.
		case attempt.isExpired:
			return newRefusedCall(fmt.Errorf("%w at %s", ErrRequestExpired, expiresAt.Time().Format(time.RFC3339)))
		}
		if attempt.paid == nil && !options.AcceptsUnverifiedSigner {
			if isSignedByPayee, err := a.client.IsRequestSignedByPayee(ctx, request); err != nil || !isSignedByPayee {
				return newRefusedCall(cmp.Or(err, ErrUnverifiedSigner))
			}
		}
		// Repeated calls within a minute have equal terms, and so share one pending transfer.
		validUntil := a.client.estimateBlockTime(a.config.Address.Shard).Add(DefaultValidity).Time().Truncate(time.Minute)
		payment.Key, payment.ValidUntil = attempt.key, min(expiresAt, protocol.NewTimestamp(validUntil)).Time()
		if previous, err = a.PayWithCallbacks(ctx, payment, Callbacks{OnDebited: options.OnDebited}); !hasFailed(previous) {
			return previous, err
		}
	}
}

// newRefusedCall returns the results of a call that has signed nothing.
func newRefusedCall(cause error) (Result, error) {
	return Result{Status: StatusRefused, Err: cause}, cause
}

// newUndecidedCall returns the results of a call that could not find out what earlier calls have paid.
func newUndecidedCall(cause error) (Result, error) {
	return Result{Status: StatusUnknown, Err: cause}, cause
}

// requestAttempt is the first attempt to pay a request that has not failed.
type requestAttempt struct {
	key       string
	paid      *Result // Nil if key is unused.
	isExpired bool    // key is unused, and no signing of it can execute.
}

func (a *Account) findAttempt(ctx context.Context, series keySeries, expiresAt protocol.Timestamp) (requestAttempt, error) {
	var isExpired bool
	if a.client.mayHavePassed(a.config.Address.Shard, expiresAt) { // This read precedes that of the keys, which is then no older.
		balance, err := acceptStale(a.GetBalance(ctx))
		if err != nil {
			return requestAttempt{}, err
		}
		isExpired = balance.Header.Time > expiresAt
	}
	count, err := a.countUsedKeys(ctx, series)
	if err != nil {
		return requestAttempt{}, err
	}
	if count > 0 {
		if last, err := a.lookUpUsedKey(ctx, series.formatKey(count-1)); err != nil || !hasFailed(last) {
			return requestAttempt{key: last.Key, paid: &last}, err
		}
	}
	return requestAttempt{key: series.formatKey(count), isExpired: isExpired}, nil
}
