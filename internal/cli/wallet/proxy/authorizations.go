package proxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/protocol"
)

func readAuthorizationID(request *http.Request) (protocol.AuthorizationID, error) {
	return protocol.ParseAuthorizationID(request.PathValue("authorization"))
}

// convertTime returns 0 for nil, and refuses a time that would also become that.
func convertTime(name string, instant *time.Time) (protocol.Timestamp, error) {
	if instant == nil {
		return 0, nil
	} else if instant.Unix() <= 0 {
		return 0, newInvalidRequestError(fmt.Errorf("%s is %s, expected a time after 1970", name, instant.Format(time.RFC3339)))
	}
	return protocol.NewTimestamp(*instant), nil
}

func decodeAuthorization(request *http.Request) (decoded client.AuthorizationRequest, _ error) {
	var body struct {
		Type            string             `json:"type"`
		CaptureKey      protocol.PublicKey `json:"capture_key"`
		Amount          jsontext.Value     `json:"amount"`
		Reference       string             `json:"reference"`
		ValidForSeconds *uint32            `json:"valid_for_seconds"`
		StartsAt        *time.Time         `json:"starts_at"`
		ExpiresAt       *time.Time         `json:"expires_at"`
		PeriodSeconds   uint64             `json:"period_seconds"`
		PeriodMonths    uint64             `json:"period_months"`
		HashLock        *protocol.Hash     `json:"hash_lock"`
		Payees          []protocol.Address `json:"payees"`
		MaxFee          *jsontext.Value    `json:"max_fee"`
	}
	switch err := decodeRequest(request, &body); {
	case err != nil:
		return decoded, err
	case body.Type != "hold" && body.Type != "mandate":
		return decoded, newInvalidRequestError(fmt.Errorf("type is %.20q, expected hold or mandate", body.Type))
	case body.ValidForSeconds != nil && *body.ValidForSeconds == 0, body.HashLock != nil && body.HashLock.IsZero(),
		body.Payees != nil && len(body.Payees) == 0:
		return decoded, newInvalidRequestError(errors.New("valid_for_seconds, hash_lock or payees is zero or empty; omit it instead"))
	case body.ValidForSeconds != nil:
		decoded.ValidFor = time.Duration(*body.ValidForSeconds) * time.Second
	}
	terms := protocol.AuthorizationTerms{
		CaptureKey: body.CaptureKey, IsReserved: body.Type == "hold", PeriodSeconds: body.PeriodSeconds, PeriodMonths: body.PeriodMonths,
		HashLock: *cmp.Or(body.HashLock, new(protocol.Hash)), Payees: body.Payees, Reference: []byte(body.Reference),
	}
	var errs [4]error
	terms.Amount, errs[0] = parseAmount("amount", body.Amount)
	terms.StartsAt, errs[1] = convertTime("starts_at", body.StartsAt)
	terms.ExpiresAt, errs[2] = convertTime("expires_at", body.ExpiresAt)
	decoded.MaxFee, errs[3] = parseMaxFee(body.MaxFee)
	decoded.Terms = terms
	return decoded, cmp.Or(errs[:]...)
}

func (s *server) handleAuthorization(ctx context.Context, request *http.Request) (status int, body any, err error) {
	key, keyErr := readHeaderKey(request)
	decoded, err := decodeAuthorization(request)
	if err = cmp.Or(keyErr, err); err != nil {
		return 0, nil, err
	}
	ctx, decoded.Key = s.Account.StartCall(ctx), key.Name
	if err := key.Check(ctx, s.Account); err != nil {
		return 0, nil, err
	}
	return newResultResponse(s.Account.Authorize(ctx, decoded))
}

func (s *server) handleAuthorizationList(ctx context.Context, _ *http.Request) (status int, body any, err error) {
	authorizations, err := s.Account.ListAuthorizations(ctx)
	return http.StatusOK, jsonview.NewAuthorizationList(authorizations), err
}

func (s *server) handleAuthorizationStatus(ctx context.Context, request *http.Request) (status int, body any, err error) {
	id, err := readAuthorizationID(request)
	if err != nil {
		return 0, nil, err
	}
	authorization, err := s.Account.GetAuthorization(ctx, id)
	if err != nil {
		return 0, nil, err
	}
	return http.StatusOK, jsonview.NewAuthorization(authorization), nil
}

func decodeCapture(request *http.Request) (capture client.Capture, err error) {
	var body struct {
		Number *uint64 `json:"number"`
		Legs   []struct {
			Recipient jsontext.Value `json:"recipient"` // Not a pointer, so that null is not taken for the account.
			Amount    jsontext.Value `json:"amount"`
			Reference string         `json:"reference"`
		} `json:"legs"`
		IsFinal  *bool           `json:"final"`
		Preimage *protocol.Hash  `json:"preimage"`
		MaxFee   *jsontext.Value `json:"max_fee"`
	}
	capture.Authorization, err = readAuthorizationID(request)
	switch err = cmp.Or(err, decodeRequest(request, &body)); {
	case err != nil:
		return capture, err
	case body.Number != nil && *body.Number == 0, body.Number == nil && body.IsFinal != nil && !*body.IsFinal:
		return capture, newInvalidRequestError(errors.New("number counts from 1, and only a final capture can omit it"))
	}
	capture.Number, capture.IsFinal, capture.Preimage = *cmp.Or(body.Number, new(uint64)), *cmp.Or(body.IsFinal, new(false)), body.Preimage
	for _, element := range body.Legs {
		leg := protocol.CaptureLeg{Reference: []byte(element.Reference)}
		if element.Recipient != nil {
			text, _ := jsontext.AppendUnquote(nil, element.Recipient) // Any other value is no address either.
			if leg.Recipient, err = protocol.ParseAddress(string(text)); err != nil {
				return capture, newInvalidRequestError(fmt.Errorf("recipient: %w", err))
			}
		}
		if leg.Amount, err = parseAmount("amount", element.Amount); err != nil {
			return capture, err
		}
		capture.Legs = append(capture.Legs, leg)
	}
	capture.MaxFee, err = parseMaxFee(body.MaxFee)
	return capture, err
}

func (s *server) handleCapture(ctx context.Context, request *http.Request) (status int, body any, err error) {
	capture, err := decodeCapture(request)
	if err != nil {
		return 0, nil, err
	}
	ctx, capture.OnDebited = s.credits.limitWait(ctx)
	result, err := s.Account.Capture(ctx, capture)
	if status, _, err = newResultResponse(result.Result, err); err != nil {
		return 0, nil, err
	}
	return status, jsonview.NewCaptureResult(result), nil
}

func (s *server) handleRelease(ctx context.Context, request *http.Request) (status int, body any, err error) {
	id, err := readAuthorizationID(request)
	if err = cmp.Or(err, decodeRequest(request, &struct{}{})); err == nil {
		err = s.Account.Release(ctx, id)
	}
	return http.StatusOK, jsonview.NewClosedAuthorization(id), err
}
