package restore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/storage/coldstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// A block whose certificate is below the view of a restart ceremony is on the shard's branch only if it is an ancestor of the
// first block after that ceremony.

var errEpochNotReached = errors.New("the archive does not yet reach its epoch; repeat the command later")

// restart is a ceremony that the archive lists.
type restart struct {
	coldstore.Restart
	first *coldstore.Segment // Holds the first new block. It is nil until verified.
	// err is why first is nil, and documentHash names the committee of the last attempt.
	err          error
	documentHash protocol.Hash
}

func (r *restart) getHeader() *protocol.Header { return &r.first.Blocks[0].Header }

// skipsView is false for a shard that has bypassed the order of r, which then certifies the first new block below its view.
func (r *restart) skipsView(view uint64) bool {
	return r.first != nil && view < r.View && r.View <= getLastView(r.first.Proofs)
}

// listRestarts verifies those of the epochs that the chain has reached.
func (r *restorer) listRestarts() error {
	listed, err := r.recovery.ListRestarts()
	for _, claimed := range listed {
		r.restarts = append(r.restarts, &restart{Restart: claimed, err: errEpochNotReached})
	}
	for _, claimed := range listed {
		if committee, err := r.Chain.ReadCommittee(claimed.Epoch); err == nil {
			r.verifyRestarts(&committee.Document)
		}
	}
	if err != nil {
		return err
	}
	return r.checkTipIsKept()
}

func (r *restorer) verifyRestarts(document *protocol.StakeDocument) {
	for _, candidate := range r.restarts {
		if candidate.first == nil && candidate.Epoch == document.Epoch && candidate.documentHash != protocol.HashValue(document) {
			candidate.first, candidate.err = r.recovery.ReadRestart(&candidate.Restart, document)
			candidate.documentHash = protocol.HashValue(document)
		}
	}
}

// isBelowRestart reports whether a ceremony at height or below it has skipped view.
func (r *restorer) isBelowRestart(height, view uint64) bool {
	return slices.ContainsFunc(r.restarts, func(candidate *restart) bool { return candidate.skipsView(view) && candidate.Height <= height })
}

// isReverted reports whether header, which is certified in view, is proved to be on an abandoned branch. The newest ceremony whose
// ancestors the archive has decides, because it may have kept a branch that an earlier one abandoned.
func (r *restorer) isReverted(header *protocol.Header, view uint64) bool {
	for _, candidate := range slices.Backward(r.restarts) {
		if !candidate.skipsView(view) {
			continue
		} else if header.Height >= candidate.Height {
			return true
		} else if hash, err := r.readAncestorHash(candidate.getHeader(), header.Height); err == nil {
			return hash != protocol.HashValue(header)
		}
	}
	return false
}

// readAncestorHash requires that height is below that of descendant.
func (r *restorer) readAncestorHash(descendant *protocol.Header, height uint64) (protocol.Hash, error) {
	lowest, hash := descendant.Height-1, descendant.ParentHash
	for lowest > height {
		hashes, err := r.recovery.ReadAncestors(lowest, hash)
		if err != nil {
			return hash, err
		}
		stepCount := min(uint64(len(hashes)-1), lowest-height)
		lowest, hash = lowest-stepCount, hashes[uint64(len(hashes)-1)-stepCount]
	}
	return hash, nil
}

// isSnapshotReverted reads the header and the epoch changes of snapshot, whose committees verify the restarts. It returns false for
// an invalid snapshot, which its download then refuses.
func (r *restorer) isSnapshotReverted(snapshot *coldstore.Snapshot, attempt int) bool {
	if len(r.restarts) == 0 {
		return false
	}
	committed := r.Chain.GetCommitted()
	var certified protocol.CertifiedHeader
	document, partIndex := &committed.Committee.Document, uint64(0)
	for parts, err := range r.recovery.ReadSnapshot(snapshot, attempt) {
		for _, part := range parts {
			if partIndex == 0 {
				err = codec.Decode(part, &certified)
			} else if record := new(blockstore.EpochRecord); partIndex > document.Epoch {
				if err = codec.Decode(part, record); err == nil {
					err, document = record.Change.Verify(committed.Header.Network, document), &record.Change.Next.Document
				}
			}
			if partIndex++; err != nil {
				return false
			}
			if r.verifyRestarts(document); document.Epoch >= certified.Header.Epoch {
				return r.isReverted(&certified.Header, certified.Certificate.Vote.View)
			}
		}
		if err != nil {
			break
		}
	}
	return false
}

// findFirstNewBlock returns the blocks from parent up to the first one after the newest ceremony that continues parent or a block of
// children, or nil. The archive may have no other certificate for the blocks before that one.
func (r *restorer) findFirstNewBlock(parent *protocol.Header, children []*continuation) *continuation {
	epoch := r.Chain.GetCommitted().Committee.Document.Epoch
	for _, candidate := range slices.Backward(r.restarts) {
		if candidate.first == nil || candidate.Height <= parent.Height || candidate.Epoch != epoch ||
			r.isReverted(candidate.getHeader(), getLastView(candidate.first.Proofs)) {
			continue
		}
		next := &continuation{blocks: candidate.first.Blocks, proofs: candidate.first.Proofs, copyCount: candidate.first.CopyCount}
		if candidate.getHeader().ParentHash == protocol.HashValue(parent) {
			return next
		}
		for _, child := range children {
			count := candidate.Height - 1 - parent.Height
			if 0 < count && count <= uint64(len(child.blocks)) &&
				protocol.HashValue(&child.blocks[count-1].Header) == candidate.getHeader().ParentHash {
				next.blocks, next.copyCount = slices.Concat(child.blocks[:count], next.blocks), min(next.copyCount, child.copyCount)
				return next
			}
		}
	}
	return nil
}

func (r *restorer) checkTipIsKept() error {
	if tip := r.Chain.Tip(); tip != nil && r.isReverted(&tip.Header, tip.Certificate.Vote.View) {
		return errors.New("a restart ceremony has reverted that block; restore into an empty data directory")
	}
	return nil
}

// checkRestarts fails unless last, the newest imported header, follows every ceremony that the archive lists.
func (r *restorer) checkRestarts(last *protocol.Header) error {
	if err := r.checkTipIsKept(); err != nil {
		return err
	}
	for _, candidate := range slices.Backward(r.restarts) {
		switch {
		case candidate.View <= r.Chain.GetCommitted().Registry.RestartView, candidate.first != nil && candidate.Height <= last.Height:
			return nil
		case candidate.first != nil:
			return fmt.Errorf("the archive does not yet link that block to the restart ceremony after height %d; repeat the command later",
				candidate.Height-1)
		case candidate.IsRedundant():
			return fmt.Errorf("a restart ceremony after height %d may have reverted that block: %w", candidate.Height-1, candidate.err)
		}
		r.addWarning("only one copy lists a restart ceremony after height %d, which was skipped: %v", candidate.Height-1, candidate.err)
	}
	return nil
}
