package store

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/protocol/codec"
)

// MaxBufferedBytes bounds the records that wait for Sync. Append fails above it.
const MaxBufferedBytes = 256 << 20

// segmentNameFormat holds a segment's first position and the version of the record framing.
const segmentNameFormat = "%016x.v1"

// Segments is an append-only sequence of records in a directory of segment files. It is safe for
// concurrent use. A segment ends where the next begins, so a torn tail needs no truncation: the next
// segment starts at the end of the valid records.
type Segments struct {
	fileOpener
	segmentBytes uint64
	// BeforeWrite, if set, is called between the last Append that a Sync covers and its write. It can make the data durable from which
	// those records derive. Its error fails the Sync.
	BeforeWrite func() error
	// BypassesCache keeps large writes out of the page cache. It suits a log whose records are rarely read soon after they are written.
	BypassesCache bool

	mutex  sync.Mutex // Guards the next group, and is never held during I/O.
	bases  []Position // The first position of each segment file.
	sealed buffer     // The records that Sync is writing, or failed to write.
	open   buffer     // Newer records.

	syncMutex sync.Mutex // Serializes writers, and guards the next group.
	file      vfs.File   // The newest segment, opened by the first Sync.
	// needsSegment is set if the newest segment is torn or full, or if there is none.
	needsSegment bool
	// recovered holds what opening found from the last marker on, until Sync has written it again. It may exist only in
	// the page cache, and after a failed fsync Linux marks its pages clean, so that another fsync alone would skip them.
	recovered       buffer
	spare           []byte
	recentPeakBytes int // The size of the largest write, which decays with each later one.

	backlogMutex sync.Mutex     // Guards the next group, and keeps a buffer from being reused while it is copied.
	backlog      *mirrorBacklog // Nil without a Mirror.
	backlogEnd   Position       // The records below it have been passed to backlog.

	isNewestMissing atomic.Bool // A read has found that the newest segment was deleted.
	replacedBases   sync.Map    // Its keys are the bases whose file has replacementSuffix.
}

// buffer holds framed records that are not yet durable.
type buffer struct {
	begin Position
	data  []byte
	// storage is the array in which data began. It is nil if that was not reused.
	storage []byte
}

func (b buffer) getEnd() Position { return b.begin + uint64(len(b.data)) }

// getStorage returns the whole array that holds data.
func (b buffer) getStorage() []byte {
	if cap(b.data) > cap(b.storage) {
		return b.data[:0]
	}
	return b.storage
}

func (s *Segments) getPath(base Position) string {
	path := s.fileSystem.PathJoin(s.directory, fmt.Sprintf(segmentNameFormat, base))
	if _, isReplaced := s.replacedBases.Load(base); isReplaced {
		return path + replacementSuffix
	}
	return path
}

// findSegment returns the index in bases of the segment that holds position, or -1.
func (s *Segments) findSegment(position Position) int {
	index, _ := slices.BinarySearch(s.bases, position+1)
	return index - 1
}

// listSegments returns, for each segment that overlaps positions, its range up to positions.End.
func (s *Segments) listSegments(positions Range) (segments []Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := max(0, s.findSegment(positions.Begin)); index < len(s.bases) && s.bases[index] < positions.End; index++ {
		segment := Range{s.bases[index], positions.End}
		if index+1 < len(s.bases) {
			segment.End = min(segment.End, s.bases[index+1])
		}
		segments = append(segments, segment)
	}
	return segments
}

// Append buffers the encoding of value, which must not be empty, and returns its position.
func (s *Segments) Append(value codec.Value) (Position, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position, offset := s.open.getEnd(), len(s.open.data)
	if bufferedBytes := offset + len(s.sealed.data); bufferedBytes >= MaxBufferedBytes {
		return 0, fmt.Errorf("%w: %d bytes are waiting to be written to %s", ErrBufferFull, bufferedBytes, s.directory)
	}
	data := codec.Append(append(s.open.data, make([]byte, recordHeaderBytes)...), value)
	if length := len(data) - offset - recordHeaderBytes; length == 0 || length > MaxRecordBytes {
		return 0, fmt.Errorf("record has %d bytes, expected 1 to %d", length, MaxRecordBytes)
	}
	sealRecord(data[offset:], position)
	s.open.data = data
	return position, nil
}

// GetEnd returns a position above every record so far, and not above any later one.
func (s *Segments) GetEnd() Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.open.getEnd()
}

// GetBounds returns the position of the first segment, and the end of the durable records.
func (s *Segments) GetBounds() Range {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	bounds := Range{End: s.open.begin - uint64(len(s.sealed.data))}
	if len(s.bases) > 0 {
		bounds.Begin = s.bases[0]
	}
	return bounds
}

// CountBufferedBytes returns the size of the records that are not yet durable.
func (s *Segments) CountBufferedBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.sealed.data) + len(s.open.data)
}

// RemoveBefore deletes the segments that hold only positions below position.
func (s *Segments) RemoveBefore(position Position) error {
	s.mutex.Lock()
	obsolete := s.bases[:max(0, s.findSegment(position))]
	s.bases = s.bases[len(obsolete):]
	s.mutex.Unlock()
	if len(obsolete) == 0 {
		return nil
	}
	for _, base := range obsolete {
		path := s.getPath(base)
		if _, isReplaced := s.replacedBases.LoadAndDelete(base); isReplaced {
			_ = s.fileSystem.Remove(s.getPath(base)) // Its inode may still be damaged.
		}
		if err := removeIfPresent(s.fileSystem, path); err != nil {
			return err
		}
	}
	return SyncDirectory(s.fileSystem, s.directory)
}

// Close releases the open file. It discards buffered records.
func (s *Segments) Close() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	return closeOptional(&s.file)
}
