package chain

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// checkpointSyncBytes is the size of each write of a checkpoint. Small writes keep the fsync that
	// precedes a vote from waiting behind a large one.
	checkpointSyncBytes = 1 << 20
	// checkpointStepInterval spaces those writes, so that a checkpoint takes a small share of a busy core.
	checkpointStepInterval = 100 * time.Millisecond
)

// checkpointWriter stores a ledger snapshot as records: its manifest, and then its chunks in order.
type checkpointWriter struct {
	segments *store.Segments
}

func (c *Chain) createCheckpoint(id uint64) (checkpointWriter, error) {
	segments, err := store.OpenSegments(c.config.FS, c.files.getCheckpointPath(id), math.MaxUint64, 0, nil)
	return checkpointWriter{segments}, err
}

func (w checkpointWriter) writeRecord(record []byte) error {
	if _, err := w.segments.Append(rawRecord(record)); err != nil || w.segments.CountBufferedBytes() < checkpointSyncBytes {
		return err
	}
	return w.segments.Sync()
}

// checkpointJob writes a snapshot in steps. Its methods run off the loop, one at a time.
type checkpointJob struct {
	chain    *Chain
	id       uint64
	snapshot *ledger.Snapshot

	writer    checkpointWriter
	nextChunk int
	// result is set by the last step.
	result *checkpoint
}

// writeStep durably stores the next checkpointSyncBytes. The last step, and one that fails, release the snapshot.
func (j *checkpointJob) writeStep() error {
	err := j.writeRecords()
	if segments := j.writer.segments; segments != nil {
		segments.EvictPages(segments.GetBounds())
		err = errors.Join(err, segments.Close()) // The next write reopens it.
	}
	if err != nil {
		j.snapshot.Release()
		// A partial checkpoint must not occupy a disk that is already full.
		return errors.Join(err, j.chain.config.FS.RemoveAll(j.chain.files.getCheckpointPath(j.id)))
	}
	if j.nextChunk == j.snapshot.CountChunks() {
		j.snapshot.Release()
		j.result = &checkpoint{id: j.id, header: j.snapshot.Version().Header, bytes: j.writer.segments.GetEnd()}
	}
	return nil
}

func (j *checkpointJob) writeRecords() (err error) {
	if j.writer.segments == nil {
		if j.writer, err = j.chain.createCheckpoint(j.id); err != nil {
			return err
		}
		if err := j.writer.writeRecord(j.snapshot.EncodeManifest()); err != nil {
			return err
		}
	}
	end := j.writer.segments.GetEnd() + checkpointSyncBytes
	for ; j.nextChunk < j.snapshot.CountChunks() && j.writer.segments.GetEnd() < end; j.nextChunk++ {
		j.snapshot.ReleaseChunksBefore(j.nextChunk)
		if err := j.writer.writeRecord(j.snapshot.EncodeChunk(j.nextChunk)); err != nil {
			return err
		}
	}
	return j.writer.segments.Sync()
}

// writeAll performs the remaining steps without a pause.
func (j *checkpointJob) writeAll() (checkpoint, error) {
	for j.result == nil {
		if j.chain.isClosed.Load() {
			return checkpoint{}, ErrClosed
		}
		if err := j.writeStep(); err != nil {
			return checkpoint{}, err
		}
	}
	return *j.result, nil
}

// LoadOldestState returns a new copy of the oldest state from which the stored blocks lead to the tip:
// the genesis state if no block is missing, and otherwise the checkpoint. It is safe off the loop.
func (c *Chain) LoadOldestState() (*ledger.State, error) {
	stored := c.manifest.Load()
	if stored.firstHeight == 1 && len(stored.gaps) == 0 {
		return c.loadCheckpoint(checkpoint{})
	}
	return c.loadCheckpoint(stored.restart.checkpoint)
}

// loadCheckpoint returns the state of stored, verified against its header.
func (c *Chain) loadCheckpoint(stored checkpoint) (*ledger.State, error) {
	if stored.id == 0 {
		allocations, err := c.config.LoadAllocations()
		if err != nil {
			return nil, err
		}
		return ledger.NewState(c.config.Genesis, c.config.Shard, allocations)
	}
	var restorer *ledger.Restorer
	chunkCount, path := 0, c.files.getCheckpointPath(stored.id)
	_, err := store.OpenSegments(c.config.FS, path, math.MaxUint64, 0, func(_ store.Position, record []byte) (err error) {
		if restorer == nil {
			restorer, err = ledger.NewRestorer(c.config.Genesis, &stored.header, record)
			return err
		}
		chunkCount++
		return restorer.AddChunk(chunkCount-1, record)
	})
	// A checkpoint that a newer release wrote is not damaged, and must not be discarded.
	if (err != nil && !errors.Is(err, ledger.ErrInvalidSnapshot)) || errors.Is(err, codec.ErrUnsupportedVersion) {
		return nil, err
	}
	if err != nil || restorer == nil || chunkCount < restorer.CountChunks() {
		return nil, errors.Join(fmt.Errorf("%w: the checkpoint in %s is incomplete or invalid", store.ErrDamaged, path), err)
	}
	return restorer.Finish()
}
