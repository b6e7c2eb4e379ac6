package jsonview

import (
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// findAuthorizationID returns nil unless receipt opens, reduces or closes an authorization.
func findAuthorizationID(receipt *protocol.Receipt) *protocol.AuthorizationID {
	if id, isPresent := receipt.GetAuthorizationID(); isPresent {
		return &id
	}
	return nil
}

// Authorization is the verified state of an authorization.
type Authorization struct {
	ID         protocol.AuthorizationID   `json:"authorization_id"`
	State      client.AuthorizationStatus `json:"state"`
	Remaining  uint64                     `json:"remaining,string"`
	Guaranteed uint64                     `json:"guaranteed,string"`
	// A closed authorization lacks the remaining fields.
	Type       string             `json:"type,omitzero"`
	Payer      protocol.Address   `json:"payer,omitzero"`
	CaptureKey protocol.PublicKey `json:"capture_key,omitzero"`
	Amount     uint64             `json:"amount,string,omitzero"`
	Reference
	StartsAt      time.Time          `json:"starts_at,omitzero"`
	ExpiresAt     time.Time          `json:"expires_at,omitzero"`
	PeriodSeconds uint64             `json:"period_seconds,omitzero"`
	PeriodMonths  uint64             `json:"period_months,omitzero"`
	HashLock      protocol.Hash      `json:"hash_lock,omitzero"`
	Payees        []protocol.Address `json:"payees,omitzero"`
	NextNumber    uint64             `json:"next_number,omitzero"` // Of a capture.
	IsPayerFrozen bool               `json:"payer_frozen,omitzero"`
}

// NewAuthorization converts authorization.
func NewAuthorization(authorization *client.Authorization) Authorization {
	output := Authorization{
		ID: authorization.ID, State: authorization.Status, Remaining: authorization.Remaining, Guaranteed: authorization.Guaranteed,
	}
	if record := authorization.Record; record != nil {
		output.Type, output.Payer, output.CaptureKey, output.Amount = record.GetTypeName(), record.Payer, record.CaptureKey, record.Amount
		output.Reference, output.StartsAt, output.ExpiresAt = newReference(record.Reference), record.StartsAt.Time(),
			record.ExpiresAt.Time()
		output.PeriodSeconds, output.PeriodMonths, output.HashLock = record.PeriodSeconds, record.PeriodMonths, record.HashLock
		output.Payees, output.NextNumber, output.IsPayerFrozen = record.Payees, authorization.CaptureCount+1, record.IsPayerFrozen
	}
	return output
}

// NewClosedAuthorization returns the result of a release.
func NewClosedAuthorization(id protocol.AuthorizationID) Authorization {
	return Authorization{ID: id, State: client.AuthorizationClosed}
}

// AuthorizationList is the open authorizations of one payer.
type AuthorizationList struct {
	Authorizations []Authorization `json:"authorizations"`
}

// NewAuthorizationList converts authorizations.
func NewAuthorizationList(authorizations []*client.Authorization) AuthorizationList {
	output := AuthorizationList{Authorizations: make([]Authorization, len(authorizations))}
	for index, authorization := range authorizations {
		output.Authorizations[index] = NewAuthorization(authorization)
	}
	return output
}

// CaptureResult is the state of a capture.
type CaptureResult struct {
	AuthorizationID protocol.AuthorizationID `json:"authorization_id"`
	Number          uint64                   `json:"number"`
	Status          client.Status            `json:"status"`
	IsFinal         bool                     `json:"final"`
	Reason          string                   `json:"reason,omitzero"`
	Detail          string                   `json:"detail,omitzero"` // Why the result is not final.
	Legs            []Result                 `json:"legs"`
}

// NewCaptureResult converts result.
func NewCaptureResult(result client.CaptureResult) CaptureResult {
	output := CaptureResult{
		AuthorizationID: result.Authorization, Number: result.Number, Status: result.Status, IsFinal: result.Status.IsFinal(),
		Legs: make([]Result, len(result.Legs)),
	}
	if output.Reason = NewResult(result.Result).Reason; result.Status == client.StatusNotExecuted {
		output.Reason = protocol.ReasonAuthorizationClosed.String()
	}
	if result.Err != nil {
		output.Detail = result.Err.Error()
	}
	for index, leg := range result.Legs {
		output.Legs[index] = NewResult(leg)
	}
	return output
}

// SetReserved adds what the block of the balance reserves, unless that is nil.
func (b *Balance) SetReserved(reserved *client.Reserved) {
	if reserved != nil {
		b.Reserved, b.AuthorizationCount = &reserved.Amount, reserved.AuthorizationCount
	}
}
