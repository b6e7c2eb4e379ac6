package failover

import (
	"context"
	"sync/atomic"
	"time"
)

type extensionKey struct{}

// ExtendContext returns a context that ends when ctx has ended, and minDuration has passed since this call and every RestartExtension.
func ExtendContext(ctx context.Context, minDuration time.Duration) (context.Context, context.CancelFunc) {
	startedAt := new(atomic.Pointer[time.Time])
	startedAt.Store(new(time.Now()))
	extended, cancel := context.WithCancel(context.WithValue(context.WithoutCancel(ctx), extensionKey{}, startedAt))
	stop := context.AfterFunc(ctx, func() {
		defer cancel()
		for extended.Err() == nil && time.Since(*startedAt.Load()) < minDuration {
			Sleep(extended, minDuration-time.Since(*startedAt.Load()))
		}
	})
	return extended, func() { stop(); cancel() }
}

// RestartExtension gives a fallback the whole minDuration of ExtendContext, if ctx derives from that and has not ended.
func RestartExtension(ctx context.Context) {
	if startedAt, isExtended := ctx.Value(extensionKey{}).(*atomic.Pointer[time.Time]); isExtended {
		startedAt.Store(new(time.Now()))
	}
}
