package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/protocol/codec"
)

const (
	logSegmentBytes    = 256 << 10
	maxRecordsPerEntry = 1 << 20
)

var tagLogEntry = codec.Tag{Domain: "WL", Version: 1}

// logEntry is one atomic change to a Log.
type logEntry struct {
	isRewrite bool // The records replace all earlier ones.
	records   [][]byte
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

// OpenLog returns the log in the directory at path, and its records. It writes nothing: the first
// Sync creates the directory. It drops a torn tail, and fails with ErrDamaged if synced data is invalid.
func OpenLog(fileSystem vfs.FS, path string) (*Log, [][]byte, error) {
	segments, err := ListSegments(fileSystem, path, logSegmentBytes)
	if err != nil {
		return nil, nil, err
	}
	// A crash can undo any subset of the removals of a Rewrite, so segments before the newest
	// rewrite may be followed by gaps. Only that rewrite and what follows it must be intact.
	var groups [][][]byte // The records of each segment, newest first.
	for index, base := range slices.Backward(segments.bases) {
		var group logEntry
		var err error
		if index == len(segments.bases)-1 {
			err = segments.Recover(base, group.mergeEntry)
		} else {
			older := &Segments{fileOpener: segments.fileOpener, bases: segments.bases, open: buffer{begin: base}}
			err = older.recoverSegment(index, group.mergeEntry)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("read %s: %w", path, err)
		}
		groups = append(groups, group.records)
		if group.isRewrite || base == 0 {
			slices.Reverse(groups)
			return &Log{segments}, slices.Concat(groups...), nil
		}
	}
	if len(segments.bases) > 0 {
		return nil, nil, fmt.Errorf("%w: the first segment of %s is missing", ErrDamaged, path)
	}
	return &Log{segments}, nil, nil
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
	return l.segments.RemoveBefore(position)
}

// Close syncs and releases the log.
func (l *Log) Close() error { return errors.Join(l.Sync(), l.Abandon()) }

// Abandon releases the log without writing. It discards the records appended since the last Sync.
func (l *Log) Abandon() error { return l.segments.Close() }
