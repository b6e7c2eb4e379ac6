package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// PayloadReader reads parts of durable records. It verifies no checksum, so the caller must verify what it reads. Unlike
// Segments it keeps each file open once it has read it. It is safe for concurrent use.
type PayloadReader struct {
	mutex    sync.RWMutex
	segments *Segments
	files    []vfs.File // By index in segments.bases. Nil until the first read.
}

// SetSegments makes r read segments, which must extend the previous ones and must no longer be written to.
func (r *PayloadReader) SetSegments(segments *Segments) {
	segments.releaseBuffers()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.segments, r.files = segments, slices.Grow(r.files, len(segments.bases))[:len(segments.bases)]
}

// ReadAt implements io.ReaderAt for a range of positions in one segment.
func (r *PayloadReader) ReadAt(buffer []byte, position int64) (byteCount int, err error) {
	for isOpen := false; !isOpen && err == nil; {
		r.mutex.RLock()
		index := r.segments.findSegment(Position(position))
		if isOpen = index >= 0 && r.files[index] != nil; isOpen {
			byteCount, err = r.files[index].ReadAt(buffer, position-int64(r.segments.bases[index]))
		}
		if r.mutex.RUnlock(); !isOpen {
			err = r.openFile(index)
		}
	}
	if IsUnreadable(err) || errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %d bytes at position %d: %w", ErrDamaged, len(buffer), position, err)
	}
	return byteCount, err
}

func (r *PayloadReader) openFile(index int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index < 0 {
		return fs.ErrNotExist
	} else if r.files[index] != nil {
		return nil
	}
	file, err := r.segments.fileSystem.Open(r.segments.getPath(r.segments.bases[index]))
	if err == nil {
		r.files[index] = file
	}
	return err
}

// Close releases the open files. A later read opens its file again.
func (r *PayloadReader) Close() (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range r.files {
		err = errors.Join(err, closeOptional(&r.files[index]))
	}
	return err
}
