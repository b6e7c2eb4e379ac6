package node

import (
	"context"
	"errors"

	"github.com/nalora/nalora/internal/config"
)

// RunFunc runs the components of an open node until ctx ends. It can end ctx with a failure by calling stop.
type RunFunc func(ctx context.Context, process *Node, stop context.CancelCauseFunc) error

// OpenAndRun opens a node, calls run, and closes it.
func OpenAndRun(ctx context.Context, settings *config.Node, run RunFunc) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	process, err := Open(ctx, settings)
	if err != nil {
		return err
	}
	return errors.Join(run(ctx, process, stop), process.Close())
}
