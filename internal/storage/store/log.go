package store

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/protocol/codec"
)

const (
	// logSegmentBytes is small, because opening reads the replaced records of up to one segment.
	logSegmentBytes    = 256 << 10
	maxRecordsPerEntry = 1 << 20
)

var tagLogEntry = codec.Tag{Domain: "WL", Version: 1}

// logEntry is one atomic change to a Log.
type logEntry struct {
	isRewrite bool // The records replace all earlier ones.
	records   [][]byte
	isDamaged bool // Not stored: an entry after the newest rewrite is unreadable.
}

func (e *logEntry) Code(c *codec.Codec) {
	c.Tag(tagLogEntry)
	c.Bool(&e.isRewrite)
	codec.List(c, &e.records, maxRecordsPerEntry, func(record *[]byte, c *codec.Codec) { c.Bytes(record, MaxRecordBytes) })
}

// mergeEntry applies the encoded entry that follows e.
func (e *logEntry) mergeEntry(_ Position, encoded []byte) error {
	var next logEntry
	err := codec.Decode(encoded, &next)
	if next.isRewrite {
		*e = next
	} else {
		e.records = append(e.records, next.records...)
	}
	return err
}

// Log is a sequence of records that fits in memory and can be replaced atomically. It is safe for
// concurrent use.
type Log struct {
	segments *Segments
}

// OpenLog returns the log in the directory at path, and its records. It writes nothing: the first Sync creates the
// directory. It drops a torn tail. If a current record is lost, it returns ErrDamaged with a log that must be rewritten.
// That error also satisfies IsDeviceError if the record may be intact.
func OpenLog(fileSystem vfs.FS, path string) (*Log, [][]byte, error) {
	segments, err := ListSegments(fileSystem, path, logSegmentBytes)
	if err != nil {
		return nil, nil, err
	}
	// A crash can undo any subset of the removals of a Rewrite, so segments before the newest
	// rewrite may be followed by gaps. Only that rewrite and what follows it must be intact.
	var merged logEntry
	if err := segments.Recover(0, Visitor{VisitRecord: merged.mergeEntry, VisitDamage: func(Range) error {
		merged.isDamaged = true
		return nil
	}}); err != nil {
		return nil, nil, fmt.Errorf("read %s: %w", path, err)
	}
	if merged.isDamaged {
		err = fmt.Errorf("%w: %s has an invalid record or lacks a segment", ErrDamaged, path)
		return &Log{segments: segments}, nil, errors.Join(err, segments.fileSystem.GetFailure())
	}
	return &Log{segments: segments}, merged.records, nil
}

// OpenLogOrSetAside is OpenLog for records that cannot be recomputed. If the device has returned invalid bytes, it renames the
// directory to asidePath, and returns an empty log. If the device has failed a read, it changes nothing and returns an error.
func OpenLogOrSetAside(fileSystem vfs.FS, path string) (log *Log, records [][]byte, asidePath string, err error) {
	log, records, err = OpenLog(fileSystem, path)
	if IsDeviceError(err) {
		cause, _ := errors.AsType[syscall.Errno](err)
		return nil, nil, "", fmt.Errorf("the disk cannot read %s, which may be intact. Start again once the disk works, "+
			"or move that directory away to continue as after its loss: %w", path, cause)
	} else if errors.Is(err, ErrDamaged) {
		if asidePath, err = SetAside(fileSystem, path); err == nil {
			log, records, err = OpenLog(fileSystem, path)
		}
	}
	return log, records, asidePath, err
}

// Append buffers a copy of record. It performs no I/O.
func (l *Log) Append(record []byte) error {
	_, err := l.segments.Append(&logEntry{records: [][]byte{record}})
	return err
}

// Sync makes all appended records durable. After an error it can be called again.
func (l *Log) Sync() error { return l.segments.Sync() }

// Rewrite durably replaces all records. After an error or a crash the log holds either the old or the new ones.
func (l *Log) Rewrite(records [][]byte) error {
	// Syncing first keeps retries against a full disk from growing the buffer.
	if err := l.Sync(); err != nil {
		return err
	}
	position, err := l.segments.Append(&logEntry{isRewrite: true, records: records})
	if err != nil {
		return err
	}
	if err := l.Sync(); err != nil {
		return err
	}
	l.segments.releaseBuffers() // They have the size of the whole log, and rewrites are rare.
	return l.segments.RemoveBefore(position)
}

// Close syncs and releases the log.
func (l *Log) Close() error { return errors.Join(l.Sync(), l.Abandon()) }

// Abandon releases the log without writing. It discards the records appended since the last Sync.
func (l *Log) Abandon() error { return l.segments.Close() }
