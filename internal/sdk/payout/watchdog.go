package payout

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// ErrNoResult means that a run has ended at Options.ProgressTimeout.
var ErrNoResult = errors.New("no result")

// watchdog cancels a context once the network has made no progress for a timeout. It is safe for concurrent use.
type watchdog struct {
	timer   *time.Timer
	timeout time.Duration
	cancel  context.CancelCauseFunc
}

func startWatchdog(ctx context.Context, timeout time.Duration) (context.Context, *watchdog) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("%w for %s", ErrNoResult, timeout)) })
	return ctx, &watchdog{timer: timer, timeout: timeout, cancel: cancel}
}

// reset starts the timeout again.
func (w *watchdog) reset() { w.timer.Reset(w.timeout) }

// pause suspends the timeout until the next reset, for work that does not wait for the network.
func (w *watchdog) pause() { w.timer.Stop() }

func (w *watchdog) close() {
	w.pause()
	w.cancel(nil)
}
