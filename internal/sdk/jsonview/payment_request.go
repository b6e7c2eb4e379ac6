package jsonview

import (
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// PaymentRequest is the terms and the state of a payment request.
type PaymentRequest struct {
	RequestID        string              `json:"request_id"`
	Link             string              `json:"link"`
	Payee            protocol.Address    `json:"payee"`
	Amount           uint64              `json:"amount,string"`
	Reference        string              `json:"reference,omitzero"`
	PaymentReference string              `json:"payment_reference"`
	ExpiresAt        time.Time           `json:"expires_at"`
	IsSignerVerified bool                `json:"signer_verified"`
	State            client.RequestState `json:"state"`
	Payment          *Entry              `json:"payment,omitzero"`
	OtherPayments    []Entry             `json:"other_payments,omitzero"`
}

// NewPaymentRequest converts request. status is nil for one that was just created.
func NewPaymentRequest(request *protocol.PaymentRequest, status *client.RequestStatus) PaymentRequest {
	output := PaymentRequest{
		RequestID: request.ComputeID(), Link: request.String(), Payee: request.Payee, Amount: request.Amount, Reference: request.Reference,
		PaymentReference: request.FormatPaymentReference(), ExpiresAt: request.ExpiresAt.Time(),
		IsSignerVerified: true, State: client.RequestOpen,
	}
	if status == nil {
		return output
	}
	if output.State, output.IsSignerVerified = status.State, status.IsSignedByPayee; status.Payment != nil {
		output.Payment = new(NewEntry(status.Payment))
	}
	for _, credit := range status.OtherPayments {
		output.OtherPayments = append(output.OtherPayments, NewEntry(credit))
	}
	return output
}
