package genesis

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// GetAllocationsFileName returns the conventional name of the allocations file of shard.
func GetAllocationsFileName(shard protocol.ShardID) string {
	return fmt.Sprintf("allocations-%d.bin", shard)
}

// AllocationsFile is a protocol.AllocationReader for a file that holds encoded allocations from Offset on. It keeps no file open.
type AllocationsFile struct {
	Path   string
	Offset int64
	Count  int
	// opened, unless it is nil, is the file that every read must find at Path.
	opened os.FileInfo
}

// OpenAllocations checks the prefix and the size of an allocations file. ledger.VerifyAllocations checks its content.
func OpenAllocations(path string) (protocol.AllocationReader, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, wrapReadError(err)
	}
	// The prefix is shorter than one allocation.
	file := &AllocationsFile{Path: path, Count: int(info.Size() / protocol.AllocationBytes), opened: info}
	prefix := make([]byte, info.Size()%protocol.AllocationBytes)
	if err := file.readBytes(prefix, 0); err != nil {
		return nil, err
	}
	if file.Offset = int64(len(prefix)); !bytes.Equal(prefix, protocol.AppendAllocationsPrefix(nil, file.Count)) {
		return nil, fmt.Errorf("%s: %w: it is not an allocations file of version 1, or its size of %d bytes does not match its count",
			path, codec.ErrMalformed, info.Size())
	}
	return file, nil
}

func wrapReadError(err error) error {
	return fmt.Errorf(`read the allocations file (key "allocations"): %w`, err)
}

func (f *AllocationsFile) readBytes(output []byte, offset int64) error {
	file, err := os.Open(f.Path)
	if err == nil {
		_, err = file.ReadAt(output, offset)
		err = errors.Join(err, f.checkUnchanged(file), file.Close())
	}
	if err != nil {
		return wrapReadError(err)
	}
	return nil
}

// checkUnchanged follows a read, so that all passes over the file get the content of the one that verifies it.
func (f *AllocationsFile) checkUnchanged(file *os.File) error {
	if f.opened == nil {
		return nil
	}
	info, err := file.Stat()
	if err == nil && (!os.SameFile(f.opened, info) || !info.ModTime().Equal(f.opened.ModTime())) {
		return fmt.Errorf("%s has changed while it was read", f.Path)
	}
	return err
}

// CountAllocations implements protocol.AllocationReader.
func (f *AllocationsFile) CountAllocations() int { return f.Count }

var readBufferPool = sync.Pool{New: func() any { return new([4096 * protocol.AllocationBytes]byte) }}

// ReadAllocations implements protocol.AllocationReader.
func (f *AllocationsFile) ReadAllocations(output []protocol.Allocation, firstIndex int) error {
	const addressBytes = 22
	buffer := readBufferPool.Get().(*[4096 * protocol.AllocationBytes]byte)
	defer readBufferPool.Put(buffer)
	for batch := range slices.Chunk(output, len(buffer)/protocol.AllocationBytes) {
		if err := f.readBytes(buffer[:len(batch)*protocol.AllocationBytes],
			f.Offset+int64(firstIndex)*protocol.AllocationBytes); err != nil {
			return err
		}
		for index := range batch {
			target, encoded := &batch[index], buffer[index*protocol.AllocationBytes:]
			target.Address.Shard = protocol.ShardID(binary.BigEndian.Uint16(encoded))
			target.Address.KeyHash, target.Balance = [20]byte(encoded[2:]), binary.BigEndian.Uint64(encoded[addressBytes:])
		}
		firstIndex += len(batch)
	}
	return nil
}

// CountAllocations returns the number of allocations in a file by its size, or 0 if OpenAllocations cannot find it.
func CountAllocations(path string) uint64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return uint64(info.Size()) / protocol.AllocationBytes
}

// WriteAllocations atomically writes an allocations file that only its owner can read.
func WriteAllocations(path string, allocations protocol.AllocationReader) error {
	return atomicfile.Write(path, 0o600, func(file io.Writer) error {
		writer := bufio.NewWriterSize(file, 1<<20)
		buffer := protocol.AppendAllocationsPrefix(nil, allocations.CountAllocations())
		_, _ = writer.Write(buffer) // The next call returns its error.
		err := protocol.VisitAllocations(allocations, func(allocation *protocol.Allocation) (err error) {
			buffer = allocation.AppendEncoding(buffer[:0])
			_, err = writer.Write(buffer)
			return err
		})
		return cmp.Or(err, writer.Flush())
	})
}
