package restore

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/storage/coldstore"
	"github.com/nalora/nalora/protocol"
)

const (
	// keptBlocks is the number of newest blocks that stay, so that the node can serve them and upload what one copy lacks.
	keptBlocks             = 1 << 15
	checkpointPollInterval = 10 * time.Millisecond
	progressLogInterval    = 5 * time.Second
)

func (r *restorer) replayBlocks() error {
	imported, progressLog := &r.Chain.GetCommitted().Header, rate.Sometimes{Interval: progressLogInterval}
	isRedundant, copyCount := true, r.recovery.CountCopiesAt(imported.Height)
	for {
		next, err := r.findContinuation(imported, copyCount)
		if errors.Is(err, coldstore.ErrNotListed) {
			next, err = r.findLateContinuation(imported, copyCount)
		}
		if err != nil {
			return err
		}
		if next == nil {
			if imported.Height > r.getHeight() {
				r.addWarning("the blocks up to height %d are final, but only a peer has their certificate", imported.Height)
			}
			return r.checkRestarts(imported)
		}
		progressLog.Do(func() { r.Logger.Info("executing blocks", "height", imported.Height+1) })
		if err := r.applyContinuation(next); err != nil {
			return err
		}
		imported, copyCount = next.getLastHeader(), next.copyCount
		if isRedundant = isRedundant && copyCount >= coldstore.RequiredCopies; isRedundant && r.getHeight() > keptBlocks {
			r.recovery.Release(r.getHeight() - keptBlocks)
		}
	}
}

// findLateContinuation returns nil unless the archive has grown since its listing. It fails if the archive has a hole.
func (r *restorer) findLateContinuation(parent *protocol.Header, copyCount int) (*continuation, error) {
	laterCount, err := r.recovery.CountCopiesAbove(parent.Height)
	if err != nil || laterCount == 0 {
		return nil, err
	}
	next, err := r.findContinuation(parent, copyCount)
	if errors.Is(err, coldstore.ErrNotListed) {
		return nil, r.reportEnd(coldstore.Rejection{CopyCount: laterCount, Err: fmt.Errorf("%w, but it lists later ones", err)}, copyCount)
	}
	return next, err
}

// applyContinuation imports all blocks, and commits those up to the last own certificate.
func (r *restorer) applyContinuation(next *continuation) error {
	for _, proof := range next.proofs {
		header, _ := proof.VerifyInclusion() // The Recovery has checked it.
		blocks := next.blocks[:header.Height-next.blocks[0].Header.Height+1]
		for {
			err := awaitJob(r.ctx, r.Loop, func(now time.Time, done func(error)) { done(r.commitBlocks(now, blocks, &proof)) })
			if err == nil {
				break
			} else if !errors.Is(err, chain.ErrCheckpointBehind) || r.Chain.Err() != nil {
				return errors.Join(err, r.Chain.Err())
			}
			time.Sleep(checkpointPollInterval)
		}
		// This bounds the buffered blocks, and ends the restore on a full disk.
		if err := r.Chain.Sync(); err != nil {
			return err
		}
	}
	return nil
}

// commitBlocks runs on the loop, and can be repeated.
func (r *restorer) commitBlocks(now time.Time, blocks []*protocol.Block, proof *protocol.HeaderProof) error {
	for _, block := range blocks {
		if err := r.Chain.Import(block); err != nil {
			return err
		}
	}
	if proof.Ancestor != nil {
		return nil
	}
	err := r.Chain.Finalize(now, &proof.Certified.Certificate)
	if height := proof.Certified.Header.Height; err == nil && r.getHeight() != height {
		return fmt.Errorf("the certificate at height %d does not follow that of the tip", height)
	}
	return err
}
