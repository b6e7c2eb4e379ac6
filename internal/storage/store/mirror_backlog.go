package store

import (
	"encoding/binary"
	"slices"
	"sync"
)

// maxChunkBytes is the size from which a chunk of a mirrorBacklog takes no more records.
const maxChunkBytes = 1 << 20

// mirrorBacklog holds in memory the newest records of a Segments that its Mirror lacks. So no later loss of the source's
// files can leave a hole in the mirror. It is safe for concurrent use.
type mirrorBacklog struct {
	retainedBytes, chunkBytes uint64

	mutex  sync.Mutex
	chunks []buffer // Whole records and markers, in the order of their positions.
	spare  []byte   // The array of a chunk that the Mirror has written.
	begin  Position // Records that start below it are obsolete.
}

// extendBacklog passes the buffered records to the backlog, unless it has them.
func (s *Segments) extendBacklog() {
	s.backlogMutex.Lock()
	defer s.backlogMutex.Unlock()
	s.mutex.Lock()
	buffers := [...]buffer{s.sealed, s.open}
	s.mutex.Unlock()
	for _, buffered := range buffers {
		if s.backlog != nil && len(buffered.data) > 0 && buffered.getEnd() > s.backlogEnd {
			s.backlog.addRecords(buffered.skipRecordsBefore(s.backlogEnd))
			s.backlogEnd = buffered.getEnd()
		}
	}
}

// loadSource adds the intact records among the newest retainedBytes of source.
func (b *mirrorBacklog) loadSource(source *Segments) error {
	end := source.GetBounds().End
	segments := source.listSegments(Range{end - min(end, b.retainedBytes), end})
	if len(segments) == 0 {
		return nil
	}
	_, err := source.Scan(segments[0].Begin, end, Visitor{
		VisitRecord: func(position Position, payload []byte) error {
			record := append(make([]byte, recordHeaderBytes, recordHeaderBytes+len(payload)), payload...)
			sealRecord(record, position)
			b.addRecords(buffer{begin: position, data: record})
			return nil
		},
		visitMarker: func(position Position) { b.addRecords(buffer{begin: position, data: appendMarker(nil, position)}) },
	})
	return err
}

// addRecords copies records, and drops those that start more than retainedBytes before their end.
func (b *mirrorBacklog) addRecords(records buffer) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.begin = records.getEnd() - min(records.getEnd(), b.retainedBytes)
	b.chunks, records = trimChunks(b.chunks, b.begin), records.skipRecordsBefore(b.begin)
	if last := len(b.chunks) - 1; last >= 0 && b.chunks[last].getEnd() == records.begin && uint64(len(b.chunks[last].data)) < b.chunkBytes {
		chunk := &b.chunks[last]
		if length := len(chunk.data) + len(records.data); cap(chunk.data) < length && length <= cap(b.spare) {
			chunk.data, b.spare = append(b.spare, chunk.data...), nil
		}
		chunk.data = append(chunk.data, records.data...)
	} else if len(records.data) > 0 {
		b.chunks = append(b.chunks, buffer{begin: records.begin, data: append(b.spare, records.data...)})
		b.spare = nil
	}
}

// listChunks returns the records, which the caller must not modify, and the position below which records are obsolete.
func (b *mirrorBacklog) listChunks() (_ []buffer, begin Position) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.chunks), b.begin
}

// removeBefore drops the records below position, which the caller must no longer read.
func (b *mirrorBacklog) removeBefore(position Position) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, chunk := range b.chunks {
		if chunk.getEnd() <= position && cap(b.spare) < cap(chunk.data) && cap(chunk.data) <= maxSpareBytes {
			b.spare = chunk.data[:0]
		}
	}
	b.chunks = trimChunks(b.chunks, position)
}

// trimChunks drops the records that start below position.
func trimChunks(chunks []buffer, position Position) []buffer {
	for len(chunks) > 0 {
		if chunks[0] = chunks[0].skipRecordsBefore(position); len(chunks[0].data) > 0 {
			break
		}
		chunks[0], chunks = buffer{}, chunks[1:]
	}
	return chunks
}

// skipRecordsBefore returns the records and markers of b that start at or above position.
func (b buffer) skipRecordsBefore(position Position) buffer {
	for b.begin < position && len(b.data) > 0 {
		byteCount := uint64(recordHeaderBytes)
		if length := binary.BigEndian.Uint32(b.data); length != markerLength {
			byteCount += uint64(length)
		}
		b = buffer{begin: b.begin + byteCount, data: b.data[byteCount:]}
	}
	return b
}
