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
	if errors.Is(err, io.EOF) {
		return nil, errInvalidRecord
	}
	return data, err
}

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

// hasMarkerAfter reports whether a valid sync marker starts after position.
func (e extent) hasMarkerAfter(position Position) (bool, error) {
	if position >= e.end {
		return false, nil
	}
	data, err := e.readBytes(position, e.end-position)
	if err != nil {
		return false, err
	}
	for offset := 1; offset+recordHeaderBytes <= len(data); offset++ {
		if binary.BigEndian.Uint32(data[offset:]) == markerLength &&
			bytes.HasPrefix(data[offset:], appendMarker(nil, position+uint64(offset))) {
			return true, nil
		}
	}
	return false, nil
}
