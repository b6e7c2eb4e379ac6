package chain

import (
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/internal/ledger"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Restore verifies a snapshot from one untrusted source part by part, stores it as a checkpoint, and
// installs it. Until the certificate is verified it holds only the header and one part.
type Restore struct {
	chain *Chain
	id    uint64
	next  PartID

	tip       protocol.CertifiedHeader
	committee *protocol.Committee // The newest verified one.
	documents protocol.Frontier
	restorer  *ledger.Restorer
	writer    checkpointWriter
	outboxes  []outbox
	verified  protocol.Frontier // Of the entries of the outbox that is being received.
	state     *ledger.State     // Set after the last part.
}

// BeginRestore starts the download of a snapshot above the committed height.
func (c *Chain) BeginRestore() *Restore {
	committed := c.state.Committed()
	return &Restore{
		chain: c, id: c.reserveID(), next: PartID{Kind: PartHeader, Height: committed.Header.Height + 1},
		committee: committed.Committee, documents: c.documents.Clone(), outboxes: make([]outbox, len(committed.Channels)),
	}
}

// GetNextPart names the part that AddPart expects.
func (r *Restore) GetNextPart() PartID { return r.next }

// AddPart verifies and stores a part off the loop, and then calls done. No other method may be called
// in between. The Restore has ended if done receives isFinished, which it does with every error.
func (r *Restore) AddPart(part []byte, done func(now time.Time, isFinished bool, err error)) {
	r.chain.startJob(func() error {
		err := r.verifyPart(part)
		if r.writer.segments != nil {
			err = errors.Join(err, r.writer.segments.Close()) // The next write reopens it.
		}
		return err
	}, func(now time.Time, err error) {
		if err != nil {
			err = fmt.Errorf("snapshot at height %d: %w", r.tip.Header.Height, err)
			r.Abort()
		} else if r.state != nil {
			r.installSnapshot(now)
		}
		done(now, err != nil || r.state != nil, err)
	})
}

// Abort ends an unfinished Restore, and schedules the deletion of its files.
func (r *Restore) Abort() {
	r.chain.releaseID(r.id)
	if r.restorer != nil {
		r.chain.updateManifest(true, func(*manifest) {})
	}
}

func (r *Restore) verifyPart(part []byte) error {
	switch r.next.Kind {
	case PartHeader:
		return r.addHeader(part)
	case PartEpochs:
		return r.addEpochs(part)
	case PartManifest:
		return r.addManifest(part)
	case PartChunks:
		return r.addChunks(part)
	default:
		return r.addOutboxEntries(part)
	}
}

func (r *Restore) addHeader(part []byte) error {
	if err := codec.Decode(part, &r.tip); err != nil {
		return err
	}
	if header := &r.tip.Header; header.Height < r.next.Height || header.Epoch < r.committee.Document.Epoch {
		return fmt.Errorf("%w: it is not above the committed height %d", ledger.ErrInvalidSnapshot, r.next.Height-1)
	}
	return r.selectEpoch()
}

// getFinalEpoch returns the epoch of the committee that follows the snapshot's header.
func (r *Restore) getFinalEpoch() uint64 {
	if r.tip.Header.IsClosing() {
		return r.tip.Header.Epoch + 1
	}
	return r.tip.Header.Epoch
}

// selectEpoch verifies the header once its committee is known, and selects the next part.
func (r *Restore) selectEpoch() error {
	document := &r.committee.Document
	r.next = PartID{Kind: PartManifest, Height: r.tip.Header.Height}
	if document.Epoch < r.getFinalEpoch() {
		r.next.Kind, r.next.Index = PartEpochs, document.Epoch
	}
	if document.Epoch == r.tip.Header.Epoch {
		return r.tip.Verify(r.chain.network, document)
	}
	return nil
}

func (r *Restore) addEpochs(encoded []byte) error {
	var part epochsPart
	if err := codec.Decode(encoded, &part); err != nil {
		return err
	}
	if expected := min(r.getFinalEpoch()-r.next.Index, epochsPerPart); uint64(len(part)) != expected {
		return fmt.Errorf("%w: %d epoch changes, expected %d", ledger.ErrInvalidSnapshot, len(part), expected)
	}
	for index := range part {
		record := &part[index]
		if err := record.verifyRecord(r.chain.network, &r.committee.Document); err != nil {
			return fmt.Errorf("epoch %d: %w", r.committee.Document.Epoch, err)
		}
		r.committee = new(record.change.Next)
		if r.committee.Document.Epoch <= r.chain.GetCommitted().Committee.Document.Epoch {
			// The chain has advanced meanwhile and stores this epoch itself.
			r.documents.AppendLeaf(protocol.HashValue(&r.committee.Document))
		} else if err := r.chain.storeEpoch(record, &r.documents); err != nil {
			return err
		}
		if err := r.selectEpoch(); err != nil {
			return err
		}
	}
	return r.chain.files.epochs.Sync()
}

func (r *epochRecord) verifyRecord(network protocol.NetworkID, document *protocol.StakeDocument) error {
	if err := r.change.Verify(network, document); err != nil {
		return err
	}
	if protocol.NewTree(protocol.HashEach(r.channels)) != r.change.Closing.Header.Channels {
		return fmt.Errorf("%w: the channel table does not match the closing header", protocol.ErrInvalidProof)
	}
	return nil
}

func (r *Restore) addManifest(part []byte) (err error) {
	if r.documents.ComputeTree() != r.tip.Header.Documents {
		return fmt.Errorf("%w: its header commits to other stake documents", ledger.ErrInvalidSnapshot)
	}
	if r.restorer, err = ledger.NewRestorer(r.chain.config.Genesis, &r.tip.Header, part); err != nil {
		return err
	}
	if r.writer, err = r.chain.createCheckpoint(r.id); err != nil {
		return err
	}
	r.next.Kind = PartChunks
	return r.writer.writeRecord(part)
}

func (r *Restore) addChunks(encoded []byte) error {
	var part chunksPart
	if err := codec.Decode(encoded, &part); err != nil {
		return err
	}
	chunkCount := uint64(r.restorer.CountChunks())
	if expected := min(chunkCount-r.next.Index, chunksPerPart); uint64(len(part)) != expected {
		return fmt.Errorf("%w: %d chunks, expected %d", ledger.ErrInvalidSnapshot, len(part), expected)
	}
	for _, chunk := range part {
		if err := r.restorer.AddChunk(int(r.next.Index), chunk); err != nil {
			return err
		}
		if err := r.writer.writeRecord(chunk); err != nil {
			return err
		}
		r.next.Index++
	}
	if r.next.Index < chunkCount {
		return nil
	}
	return r.selectOutbox(0)
}

// selectOutbox selects the first outbox from destination on that has entries, or finishes the download.
func (r *Restore) selectOutbox(destination protocol.ShardID) (err error) {
	for channels := r.restorer.Version().Channels; int(destination) < len(channels); destination++ {
		if channel := &channels[destination]; channel.Outbox.Size > 0 {
			r.next.Kind = PartOutbox
			r.next.Destination = destination
			r.next.Index = channel.Acknowledged &^ (outboxPageEntries - 1)
			return nil
		}
	}
	if err := r.writer.segments.Sync(); err != nil {
		return err
	}
	r.state, err = r.restorer.Finish()
	return err
}

func (r *Restore) addOutboxEntries(encoded []byte) error {
	var part outboxPart
	if err := codec.Decode(encoded, &part); err != nil {
		return err
	}
	box := &r.outboxes[r.next.Destination]
	tree := r.restorer.Version().Channels[r.next.Destination].Outbox
	if box.getSize() == 0 {
		box.base, r.verified = part.base, part.base.Clone()
	}
	expected := min(tree.Size-r.next.Index, outboxEntriesPerPart)
	if r.verified.Size != r.next.Index || uint64(len(part.entries)) != expected {
		return fmt.Errorf("%w: %d outbox entries from index %d, expected %d from %d",
			ledger.ErrInvalidSnapshot, len(part.entries), r.verified.Size, expected, r.next.Index)
	}
	leaves := protocol.HashEach(part.entries)
	r.verified = r.verified.Extend(leaves...)
	if err := r.verified.VerifyPrefix(tree, part.remainder); err != nil {
		return fmt.Errorf("outbox for shard %d: %w", r.next.Destination, err)
	}
	box.appendEntries(part.entries, leaves)
	box.spillPages(r.chain.files.outbox, r.chain.config.Limits.ResidentOutboxPages)
	if err := r.chain.files.outbox.Sync(); err != nil {
		return err
	}
	r.next.Index = r.verified.Size
	if r.next.Index < tree.Size {
		return nil
	}
	return r.selectOutbox(r.next.Destination + 1)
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
		checkpoint: checkpoint{id: r.id, header: *header, bytes: r.writer.segments.GetEnd()}, certificate: &r.tip.Certificate,
		outboxes: r.outboxes, replayPosition: c.findReplayPosition(), outboxFloor: findOutboxFloor(r.outboxes, c.files.outbox.GetEnd()),
	}
	c.releaseID(r.id)
	c.updateManifest(true, func(next *manifest) {
		if c.config.OnBackfill != nil {
			if next.replayEnd == 0 {
				next.replayBase = next.restart.checkpoint
			}
			next.replayEnd = header.Height + 1
		}
		next.restart, next.requiredRevision, next.backfillEnd = point, next.revision, header.Height+1
		next.gaps = append(next.gaps, Gap{NextHash: firstSkipped, NextBlock: firstSkipped, End: header.Height + 1})
	})
	c.installState(r.state, &point)
	c.config.Logger.Info("installed a snapshot", "height", header.Height, "epoch", header.Epoch, "first_skipped_height", firstSkipped)
	c.announceCommit(now, nil)
}
