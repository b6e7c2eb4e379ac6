package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
)

// A record is its payload's length, a checksum and the payload. A sync marker is a record header with
// markerLength and no payload. Checksums cover the position, so a record is valid only where it was written.
const (
	recordHeaderBytes = 8
	markerLength      = 'N'<<24 | 'S'<<16 | 'M'<<8 | 1
	// markerSearchBytes is one page, so that a bad sector hides few markers.
	markerSearchBytes = 4096
)

// MaxRecordBytes bounds the payload of one record.
const MaxRecordBytes = 256 << 20

// Position is the offset of a record in the concatenation of all segments ever written.
type Position = uint64

var (
	castagnoli       = crc32.MakeTable(crc32.Castagnoli)
	errInvalidRecord = errors.New("invalid record")
)

// computeChecksum covers payload and the position or row index at which it is stored.
func computeChecksum(location uint64, payload []byte) uint32 {
	return crc32.Update(^uint32(location^location>>32), castagnoli, payload)
}

// sealRecord fills in the header of record, whose payload is in place.
func sealRecord(record []byte, position Position) {
	payload := record[recordHeaderBytes:]
	binary.BigEndian.PutUint32(record, uint32(len(payload)))
	binary.BigEndian.PutUint32(record[4:], computeChecksum(position, payload))
}

func appendMarker(buffer []byte, position Position) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, markerLength), computeChecksum(position, nil))
}

// extent is a readable range of positions: a segment file or a write buffer.
type extent struct {
	reader     io.ReaderAt
	begin, end Position
}

func (e extent) readBytes(position Position, length uint64) ([]byte, error) {
	if position+length > e.end {
		return nil, errInvalidRecord
	}
	data := make([]byte, length)
	_, err := e.reader.ReadAt(data, int64(position-e.begin))
	if IsUnreadable(err) {
		return nil, errInvalidRecord
	}
	return data, err
}

// IsUnreadable reports whether err is that of a read beyond the end of a file, or a device error.
func IsUnreadable(err error) bool { return errors.Is(err, io.EOF) || IsDeviceError(err) }

// readRecord returns the payload at position, which is nil for a marker, or errInvalidRecord.
func (e extent) readRecord(position Position) ([]byte, error) {
	header, err := e.readBytes(position, recordHeaderBytes)
	if err != nil || bytes.Equal(header, appendMarker(nil, position)) {
		return nil, err
	}
	length := binary.BigEndian.Uint32(header)
	if length == 0 || length > MaxRecordBytes {
		return nil, errInvalidRecord
	}
	payload, err := e.readBytes(position+recordHeaderBytes, uint64(length))
	if err == nil && computeChecksum(position, payload) != binary.BigEndian.Uint32(header[4:]) {
		return nil, errInvalidRecord
	}
	return payload, err
}

// skipDamage returns the position of a valid record or marker after the invalid record at position, or e.end. It
// follows the record's length if it can, and otherwise searches for a marker.
func (e extent) skipDamage(position Position) (Position, error) {
	if header, err := e.readBytes(position, recordHeaderBytes); err == nil {
		for _, length := range [...]uint32{binary.BigEndian.Uint32(header), 0} { // A marker has no payload.
			next := position + recordHeaderBytes + uint64(length)
			if _, err := e.readRecord(next); err == nil {
				return next, nil
			}
		}
	}
	return e.findMarkerAfter(position)
}

// findMarkerAfter returns the position of the first valid sync marker after position, or e.end.
func (e extent) findMarkerAfter(position Position) (Position, error) {
	var page [markerSearchBytes + recordHeaderBytes - 1]byte
	for begin := position + 1; begin < e.end; begin += markerSearchBytes {
		byteCount, err := e.reader.ReadAt(page[:min(uint64(len(page)), e.end-begin)], int64(begin-e.begin))
		if err != nil && !IsUnreadable(err) {
			return 0, err
		}
		for offset := 0; offset+recordHeaderBytes <= byteCount; offset++ {
			if binary.BigEndian.Uint32(page[offset:]) == markerLength &&
				bytes.HasPrefix(page[offset:], appendMarker(nil, begin+uint64(offset))) {
				return begin + uint64(offset), nil
			}
		}
		if errors.Is(err, io.EOF) {
			break
		}
	}
	return e.end, nil
}

// failureRecorder remembers which reads the device has failed, because a second read of the same bytes can succeed.
type failureRecorder struct {
	io.ReaderAt
	failedEnd int64 // The highest end offset of a failed read.
}

func (r *failureRecorder) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := r.ReaderAt.ReadAt(buffer, offset)
	if IsDeviceError(err) {
		r.failedEnd = max(r.failedEnd, offset+int64(len(buffer)))
	}
	return byteCount, err
}
