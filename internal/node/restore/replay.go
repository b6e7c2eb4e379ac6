package restore

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/storage/coldstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
)

const (
	// keptBlocks is the number of newest blocks that stay, so that the node can serve them and upload what one copy lacks.
	keptBlocks             = 1 << 15
	checkpointPollInterval = 10 * time.Millisecond
	progressLogInterval    = 5 * time.Second
)

// continuation is the blocks of one segment that follow the imported ones within the current epoch.
type continuation struct {
	blocks      []*protocol.Block
	proofs      []protocol.HeaderProof // Verified. The last is that of the last block.
	isRedundant bool
}

func (c *continuation) getLastHeader() *protocol.Header { return &c.blocks[len(c.blocks)-1].Header }

func (c *continuation) getView() uint64 {
	return c.proofs[len(c.proofs)-1].Certified.Certificate.Vote.View
}

func (r *restorer) replayBlocks() error {
	imported, isRedundant, progressLog := &r.Chain.GetCommitted().Header, true, rate.Sometimes{Interval: progressLogInterval}
	for {
		next, err := r.findContinuation(imported)
		if errors.Is(err, coldstore.ErrNotListed) {
			var hasLaterName bool
			if hasLaterName, err = r.recovery.HasNameAbove(imported.Height); hasLaterName { // The archive has grown, or has a hole.
				next, err = r.findContinuation(imported)
			}
		}
		if err != nil {
			return err
		}
		if next == nil {
			if imported.Height > r.getHeight() {
				r.addWarning("the blocks up to height %d are final, but only a peer has their certificate", imported.Height)
			}
			return nil
		}
		progressLog.Do(func() { r.Logger.Info("executing blocks", "height", imported.Height+1) })
		if err := r.applyContinuation(next); err != nil {
			return err
		}
		imported, isRedundant = next.getLastHeader(), isRedundant && next.isRedundant
		if isRedundant && r.getHeight() > keptBlocks {
			r.recovery.Release(r.getHeight() - keptBlocks)
		}
	}
}

// findContinuation returns nil if the archive has only abandoned blocks after parent. Of two branches it selects the one after a
// restart ceremony, and of one branch the shorter segment, since a ceremony may continue from its end.
func (r *restorer) findContinuation(parent *protocol.Header) (selected *continuation, _ error) {
	document := &r.Chain.GetCommitted().Committee.Document
	var children []*continuation
	var otherView uint64 // The highest that a segment of another branch claims.
	if _, err := r.recovery.ReadSegments(parent.Height+1, func(loaded *coldstore.Segment) error {
		blocks := loaded.Blocks[parent.Height+1-loaded.Blocks[0].Header.Height:]
		if blocks[0].Header.ParentHash != protocol.HashValue(parent) {
			otherView = max(otherView, loaded.Proofs[len(loaded.Proofs)-1].Certified.Certificate.Vote.View)
			return nil
		}
		child := &continuation{isRedundant: loaded.IsRedundant}
		for _, proof := range loaded.Proofs {
			header, _ := proof.VerifyInclusion() // The Recovery has checked it.
			if header.Height > parent.Height && header.Epoch == document.Epoch {
				if err := proof.Certified.Verify(parent.Network, document); err != nil {
					return err
				}
				child.blocks, child.proofs = blocks[:header.Height-parent.Height], append(child.proofs, proof)
			}
		}
		if child.proofs == nil {
			return fmt.Errorf("%w: none is of epoch %d", protocol.ErrInvalidCertificate, document.Epoch)
		}
		children = append(children, child)
		return nil
	}); err != nil {
		return nil, err
	}
	if tip := r.Chain.Tip(); children == nil && (tip == nil || !ceremony.IsRestartBetween(otherView, tip.Certificate.Vote.View)) {
		return nil, fmt.Errorf("the archive continues another branch at height %d; restore into an empty data directory, "+
			"without the markers of this branch's snapshots", parent.Height+1)
	}
	for _, child := range children {
		if selected == nil {
			selected = child
			continue
		}
		commonCount := min(len(child.blocks), len(selected.blocks))
		switch {
		case child.blocks[commonCount-1].Header == selected.blocks[commonCount-1].Header:
			if len(child.blocks) < len(selected.blocks) {
				selected = child
			}
		case ceremony.IsRestartBetween(selected.getView(), child.getView()):
			selected = child
		case !ceremony.IsRestartBetween(child.getView(), selected.getView()):
			return nil, fmt.Errorf("the archive holds two certified histories after height %d, so the shard has forked", parent.Height)
		}
	}
	return selected, nil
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
