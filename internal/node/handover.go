package node

import (
	"context"
	"errors"
	"time"
)

const (
	handoverTimeout      = time.Second
	handoverPollInterval = 10 * time.Millisecond
)

// ExtendForHandover returns a context that ends with the cause of ctx. After a plain cancellation it first runs handOver, whose
// context ends after handoverTimeout.
func ExtendForHandover(ctx context.Context, handOver func(context.Context)) (context.Context, context.CancelCauseFunc) {
	extended, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		if errors.Is(context.Cause(ctx), context.Canceled) {
			limited, cancel := context.WithTimeout(extended, handoverTimeout)
			defer cancel()
			handOver(limited)
		}
		stop(context.Cause(ctx))
	})
	return extended, stop
}

func (n *Node) waitForHandover(ctx context.Context, role *Role) {
	results := make(chan bool, 1) // The loop can run a callback after its Call has timed out.
	for role.HandOver != nil && n.Loop.Call(ctx, func(now time.Time) { results <- role.HandOver(now) }) == nil && !<-results {
		time.Sleep(handoverPollInterval)
	}
}
