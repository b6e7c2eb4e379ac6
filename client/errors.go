package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/lightclient"
)

var (
	// ErrClosed means that the Client was closed.
	ErrClosed = errors.New("client is closed")
	// ErrNotFound means that no gateway returned a receipt. It is not a proof that there is none.
	ErrNotFound = errors.New("no receipt found")
	// ErrUnknownSequence means that an account has no entry with a sequence number.
	ErrUnknownSequence = errors.New("unknown sequence number")
)

var errNoProgress = errors.New("no verified result within the timeout")

// unreachableError is the failure of a request to which the gateway sent no response.
type unreachableError struct{ error }

func (e unreachableError) Unwrap() error { return e.error }

// checkProxyStatus returns an unreachableError if a response is that of a reverse proxy whose gateway is down. A gateway's own
// refusal can have status 503, but is never HTML.
func checkProxyStatus(statusCode int, contentType string) error {
	const statusBadGateway, statusGatewayTimeout = 502, 504
	if statusCode == statusBadGateway || statusCode == statusGatewayTimeout ||
		(statusCode == statusServiceUnavailable && strings.HasPrefix(contentType, "text/html")) {
		return unreachableError{fmt.Errorf("the gateway's reverse proxy responded with status %d", statusCode)}
	}
	return nil
}

// IsOutage reports whether a read failed with err because a gateway was unreachable, silent or behind the client, so that a repeat
// may succeed.
func IsOutage(err error) bool {
	_, isUnreachable := errors.AsType[unreachableError](err)
	_, isSignerFailure := errors.AsType[signerError](err)
	isBehind := errors.Is(err, lightclient.ErrBehind) || errors.Is(err, lightclient.ErrRetired)
	return isUnreachable || isBehind || !isSignerFailure && errors.Is(err, context.DeadlineExceeded)
}

// maxMessageBytes bounds the text of an untrusted gateway in an error.
const maxMessageBytes = 300

// RefusalError is a gateway's unverified reason not to serve a request.
type RefusalError struct {
	Code       api.RefusalCode
	Message    string
	RetryAfter time.Duration // 0 if the cause is not transient.
}

func newRefusalError(refusal *api.Refusal) *RefusalError {
	message := refusal.GetMessage()
	return &RefusalError{
		Code:       refusal.GetCode(),
		Message:    message[:min(len(message), maxMessageBytes)],
		RetryAfter: refusal.GetRetryAfter(),
	}
}

// GetCodeName returns the code in lower case without its prefix, such as "unknown_sender".
func (e *RefusalError) GetCodeName() string { return e.Code.FormatName() }

// GetRetryAfter returns RetryAfter.
func (e *RefusalError) GetRetryAfter() time.Duration { return e.RetryAfter }

// canFollowStalePoint reports whether a signing with a newer key point may avoid the refusal. A gateway that lacks the blocks
// after a stale point cannot tell that the key is unused.
func (e *RefusalError) canFollowStalePoint() bool {
	return e.Code == api.RefusalCode_REFUSAL_CODE_STALE_POINT || e.Code == historyIncomplete
}

// canFollowOldTariff reports whether a signing with the current fee and block time may avoid the refusal.
func (e *RefusalError) canFollowOldTariff() bool {
	return e.Code == api.RefusalCode_REFUSAL_CODE_FEE_ABOVE_LIMIT || e.Code == api.RefusalCode_REFUSAL_CODE_EXPIRED ||
		e.Code == api.RefusalCode_REFUSAL_CODE_VALIDITY_TOO_LONG
}

// Is makes the code NOT_FOUND match ErrNotFound.
func (e *RefusalError) Is(target error) bool {
	return target == ErrNotFound && e.Code == api.RefusalCode_REFUSAL_CODE_NOT_FOUND
}

func (e *RefusalError) Error() string {
	return fmt.Sprintf("gateway refused with %s: %q", e.GetCodeName(), e.Message)
}

// convertError returns the *RefusalError that an RPC error carries, or else err. It quotes and
// shortens any other text from a gateway.
func convertError(err error) error {
	if refusal := api.FindRefusal(err); refusal != nil {
		return newRefusalError(refusal)
	}
	if api.IsWireError(err) {
		return fmt.Errorf("gateway failed: %.*q", maxMessageBytes, err.Error())
	}
	return err
}
