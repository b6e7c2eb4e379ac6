package checkpointio

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/nalora/nalora/protocol/codec"
)

// ErrInvalidSnapshot is wrapped by every error in the content of a snapshot or a checkpoint.
var ErrInvalidSnapshot = errors.New("invalid snapshot")

// ErrUnreadableState is wrapped by the panic of a State or a Snapshot that cannot read intact data from its Storage.
var ErrUnreadableState = errors.New("cannot read the accounts from the checkpoint")

// CatchUnreadableState returns the error of run, or its panic with ErrUnreadableState. The state that has panicked must not be used again.
func CatchUnreadableState(run func() error) (err error) {
	defer func() {
		if failure := recover(); failure != nil {
			if err, _ = failure.(error); !errors.Is(err, ErrUnreadableState) {
				panic(failure)
			}
		}
	}()
	return run()
}

// Storage holds the records of an indexed checkpoint, at the positions that CheckpointEncoder.EncodeRecord was given.
// It must be safe for concurrent use. Everything that it returns is verified.
type Storage interface {
	io.ReaderAt
	// ReportFailure receives the error of a read that a State cannot continue without. The State then panics.
	ReportFailure(err error)
}

// AbortOnError reports err to storage and panics with ErrUnreadableState, unless err is nil.
func AbortOnError(storage Storage, err error) {
	if err != nil {
		storage.ReportFailure(err)
		panic(fmt.Errorf("%w: %w", ErrUnreadableState, err))
	}
}

// CodeUint32 codes each of values in four bytes.
func CodeUint32(c *codec.Codec, values ...*uint32) {
	for _, value := range values {
		var encoded [4]byte
		binary.BigEndian.PutUint32(encoded[:], *value)
		if c.Fixed(encoded[:]); c.IsDecoding() {
			*value = binary.BigEndian.Uint32(encoded[:])
		}
	}
}

// RecordWriter stores the records of a checkpoint in order.
type RecordWriter interface {
	// GetPosition returns the position at which WriteRecord stores the first byte of the next record.
	GetPosition() uint64
	// WriteRecord does not retain record.
	WriteRecord(record []byte) error
	// OpenStorage returns a reader of the records so far.
	OpenStorage() (Storage, error)
}
