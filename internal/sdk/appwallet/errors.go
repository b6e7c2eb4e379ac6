package appwallet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// callTimeout leaves client.Options.QueryTimeout for each shard of a payment.
const callTimeout = 2 * lightclient.DefaultQueryTimeout

var (
	// ErrInvalidInput means that an argument is invalid, and that nothing was sent.
	ErrInvalidInput = errors.New("invalid input")
	errTimeout      = fmt.Errorf("no final response within %d s", callTimeout/time.Second)

	inputErrors = []error{
		ErrInvalidInput, protocol.ErrInvalidPaymentKey, protocol.ErrInvalidRequest, client.ErrInvalidRefund, client.ErrRefundLimit,
		client.ErrInvalidAuthorization, client.ErrNotReleasable, protocol.ErrInvalidAuthorizationID,
	}
)

// StartCall returns the context of one method call.
func StartCall() (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(context.Background(), callTimeout, errTimeout)
}

// WrapInvalidInput returns nil for nil.
func WrapInvalidInput(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrInvalidInput, err)
}

func isInputError(err error) bool {
	return slices.ContainsFunc(inputErrors, func(target error) bool { return errors.Is(err, target) })
}

// codedError has its own result of ClassifyError.
type codedError struct {
	error
	code string
}

// ClassifyError returns an ErrorCode of web/src/types.ts.
func ClassifyError(err error) string {
	if coded, hasCode := errors.AsType[codedError](err); hasCode {
		return coded.code
	}
	refusal, isRefusal := errors.AsType[*client.RefusalError](err)
	_, isClockWrong := errors.AsType[*client.ClockError](err)
	switch _, isHalted := errors.AsType[*lightclient.ConflictError](err); {
	case isHalted:
		return "conflict"
	case isInputError(err):
		return "invalid_input"
	case errors.Is(err, client.ErrUnverifiedSigner):
		return "unverified_signer"
	case errors.Is(err, lightclient.ErrOtherBranch):
		return "other_branch"
	case errors.Is(err, lightclient.ErrUnconfirmed):
		return "unconfirmed"
	case isRefusal && refusal.Code == api.RefusalCode_REFUSAL_CODE_INVALID_TOKEN && !isClockWrong:
		return "key_refused"
	}
	return "unavailable"
}
