package restore

import (
	"context"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/storage/coldstore"
	"github.com/nalora/nalora/protocol"
)

// Loop is the event loop of a chain.
type Loop interface {
	// Call runs callback on the loop, and returns when it has finished.
	Call(ctx context.Context, callback func(now time.Time)) error
}

// awaitJob runs start on loop, and waits until that or a later callback has called done.
func awaitJob(ctx context.Context, loop Loop, start func(now time.Time, done func(error))) error {
	result := make(chan error, 1)
	if err := loop.Call(ctx, func(now time.Time) { start(now, func(err error) { result <- err }) }); err != nil {
		return err
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// NewExporter returns the source of the snapshots that Run reads.
func NewExporter(source *chain.Chain, loop Loop) coldstore.SnapshotExporter {
	return func(ctx context.Context, visit func(*protocol.Header, [][]byte) error) error {
		for export := source.BeginExport(); !export.IsComplete; {
			var parts chain.PartList
			err := awaitJob(ctx, loop, func(now time.Time, done func(error)) {
				export.ReadParts(now, func(read chain.PartList, err error) {
					parts = read
					done(err)
				})
			})
			if err == nil {
				err = visit(&export.Header, parts)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}
