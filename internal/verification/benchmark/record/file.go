package record

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"os"

	"github.com/klauspost/compress/zstd"

	"github.com/nalora/nalora/internal/storage/atomicfile"
)

// FileExtension ends the name of a host's record.
const FileExtension = ".record"

const (
	// fileHeader precedes a zstd frame that holds one gob value.
	fileHeader      = "nalora-bench record 2\n"
	maxDecodedBytes = 4 << 30
)

// WriteFile atomically writes host to path.
func WriteFile(path string, host *Host) error {
	buffer := bytes.NewBufferString(fileHeader)
	compressor, err := zstd.NewWriter(buffer, zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	if err != nil {
		return err
	}
	if err := errors.Join(gob.NewEncoder(compressor).Encode(host), compressor.Close()); err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return atomicfile.WriteBytes(path, buffer.Bytes(), 0o644)
}

// ReadFile reads what WriteFile wrote.
func ReadFile(path string) (*Host, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	host, err := decodeHost(data)
	if err != nil {
		return nil, fmt.Errorf("record %s: %w", path, err)
	}
	return host, nil
}

func decodeHost(data []byte) (*Host, error) {
	frame, hasHeader := bytes.CutPrefix(data, []byte(fileHeader))
	if !hasHeader {
		return nil, fmt.Errorf("it does not begin with %q", fileHeader)
	}
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxDecodedBytes))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	encoded, err := decompressor.DecodeAll(frame, nil) // This verifies the frame's checksum.
	if err != nil {
		return nil, err
	}
	host := &Host{}
	return host, gob.NewDecoder(bytes.NewReader(encoded)).Decode(host)
}
