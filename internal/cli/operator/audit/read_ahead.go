package audit

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/protocol"
)

// maxRunsAhead bounds the runs that are decoded and verified while an earlier one executes. There is at most one for each core.
const maxRunsAhead = 8

// pendingRun is the blocks from firstHeight up to the next certificate.
type pendingRun struct {
	firstHeight uint64
	getBlocks   func() ([]*protocol.Block, error) // Waits for their verification.
}

// readRuns yields the stored blocks in order, and reads and verifies the next ones meanwhile. It ends early once ctx has ended, or
// after a run that cannot be read.
func (a *shardAuditor) readRuns(ctx context.Context, documents []*protocol.StakeDocument) iter.Seq[pendingRun] {
	return func(yield func(pendingRun) bool) {
		var readers sync.WaitGroup
		defer readers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		runs := make(chan pendingRun, min(a.config.CoreCount, maxRunsAhead))
		readers.Go(func() {
			defer close(runs)
			for height := a.findReadableHeight(1); height <= a.tip.Header.Height; height = a.findReadableHeight(height) {
				verifyBlocks, blockCount, err := a.readRun(height, documents)
				if err != nil && a.config.Archive == nil && a.chain.ApplyOwnerDeletions() == nil && height < a.chain.GetFirstHeight() {
					continue
				} else if err != nil {
					verifyBlocks = func() ([]*protocol.Block, error) { return nil, err }
				}
				run := pendingRun{height, sync.OnceValues(verifyBlocks)}
				readers.Go(func() { _, _ = run.getBlocks() })
				select {
				case runs <- run:
				case <-ctx.Done():
					return
				}
				if height += uint64(blockCount); err != nil {
					return
				}
			}
		})
		for run := range runs {
			if ctx.Err() != nil || !yield(run) {
				return
			}
		}
	}
}

// readRun reads the blocks from height up to the next certificate, against which verifyBlocks verifies them. An archived block has no
// certificate: its hash, which VerifyAncestry has connected to the certified tip, proves it.
func (a *shardAuditor) readRun(
	height uint64, documents []*protocol.StakeDocument,
) (verifyBlocks func() ([]*protocol.Block, error), blockCount int, _ error) {
	run, err := a.chain.ReadRun(height, 1)
	if errors.Is(err, chain.ErrUnavailable) && a.config.Archive != nil {
		block, err := a.config.Archive.ReadBlock(a.chain, height)
		return func() ([]*protocol.Block, error) { return []*protocol.Block{block}, nil }, 1, err
	} else if err != nil {
		return nil, 0, err
	}
	return func() ([]*protocol.Block, error) {
		blocks, err := run.Verify(a.tip.Header.Network, documents[min(run.Last.Certified.Header.Epoch, a.tip.Header.Epoch)])
		if err == nil && blocks[0].Header.Height != height {
			err = fmt.Errorf("%w: the stored block has height %d", ErrViolation, blocks[0].Header.Height)
		}
		return blocks, err
	}, len(run.Blocks), nil
}
