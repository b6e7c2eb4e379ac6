package main

import (
	"context"
	"fmt"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// merchantFields are the arguments of the operations on authorizations, payment requests and refunds.
type merchantFields struct {
	Terms struct {
		Amount     uint64             `json:"amount"`
		IsHold     bool               `json:"is_hold"`
		ExpiresAt  protocol.Timestamp `json:"expires_at"`
		Period     uint64             `json:"period"`
		CaptureKey protocol.PublicKey `json:"capture_key"`
	} `json:"terms"`
	Authorization   []byte                `json:"authorization"` // The encoding of an AuthorizationID.
	Number          uint64                `json:"number"`
	Legs            []protocol.CaptureLeg `json:"legs"`
	IsFinal         bool                  `json:"is_final"`
	Link            string                `json:"link"`
	ValidForSeconds float64               `json:"valid_for_s"`
	OriginalID      protocol.Hash         `json:"original_id"`
	RefundID        string                `json:"refund_id"`
}

func runAuthorizationOperation(ctx context.Context, account *client.Account, call *request) (response, error) {
	var id protocol.AuthorizationID
	if err := codec.Decode(call.Authorization, &id); err != nil {
		return response{}, err
	}
	switch call.Operation {
	case "capture":
		result, err := account.Capture(ctx, client.Capture{Authorization: id, Number: call.Number, Legs: call.Legs, IsFinal: call.IsFinal})
		legs := []response{}
		for _, leg := range result.Legs {
			legs = append(legs, describeResult(leg))
		}
		return response{"capture_status": result.Status, "leg_results": legs}, err
	case "release":
		return response{}, account.Release(ctx, id)
	}
	state, err := account.GetAuthorization(ctx, id)
	if err != nil {
		return response{}, err
	}
	return response{
		"state": state.Status, "block_time": int64(state.Time), "remaining": state.Remaining, "guaranteed": state.Guaranteed,
	}, nil
}

func (d *driver) runRequestOperation(ctx context.Context, account *client.Account, call *request) (response, error) {
	paymentRequest, err := d.network.ParseRequest(call.Link)
	if err != nil {
		return response{}, err
	}
	if call.Operation == "pay_request" {
		result, err := account.PayRequest(ctx, paymentRequest, client.RequestPaymentOptions{})
		return describeResult(result), err
	}
	status, err := account.NewRequestTracker().GetStatus(ctx, paymentRequest)
	if err != nil {
		return response{}, err
	}
	payments := [][]byte{}
	for _, receipt := range append([]*protocol.Receipt{status.Payment}, status.OtherPayments...) {
		if receipt != nil {
			payments = append(payments, codec.Encode(receipt))
		}
	}
	return response{"state": status.State, "payments": payments}, nil
}

func (d *driver) runMerchantOperation(ctx context.Context, account *client.Account, call *request) (response, error) {
	switch terms := call.Terms; call.Operation {
	case "authorize":
		result, err := account.Authorize(ctx, client.AuthorizationRequest{Key: call.Key, Terms: protocol.AuthorizationTerms{
			CaptureKey: terms.CaptureKey, Amount: terms.Amount, IsReserved: terms.IsHold, ExpiresAt: terms.ExpiresAt,
			PeriodSeconds: terms.Period,
		}})
		return describeResult(result), err
	case "capture", "release", "get_authorization":
		return runAuthorizationOperation(ctx, account, call)
	case "get_reserved":
		balance, reserved, err := account.GetBalanceAndReserved(ctx)
		if err != nil {
			return response{}, err
		}
		fields := describeBalance(balance)
		fields["reserved"], fields["authorization_count"] = reserved.Amount, reserved.AuthorizationCount
		return fields, nil
	case "create_request":
		validFor := time.Duration(call.ValidForSeconds * float64(time.Second))
		created, err := account.CreateRequest(ctx, client.RequestTerms{Amount: call.Amount, Reference: call.Reference, ValidFor: validFor})
		if err != nil {
			return response{}, err
		}
		return response{"link": created.String()}, nil
	case "pay_request", "get_request_status":
		return d.runRequestOperation(ctx, account, call)
	case "refund":
		result, _, err := account.Refund(ctx, client.Refund{OriginalID: call.OriginalID, ID: call.RefundID, Amount: call.Amount})
		return describeResult(result), err
	}
	return response{}, fmt.Errorf("operation %q is unknown", call.Operation)
}
