package jsonview

import (
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// RefundResult is the state of one refund.
type RefundResult struct {
	Result
	RefundID   string        `json:"refund_id,omitzero"`
	OriginalID protocol.Hash `json:"original_id"`
	Refundable uint64        `json:"refundable,string"` // What remains of the original after all known refunds.
}

// NewRefundResult converts the result of the refund refundID.
func NewRefundResult(result client.Result, refundID string, history *client.RefundHistory) RefundResult {
	return RefundResult{NewResult(result), refundID, history.OriginalID, history.ComputeRemainder()}
}

// RefundHistory is the refunds of one payment.
type RefundHistory struct {
	OriginalID protocol.Hash    `json:"original_id"`
	Payer      protocol.Address `json:"payer"`
	Amount     uint64           `json:"amount,string"`
	Refunded   uint64           `json:"refunded,string"`
	Refundable uint64           `json:"refundable,string"`
	Refunds    []RefundResult   `json:"refunds"`
}

// NewRefundHistory converts history.
func NewRefundHistory(history *client.RefundHistory) RefundHistory {
	output := RefundHistory{
		OriginalID: history.OriginalID, Payer: history.Payer, Amount: history.Amount, Refunded: history.Refunded,
		Refundable: history.ComputeRemainder(), Refunds: []RefundResult{},
	}
	for _, result := range history.Results {
		output.Refunds = append(output.Refunds, NewRefundResult(result, history.FindRefundID(result), history))
	}
	return output
}
