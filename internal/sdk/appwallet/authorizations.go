package appwallet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// AuthorizationTerms is that of web/src/types.ts.
type AuthorizationTerms struct {
	Key           string             `json:"key"`
	Type          string             `json:"type"`
	CaptureKey    protocol.PublicKey `json:"captureKey"`
	Amount        uint64             `json:"amount,string"`
	Reference     string             `json:"reference"`
	ValidForMs    int64              `json:"validForMs"`
	StartsAtMs    int64              `json:"startsAt"`
	PeriodSeconds uint64             `json:"periodSeconds"`
	PeriodMonths  uint64             `json:"periodMonths"`
	HashLock      protocol.Hash      `json:"hashLock"`
	Payees        []protocol.Address `json:"payees"`
	MaxFee        *uint64            `json:"maxFee,string"`
}

// Authorize is client.Account.Authorize. It needs a key, because a call whose result is lost must be repeated.
func (w *Wallet) Authorize(ctx context.Context, terms AuthorizationTerms) (*Result, error) {
	switch _, err := protocol.HashPaymentKey(w.account.GetAddress(), terms.Key); {
	case err != nil:
		return nil, err
	case terms.Type != "hold" && terms.Type != "mandate":
		return nil, fmt.Errorf("%w: type is %.20q, expected hold or mandate", ErrInvalidInput, terms.Type)
	case terms.ValidForMs < 0 || terms.ValidForMs > protocol.MaxMandateLifetime.Milliseconds(),
		terms.StartsAtMs < 0 || terms.StartsAtMs > protocol.MaxBlockTime/1000:
		return nil, fmt.Errorf("%w: validForMs %d or startsAt %d is out of range", ErrInvalidInput, terms.ValidForMs, terms.StartsAtMs)
	}
	return convertCall(w.account.Authorize(ctx, client.AuthorizationRequest{
		Key: terms.Key, ValidFor: time.Duration(terms.ValidForMs) * time.Millisecond, MaxFee: terms.MaxFee,
		Terms: protocol.AuthorizationTerms{
			CaptureKey: terms.CaptureKey, Amount: terms.Amount, IsReserved: terms.Type == "hold", Reference: []byte(terms.Reference),
			StartsAt: protocol.Timestamp(1000 * terms.StartsAtMs), PeriodSeconds: terms.PeriodSeconds, PeriodMonths: terms.PeriodMonths,
			HashLock: terms.HashLock, Payees: terms.Payees,
		},
	}))
}

// Authorization is that of web/src/types.ts. A closed one has only the first four fields.
type Authorization struct {
	ID            string `json:"id"`
	State         string `json:"state"`
	Remaining     int64  `json:"remaining,string"`
	Guaranteed    int64  `json:"guaranteed,string"`
	Type          string `json:"type"`
	Payer         string `json:"payer"`
	CaptureKey    string `json:"captureKey"`
	Amount        int64  `json:"amount,string"`
	Reference     string `json:"reference"`
	StartsAtMs    int64  `json:"startsAt"`
	ExpiresAtMs   int64  `json:"expiresAt"`
	PeriodSeconds int64  `json:"periodSeconds,omitzero"`
	PeriodMonths  int64  `json:"periodMonths,omitzero"`
	HashLock      string `json:"hashLock,omitzero"`
	Payees        string `json:"payees"` // Separated by spaces.
	NextNumber    int64  `json:"nextNumber"`
	IsPayerFrozen bool   `json:"isPayerFrozen"`
}

func joinWithSpaces[Element fmt.Stringer](elements []Element) string {
	texts := make([]string, len(elements))
	for index, element := range elements {
		texts[index] = element.String()
	}
	return strings.Join(texts, " ")
}

func convertAuthorization(source *client.Authorization) *Authorization {
	converted := &Authorization{
		ID: source.ID.String(), State: string(source.Status), Remaining: int64(source.Remaining), Guaranteed: int64(source.Guaranteed),
	}
	if record := source.Record; record != nil {
		converted.Type, converted.Payer, converted.CaptureKey = record.GetTypeName(), record.Payer.String(), record.CaptureKey.String()
		converted.Amount, converted.Reference = int64(record.Amount), string(bytes.Runes(record.Reference))
		converted.IsPayerFrozen = record.IsPayerFrozen
		converted.StartsAtMs, converted.ExpiresAtMs = record.StartsAt.Time().UnixMilli(), record.ExpiresAt.Time().UnixMilli()
		converted.PeriodSeconds, converted.PeriodMonths = int64(record.PeriodSeconds), int64(record.PeriodMonths)
		if converted.Payees, converted.NextNumber = joinWithSpaces(record.Payees), int64(source.CaptureCount+1); !record.HashLock.IsZero() {
			converted.HashLock = record.HashLock.String()
		}
	}
	return converted
}

// wrapUnknownID reports an ID that names nothing as invalid input.
func wrapUnknownID(err error) error {
	if errors.Is(err, client.ErrNotFound) {
		return WrapInvalidInput(err)
	}
	return err
}

// GetAuthorization is client.Account.GetAuthorization.
func (w *Wallet) GetAuthorization(ctx context.Context, id protocol.AuthorizationID) (*Authorization, error) {
	authorization, err := w.account.GetAuthorization(ctx, id)
	if err != nil {
		return nil, wrapUnknownID(err)
	}
	return convertAuthorization(authorization), nil
}

// ListAuthorizations is client.Account.ListAuthorizations.
func (w *Wallet) ListAuthorizations(ctx context.Context) ([]*Authorization, error) {
	authorizations, err := w.account.ListAuthorizations(ctx)
	converted := make([]*Authorization, len(authorizations))
	for index, authorization := range authorizations {
		converted[index] = convertAuthorization(authorization)
	}
	return converted, err
}

// Release is client.Account.Release.
func (w *Wallet) Release(ctx context.Context, id protocol.AuthorizationID) error {
	return wrapUnknownID(w.account.Release(ctx, id))
}

// CaptureLeg pays the wallet if its Recipient is zero.
type CaptureLeg struct {
	Recipient protocol.Address `json:"recipient"`
	Amount    uint64           `json:"amount,string"`
	Reference string           `json:"reference"`
}

// Capture is that of web/src/types.ts.
type Capture struct {
	Authorization protocol.AuthorizationID `json:"authorizationId"`
	Number        uint64                   `json:"number"`
	Legs          []CaptureLeg             `json:"legs"`
	IsFinal       bool                     `json:"isFinal"`
	Preimage      *protocol.Hash           `json:"preimage"`
	MaxFee        *uint64                  `json:"maxFee,string"`
}

// Capture is client.Account.Capture. The result's Fee is that of all legs.
func (w *Wallet) Capture(ctx context.Context, capture Capture, notifyDebited func()) (*Result, error) {
	request := client.Capture{
		Authorization: capture.Authorization, Number: capture.Number, IsFinal: capture.IsFinal, Preimage: capture.Preimage,
		MaxFee: capture.MaxFee, OnDebited: func(client.Result) { notifyDebited() },
	}
	for _, leg := range capture.Legs {
		request.Legs = append(request.Legs, protocol.CaptureLeg{Recipient: leg.Recipient, Amount: leg.Amount,
			Reference: []byte(leg.Reference)})
	}
	result, err := w.account.Capture(ctx, request)
	if result.ID.IsZero() {
		err = wrapUnknownID(err)
	}
	converted, err := convertCall(result.Result, err)
	if err != nil {
		return nil, err
	}
	ids := make([]protocol.Hash, len(result.Legs))
	for index, leg := range result.Legs {
		if ids[index] = leg.ID; leg.Receipt != nil {
			converted.Fee += int64(leg.Receipt.Fee)
		}
	}
	converted.LegIDs = joinWithSpaces(ids)
	return converted, nil
}
