package service

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/pool"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/protocol"
)

var (
	errMalformed    = errors.New("invalid request")
	errTooLarge     = errors.New("request is too large")
	errWrongShard   = errors.New("wrong shard")
	errNotCaughtUp  = errors.New("the gateway is behind the client")
	errNotFollowing = errors.New("the gateway has stopped following its shard until its disk accepts writes")
	errPending      = errors.New("no result yet, repeat the request")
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
	{errQueueBusy, api.RefusalCode_REFUSAL_CODE_OVERLOADED},
	{pool.ErrUndelivered, api.RefusalCode_REFUSAL_CODE_PENDING},
	{errPending, api.RefusalCode_REFUSAL_CODE_PENDING},
	{errArchiveSkipped, api.RefusalCode_REFUSAL_CODE_ARCHIVE_SKIPPED},
	{errMalformed, api.RefusalCode_REFUSAL_CODE_MALFORMED},
	{errTooLarge, api.RefusalCode_REFUSAL_CODE_TOO_LARGE},
	{api.ErrRequestTooLarge, api.RefusalCode_REFUSAL_CODE_TOO_LARGE},
	{api.ErrRequestMalformed, api.RefusalCode_REFUSAL_CODE_MALFORMED},
	{errWrongShard, api.RefusalCode_REFUSAL_CODE_WRONG_SHARD},
	{errNotCaughtUp, api.RefusalCode_REFUSAL_CODE_NOT_CAUGHT_UP},
	{errNotFollowing, api.RefusalCode_REFUSAL_CODE_NOT_CAUGHT_UP},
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
	{ledger.ErrFrozen, api.RefusalCode_REFUSAL_CODE_FROZEN},
	{ledger.ErrDailyLimit, api.RefusalCode_REFUSAL_CODE_DAILY_LIMIT},
	{ledger.ErrExpired, api.RefusalCode_REFUSAL_CODE_EXPIRED},
	{ledger.ErrValidityTooLong, api.RefusalCode_REFUSAL_CODE_VALIDITY_TOO_LONG},
	{receiptstore.ErrIncomplete, api.RefusalCode_REFUSAL_CODE_HISTORY_INCOMPLETE},
	{chain.ErrUnavailable, api.RefusalCode_REFUSAL_CODE_HISTORY_INCOMPLETE},
	{receiptstore.ErrNotFound, api.RefusalCode_REFUSAL_CODE_NOT_FOUND},
	{subscription.ErrOtherTransfer, api.RefusalCode_REFUSAL_CODE_NOT_FOUND},
}

// buildRefusal classifies err. It logs an error without a listed cause, and keeps its text from the client.
func (s *Service) buildRefusal(err error) *api.Refusal {
	for _, cause := range refusalCauses {
		if errors.Is(err, cause.err) {
			refusal := api.NewRefusal(cause.code, "%s", err)
			if errors.Is(err, receiptstore.ErrExpired) {
				refusal.RetryAfterMs = 0
			}
			return refusal
		}
	}
	s.errorLog.Do(func() { s.config.Logger.Error("request failed", "error", err) })
	return api.NewRefusal(api.RefusalCode_REFUSAL_CODE_INTERNAL, "the gateway failed; its log has the cause")
}

// convertError returns err as a Connect error with a refusal, unless it is nil or concerns the connection.
func (s *Service) convertError(ctx context.Context, err error) error {
	_, isConnectErr := errors.AsType[*connect.Error](err)
	if err != nil && ctx.Err() != nil {
		// The cause is the client's disconnection or deadline, or the refusal with which the limiter revoked the request.
		if refusal := api.FindRefusal(context.Cause(ctx)); refusal != nil {
			s.metrics.countRefusal(refusal.GetCode(), 1)
		}
		return context.Cause(ctx)
	}
	if err == nil || isConnectErr {
		return err
	}
	refusal := s.buildRefusal(err)
	s.metrics.countRefusal(refusal.GetCode(), 1)
	return refusal.BuildError()
}

// refusalInterceptor applies convertError to every method, and counts the requests.
type refusalInterceptor struct {
	service *Service
}

func (i refusalInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		i.service.metrics.countRequest(request.Spec().Procedure)
		response, err := next(ctx, request)
		return response, i.service.convertError(ctx, err)
	}
}

func (i refusalInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		i.service.metrics.countRequest(stream.Spec().Procedure)
		return i.service.convertError(ctx, next(ctx, stream))
	}
}

func (refusalInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
