package chain

import (
	"errors"
	"fmt"
	"math"

	"github.com/nalora/nalora/internal/ledger"
	"github.com/nalora/nalora/internal/store"
	"github.com/nalora/nalora/protocol/codec"
)

// checkpointSyncBytes is the size of each write of a checkpoint. Small writes keep the fsync that
// precedes a vote from waiting behind a large one.
const checkpointSyncBytes = 1 << 20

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

// writeCheckpoint durably stores snapshot under id. It runs off the loop.
func (c *Chain) writeCheckpoint(id uint64, snapshot *ledger.Snapshot) (checkpoint, error) {
	writer, err := c.createCheckpoint(id)
	if err != nil {
		return checkpoint{}, err
	}
	err = writer.writeRecord(snapshot.EncodeManifest())
	for index := 0; err == nil && index < snapshot.CountChunks(); index++ {
		if err = writer.writeRecord(snapshot.EncodeChunk(index)); c.isClosed.Load() {
			err = ErrClosed
		}
	}
	if err == nil {
		err = writer.segments.Sync()
	}
	if err = errors.Join(err, writer.segments.Close()); err != nil {
		// A partial checkpoint must not occupy a disk that is already full.
		return checkpoint{}, errors.Join(err, c.config.FS.RemoveAll(c.files.getCheckpointPath(id)))
	}
	return checkpoint{id: id, header: snapshot.Version().Header, bytes: writer.segments.GetEnd()}, nil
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
	if err != nil && !errors.Is(err, ledger.ErrInvalidSnapshot) || errors.Is(err, codec.ErrUnsupportedVersion) {
		return nil, err
	}
	if err != nil || restorer == nil || chunkCount < restorer.CountChunks() {
		return nil, errors.Join(fmt.Errorf("%w: the checkpoint in %s is incomplete or invalid", store.ErrDamaged, path), err)
	}
	return restorer.Finish()
}
