package proxy

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/jsonview"
)

func decodeRefund(request *http.Request) (refund client.Refund, err error) {
	var body struct {
		RefundID string          `json:"refund_id"`
		Amount   jsontext.Value  `json:"amount"` // Not a pointer, so that null is not taken for a full refund.
		MaxFee   *jsontext.Value `json:"max_fee"`
	}
	refund.OriginalID, err = readPathID(request)
	if err = cmp.Or(err, decodeRequest(request, &body)); err != nil {
		return refund, err
	}
	if refund.ID = body.RefundID; body.Amount != nil {
		if refund.Amount, err = parseAmount("amount", body.Amount); refund.Amount == 0 || err != nil {
			return refund, cmp.Or(err, newInvalidRequestError(errors.New("amount is 0; omit it to refund all that remains")))
		}
	}
	refund.MaxFee, err = parseMaxFee(body.MaxFee)
	return refund, err
}

func (s *server) handleRefund(ctx context.Context, request *http.Request) (status int, body any, err error) {
	refund, err := decodeRefund(request)
	if err != nil {
		return 0, nil, err
	}
	ctx, refund.OnDebited = s.credits.limitWait(ctx)
	result, history, err := s.Account.Refund(ctx, refund)
	if status, _, err = newResultResponse(result, err); err != nil {
		return 0, nil, err
	}
	return status, jsonview.NewRefundResult(result, refund.ID, history), nil
}

func (s *server) handleRefundList(ctx context.Context, request *http.Request) (status int, body any, err error) {
	id, err := readPathID(request)
	if err != nil {
		return 0, nil, err
	}
	history, err := s.Account.ListRefunds(ctx, id)
	if err != nil {
		return 0, nil, err
	}
	return http.StatusOK, jsonview.NewRefundHistory(history), nil
}
