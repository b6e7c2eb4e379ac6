package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// OpenSegments is ListSegments followed by Recover.
func OpenSegments(
	fileSystem vfs.FS, directory string, segmentBytes uint64, start Position, visit func(Position, []byte) error,
) (*Segments, error) {
	s, err := ListSegments(fileSystem, directory, segmentBytes)
	if err != nil {
		return nil, err
	}
	return s, s.Recover(start, visit)
}

// ListSegments finds the segments in directory, which need not exist. Recover must be called next. A
// new segment begins once the current one holds segmentBytes.
func ListSegments(fileSystem vfs.FS, directory string, segmentBytes uint64) (*Segments, error) {
	s := &Segments{fileOpener: fileOpener{fileSystem: fileSystem, directory: directory}, segmentBytes: segmentBytes, needsSegment: true}
	names, err := ListDirectory(fileSystem, directory)
	for _, name := range names {
		var base Position
		if _, err := fmt.Sscanf(name, segmentNameFormat, &base); err != nil || name != fmt.Sprintf(segmentNameFormat, base) {
			return nil, fmt.Errorf("%s holds %q, which is not a segment in format version 1", directory, name)
		}
		s.bases = append(s.bases, base)
	}
	return s, err
}

// Recover finds the end of the valid records, and writes nothing. The caller guarantees that those
// before start are durable. Unless visit is nil, it receives each later one, and may retain it and Read
// earlier ones.
func (s *Segments) Recover(start Position, visit func(Position, []byte) error) error {
	s.open.begin = start
	if len(s.bases) == 0 && start == 0 {
		return nil
	}
	firstIndex := s.findSegment(start)
	if firstIndex < 0 {
		return fmt.Errorf("%w: %s has no segment for position %d", ErrDamaged, s.directory, start)
	}
	for index := firstIndex; index < len(s.bases); index++ {
		if err := s.recoverSegment(index, visit); err != nil {
			return err
		}
	}
	s.hasRecoveredData = true
	return nil
}

func (s *Segments) recoverSegment(index int, visit func(Position, []byte) error) (err error) {
	base := s.bases[index]
	file, err := s.fileSystem.Open(s.getPath(base))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	information, err := file.Stat()
	if err != nil {
		return err
	}
	segment := extent{reader: file, begin: base, end: base + uint64(information.Size())}
	isNewest := index == len(s.bases)-1
	if !isNewest {
		segment.end = s.bases[index+1]
	}
	start := s.open.begin
	s.open.begin = segment.end // Read takes it as the end of the newest segment.
	position, err := segment.scanRecords(start, visit)
	if err != nil {
		return err
	}
	s.open.begin = position
	s.needsSegment = position != segment.end || position-base >= s.segmentBytes
	if position == segment.end {
		return nil
	}
	// A start position can follow a marker that was lost, but never a lost record.
	isDamaged := !isNewest || position > segment.end+recordHeaderBytes
	if !isDamaged {
		isDamaged, err = segment.hasMarkerAfter(position)
	}
	if isDamaged {
		return fmt.Errorf("%w: %s has no valid record at offset %d", ErrDamaged, s.getPath(base), position-base)
	}
	return err
}

// scanRecords visits the records from position on, and returns the end of the last valid one.
func (e extent) scanRecords(position Position, visit func(Position, []byte) error) (Position, error) {
	for position < e.end {
		payload, err := e.readRecord(position)
		if errors.Is(err, errInvalidRecord) {
			break
		}
		if err == nil && payload != nil && visit != nil {
			err = visit(position, payload)
		}
		if err != nil {
			return 0, err
		}
		position += recordHeaderBytes + uint64(len(payload))
	}
	return position, nil
}
