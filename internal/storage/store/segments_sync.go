package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/protocol/codec"
)

// maxSpareBytes bounds the write buffer that is kept for reuse, unless a recent write filled a quarter of it.
const maxSpareBytes = 8 << 20

// Sync makes every record appended before the call durable, with one fsync unless it starts a segment
// or repeats a failed write. After an error the records stay buffered, and the next Sync writes them again.
func (s *Segments) Sync() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if err := s.writeBuffers(); err != nil {
		return fmt.Errorf("write to %s: %w", s.directory, err)
	}
	return nil
}

func (s *Segments) writeBuffers() error {
	if s.isNewestMissing.Swap(false) {
		s.needsSegment, s.recovered = true, buffer{}
	}
	if len(s.recovered.data) > 0 {
		if err := s.openNewestSegment(); err != nil {
			return err
		}
		if err := writeDurably(s.file, s.recovered.data, s.recovered.begin-s.getNewestBase()); err != nil {
			return err
		}
		s.recovered = buffer{}
	}
	if err := s.writeSealed(); err != nil {
		return err
	}
	s.sealBuffer()
	return s.writeSealed()
}

func writeDurably(file vfs.File, data []byte, offset uint64) error {
	if _, err := file.WriteAt(data, int64(offset)); err != nil {
		return err
	}
	return file.SyncData()
}

// Rewrite durably replaces the damaged record at position. value must encode to the record's original payload.
func (s *Segments) Rewrite(position Position, value codec.Value) error {
	record := codec.Append(make([]byte, recordHeaderBytes), value)
	sealRecord(record, position)
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.mutex.Lock()
	if s.findSegment(position) < 0 { // The oldest segments are missing.
		s.bases = slices.Concat([]Position{position}, s.bases)
	}
	base := s.bases[s.findSegment(position)]
	s.mutex.Unlock()
	file, isReplaced, err := s.openOrReplace(s.getPath(base))
	if err != nil {
		return err
	} else if isReplaced {
		if s.replacedBases.Store(base, nil); base == s.getNewestBase() { // Later records must not go to the old file.
			s.needsSegment, s.recovered = true, buffer{}
		}
	}
	return errors.Join(writeDurably(file, record, position-base), file.Close())
}

// sealBuffer ends the open buffer with a sync marker and hands it to writeSealed.
func (s *Segments) sealBuffer() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.open.data) > 0 {
		s.sealed = s.open
		s.sealed.data = appendMarker(s.open.data, s.open.getEnd())
		s.open, s.spare = buffer{begin: s.sealed.getEnd(), data: alignBuffer(s.spare, s.computeNextOffset()), storage: s.spare}, nil
	}
}

// computeNextOffset returns the offset in its file of the buffer that follows the sealed one. The caller holds both mutexes.
func (s *Segments) computeNextOffset() uint64 {
	offset := uint64(len(s.sealed.data))
	if !s.needsSegment {
		offset += s.sealed.begin - s.bases[len(s.bases)-1]
	}
	if offset >= s.segmentBytes {
		return 0
	}
	return offset
}

func (s *Segments) writeSealed() error {
	if len(s.sealed.data) == 0 {
		return nil
	}
	if s.BeforeWrite != nil {
		if err := s.BeforeWrite(); err != nil {
			return err
		}
	}
	if err := s.selectSegment(); err != nil {
		return err
	}
	offset := s.sealed.begin - s.getNewestBase()
	markerOffset := len(s.sealed.data) - recordHeaderBytes
	writeRecords := writeAt
	if s.BypassesCache {
		writeRecords = writeUncached
	}
	if err := writeRecords(s.file, s.sealed.data[:markerOffset], offset); err != nil {
		return err
	}
	if err := s.file.SyncData(); err != nil {
		return err
	}
	// The marker follows the fsync, so it never vouches for data that is not durable.
	if _, err := s.file.WriteAt(s.sealed.data[markerOffset:], int64(offset)+int64(markerOffset)); err != nil {
		return err
	}
	if offset+uint64(len(s.sealed.data)) >= s.segmentBytes {
		// A full segment must be durable to its last byte before its successor exists.
		if err := s.file.SyncData(); err != nil {
			return err
		}
		s.needsSegment = true
	}
	s.extendBacklog()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recentPeakBytes = max(len(s.sealed.data), s.recentPeakBytes-s.recentPeakBytes/8)
	if storage := s.sealed.getStorage(); cap(storage) <= max(maxSpareBytes, 4*s.recentPeakBytes) {
		s.spare = storage
	}
	s.sealed = buffer{}
	return nil
}

// releaseBuffers frees the memory that is kept for later records.
func (s *Segments) releaseBuffers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spare, s.open.storage, s.open.data = nil, nil, append([]byte(nil), s.open.data...)
}

func (s *Segments) getNewestBase() Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.bases[len(s.bases)-1]
}

func (s *Segments) openNewestSegment() (err error) {
	if s.file == nil {
		s.file, err = s.openDurable(s.getPath(s.getNewestBase()), false)
	}
	return err
}

// selectSegment opens the segment to which the sealed buffer belongs.
func (s *Segments) selectSegment() (err error) {
	if !s.needsSegment {
		return s.openNewestSegment()
	}
	if err := closeOptional(&s.file); err != nil {
		return err
	}
	base := s.sealed.begin
	if s.file, err = s.openDurable(s.getPath(base), true); err != nil {
		return err
	}
	s.needsSegment = false
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.bases) == 0 || s.bases[len(s.bases)-1] != base { // Equal if a segment without a valid record was replaced.
		s.bases = append(s.bases, base)
	}
	return nil
}
