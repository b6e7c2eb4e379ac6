package chain

import (
	"errors"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/storage/store"
)

const (
	// checkpointSyncBytes is the size of each write of a checkpoint. Small writes keep the fsync that
	// precedes a vote from waiting behind a large one.
	checkpointSyncBytes = 1 << 20
	// checkpointStepInterval spaces those writes, so that a checkpoint takes a small share of a busy core.
	checkpointStepInterval = 100 * time.Millisecond
	// incrementStepBytes is how much of an increment one step writes. Its accounts stay in memory until it is complete.
	incrementStepBytes = 4 << 20
)

// checkpointWriter stores the records of a ledger.CheckpointEncoder, or the manifest and chunks of a downloaded snapshot.
type checkpointWriter struct {
	segments *store.Segments
}

// openCheckpointWriter continues the checkpoint id after its first byteCount bytes, in a new file. It deletes what a crash has left there.
func (c *Chain) openCheckpointWriter(id, byteCount uint64) (checkpointWriter, error) {
	path := c.files.getCheckpointPath(id)
	if err := store.TruncateSegments(c.config.FS, path, byteCount); err != nil {
		return checkpointWriter{}, err
	}
	segments, err := store.OpenPrefix(c.config.FS, path, byteCount)
	return checkpointWriter{segments}, err
}

func (w checkpointWriter) writeRecord(record []byte) error {
	if _, err := w.segments.Append(rawRecord(record)); err != nil || w.segments.CountBufferedBytes() < checkpointSyncBytes {
		return err
	}
	return w.segments.Sync()
}

// checkpointJob writes a snapshot or an increment in steps. Its methods run off the loop, one at a time.
type checkpointJob struct {
	chain   *Chain
	id      uint64
	begin   store.Position // The size of the checkpoint that an increment extends. It is 0 for a snapshot.
	encoder *ledger.CheckpointEncoder
	paged   *pagedCheckpoint // Nil for a plain checkpoint.

	writer checkpointWriter
	// result is set by the last step.
	result *checkpoint
}

// writeStep durably stores the next records. The last step, and one that fails, release the encoder.
func (j *checkpointJob) writeStep() error {
	isDone, err := j.writeRecords()
	if segments := j.writer.segments; segments != nil {
		if j.paged == nil {
			segments.EvictPages(segments.GetBounds())
		}
		err = errors.Join(err, segments.Close()) // The next write reopens it.
	}
	if err != nil {
		j.encoder.Release()
		// A partial checkpoint must not occupy a disk that is already full.
		fileSystem, path := j.chain.config.FS, j.chain.files.getCheckpointPath(j.id)
		if j.begin == 0 {
			return errors.Join(err, fileSystem.RemoveAll(path))
		}
		return errors.Join(err, store.TruncateSegments(fileSystem, path, j.begin))
	}
	if isDone {
		j.encoder.Release()
		j.result = &checkpoint{id: j.id, header: j.encoder.Version().Header, bytes: j.writer.segments.GetEnd()}
	}
	return nil
}

func (j *checkpointJob) writeRecords() (isDone bool, err error) {
	if j.writer.segments == nil {
		if j.writer, err = j.chain.openCheckpointWriter(j.id, j.begin); err != nil {
			return false, err
		}
	}
	segments, stepBytes := j.writer.segments, uint64(checkpointSyncBytes)
	if j.begin > 0 {
		stepBytes = incrementStepBytes
	}
	for end := segments.GetEnd() + stepBytes; err == nil && !isDone && segments.GetEnd() < end; {
		record := j.encoder.EncodeRecord(segments.GetPayloadPosition())
		if isDone = record == nil; !isDone {
			err = j.writer.writeRecord(record)
		}
	}
	if err != nil {
		return false, err
	}
	return isDone, segments.Sync()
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
