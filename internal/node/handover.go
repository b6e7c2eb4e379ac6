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

// extendForHandover returns a context that ends with the cause of ctx. After a plain cancellation it first waits for Role.HandOver.
func (n *Node) extendForHandover(ctx context.Context, role *Role) (context.Context, context.CancelCauseFunc) {
	if role.HandOver == nil {
		return context.WithCancelCause(ctx)
	}
	extended, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		if errors.Is(context.Cause(ctx), context.Canceled) {
			n.waitForHandover(extended, role)
		}
		stop(context.Cause(ctx))
	})
	return extended, stop
}

func (n *Node) waitForHandover(ctx context.Context, role *Role) {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	results := make(chan bool, 1) // The loop can run a callback after its Call has timed out.
	for n.Loop.Call(ctx, func(now time.Time) { results <- role.HandOver(now) }) == nil && !<-results {
		time.Sleep(handoverPollInterval)
	}
}
