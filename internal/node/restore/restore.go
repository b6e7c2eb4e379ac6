// Package restore fills a chain from the archive alone: a snapshot, the header hashes below it, and the blocks above it.
//
// It trusts only the committee that the chain already has, which in an empty data directory is that of the genesis. Each certificate
// is verified under the committee of its epoch, and each block must execute to its header. Every step keeps its progress.
package restore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/storage/coldstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const forgeryAdvice = "delete the data directory, and do not start the node"

// Checkpoint names a block that the operator trusts.
type Checkpoint struct {
	Height uint64
	Hash   protocol.Hash
}

// Config holds the arguments of Run.
type Config struct {
	Chain   *chain.Chain // Its Config.Archive is Archive.
	Loop    Loop
	Archive *coldstore.Archive
	Logger  *slog.Logger
	// Checkpoint, unless nil, must be in the restored chain. It excludes a history that a retired committee's keys have signed.
	Checkpoint *Checkpoint
}

// Result describes the restored chain.
type Result struct {
	Epoch          uint64        `json:"epoch"`
	Height         uint64        `json:"height"`
	Hash           protocol.Hash `json:"hash"`
	BlockTime      time.Time     `json:"block_time"`
	SnapshotHeight uint64        `json:"snapshot_height"` // Zero if no snapshot was installed.
	Warnings       []string      `json:"warnings"`
}

type restorer struct {
	Config
	ctx      context.Context
	recovery *coldstore.Recovery
	result   Result
	restarts []*restart // In ascending order of view.
}

// Run advances config.Chain to the newest block that the archive certifies, and syncs it.
func Run(ctx context.Context, config Config) (*Result, error) {
	r := &restorer{Config: config, ctx: ctx, recovery: config.Archive.NewRecovery(), result: Result{Warnings: []string{}}}
	steps := []func() error{
		r.recordArchiveStart, r.listRestarts, r.installSnapshot, r.restoreHashes, r.replayBlocks, r.Chain.Sync, r.checkTip,
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return nil, fmt.Errorf("the data directory is at height %d: %w", r.getHeight(), err)
		}
	}
	if err := r.recovery.GetListingError(); err != nil {
		r.addWarning("a copy of the archive may hold later blocks: %v", err)
	}
	tip := r.Chain.GetCommitted()
	r.result.Epoch, r.result.Height, r.result.Hash = tip.Header.Epoch, tip.Header.Height, tip.Hash
	r.result.BlockTime = tip.Header.Time.Time()
	return &r.result, nil
}

func (r *restorer) getHeight() uint64 { return r.Chain.GetCommitted().Header.Height }

func (r *restorer) addWarning(format string, arguments ...any) {
	if warning := fmt.Sprintf(format, arguments...); !slices.Contains(r.result.Warnings, warning) {
		r.result.Warnings = append(r.result.Warnings, warning)
	}
}

// recordArchiveStart keeps the node from taking the blocks that the restore deletes for expired ones.
func (r *restorer) recordArchiveStart() error {
	for _, kind := range []string{blockstore.ArchivedBlocks, blockstore.ArchivedReceipts} {
		if r.Chain.ReadArchiveStart(kind) == 0 {
			if err := r.Chain.SaveArchiveStart(kind, r.Chain.GetFirstHeight()); err != nil {
				return err
			}
		}
	}
	return nil
}

// installSnapshot takes the newest valid snapshot above the tip. Without one, the blocks suffice.
func (r *restorer) installSnapshot() error {
	snapshots, err := r.recovery.ListSnapshots()
	if err != nil {
		return err
	}
	for _, snapshot := range snapshots {
		if tip := &r.Chain.GetCommitted().Header; snapshot.Height <= tip.Height || snapshot.Time <= tip.Time {
			continue
		}
		for attempt := range snapshot.CountCopies() {
			if r.isSnapshotReverted(&snapshot, attempt) {
				r.Logger.Info("skipping a snapshot that a restart ceremony has reverted", "height", snapshot.Height)
				continue
			}
			r.Logger.Info("downloading a snapshot", "height", snapshot.Height)
			err := r.downloadSnapshot(&snapshot, attempt)
			if err == nil {
				r.result.SnapshotHeight = r.getHeight()
				return r.Chain.Sync()
			} else if r.ctx.Err() != nil {
				return err
			}
			r.addWarning("a copy of the snapshot at height %d was skipped: %v", snapshot.Height, err)
		}
	}
	return nil
}

// downloadSnapshot groups the stored parts into the responses that the chain expects, without the epoch changes that it has.
func (r *restorer) downloadSnapshot(snapshot *coldstore.Snapshot, attempt int) error {
	var download *chain.Restore
	var request chain.PartRequest
	if err := r.Loop.Call(r.ctx, func(time.Time) {
		download = r.Chain.BeginRestore()
		request = download.GetNextRequest()
	}); err != nil {
		return err
	}
	var response chain.PartList
	var partIndex, byteCount uint64
	var isFinished bool
	addResponse := func() error {
		encoded := codec.Encode(&response)
		response, byteCount = nil, 0
		return awaitJob(r.ctx, r.Loop, func(_ time.Time, done func(error)) {
			download.AddParts(encoded, func(_ time.Time, hasEnded bool, err error) {
				isFinished = hasEnded
				done(err)
			})
		})
	}
	var err error
	for parts, readErr := range r.recovery.ReadSnapshot(snapshot, attempt) {
		for _, part := range parts {
			if partIndex == 0 || partIndex > request.Index {
				response, byteCount = append(response, part), byteCount+uint64(len(part))
			}
			partIndex++
		}
		if err = readErr; err == nil && byteCount >= request.MinBytes {
			err = addResponse()
		}
		if err != nil || isFinished {
			break
		}
	}
	if err == nil && !isFinished {
		err = addResponse()
	}
	if r.ctx.Err() == nil && !isFinished {
		return errors.Join(errors.New("the snapshot is incomplete"), err, r.Loop.Call(r.ctx, func(time.Time) { download.Abort() }))
	}
	return err
}

func (r *restorer) restoreHashes() error {
	for _, gap := range slices.Backward(r.Chain.ListGaps()) {
		if gap.NextHash >= gap.End {
			continue
		}
		r.Logger.Info("reading the header hashes", "first_height", gap.NextHash, "last_height", gap.End-1)
		err := awaitJob(r.ctx, r.Loop, func(_ time.Time, done func(error)) { r.Chain.RestoreHashes(gap, r.recovery.ReadAncestors, done) })
		if errors.Is(err, coldstore.ErrNotListed) || errors.Is(err, coldstore.ErrUnavailable) {
			r.addWarning("the node must fetch older header hashes from a peer, or this command must be repeated: %v", err)
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (r *restorer) checkTip() error {
	if r.getHeight() == 0 {
		return errors.Join(errors.New("the archive holds no certified block; check its copies and archive.identity"),
			r.recovery.GetListingError())
	}
	if r.Checkpoint == nil {
		return nil
	}
	hash, err := r.Chain.ReadHeaderHash(r.Checkpoint.Height)
	if committed := r.Chain.GetCommitted(); committed.Header.Height == r.Checkpoint.Height {
		hash, err = committed.Hash, nil
	}
	if err != nil {
		return fmt.Errorf("the archive does not confirm the checkpoint: %w", err)
	} else if hash != r.Checkpoint.Hash {
		return fmt.Errorf("its block at height %d is %s, and the checkpoint names %s; %s",
			r.Checkpoint.Height, hash, r.Checkpoint.Hash, forgeryAdvice)
	}
	return r.checkCommittee()
}

// checkCommittee fails unless the checkpoint's committee or a successor has certified the tip. The header hashes do not show that: a
// retired committee can certify a snapshot of any state whose header names the checkpoint as its parent.
func (r *restorer) checkCommittee() error {
	if r.Checkpoint.Height == 0 || r.Checkpoint.Height == r.getHeight() {
		return nil
	}
	block, err := r.Chain.ReadAnyBlock(r.Checkpoint.Height)
	if err != nil {
		return fmt.Errorf("the archive does not confirm the checkpoint: %w", err)
	}
	documents := block.Header.Documents
	epoch := documents.Size - 1 // Of the block after the checkpoint.
	if r.Chain.GetCommitted().Header.Epoch >= epoch {
		committee, committeeErr := r.Chain.ReadCommittee(epoch)
		proof, proofErr := r.Chain.ProveDocuments([]uint64{epoch}, documents.Size)
		if err := errors.Join(committeeErr, proofErr); err != nil {
			return err
		} else if documents.VerifyLeaf(epoch, protocol.HashValue(&committee.Document), proof) == nil {
			return nil
		}
	}
	return fmt.Errorf("its committees do not continue that of the checkpoint in epoch %d; %s", epoch, forgeryAdvice)
}
