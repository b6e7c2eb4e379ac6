package store

import (
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// OpenPrefix returns the records in directory below end, which a Sync has made durable, and ignores the segments from end on.
// It reads no file, so only a later read finds damage. Appended records form one new segment at end; call TruncateSegments first.
func OpenPrefix(fileSystem vfs.FS, directory string, end Position) (*Segments, error) {
	s, err := ListSegments(fileSystem, directory, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	s.bases = slices.DeleteFunc(s.bases, func(base Position) bool { return base >= end })
	s.open.begin = end
	return s, nil
}

// TruncateSegments deletes the segments in directory that start at or after end. The creation of the next one makes that durable.
func TruncateSegments(fileSystem vfs.FS, directory string, end Position) error {
	s, err := ListSegments(fileSystem, directory, math.MaxUint64)
	for index := 0; err == nil && index < len(s.bases); index++ {
		if s.bases[index] >= end {
			err = removeIfPresent(fileSystem, s.getPath(s.bases[index]))
		}
	}
	return err
}

// GetFirstSegmentEnd returns the position of the second segment, or else GetEnd.
func (s *Segments) GetFirstSegmentEnd() Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.bases) > 1 {
		return s.bases[1]
	}
	return s.open.getEnd()
}

// CountOlderSegmentBytes returns the bytes from position up to the newest segment. It is valid before Recover.
func (s *Segments) CountOlderSegmentBytes(position Position) uint64 {
	if len(s.bases) == 0 {
		return 0
	}
	return max(position, s.getNewestBase()) - position
}

// ListSegmentRanges returns the positions of each segment.
func (s *Segments) ListSegmentRanges() []Range { return s.listSegments(Range{End: s.GetEnd()}) }

// GetPayloadPosition returns the position of the first byte that the next Append encodes, if no Sync precedes it.
func (s *Segments) GetPayloadPosition() Position { return s.GetEnd() + recordHeaderBytes }

// GetRecordPosition returns the position of the record whose payload starts at payloadPosition.
func GetRecordPosition(payloadPosition Position) Position { return payloadPosition - recordHeaderBytes }

// ReadLastRecord returns the record before the sync marker that ends segment, which must have payloadBytes.
func (s *Segments) ReadLastRecord(segment Range, payloadBytes uint64) ([]byte, error) {
	return s.Read(segment.End - min(segment.End-segment.Begin, payloadBytes+2*recordHeaderBytes))
}
