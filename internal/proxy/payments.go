package proxy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/jsonview"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// newResultResponse answers 200 for a final result, and 202 for one that can still change. err is the answer
// to a conflict, and if no transaction was signed or found.
func newResultResponse(result client.Result, err error) (status int, body any, _ error) {
	switch {
	case result.Status.IsFinal():
		return http.StatusOK, jsonview.NewResult(result), nil
	case result.Status == client.StatusConflict, result.ID == protocol.Hash{}:
		return 0, nil, err
	}
	return http.StatusAccepted, jsonview.NewResult(result), nil
}

func parseAmount(name string, number json.Number) (uint64, error) {
	amount, err := strconv.ParseUint(number.String(), 10, 64)
	if err != nil {
		return 0, newInvalidRequestError(fmt.Errorf("%s is %.40q, expected a whole number of minor units", name, number))
	}
	return amount, nil
}

func (s *server) decodePayment(request *http.Request) (payment client.Payment, err error) {
	var body struct {
		Recipient *protocol.Address `json:"recipient"`
		Amount    json.Number       `json:"amount"`
		Reference string            `json:"reference"`
		MaxFee    *json.Number      `json:"max_fee"`
	}
	if err := decodeRequest(request, &body); err != nil {
		return payment, err
	}
	if body.Recipient == nil {
		return payment, newInvalidRequestError(errors.New("recipient is missing"))
	}
	payment = client.Payment{Recipient: *body.Recipient, Reference: []byte(body.Reference)}
	if payment.Amount, err = parseAmount("amount", body.Amount); err != nil {
		return payment, err
	}
	if body.MaxFee != nil {
		maxFee, err := parseAmount("max_fee", *body.MaxFee)
		if err != nil {
			return payment, err
		}
		payment.MaxFee = &maxFee
	}
	return payment, nil
}

func (s *server) handlePayment(ctx context.Context, request *http.Request) (status int, body any, err error) {
	keys := request.Header.Values("Idempotency-Key")
	if len(keys) != 1 || keys[0] == "" || len(keys[0]) > protocol.MaxPaymentKeyBytes {
		return 0, nil, newInvalidRequestError(fmt.Errorf("expected one header Idempotency-Key with 1 to %d bytes that name this payment",
			protocol.MaxPaymentKeyBytes))
	}
	payment, err := s.decodePayment(request)
	if err != nil {
		return 0, nil, err
	}
	payment.Key = keys[0]
	if err := s.Account.ValidatePayment(payment); err != nil && !errors.Is(err, client.ErrReadOnly) {
		return 0, nil, newInvalidRequestError(err)
	}
	return newResultResponse(s.Account.Pay(ctx, payment))
}

func (s *server) handleTransaction(ctx context.Context, request *http.Request) (status int, body any, err error) {
	var signed struct {
		Transaction []byte `json:"transaction"`
	}
	if err := decodeRequest(request, &signed); err != nil {
		return 0, nil, err
	}
	submission := client.Submission{Transaction: &protocol.Transaction{}}
	if err := codec.Decode(signed.Transaction, submission.Transaction); err != nil {
		return 0, nil, newInvalidRequestError(fmt.Errorf("transaction: %w", err))
	}
	network := s.Client.GetNetwork()
	if err := submission.Transaction.Validate(network.ID, len(network.Genesis.Shards)); err != nil {
		return 0, nil, newInvalidRequestError(err)
	}
	return newResultResponse(s.Client.Execute(ctx, submission))
}

func (s *server) handleIDLookup(ctx context.Context, request *http.Request) (status int, body any, err error) {
	var id protocol.Hash
	if err := id.UnmarshalText([]byte(request.PathValue("id"))); err != nil {
		return 0, nil, newInvalidRequestError(fmt.Errorf("id: %w", err))
	}
	result, err := s.Account.LookUpID(ctx, id)
	if err != nil {
		return 0, nil, err
	}
	return newResultResponse(result, nil)
}

func (s *server) handleKeyLookup(ctx context.Context, request *http.Request) (status int, body any, err error) {
	return newResultResponse(s.Account.LookUpKey(ctx, request.PathValue("key")))
}

func (s *server) handleKeyCancellation(ctx context.Context, request *http.Request) (status int, body any, err error) {
	return newResultResponse(s.Account.CancelKey(ctx, request.PathValue("key")))
}

func parseNonce(request *http.Request, limit uint64) (uint64, error) {
	nonce, err := strconv.ParseUint(request.PathValue("nonce"), 10, 64)
	if err != nil || nonce == 0 || nonce > limit {
		return 0, newInvalidRequestError(fmt.Errorf("nonce: expected an integer from 1 to %d", limit))
	}
	return nonce, nil
}

func (s *server) handleNonceLookup(ctx context.Context, request *http.Request) (status int, body any, err error) {
	nonce, err := parseNonce(request, math.MaxUint64)
	if err != nil {
		return 0, nil, err
	}
	return newResultResponse(s.Account.LookUpNonce(ctx, nonce))
}

func (s *server) handleNonceCancellation(ctx context.Context, request *http.Request) (status int, body any, err error) {
	nonce, err := parseNonce(request, protocol.KeyedNonceBase)
	if err != nil {
		return 0, nil, err
	}
	return newResultResponse(s.Account.CancelNonce(ctx, nonce))
}
