package node

import (
	"context"
	"errors"
	"time"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/core/ledger"
)

const (
	// A second unreadable state within minReopenInterval shows that opening the chain again has not helped.
	minReopenInterval   = 10 * time.Second
	abortedCloseTimeout = time.Minute
)

// RunFunc runs the components of an open node until ctx ends. It can end ctx with a failure by calling stop.
type RunFunc func(ctx context.Context, process *Node, stop context.CancelCauseFunc) error

// OpenAndRun opens a node, calls run, and closes it. It repeats that after the node has needed an account from a damaged checkpoint,
// because opening the chain replaces that checkpoint.
func OpenAndRun(ctx context.Context, settings *config.Node, run RunFunc) error {
	for reopenedAt := (time.Time{}); ; reopenedAt = time.Now() {
		err := runOnce(ctx, settings, run)
		if !errors.Is(err, ledger.ErrUnreadableState) || ctx.Err() != nil || time.Since(reopenedAt) < minReopenInterval {
			return err
		}
	}
}

func runOnce(ctx context.Context, settings *config.Node, run RunFunc) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	process, err := Open(ctx, settings)
	if err != nil {
		return err
	}
	closed := make(chan struct{})
	defer close(closed)
	process.Loop.Guard = func(work func()) {
		if err := ledger.CatchUnreadableState(func() error { work(); return nil }); err != nil {
			stop(err)
			go panicUnlessClosed(closed, err)
		}
	}
	return errors.Join(run(ctx, process, stop), process.Close())
}

// panicUnlessClosed ends a process whose components wait for work that the recovered err has aborted.
func panicUnlessClosed(closed <-chan struct{}, err error) {
	select {
	case <-closed:
	case <-time.After(abortedCloseTimeout):
		panic(err)
	}
}
