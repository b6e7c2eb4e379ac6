package store

import (
	"errors"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// directAlignment divides the address, the offset and the length of a direct write.
	directAlignment = 4096
	// minDirectBytes is the size from which allocating cached pages costs more than one further request to the device.
	minDirectBytes = 128 << 10
)

func getAddress(data []byte) uint64 { return uint64(uintptr(unsafe.Pointer(unsafe.SliceData(data)))) }

// alignBuffer returns an empty slice of storage whose content can be written at offset by writeUncached.
func alignBuffer(storage []byte, offset uint64) []byte {
	if cap(storage) < minDirectBytes {
		return storage[:0]
	}
	padding := (offset - getAddress(storage)) % directAlignment
	return storage[padding:padding]
}

// writeUncached is file.WriteAt, except that the whole pages of a large write from an aligned buffer bypass the page cache. The
// partial pages at its ends stay cached, so that the next write need not read them. See journal/data-path.md.
func writeUncached(file vfs.File, data []byte, offset uint64) error {
	if len(data) < minDirectBytes || (getAddress(data)-offset)%directAlignment != 0 || setDirect(file, true) != nil {
		return writeAt(file, data, offset)
	}
	begin := -offset % directAlignment
	end := begin + (uint64(len(data))-begin)&^(directAlignment-1)
	err := writeAt(file, data[begin:end], offset+begin)
	if errors.Is(err, syscall.EINVAL) { // The device needs a larger alignment.
		err, end = nil, begin
	}
	if err := errors.Join(err, setDirect(file, false)); err != nil {
		return err
	}
	return errors.Join(writeAt(file, data[:begin], offset), writeAt(file, data[end:], offset+end))
}

func writeAt(file vfs.File, data []byte, offset uint64) error {
	_, err := file.WriteAt(data, int64(offset))
	return err
}
