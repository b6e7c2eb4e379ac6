//go:build !js

package api

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"connectrpc.com/connect"
)

// refusalClass is what all refusals with one code have in common.
type refusalClass struct {
	status     connect.Code
	retryAfter time.Duration // 0 if repeating the request is pointless.
}

var refusalClasses = map[RefusalCode]refusalClass{
	RefusalCode_REFUSAL_CODE_MALFORMED:          {connect.CodeInvalidArgument, 0},
	RefusalCode_REFUSAL_CODE_TOO_LARGE:          {connect.CodeInvalidArgument, 0},
	RefusalCode_REFUSAL_CODE_WRONG_NETWORK:      {connect.CodeInvalidArgument, 0},
	RefusalCode_REFUSAL_CODE_WRONG_SHARD:        {connect.CodeInvalidArgument, 0},
	RefusalCode_REFUSAL_CODE_UNKNOWN_SHARD:      {connect.CodeInvalidArgument, 0},
	RefusalCode_REFUSAL_CODE_INVALID_AMOUNT:     {connect.CodeInvalidArgument, 0},
	RefusalCode_REFUSAL_CODE_INVALID_NONCE:      {connect.CodeInvalidArgument, 0},
	RefusalCode_REFUSAL_CODE_INVALID_PAYLOAD:    {connect.CodeInvalidArgument, 0},
	RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE:  {connect.CodeInvalidArgument, 0},
	RefusalCode_REFUSAL_CODE_WRONG_KEY:          {connect.CodeFailedPrecondition, 0},
	RefusalCode_REFUSAL_CODE_UNKNOWN_SENDER:     {connect.CodeFailedPrecondition, 0},
	RefusalCode_REFUSAL_CODE_CANNOT_PAY_FEE:     {connect.CodeFailedPrecondition, 0},
	RefusalCode_REFUSAL_CODE_EXPIRED:            {connect.CodeFailedPrecondition, 0},
	RefusalCode_REFUSAL_CODE_VALIDITY_TOO_LONG:  {connect.CodeInvalidArgument, 0},
	RefusalCode_REFUSAL_CODE_SENDER_LIMIT:       {connect.CodeResourceExhausted, 250 * time.Millisecond},
	RefusalCode_REFUSAL_CODE_OVERLOADED:         {connect.CodeResourceExhausted, 500 * time.Millisecond},
	RefusalCode_REFUSAL_CODE_RATE_LIMITED:       {connect.CodeResourceExhausted, time.Second},
	RefusalCode_REFUSAL_CODE_NOT_CAUGHT_UP:      {connect.CodeUnavailable, 250 * time.Millisecond},
	RefusalCode_REFUSAL_CODE_HISTORY_INCOMPLETE: {connect.CodeUnavailable, 2 * time.Second},
	RefusalCode_REFUSAL_CODE_INVALID_TOKEN:      {connect.CodePermissionDenied, 0},
	RefusalCode_REFUSAL_CODE_NOT_FOUND:          {connect.CodeNotFound, 0},
	RefusalCode_REFUSAL_CODE_PENDING:            {connect.CodeUnavailable, 250 * time.Millisecond},
	RefusalCode_REFUSAL_CODE_INTERNAL:           {connect.CodeInternal, 2 * time.Second},
	RefusalCode_REFUSAL_CODE_STALE_POINT:        {connect.CodeFailedPrecondition, 0},
	RefusalCode_REFUSAL_CODE_FEE_ABOVE_LIMIT:    {connect.CodeFailedPrecondition, 0},
	RefusalCode_REFUSAL_CODE_FROZEN:             {connect.CodeFailedPrecondition, 0},
	RefusalCode_REFUSAL_CODE_DAILY_LIMIT:        {connect.CodeFailedPrecondition, 0},
	RefusalCode_REFUSAL_CODE_ARCHIVE_SKIPPED:    {connect.CodeFailedPrecondition, 0},

	RefusalCode_REFUSAL_CODE_CAPTURE_NOT_PERMITTED: {connect.CodeFailedPrecondition, 0},
	RefusalCode_REFUSAL_CODE_CAPTURE_UNFUNDED:      {connect.CodeFailedPrecondition, 0},
}

// NewRefusal returns a refusal with the default retry delay of code.
func NewRefusal(code RefusalCode, format string, arguments ...any) *Refusal {
	return &Refusal{
		Code: code, Message: fmt.Sprintf(format, arguments...),
		RetryAfterMs: uint32(refusalClasses[code].retryAfter.Milliseconds()),
	}
}

// BuildError returns the Connect error that carries x as a detail, and its delay as Retry-After.
func (x *Refusal) BuildError() *connect.Error {
	err := connect.NewError(refusalClasses[x.GetCode()].status, errors.New(x.GetMessage()))
	if detail, detailErr := connect.NewErrorDetail(x); detailErr == nil {
		err.AddDetail(detail)
	}
	if x.GetRetryAfterMs() > 0 {
		err.Meta().Set("Retry-After", strconv.Itoa(int(x.GetRetryAfterMs()+999)/1000))
	}
	return err
}

// FindRefusal returns the refusal that err carries, or nil.
func FindRefusal(err error) *Refusal {
	if connectErr, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range connectErr.Details() {
			value, _ := detail.Value()
			if refusal, ok := value.(*Refusal); ok {
				return refusal
			}
		}
	}
	return nil
}

// IsWireError reports whether err is the error response of a server.
func IsWireError(err error) bool { return connect.IsWireError(err) }
