package chain

import (
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/checkpoint"
	"github.com/nalora/nalora/internal/core/chain/outbox"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Restore verifies a snapshot from untrusted sources part by part, stores it as a checkpoint, and
// installs it. Until the certificate is verified it holds only the header and one response.
type Restore struct {
	chain  *Chain
	id     uint64
	next   PartID
	layout snapshotLayout

	tip           protocol.CertifiedHeader
	isTipVerified bool                // Until then, tip and layout are only the source's claims.
	committee     *protocol.Committee // The newest verified one.
	documents     protocol.Frontier
	sink          snapshotSink
	accountCount  uint64 // Zero before the manifest.
	writer        checkpoint.Writer
	outboxes      []outbox.Outbox
	verified      protocol.Frontier // Of the entries of the outbox that is being received.
	state         *ledger.State     // Set after the last part.
	paged         *checkpoint.Paged // From which state reads, or nil.

	hasDroppedFallback bool
	responseBytes      uint64 // Of the newest response.
}

// BeginRestore starts the download of a snapshot above the committed height.
func (c *Chain) BeginRestore() *Restore {
	committed := c.state.Committed()
	return &Restore{
		chain: c, id: c.reserveID(),
		next:      PartID{Kind: PartHeader, Height: committed.Header.Height + 1, Index: committed.Committee.Document.Epoch},
		committee: committed.Committee, documents: c.documents.Clone(), outboxes: make([]outbox.Outbox, len(committed.Channels)),
	}
}

// GetNextRequest returns the request whose response AddParts expects.
func (r *Restore) GetNextRequest() PartRequest {
	return PartRequest{PartID: r.next, MinBytes: r.chain.config.Limits.SnapshotResponseBytes}
}

// PredictNextRequest returns what GetNextRequest will return once AddParts has accepted response, if both requests are for chunks.
func (r *Restore) PredictNextRequest(response []byte) (_ PartRequest, isKnown bool) {
	var parts PartList
	request := r.GetNextRequest()
	if request.Kind != PartChunk || codec.Decode(response, &parts) != nil {
		return request, false
	}
	request.Index += uint64(len(parts))
	return request, len(parts) > 0 && request.Index < r.layout.chunkCount
}

// GetCertifiedHeight returns the height of the snapshot once its certificate is verified, and until then 0.
func (r *Restore) GetCertifiedHeight() uint64 {
	if !r.isTipVerified {
		return 0
	}
	return r.tip.Header.Height
}

// AddParts verifies and stores an encoded PartList off the loop, and then calls done. No other method may be
// called in between. The Restore has ended if done receives isFinished. An error without it means that the response to
// an interchangeable request was invalid, and that another source may respond to the next request.
func (r *Restore) AddParts(response []byte, done func(now time.Time, isFinished bool, err error)) {
	var responseErr error
	r.responseBytes = uint64(len(response))
	r.chain.config.Budget.RecordWrite(r.responseBytes)
	r.chain.startJob(func() error {
		wasInterchangeable := r.next.IsInterchangeable()
		err := r.addResponse(response)
		if wasInterchangeable && r.next.IsInterchangeable() && errors.Is(err, ledger.ErrInvalidSnapshot) {
			responseErr, err = err, nil
		}
		if r.writer.Segments != nil {
			err = errors.Join(err, r.writer.Segments.Close()) // The next write reopens it.
		}
		return err
	}, func(now time.Time, err error) {
		if err == nil {
			err = errors.Join(r.chain.checkNotAbandoned(&r.tip.Certificate), r.checkBlockTime(), r.checkRestartHeight())
		}
		isFinished := err != nil || r.state != nil
		r.chain.maintenance.isRestoring = r.sink != nil && !isFinished
		if err != nil {
			r.Abort()
		} else if r.state != nil {
			r.installSnapshot(now)
		}
		if err = errors.Join(responseErr, err); err != nil {
			err = fmt.Errorf("snapshot at height %d: %w", r.tip.Header.Height, err)
		}
		done(now, isFinished, err)
	})
}

// checkBlockTime refuses a snapshot that cannot descend from the committed block, because block time increases. Installing it would
// revert that block, and hide the fork.
func (r *Restore) checkBlockTime() error {
	header, committed := &r.tip.Header, &r.chain.GetCommitted().Header
	if header.Height > committed.Height && header.Time <= committed.Time {
		return fmt.Errorf("%w: its time does not follow that of the committed block %d", ledger.ErrInvalidSnapshot, committed.Height)
	}
	return nil
}

// checkRestartHeight refuses a complete snapshot that continues, after a restart ceremony, from below the committed block, or that
// lacks one of its orders.
func (r *Restore) checkRestartHeight() error {
	if r.state == nil {
		return nil
	}
	restored, committed := r.state.Committed().Registry, r.chain.GetCommitted()
	if restored.RestartView > committed.Registry.RestartView && restored.RestartHeight < committed.Header.Height {
		return fmt.Errorf("%w: a restart ceremony has continued after block %d, and has abandoned the committed block %d",
			ledger.ErrInvalidSnapshot, restored.RestartHeight, committed.Header.Height)
	}
	for _, order := range committed.Registry.ExecutedOrders {
		if restored.FindExecutedOrder(order.Hash) == nil {
			return fmt.Errorf("%w: its branch has not executed the restart order %s", ledger.ErrInvalidSnapshot, order.Hash)
		}
	}
	return nil
}

// Abort ends an unfinished Restore, and schedules the deletion of its files.
func (r *Restore) Abort() {
	r.chain.releaseID(r.id)
	r.chain.maintenance.isRestoring = false
	if r.paged != nil {
		_ = r.paged.Close() // Nothing was written.
	}
	if r.writer.Segments != nil {
		r.chain.updateManifest(true, func(*manifest) {})
	}
}

func (r *Restore) addResponse(response []byte) error {
	var parts PartList
	if err := codec.Decode(response, &parts); err != nil {
		return fmt.Errorf("%w: %w", ledger.ErrInvalidSnapshot, err)
	}
	request, byteCount, hasNextPart, isPrepared := r.GetNextRequest(), uint64(0), true, false
	for index, part := range parts {
		// The last part is refused before it is added, so that another source can still send it.
		_, hasLaterPart := r.layout.findNextPart(r.next)
		if !hasNextPart || (r.next.IsInterchangeable() && !hasLaterPart && index+1 < len(parts)) {
			return fmt.Errorf("%w: the response continues after the last part", ledger.ErrInvalidSnapshot)
		}
		if r.next.Kind == PartChunk && !isPrepared {
			if err := r.sink.prepareChunks(parts[index:]); err != nil {
				return err
			}
			isPrepared = true
		}
		if err := r.addPart(part); err != nil {
			return err
		}
		byteCount += uint64(len(part))
		r.next, hasNextPart = r.layout.findNextPart(r.next)
	}
	if request.Kind <= PartEpoch {
		if err := r.chain.store.EpochLog.Sync(); err != nil {
			return err
		}
	}
	if !hasNextPart {
		return r.sink.finishState()
	}
	if byteCount < request.MinBytes {
		return fmt.Errorf("%w: a response of %d bytes, expected at least %d", ledger.ErrInvalidSnapshot, byteCount, request.MinBytes)
	}
	return nil
}

func (r *Restore) addPart(part []byte) error {
	switch r.next.Kind {
	case PartHeader:
		return r.addHeader(part)
	case PartEpoch:
		return r.addEpoch(part)
	case PartManifest:
		return r.addManifest(part)
	case PartChunk:
		return r.sink.AddChunk(int(r.next.Index), part)
	default:
		return r.addOutboxEntries(part)
	}
}

func (r *Restore) addHeader(part []byte) error {
	if err := codec.Decode(part, &r.tip); err != nil {
		return err
	}
	header := &r.tip.Header
	if header.Height < r.next.Height || header.Epoch < r.committee.Document.Epoch {
		return fmt.Errorf("%w: it is not above the committed height %d", ledger.ErrInvalidSnapshot, r.next.Height-1)
	}
	r.layout.height, r.layout.finalEpoch = header.Height, header.Epoch
	if header.IsClosing() {
		r.layout.finalEpoch++
	}
	return r.verifyTip()
}

// verifyTip verifies the header if the newest verified committee is that of its epoch.
func (r *Restore) verifyTip() error {
	document := &r.committee.Document
	if document.Epoch != r.tip.Header.Epoch {
		return nil
	}
	err := r.tip.Verify(r.chain.store.Network, document)
	r.isTipVerified = err == nil
	return err
}

func (r *Restore) addEpoch(part []byte) error {
	record := new(blockstore.EpochRecord)
	if err := codec.Decode(part, record); err != nil {
		return err
	}
	if err := record.VerifyRecord(r.chain.store, &r.committee.Document); err != nil {
		return fmt.Errorf("epoch %d: %w", r.committee.Document.Epoch, err)
	}
	r.committee = new(record.Change.Next)
	if r.committee.Document.Epoch <= r.chain.GetCommitted().Committee.Document.Epoch {
		// The chain has advanced meanwhile and stores this epoch itself.
		r.documents.AppendLeaf(protocol.HashValue(&r.committee.Document))
	} else if err := r.chain.store.StoreEpoch(record, &r.documents); err != nil {
		return err
	}
	return r.verifyTip()
}

func (r *Restore) addManifest(part []byte) (err error) {
	if !r.isTipVerified {
		return fmt.Errorf("%w: no verified committee has the header's epoch %d", ledger.ErrInvalidSnapshot, r.tip.Header.Epoch)
	}
	if r.documents.ComputeTree() != r.tip.Header.Documents {
		return fmt.Errorf("%w: its header commits to other stake documents", ledger.ErrInvalidSnapshot)
	}
	if r.sink, err = r.newSink(part); err != nil {
		return err
	}
	if r.writer, err = r.chain.checkpoints.OpenWriter(r.id, 0); err != nil {
		return err
	}
	r.accountCount = r.sink.Version().CountAccounts()
	r.layout.chunkCount, r.layout.channels = uint64(r.sink.CountChunks()), r.sink.Version().Channels
	return r.writer.WriteRecord(part)
}

func (r *Restore) addOutboxEntries(encoded []byte) error {
	var part outboxPart
	if err := codec.Decode(encoded, &part); err != nil {
		return fmt.Errorf("%w: %w", ledger.ErrInvalidSnapshot, err)
	}
	box := &r.outboxes[r.next.Destination]
	tree := r.layout.channels[r.next.Destination].Outbox
	isFirstPart, verified := box.GetSize() == 0, r.verified.Clone()
	if isFirstPart {
		verified = part.base.Clone()
	}
	expected := min(tree.Size-r.next.Index, outboxEntriesPerPart)
	if verified.Size != r.next.Index || uint64(len(part.entries)) != expected {
		return fmt.Errorf("%w: %d outbox entries from index %d, expected %d from %d",
			ledger.ErrInvalidSnapshot, len(part.entries), verified.Size, expected, r.next.Index)
	}
	leaves := protocol.HashEach(part.entries)
	verified = verified.Extend(leaves...)
	if err := verified.VerifyPrefix(tree, part.remainder); err != nil {
		return fmt.Errorf("%w: outbox for shard %d: %w", ledger.ErrInvalidSnapshot, r.next.Destination, err)
	}
	if r.verified = verified; isFirstPart {
		box.Base = part.base
	}
	box.AppendEntries(part.entries, leaves)
	box.SpillPages(r.chain.store.OutboxLog, r.chain.config.Limits.ResidentOutboxPages)
	return r.chain.store.OutboxLog.Sync()
}

func (r *Restore) getCheckpoint() checkpoint.Checkpoint {
	return checkpoint.Checkpoint{ID: r.id, Header: r.tip.Header, Bytes: r.writer.Segments.GetEnd()}
}

// installSnapshot replaces the chain's state, unless the chain has reached the snapshot by itself.
func (r *Restore) installSnapshot(now time.Time) {
	c, header := r.chain, &r.tip.Header
	firstSkipped := c.state.Committed().Header.Height + 1
	if header.Height < firstSkipped {
		r.Abort()
		return
	}
	point := restartPoint{
		Checkpoint: r.getCheckpoint(), certificate: &r.tip.Certificate,
		outboxes: r.outboxes, replayPosition: c.findReplayPosition(), outboxFloor: outbox.FindFloor(r.outboxes, c.store.OutboxLog.GetEnd()),
	}
	c.releaseID(r.id)
	c.endServedSnapshots(now)
	c.updateManifest(true, func(next *manifest) {
		if c.config.OnBackfill != nil {
			next.setReplay(replay{base: next.restart.Checkpoint, end: header.Height + 1})
		}
		next.restart, next.requiredRevision, next.backfillEnd = point, next.revision, header.Height+1
		next.Gaps = append(next.Gaps, blockstore.Gap{NextHash: firstSkipped, NextBlock: firstSkipped, End: header.Height + 1})
	})
	c.setPagedCheckpoint(r.paged)
	c.installState(r.state, &point)
	c.resetCheckpoints(&point, point.Bytes)
	c.config.Logger.Info("installed a snapshot", "height", header.Height, "epoch", header.Epoch, "first_skipped_height", firstSkipped)
	c.announceCommit(now, nil)
}
