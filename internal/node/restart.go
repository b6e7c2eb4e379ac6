package node

import (
	"context"
	"errors"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/store"
)

// RunFunc runs the components of an open node until ctx ends. It can end ctx with a failure by calling stop.
type RunFunc func(ctx context.Context, process *Node, stop context.CancelCauseFunc) error

// RunWithRestarts opens a node, calls run, and closes it. If run ends because stop was called with an error
// that wraps store.ErrDamaged, it starts again; the components then discard that data and sync from peers.
func RunWithRestarts(ctx context.Context, settings *config.Node, run RunFunc) error {
	for {
		runCtx, stop := context.WithCancelCause(ctx)
		process, err := Open(runCtx, settings)
		if err == nil {
			err = errors.Join(run(runCtx, process, stop), process.Close())
		}
		stop(nil)
		if !errors.Is(context.Cause(runCtx), store.ErrDamaged) {
			return err
		}
		process.Logger.Error("stored data is damaged; restarting to sync from peers", "error", err)
	}
}
