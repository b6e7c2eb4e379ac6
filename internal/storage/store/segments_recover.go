package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// OpenSegments is ListSegments followed by Recover, and fails with ErrDamaged if synced data is invalid.
func OpenSegments(
	fileSystem vfs.FS, directory string, segmentBytes uint64, start Position, visit func(Position, []byte) error,
) (*Segments, error) {
	s, err := ListSegments(fileSystem, directory, segmentBytes)
	if err != nil {
		return nil, err
	}
	return s, s.Recover(start, Visitor{VisitRecord: visit, VisitDamage: func(damaged Range) error {
		return errors.Join(fmt.Errorf("%w: %s has no valid record at position %d", ErrDamaged, directory, damaged.Begin),
			s.fileSystem.GetFailure())
	}})
}

// ListSegments finds the segments in directory, which need not exist. Recover must be called next. A
// new segment begins once the current one holds segmentBytes.
func ListSegments(fileSystem vfs.FS, directory string, segmentBytes uint64) (*Segments, error) {
	s := &Segments{fileOpener: newFileOpener(fileSystem, directory), segmentBytes: segmentBytes, needsSegment: true}
	names, err := ListDirectory(s.fileSystem, directory)
	for _, name := range names {
		var base Position
		name, isReplaced := strings.CutSuffix(name, replacementSuffix)
		if _, err := fmt.Sscanf(name, segmentNameFormat, &base); err != nil || name != fmt.Sprintf(segmentNameFormat, base) {
			return nil, fmt.Errorf("%s holds %q, which is not a segment in format version 1", directory, name)
		}
		if s.bases = append(s.bases, base); isReplaced {
			s.replacedBases.Store(base, nil)
		}
	}
	s.bases = slices.Compact(s.bases)
	return s, err
}

// Recover finds the end of the valid records, and writes nothing. The caller guarantees that those before start are
// durable. visitor receives what follows, and may Read earlier records. Without VisitRecord only the newest segment is read.
func (s *Segments) Recover(start Position, visitor Visitor) (err error) {
	s.open.begin = start
	if len(s.bases) == 0 {
		return visitor.reportDamage(0, start)
	}
	base := s.getNewestBase()
	if s.open.begin = max(start, base); visitor.VisitRecord != nil {
		if _, err := s.Scan(start, base, visitor); err != nil {
			return err
		}
	}
	file, segment, err := s.openExtent(s.getPath(base), base)
	if IsUnreadable(err) {
		return s.skipNewest(visitor)
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	return s.recoverNewest(segment, visitor)
}

// openExtent opens the file at path, whose first byte has position begin.
func (o *fileOpener) openExtent(path string, begin Position) (vfs.File, extent, error) {
	file, err := o.fileSystem.Open(path)
	if err != nil {
		return nil, extent{}, err
	}
	information, err := file.Stat()
	if err != nil {
		return nil, extent{}, errors.Join(err, file.Close())
	}
	return file, extent{reader: file, begin: begin, end: begin + uint64(information.Size())}, nil
}

// skipNewest reports the newest segment, which cannot be opened, as damaged. The next one gets a later position, and so another name.
func (s *Segments) skipNewest(visitor Visitor) error {
	start, base := s.open.begin, s.getNewestBase()
	s.open.begin += 2 * recordHeaderBytes
	if information, err := s.fileSystem.Stat(s.getPath(base)); err == nil {
		s.open.begin = max(s.open.begin, base+uint64(information.Size()))
	}
	return visitor.reportDamage(start, s.open.begin)
}

func (s *Segments) recoverNewest(segment extent, visitor Visitor) error {
	start := s.open.begin
	// A start position can follow a marker that was lost, but never a lost record.
	if start > segment.end+recordHeaderBytes {
		return visitor.reportDamage(segment.end, start)
	}
	s.open.begin = segment.end // Read takes it as the end of the newest segment.
	s.recovered.begin = start
	visitor.visitMarker = func(position Position) { s.recovered.begin = position }
	reads := &failureRecorder{ReaderAt: segment.reader}
	segment.reader = reads
	end, err := segment.scanRecords(start, segment.end, true, visitor)
	if err != nil {
		return err
	}
	s.open.begin = end
	if reads.failedEnd > int64(end-segment.begin) { // A failed read may hide a marker, so the tail does not count as torn.
		// The next segment must not hide it either, because a later read may succeed.
		s.open.begin, s.needsSegment, s.recovered = segment.end, true, buffer{}
		return visitor.reportDamage(end, segment.end)
	}
	s.needsSegment = end != segment.end || end-segment.begin >= s.segmentBytes
	if end > s.recovered.begin {
		s.recovered.data, err = segment.readBytes(s.recovered.begin, end-s.recovered.begin)
	}
	if errors.Is(err, errInvalidRecord) {
		return errors.Join(fmt.Errorf("%w: %s fails a read at position %d", ErrDamaged, s.directory, s.recovered.begin),
			s.fileSystem.GetFailure())
	}
	return err
}
