package mobile

import (
	"cmp"
	"context"
	"strings"

	"github.com/nalora/nalora/internal/sdk/appwallet"
	"github.com/nalora/nalora/protocol"
)

// AuthorizationTerms describe a hold or a mandate. A zero or empty optional field selects its default.
type AuthorizationTerms struct {
	// Key names the authorization, which is created once from any device. Take it from GenerateKey, and store it before Authorize.
	Key string
	// Type is "hold" or "mandate".
	Type string
	// CaptureKey is the payee's public key, in hexadecimal.
	CaptureKey                  string
	Amount, MaxFee              int64
	Reference                   string
	ValidForMs, StartsAtMs      int64
	PeriodSeconds, PeriodMonths int64
	HashLock                    string
	// Payees holds the only addresses that captures can pay, separated by spaces.
	Payees string
}

// Authorization has ID, State, Remaining and Guaranteed, and unless it is closed Payer, IsPayerFrozen, ExpiresAtMs, NextNumber and
// its terms.
type Authorization appwallet.Authorization

func (t *AuthorizationTerms) convertTerms() (terms appwallet.AuthorizationTerms, _ error) {
	terms = appwallet.AuthorizationTerms{
		Key: t.Key, Type: t.Type, Amount: uint64(t.Amount), Reference: t.Reference, ValidForMs: t.ValidForMs, StartsAtMs: t.StartsAtMs,
		PeriodSeconds: uint64(t.PeriodSeconds), PeriodMonths: uint64(t.PeriodMonths), MaxFee: new(uint64(t.MaxFee)),
	}
	errs := []error{checkAmounts(t.Amount, t.MaxFee), terms.CaptureKey.UnmarshalText([]byte(t.CaptureKey))}
	if t.HashLock != "" {
		errs = append(errs, terms.HashLock.UnmarshalText([]byte(t.HashLock)))
	}
	for text := range strings.FieldsSeq(t.Payees) {
		payee, err := protocol.ParseAddress(text)
		terms.Payees, errs = append(terms.Payees, payee), append(errs, err)
	}
	return terms, appwallet.WrapInvalidInput(cmp.Or(errs...))
}

// GetPublicKey returns the key that a payer names as CaptureKey for this wallet.
func (w *Wallet) GetPublicKey() string { return w.wallet.GetPublicKey().String() }

// Authorize lets a key collect from the account. A settled result has the AuthorizationID for the payee. Repeat the call unchanged
// until the result is final.
func (w *Wallet) Authorize(terms *AuthorizationTerms) (*Result, error) {
	return runPayment(func(ctx context.Context) (*appwallet.Result, error) {
		converted, err := cmp.Or(terms, new(AuthorizationTerms)).convertTerms()
		if err != nil {
			return nil, err
		}
		return w.wallet.Authorize(ctx, converted)
	})
}

func runWithAuthorization[T any](text string, method func(context.Context, protocol.AuthorizationID) (T, error)) (T, error) {
	return runCall(func(ctx context.Context) (result T, _ error) {
		id, err := protocol.ParseAuthorizationID(text)
		if err != nil {
			return result, err
		}
		return method(ctx, id)
	})
}

// GetAuthorization verifies any authorization. Before delivering, a payee checks Guaranteed, ExpiresAtMs and Reference.
func (w *Wallet) GetAuthorization(id string) (*Authorization, error) {
	authorization, err := runWithAuthorization(id, w.wallet.GetAuthorization)
	return (*Authorization)(authorization), err
}

// AuthorizationList holds the authorizations that an account has given.
type AuthorizationList struct{ authorizations []*appwallet.Authorization }

// GetCount returns the number of authorizations.
func (l *AuthorizationList) GetCount() int { return len(l.authorizations) }

// GetAuthorization returns nil if index is out of range.
func (l *AuthorizationList) GetAuthorization(index int) *Authorization {
	return (*Authorization)(getElement(l.authorizations, index))
}

// ListAuthorizations returns those that the account has given, and that have not closed.
func (w *Wallet) ListAuthorizations() (*AuthorizationList, error) {
	authorizations, err := runCall(w.wallet.ListAuthorizations)
	if err != nil {
		return nil, err
	}
	return &AuthorizationList{authorizations}, nil
}

// Release closes any authorization as its payee, or a mandate as its payer.
func (w *Wallet) Release(id string) error {
	_, err := runWithAuthorization(id, func(ctx context.Context, id protocol.AuthorizationID) (bool, error) {
		return true, w.wallet.Release(ctx, id)
	})
	return err
}

// Capture collects under an authorization.
type Capture struct {
	AuthorizationID string
	// Number counts the captures from 1, and one number pays once. 0 means the only capture, which returns the rest of a hold.
	Number int64
	// IsFinal closes the authorization.
	IsFinal bool
	// Preimage opens a hash lock, in hexadecimal.
	Preimage string
	// MaxFee bounds the fee of each leg.
	MaxFee int64

	legs   []appwallet.CaptureLeg
	legErr error
}

// AddLeg adds a payment of amount minus the fee to recipient, or to the wallet if that is empty. A capture has 1 to 8.
func (c *Capture) AddLeg(recipient string, amount int64, reference string) {
	leg := appwallet.CaptureLeg{Amount: uint64(amount), Reference: reference}
	if recipient != "" {
		c.legErr = cmp.Or(c.legErr, leg.Recipient.UnmarshalText([]byte(recipient)))
	}
	c.legs = append(c.legs, leg)
}

// Capture pays all legs or none. Repeat the call unchanged until the result is final. listener may be nil.
func (w *Wallet) Capture(capture *Capture, listener DebitListener) (*Result, error) {
	capture = cmp.Or(capture, new(Capture))
	result, err := runWithAuthorization(capture.AuthorizationID, func(ctx context.Context, id protocol.AuthorizationID) (*appwallet.Result,
		error) {
		converted := appwallet.Capture{
			Authorization: id, Number: uint64(capture.Number), Legs: capture.legs, IsFinal: capture.IsFinal,
			MaxFee: new(uint64(capture.MaxFee)),
		}
		err := cmp.Or(capture.legErr, checkAmounts(0, capture.MaxFee))
		if capture.Preimage != "" {
			converted.Preimage = new(protocol.Hash)
			err = cmp.Or(err, converted.Preimage.UnmarshalText([]byte(capture.Preimage)))
		}
		if err != nil {
			return nil, appwallet.WrapInvalidInput(err)
		}
		return w.wallet.Capture(ctx, converted, adaptListener(listener))
	})
	return (*Result)(result), err
}
