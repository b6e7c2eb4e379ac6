package failover

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"time"
)

// maxRetryAfter caps the delay that an untrusted server can request.
const maxRetryAfter = 5 * time.Second

// A request on a new connection passes through the run queue about runQueuePassCount times. A pass below minRunQueueDelay is ignored.
const (
	runQueuePassCount = 8
	minRunQueueDelay  = 10 * time.Millisecond
	maxLocalDelay     = time.Second
)

// TransientError is an error after which the same request may succeed.
type TransientError interface {
	error
	// GetRetryAfter returns the delay before the next request, or 0 if the cause is not transient.
	GetRetryAfter() time.Duration
}

// FindRetryAfter returns the shortest positive delay that an error in the tree of err requests, or 0.
func FindRetryAfter(err error) (delay time.Duration) {
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		for _, child := range joined.Unwrap() {
			if childDelay := FindRetryAfter(child); childDelay > 0 && (delay == 0 || childDelay < delay) {
				delay = childDelay
			}
		}
	} else if transient, ok := err.(TransientError); ok { //nolint:errorlint // This function walks the tree.
		delay = min(transient.GetRetryAfter(), maxRetryAfter)
	} else if err != nil {
		delay = FindRetryAfter(errors.Unwrap(err))
	}
	return delay
}

// AddJitter returns a random duration from delay to 1.25 times delay, so that clients do not retry together.
func AddJitter(delay time.Duration) time.Duration { return delay + rand.N(delay/4+1) }

// RetryTransient repeats sendRequest while its error requests a delay, until ctx ends.
func RetryTransient[T any](ctx context.Context, sendRequest func() (T, error)) (T, error) {
	for {
		value, err := sendRequest()
		if delay := FindRetryAfter(err); delay == 0 || !Sleep(ctx, AddJitter(delay)) {
			return value, err
		}
	}
}

// Sleep waits for delay, and reports whether ctx is still active.
func Sleep(ctx context.Context, delay time.Duration) bool {
	if delay > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
	return ctx.Err() == nil
}

// MeasureLocalDelay returns how long to postpone a hedge or timeout that was due at dueAt, or 0. The run queue of a process with
// thousands of clients can explain many seconds of a request's latency, and each hedge would add to it. The caller measures again
// after the result, so that no postponement outlasts the queue.
func MeasureLocalDelay(dueAt time.Time) time.Duration {
	startedAt := time.Now()
	runtime.Gosched()
	if delay := time.Since(startedAt); delay >= minRunQueueDelay {
		return min(max(0, runQueuePassCount*delay-time.Since(dueAt)), maxLocalDelay)
	}
	return 0
}

// AwaitLocalDelay waits until MeasureLocalDelay is 0, and reports whether ctx is still active.
func AwaitLocalDelay(ctx context.Context) bool {
	for dueAt := time.Now(); ; {
		if delay := MeasureLocalDelay(dueAt); !Sleep(ctx, delay) || delay == 0 {
			return ctx.Err() == nil
		}
	}
}
