package store

import (
	"errors"
	"fmt"
)

func (s *Segments) listSegments() error {
	names, err := ListDirectory(s.fileSystem, s.directory)
	for _, name := range names {
		var base Position
		if _, err := fmt.Sscanf(name, segmentNameFormat, &base); err != nil || name != fmt.Sprintf(segmentNameFormat, base) {
			return fmt.Errorf("%s holds %q, which is not a segment in format version 1", s.directory, name)
		}
		s.bases = append(s.bases, base)
	}
	return err
}

// recoverRecords visits the records from start on, and positions the write buffer after the last valid one.
func (s *Segments) recoverRecords(start Position, visit func(Position, []byte) error) error {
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
	segment, isNewest := extent{file, base, base + uint64(information.Size())}, index == len(s.bases)-1
	if !isNewest {
		segment.end = s.bases[index+1]
	}
	position, err := segment.scanRecords(s.open.begin, visit)
	if err != nil {
		return err
	}
	s.open.begin, s.needsSegment = position, position != segment.end || position-base >= s.segmentBytes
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
