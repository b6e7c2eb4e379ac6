// Package apierror converts the errors of a gateway into the refusals that its clients see.
package apierror

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/pool"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/internal/gateway/workqueue"
	"github.com/nalora/nalora/protocol"
)

// Causes of refusals that no other package defines.
var (
	ErrMalformed      = errors.New("invalid request")
	ErrTooLarge       = errors.New("request is too large")
	ErrWrongShard     = errors.New("wrong shard")
	ErrNotCaughtUp    = errors.New("the gateway is behind the client")
	ErrStopping       = errors.New("the gateway is stopping; use another")
	ErrNotFollowing   = errors.New("the gateway has stopped following its shard until its disk accepts writes")
	ErrPending        = errors.New("no result yet, repeat the request")
	ErrArchiveSkipped = errors.New("the response needs the archive, and the request has skip_archive")
)

// refusalCauses lists the errors that a client may see. The first match decides.
var refusalCauses = []struct {
	err  error
	code api.RefusalCode
}{
	{pool.ErrFull, api.RefusalCode_REFUSAL_CODE_OVERLOADED},
	{pool.ErrDiskBudget, api.RefusalCode_REFUSAL_CODE_OVERLOADED},
	{pool.ErrSenderLimit, api.RefusalCode_REFUSAL_CODE_SENDER_LIMIT},
	{pool.ErrVariantLimit, api.RefusalCode_REFUSAL_CODE_SENDER_LIMIT},
	{pool.ErrSkipped, api.RefusalCode_REFUSAL_CODE_OVERLOADED},
	{workqueue.ErrBusy, api.RefusalCode_REFUSAL_CODE_OVERLOADED},
	{pool.ErrUndelivered, api.RefusalCode_REFUSAL_CODE_PENDING},
	{ErrPending, api.RefusalCode_REFUSAL_CODE_PENDING},
	{ErrArchiveSkipped, api.RefusalCode_REFUSAL_CODE_ARCHIVE_SKIPPED},
	{ErrMalformed, api.RefusalCode_REFUSAL_CODE_MALFORMED},
	{ErrTooLarge, api.RefusalCode_REFUSAL_CODE_TOO_LARGE},
	{api.ErrRequestTooLarge, api.RefusalCode_REFUSAL_CODE_TOO_LARGE},
	{api.ErrRequestMalformed, api.RefusalCode_REFUSAL_CODE_MALFORMED},
	{ErrWrongShard, api.RefusalCode_REFUSAL_CODE_WRONG_SHARD},
	{ErrNotCaughtUp, api.RefusalCode_REFUSAL_CODE_NOT_CAUGHT_UP},
	{ErrStopping, api.RefusalCode_REFUSAL_CODE_NOT_CAUGHT_UP},
	{ErrNotFollowing, api.RefusalCode_REFUSAL_CODE_NOT_CAUGHT_UP},
	{follower.ErrUnavailable, api.RefusalCode_REFUSAL_CODE_NOT_CAUGHT_UP},
	{protocol.ErrInvalidToken, api.RefusalCode_REFUSAL_CODE_INVALID_TOKEN},
	{protocol.ErrWrongNetwork, api.RefusalCode_REFUSAL_CODE_WRONG_NETWORK},
	{protocol.ErrUnknownShard, api.RefusalCode_REFUSAL_CODE_UNKNOWN_SHARD},
	{protocol.ErrInvalidAmount, api.RefusalCode_REFUSAL_CODE_INVALID_AMOUNT},
	{protocol.ErrInvalidNonce, api.RefusalCode_REFUSAL_CODE_INVALID_NONCE},
	{protocol.ErrInvalidPayload, api.RefusalCode_REFUSAL_CODE_INVALID_PAYLOAD},
	{protocol.ErrInvalidSignature, api.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE},
	{protocol.ErrInvalidPaymentKey, api.RefusalCode_REFUSAL_CODE_INVALID_PAYLOAD},
	{ledger.ErrStalePoint, api.RefusalCode_REFUSAL_CODE_STALE_POINT},
	{ledger.ErrFuturePoint, api.RefusalCode_REFUSAL_CODE_NOT_CAUGHT_UP},
	{ledger.ErrFeeAboveLimit, api.RefusalCode_REFUSAL_CODE_FEE_ABOVE_LIMIT},
	{ledger.ErrNonceTooHigh, api.RefusalCode_REFUSAL_CODE_INVALID_NONCE},
	{ledger.ErrWrongKey, api.RefusalCode_REFUSAL_CODE_WRONG_KEY},
	{ledger.ErrUnknownSender, api.RefusalCode_REFUSAL_CODE_UNKNOWN_SENDER},
	{ledger.ErrCannotPayFee, api.RefusalCode_REFUSAL_CODE_CANNOT_PAY_FEE},
	{ledger.ErrEarlyCapture, api.RefusalCode_REFUSAL_CODE_NOT_CAUGHT_UP},
	{ledger.ErrCaptureTerms, api.RefusalCode_REFUSAL_CODE_CAPTURE_NOT_PERMITTED},
	{ledger.ErrCaptureUnfunded, api.RefusalCode_REFUSAL_CODE_CAPTURE_UNFUNDED},
	{ledger.ErrFrozen, api.RefusalCode_REFUSAL_CODE_FROZEN},
	{ledger.ErrDailyLimit, api.RefusalCode_REFUSAL_CODE_DAILY_LIMIT},
	{ledger.ErrExpired, api.RefusalCode_REFUSAL_CODE_EXPIRED},
	{ledger.ErrValidityTooLong, api.RefusalCode_REFUSAL_CODE_VALIDITY_TOO_LONG},
	{receiptstore.ErrIncomplete, api.RefusalCode_REFUSAL_CODE_HISTORY_INCOMPLETE},
	{chain.ErrUnavailable, api.RefusalCode_REFUSAL_CODE_HISTORY_INCOMPLETE},
	{receiptstore.ErrNotFound, api.RefusalCode_REFUSAL_CODE_NOT_FOUND},
	{subscription.ErrOtherTransfer, api.RefusalCode_REFUSAL_CODE_NOT_FOUND},
}

const errorLogInterval = time.Second

// Converter builds and counts the refusals of one gateway.
type Converter struct {
	logger   *slog.Logger
	errorLog rate.Sometimes
	refusals *prometheus.CounterVec
}

// NewConverter returns a converter that logs the errors without a listed cause to logger.
func NewConverter(logger *slog.Logger, registerer prometheus.Registerer) *Converter {
	return &Converter{
		logger: logger, errorLog: rate.Sometimes{Interval: errorLogInterval},
		refusals: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "nalora_gateway_refusals_total", Help: "Refused requests and refused elements of requests.",
		}, []string{"code"}),
	}
}

// CountRefusal records count refused requests or elements.
func (c *Converter) CountRefusal(code api.RefusalCode, count int) {
	c.refusals.WithLabelValues(code.FormatName()).Add(float64(count))
}

// BuildRefusal classifies err. It logs an error without a listed cause, and keeps its text from the client.
func (c *Converter) BuildRefusal(err error) *api.Refusal {
	for _, cause := range refusalCauses {
		if errors.Is(err, cause.err) {
			refusal := api.NewRefusal(cause.code, "%s", err)
			if errors.Is(err, receiptstore.ErrExpired) {
				refusal.RetryAfterMs = 0
			}
			return refusal
		}
	}
	c.errorLog.Do(func() { c.logger.Error("request failed", "error", err) })
	return api.NewRefusal(api.RefusalCode_REFUSAL_CODE_INTERNAL, "the gateway failed; its log has the cause")
}

// ConvertError returns err as a Connect error with a refusal, unless it is nil or concerns the connection.
func (c *Converter) ConvertError(ctx context.Context, err error) error {
	_, isConnectErr := errors.AsType[*connect.Error](err)
	if err != nil && ctx.Err() != nil {
		// The cause is the client's disconnection or deadline, or the refusal with which the limiter revoked the request.
		if refusal := api.FindRefusal(context.Cause(ctx)); refusal != nil {
			c.CountRefusal(refusal.GetCode(), 1)
		}
		return context.Cause(ctx)
	}
	if err == nil || isConnectErr {
		return err
	}
	refusal := c.BuildRefusal(err)
	c.CountRefusal(refusal.GetCode(), 1)
	return refusal.BuildError()
}
