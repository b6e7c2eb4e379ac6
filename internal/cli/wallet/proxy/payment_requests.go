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
	"github.com/nalora/nalora/internal/cli/wallet/requestcode"
	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/protocol"
)

func (s *server) readPathLink(request *http.Request) (*protocol.PaymentRequest, error) {
	return s.Client.GetNetwork().ParseRequest(request.PathValue("link"))
}

func (s *server) handleRequestCreation(ctx context.Context, request *http.Request) (status int, _ any, err error) {
	var body struct {
		Amount          jsontext.Value `json:"amount"`
		Reference       string         `json:"reference"`
		ValidForSeconds *uint32        `json:"valid_for_seconds"`
	}
	if err := decodeRequest(request, &body); err != nil {
		return 0, nil, err
	}
	terms := client.RequestTerms{Reference: body.Reference}
	if terms.Amount, err = parseAmount("amount", body.Amount); err != nil {
		return 0, nil, err
	}
	if body.ValidForSeconds != nil {
		if terms.ValidFor = time.Duration(*body.ValidForSeconds) * time.Second; terms.ValidFor == 0 {
			return 0, nil, newInvalidRequestError(errors.New("valid_for_seconds is 0, expected a positive integer"))
		}
	}
	created, err := s.Account.CreateRequest(ctx, terms)
	if err != nil {
		return 0, nil, err
	}
	return http.StatusOK, jsonview.NewPaymentRequest(created, nil), nil
}

func (s *server) handleRequestStatus(ctx context.Context, request *http.Request) (status int, body any, err error) {
	query, err := parseQuery(request, "wait")
	if err != nil {
		return 0, nil, err
	}
	readStatus := s.requests.GetStatus
	if shouldWait, err := parseFlag(query, "wait"); err != nil {
		return 0, nil, err
	} else if shouldWait {
		readStatus = s.requests.AwaitStatus
	}
	paymentRequest, err := s.readPathLink(request)
	if err != nil {
		return 0, nil, err
	}
	requestStatus, err := readStatus(ctx, paymentRequest)
	if err != nil {
		return 0, nil, err
	}
	return http.StatusOK, jsonview.NewPaymentRequest(paymentRequest, requestStatus), nil
}

func (s *server) handleRequestImage(writer http.ResponseWriter, request *http.Request) error {
	paymentRequest, err := s.readPathLink(request)
	if err != nil {
		return err
	}
	image, err := requestcode.EncodePNG(paymentRequest)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "image/png")
	_, _ = writer.Write(image) // Fails only if the caller has disconnected.
	return nil
}

// handleRequestPayment needs the amount, because a link does not display it.
func (s *server) handleRequestPayment(ctx context.Context, request *http.Request) (status int, _ any, err error) {
	var body struct {
		Amount                  jsontext.Value    `json:"amount"`
		Payee                   *protocol.Address `json:"payee"`
		MaxFee                  *jsontext.Value   `json:"max_fee"`
		AcceptsUnverifiedSigner bool              `json:"accept_unverified_signer"`
	}
	paymentRequest, err := s.readPathLink(request)
	if err = cmp.Or(err, decodeRequest(request, &body)); err != nil {
		return 0, nil, err
	}
	amount, amountErr := parseAmount("amount", body.Amount)
	maxFee, err := parseMaxFee(body.MaxFee)
	if err = cmp.Or(amountErr, err); err != nil {
		return 0, nil, err
	}
	if amount != paymentRequest.Amount || (body.Payee != nil && *body.Payee != paymentRequest.Payee) {
		return 0, nil, newInvalidRequestError(fmt.Errorf("amount or payee differs from the request, which is for %d minor units to %s",
			paymentRequest.Amount, paymentRequest.Payee))
	}
	options := client.RequestPaymentOptions{MaxFee: maxFee, AcceptsUnverifiedSigner: body.AcceptsUnverifiedSigner}
	ctx, options.OnDebited = s.credits.limitWait(ctx)
	return newResultResponse(s.Account.PayRequest(ctx, paymentRequest, options))
}
