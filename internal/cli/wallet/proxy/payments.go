package proxy

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// newResultResponse responds with 200 for a final result, and 202 for one that can still change. err is the response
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

// parseAmount accepts a JSON string or number that holds only a decimal integer.
func parseAmount(name string, value jsontext.Value) (uint64, error) {
	digits := strings.Trim(string(value), `"`)
	amount, _ := strconv.ParseUint(digits, 10, 64)
	if strconv.FormatUint(amount, 10) != digits {
		return 0, newInvalidRequestError(fmt.Errorf("%s is %.40q, expected a whole number of minor units", name, digits))
	}
	return amount, nil
}

// parseMaxFee returns nil for an absent value.
func parseMaxFee(value *jsontext.Value) (*uint64, error) {
	if value == nil {
		return nil, nil
	}
	amount, err := parseAmount("max_fee", *value)
	return &amount, err
}

func readPathID(request *http.Request) (id protocol.Hash, _ error) {
	if err := id.UnmarshalText([]byte(request.PathValue("id"))); err != nil {
		return id, newInvalidRequestError(fmt.Errorf("id: %w", err))
	}
	return id, nil
}

func (s *server) decodePayment(request *http.Request) (payment client.Payment, err error) {
	var body struct {
		Recipient *protocol.Address `json:"recipient"`
		Amount    jsontext.Value    `json:"amount"`
		Reference string            `json:"reference"`
		MaxFee    *jsontext.Value   `json:"max_fee"`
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
	payment.MaxFee, err = parseMaxFee(body.MaxFee)
	return payment, err
}

func (s *server) handlePayment(ctx context.Context, request *http.Request) (status int, body any, err error) {
	key, err := readHeaderKey(request)
	if err != nil {
		return 0, nil, err
	}
	payment, err := s.decodePayment(request)
	if err != nil {
		return 0, nil, err
	}
	payment.Key = key.Name
	if err := s.Account.ValidatePayment(payment); errors.Is(err, client.ErrReadOnly) {
		return 0, nil, err
	} else if err != nil {
		return 0, nil, newInvalidRequestError(err)
	}
	ctx = s.Account.StartCall(ctx)
	if err := key.CheckPayment(ctx, s.Account, s.UpgradedAt); err != nil {
		return 0, nil, err
	}
	ctx, onDebited := s.credits.limitWait(ctx)
	return newResultResponse(s.Account.PayWithCallbacks(ctx, payment, client.Callbacks{OnDebited: onDebited}))
}

func (s *server) handleTransaction(ctx context.Context, request *http.Request) (status int, body any, err error) {
	if err := s.Account.ValidatePayment(client.Payment{}); errors.Is(err, client.ErrReadOnly) {
		return 0, nil, err
	}
	var signed struct {
		Transaction string `json:"transaction"`
	}
	if err := decodeRequest(request, &signed); err != nil {
		return 0, nil, err
	}
	submission := client.Submission{Transaction: &protocol.Transaction{}}
	encoded, err := base64.StdEncoding.DecodeString(signed.Transaction)
	if err == nil {
		err = codec.Decode(encoded, submission.Transaction)
	}
	if err != nil {
		return 0, nil, newInvalidRequestError(fmt.Errorf("transaction: %w", err))
	}
	network := s.Client.GetNetwork()
	if err := submission.Transaction.Validate(network.ID, len(network.Genesis.Shards)); err != nil {
		return 0, nil, newInvalidRequestError(err)
	}
	ctx, submission.OnDebited = s.credits.limitWait(ctx)
	return newResultResponse(s.Client.Execute(ctx, submission))
}

func (s *server) handleIDLookup(ctx context.Context, request *http.Request) (status int, body any, err error) {
	id, err := readPathID(request)
	if err != nil {
		return 0, nil, err
	}
	result, err := s.Account.LookUpID(ctx, id)
	if err != nil {
		return 0, nil, err
	}
	return newResultResponse(result, nil)
}

func (s *server) handleKeyLookup(ctx context.Context, request *http.Request) (status int, body any, err error) {
	key, err := readPathKey(request)
	if err != nil {
		return 0, nil, err
	}
	return newResultResponse(key.LookUp(ctx, s.Account))
}

func (s *server) handleKeyCancellation(ctx context.Context, request *http.Request) (status int, body any, err error) {
	key, err := readPathKey(request)
	if err = cmp.Or(err, decodeRequest(request, &struct{}{})); err != nil {
		return 0, nil, err
	}
	ctx, onDebited := s.credits.limitWait(ctx)
	return newResultResponse(key.Cancel(ctx, s.Account, client.Callbacks{OnDebited: onDebited}))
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
	if err = cmp.Or(err, decodeRequest(request, &struct{}{})); err != nil {
		return 0, nil, err
	}
	ctx, onDebited := s.credits.limitWait(ctx)
	return newResultResponse(s.Account.CancelWithCallbacks(ctx, client.Payment{Nonce: nonce}, client.Callbacks{OnDebited: onDebited}))
}
