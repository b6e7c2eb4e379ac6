package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/protocol/codec"
)

// Read returns a copy of the record at position, whether or not it is durable.
func (s *Segments) Read(position Position) ([]byte, error) {
	records, err := s.ReadAll([]Position{position})
	if err != nil {
		return nil, err
	}
	return records[0], nil
}

// Decode reads the record at position into value.
func (s *Segments) Decode(position Position, value codec.Value) error {
	record, err := s.Read(position)
	if err != nil {
		return err
	}
	return codec.Decode(record, value)
}

// ReadAll is Read for several positions. It opens a segment once for consecutive positions in it.
func (s *Segments) ReadAll(positions []Position) (records [][]byte, err error) {
	reader := segmentReader{segments: s}
	defer func() { err = errors.Join(err, closeOptional(&reader.file)) }()
	records = make([][]byte, len(positions))
	for index, position := range positions {
		records[index], err = reader.readRecord(position)
		if errors.Is(err, errInvalidRecord) || (err == nil && records[index] == nil) {
			err = fmt.Errorf("%w: no valid record at position %d of %s", ErrDamaged, position, s.directory)
		}
		if err != nil {
			return nil, err
		}
	}
	return records, nil
}

// EvictPages frees the page cache of the segments that overlap positions, up to positions.End. The next write then reuses those
// pages, which on a virtual machine costs much less than touching new memory. See journal/one-write-per-block.md.
func (s *Segments) EvictPages(positions Range) {
	for _, segment := range s.listSegments(positions) {
		if file, err := s.fileSystem.Open(s.getPath(segment.Begin)); err == nil { // A read reports a missing segment.
			evictPages(file, segment.End-segment.Begin)
			_ = file.Close() // Nothing was written.
		}
	}
}

// segmentReader holds one segment open during a read. Between reads a Segments keeps only the
// descriptor that it writes to, however many segments it has.
type segmentReader struct {
	segments *Segments
	file     vfs.File
	base     Position
}

func (r *segmentReader) readRecord(position Position) ([]byte, error) {
	s := r.segments
	s.mutex.Lock()
	for _, buffered := range [...]buffer{s.sealed, s.open} {
		if position >= buffered.begin && position < buffered.getEnd() {
			defer s.mutex.Unlock()
			return extent{reader: bytes.NewReader(buffered.data), begin: buffered.begin, end: buffered.getEnd()}.readRecord(position)
		}
	}
	s.mutex.Unlock()
	segment, err := r.openSegment(position)
	if err != nil {
		return nil, err
	}
	return segment.readRecord(position)
}

// openSegment returns the segment that holds position. With ErrNotFound it returns only the end of the missing range.
func (r *segmentReader) openSegment(position Position) (segment extent, err error) {
	s := r.segments
	s.mutex.Lock()
	bases, index := s.bases, s.findSegment(position)
	segment.end = s.open.begin
	s.mutex.Unlock()
	if index+1 < len(bases) {
		segment.end = bases[index+1]
	}
	if index < 0 {
		return segment, fmt.Errorf("%w: position %d of %s", ErrNotFound, position, s.directory)
	}
	if err = r.openFile(bases[index]); errors.Is(err, ErrNotFound) && index+1 == len(bases) {
		s.isNewestMissing.Store(true)
	}
	segment.reader, segment.begin = r.file, bases[index]
	return segment, err
}

func (r *segmentReader) openFile(base Position) error {
	if r.file != nil && r.base == base {
		return nil
	}
	if err := closeOptional(&r.file); err != nil {
		return err
	}
	file, err := r.segments.fileSystem.Open(r.segments.getPath(base))
	if errors.Is(err, fs.ErrNotExist) || IsUnreadable(err) {
		return fmt.Errorf("%w: %w", ErrNotFound, err)
	} else if err == nil {
		r.file, r.base = file, base
	}
	return err
}
