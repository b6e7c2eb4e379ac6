package proxy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/jsonview"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const maxIdempotencyKeyBytes = 255

// newResultResponse answers 200 for a final result, and 202 for one that can still change.
func newResultResponse(result client.Result) (status int, body any, err error) {
	if result.Status.IsFinal() {
		return http.StatusOK, jsonview.NewResult(result), nil
	}
	return http.StatusAccepted, jsonview.NewResult(result), nil
}

func (s *server) decodePayment(request *http.Request) (payment client.Payment, err error) {
	var body struct {
		Recipient *protocol.Address `json:"recipient"`
		Amount    json.Number       `json:"amount"`
		Reference string            `json:"reference"`
	}
	if err := decodeRequest(request, &body); err != nil {
		return payment, err
	}
	if body.Recipient == nil {
		return payment, newInvalidRequestError(errors.New("recipient is missing"))
	}
	amount, err := strconv.ParseUint(body.Amount.String(), 10, 64)
	if err != nil {
		return payment, newInvalidRequestError(fmt.Errorf("amount is %.40q, expected a whole number of minor units", body.Amount))
	}
	payment = client.Payment{Recipient: *body.Recipient, Amount: amount, Reference: []byte(body.Reference)}
	content := protocol.TransactionContent{
		Network:   s.Client.GetNetwork().ID,
		Sender:    s.Account.GetAddress(),
		Recipient: payment.Recipient,
		Amount:    amount,
		Nonce:     1,
		Payload:   payment.Reference,
	}
	return payment, s.validateContent(&content)
}

func (s *server) validateContent(content *protocol.TransactionContent) error {
	if err := content.Validate(s.Client.GetNetwork().ID, len(s.Client.GetNetwork().Genesis.Shards)); err != nil {
		return newInvalidRequestError(err)
	}
	return nil
}

func (s *server) handlePayment(ctx context.Context, request *http.Request) (status int, body any, err error) {
	key := request.Header.Get("Idempotency-Key")
	if key == "" || len(key) > maxIdempotencyKeyBytes {
		return 0, nil, newInvalidRequestError(fmt.Errorf("expected the header Idempotency-Key with 1 to %d bytes that name this payment",
			maxIdempotencyKeyBytes))
	}
	payment, err := s.decodePayment(request)
	if err != nil {
		return 0, nil, err
	}
	if s.Keys == nil {
		return 0, nil, client.ErrReadOnly
	}
	stored, err := s.Keys.loadOrStorePayment(key, func() (*client.Payment, error) {
		assigned := payment
		assigned.ValidUntil = time.Now().Add(client.DefaultValidity)
		assigned.Nonce, err = s.nonces.reserveNonce(ctx)
		return &assigned, err
	})
	if err != nil {
		return 0, nil, err
	}
	if stored.Recipient != payment.Recipient || stored.Amount != payment.Amount || string(stored.Reference) != string(payment.Reference) {
		return 0, nil, &requestError{
			status: http.StatusConflict,
			code:   "idempotency_conflict",
			error:  errors.New("this Idempotency-Key was used for another payment"),
		}
	}
	result, err := s.Account.Pay(ctx, *stored)
	if result.ID == (protocol.Hash{}) {
		return 0, nil, err // Nothing was signed.
	}
	return newResultResponse(result)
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
	if err := s.validateContent(&submission.Transaction.TransactionContent); err != nil {
		return 0, nil, err
	}
	if submission.Transaction.Sender == s.Account.GetAddress() {
		submission.Sender = s.Account
	}
	result, _ := s.Client.Execute(ctx, submission) // The result states its own error.
	return newResultResponse(result)
}

func (s *server) handleIDLookup(ctx context.Context, request *http.Request) (status int, body any, err error) {
	var id protocol.Hash
	if err := id.UnmarshalText([]byte(request.PathValue("id"))); err != nil {
		return 0, nil, newInvalidRequestError(fmt.Errorf("id: %w", err))
	}
	result, err := s.Client.LookUpID(ctx, s.Account.GetAddress().Shard, id)
	if err != nil {
		return 0, nil, err
	}
	return newResultResponse(result)
}

func (s *server) handleNonceLookup(ctx context.Context, request *http.Request) (status int, body any, err error) {
	nonce, err := strconv.ParseUint(request.PathValue("nonce"), 10, 64)
	if err != nil || nonce == 0 {
		return 0, nil, newInvalidRequestError(errors.New("nonce: expected a positive integer"))
	}
	result, err := s.Account.LookUpNonce(ctx, nonce)
	if err != nil {
		return 0, nil, err
	}
	return newResultResponse(result)
}
