package checkpoint

import (
	"errors"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/storage/store"
)

const (
	// syncBytes is the size of each write of a checkpoint. Small writes keep the fsync that
	// precedes a vote from waiting behind a large one.
	syncBytes = 1 << 20
	// incrementStepBytes is how much of an increment one step writes at least. Its accounts stay in memory until it is complete.
	incrementStepBytes = 4 << 20
)

// Writer stores the records of a ledger.CheckpointEncoder, or the manifest and chunks of a downloaded snapshot.
type Writer struct {
	Segments *store.Segments
}

// OpenWriter continues the checkpoint id after its first byteCount bytes, in a new file. It deletes what a crash has left there.
func (s *Store) OpenWriter(id, byteCount uint64) (Writer, error) {
	path := s.GetPath(id)
	if err := store.TruncateSegments(s.config.FS, path, byteCount); err != nil {
		return Writer{}, err
	}
	segments, err := store.OpenPrefix(s.config.FS, path, byteCount)
	return Writer{segments}, err
}

// WriteRecord appends record, and syncs after each syncBytes.
func (w Writer) WriteRecord(record []byte) error { return w.BufferRecord(record, syncBytes) }

// BufferRecord appends record, and syncs once maxBytes are buffered.
func (w Writer) BufferRecord(record []byte, maxBytes int) error {
	if _, err := w.Segments.Append(blockstore.RawRecord(record)); err != nil || w.Segments.CountBufferedBytes() < maxBytes {
		return err
	}
	return w.Segments.Sync()
}

// Job writes a snapshot or an increment in steps. Its methods run off the loop, one at a time.
type Job struct {
	Store   *Store
	ID      uint64
	Begin   store.Position // The size of the checkpoint that an increment extends. It is 0 for a snapshot.
	Encoder *ledger.CheckpointEncoder
	Paged   *Paged // Nil for a plain checkpoint.

	Writer Writer
	// Result is set by the last step.
	Result *Checkpoint
}

// WriteStep durably stores the next records, and at least minBytes unless they end. The last step, and one that fails, release
// the encoder.
func (j *Job) WriteStep(minBytes uint64) error {
	isDone, err := j.writeRecords(minBytes)
	if segments := j.Writer.Segments; segments != nil {
		if j.Paged == nil {
			segments.EvictPages(segments.GetBounds())
		}
		err = errors.Join(err, segments.Close()) // The next write reopens it.
	}
	if err != nil {
		j.Encoder.Release()
		// A partial checkpoint must not occupy a disk that is already full.
		fileSystem, path := j.Store.config.FS, j.Store.GetPath(j.ID)
		if j.Begin == 0 {
			return errors.Join(err, fileSystem.RemoveAll(path))
		}
		return errors.Join(err, store.TruncateSegments(fileSystem, path, j.Begin))
	}
	if isDone {
		j.Encoder.Release()
		j.Result = &Checkpoint{ID: j.ID, Header: j.Encoder.Version().Header, Bytes: j.Writer.Segments.GetEnd()}
	}
	return nil
}

func (j *Job) writeRecords(minBytes uint64) (isDone bool, err error) {
	if j.Writer.Segments == nil {
		if j.Writer, err = j.Store.OpenWriter(j.ID, j.Begin); err != nil {
			return false, err
		}
	}
	segments, stepBytes := j.Writer.Segments, uint64(syncBytes)
	if j.Begin > 0 {
		stepBytes = incrementStepBytes
	}
	for end := segments.GetEnd() + max(stepBytes, minBytes); err == nil && !isDone && segments.GetEnd() < end; {
		record := j.Encoder.EncodeRecord(segments.GetPayloadPosition())
		if isDone = record == nil; !isDone {
			err = j.Writer.WriteRecord(record)
		}
	}
	if err != nil {
		return false, err
	}
	return isDone, segments.Sync()
}

// WriteAll performs the remaining steps without a pause.
func (j *Job) WriteAll() (Checkpoint, error) {
	for j.Result == nil {
		if j.Store.config.IsClosed() {
			return Checkpoint{}, ErrClosed
		}
		if err := j.WriteStep(0); err != nil {
			return Checkpoint{}, err
		}
	}
	return *j.Result, nil
}
