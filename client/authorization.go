package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/protocol"
)

// Default lifetimes of an AuthorizationRequest.
const (
	DefaultHoldLifetime    = 7 * 24 * time.Hour
	DefaultMandateLifetime = protocol.MaxHoldLifetime
)

var (
	// ErrInvalidAuthorization means that the terms of an authorization or a capture are invalid. Nothing was signed.
	ErrInvalidAuthorization = errors.New("invalid authorization")
	// ErrNotReleasable means that the account cannot release an authorization. Nothing was signed.
	ErrNotReleasable = errors.New("the account cannot release the authorization")
)

// AuthorizationRequest is an authorization that the account is to give.
type AuthorizationRequest struct {
	Key   string // As in Payment.
	Terms protocol.AuthorizationTerms
	// ValidFor sets a zero Terms.ExpiresAt, counted from the first call with Key. The default is DefaultHoldLifetime or
	// DefaultMandateLifetime.
	ValidFor time.Duration
	MaxFee   *uint64 // As in Payment.
}

// BuildTerms returns the terms that Authorize would sign now. It performs no I/O.
func (a *Account) BuildTerms(request AuthorizationRequest) (*protocol.AuthorizationTerms, error) {
	terms, now := &request.Terms, a.client.estimateBlockTime(a.config.Address.Shard)
	switch lifetime := terms.GetMaxLifetime(); {
	case request.ValidFor < 0 || request.ValidFor > lifetime || terms.ExpiresAt > now.Add(lifetime):
		return nil, fmt.Errorf("%w: its lifetime must be positive and at most %d days", ErrInvalidAuthorization, lifetime/(24*time.Hour))
	case request.ValidFor != 0 && terms.ExpiresAt != 0:
		return nil, fmt.Errorf("%w: it has both a lifetime and an expiry", ErrInvalidAuthorization)
	case slices.Contains(terms.Payees, protocol.Address{}): // A JSON null decodes to it.
		return nil, fmt.Errorf("%w: a payee is the zero address", ErrInvalidAuthorization)
	case request.ValidFor != 0:
		// The ledger measures the limit from a block time that can lag the estimate.
		terms.ExpiresAt = now.Add(min(request.ValidFor, lifetime-time.Minute))
	case terms.ExpiresAt == 0 && terms.IsReserved:
		terms.ExpiresAt = now.Add(DefaultHoldLifetime)
	case terms.ExpiresAt == 0:
		terms.ExpiresAt = now.Add(DefaultMandateLifetime)
	}
	if err := cmp.Or(terms.Validate(len(a.client.shards)), terms.CaptureKey.CheckOrder()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidAuthorization, err)
	}
	return terms, nil
}

// Authorize creates a hold or a mandate once, and returns as Pay does. If the result is StatusSettled, give the payee the ID from
// its Receipt.GetAuthorizationID.
func (a *Account) Authorize(ctx context.Context, request AuthorizationRequest) (Result, error) {
	terms, err := a.BuildTerms(request)
	if err != nil {
		return newRefusedCall(err)
	}
	operation := protocol.NewAuthorizeOperation(terms)
	result, err := a.newSettlement(operation.Kind, Payment{
		Key: request.Key, Recipient: a.config.Address, Amount: operation.Amount, Reference: operation.Payload, MaxFee: request.MaxFee,
	}).awaitResult(ctx)
	if err == nil || result.Receipt == nil || result.Receipt.Operation != protocol.KindAuthorize {
		return result, err
	}
	// An earlier call has used the key, with another expiry or on another host.
	if err := a.compareTerms(ctx, result.Receipt, operation.Payload, request.Terms.ExpiresAt); err != nil {
		if result.Status, result.Err = StatusUnknown, err; errors.Is(err, ErrKeyConflict) {
			result.Status = StatusConflict
		}
		return result, err
	}
	earlier := newReceiptResult(result.Receipt)
	earlier.Key = result.Key
	return earlier, nil
}

// compareTerms returns nil if receipt is of the encoded terms. It compares an expiresAt that is not 0 only with an open authorization.
func (a *Account) compareTerms(ctx context.Context, receipt *protocol.Receipt, encoded []byte, expiresAt protocol.Timestamp) error {
	if receipt.ImportedNonce != protocol.ComputeTermsDigest(encoded) {
		return fmt.Errorf("%w: the transaction %s, which has other terms", ErrKeyConflict, receipt.TransactionID)
	}
	id, isCreated := receipt.GetAuthorizationID()
	if !isCreated || expiresAt == 0 {
		return nil
	}
	existing, err := a.GetAuthorization(ctx, id)
	if err == nil && existing.Record != nil && existing.Record.ExpiresAt != expiresAt {
		err = fmt.Errorf("%w: the authorization %s, which has another expiry", ErrKeyConflict, id)
	}
	return err
}

// Release closes an authorization, and returns the rest of a hold to its payer. The holder of the capture key can always do so, for
// no fee. The payer can for a mandate, and pays the fee. The error is nil exactly if the authorization is proved to be closed, whatever
// has closed it. A capture may have come first.
func (a *Account) Release(ctx context.Context, id protocol.AuthorizationID) error {
	if a.config.Delegation != nil {
		return ErrReadOnly
	}
	for ctx = a.StartCall(ctx); ; {
		current, err := a.GetAuthorization(ctx, id)
		if err != nil || current.IsClosed {
			return err
		}
		var result Result
		switch record := current.Record; {
		case record.CaptureKey == a.config.Signer.PublicKey():
			result, err = a.executeCapture(ctx, &protocol.Capture{Authorization: id, IsFinal: true}, current.CaptureCount+1, 0)
			if result.Status == StatusConflict {
				continue // The client now reads no state from before that capture.
			}
		case record.Payer != a.config.Address:
			return fmt.Errorf("%w: it is neither its payer nor the holder of its capture key", ErrNotReleasable)
		case record.IsReserved && current.Status == AuthorizationOpen:
			return fmt.Errorf("%w: only the payee can release a hold before its expiry, %s",
				ErrNotReleasable, record.ExpiresAt.Time().Format(time.RFC3339))
		default:
			result, err = a.ExecuteOperation(ctx, protocol.NewReleaseOperation(id))
			if err == nil && result.Status != StatusSettled && result.Receipt.Reason != protocol.ReasonAuthorizationClosed {
				err = fmt.Errorf("the release is %s (%s)", result.Status, result.Receipt.Reason)
			}
		}
		return err
	}
}
