package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const rowChecksumBytes = 4

// Row is the content of one Table entry: a hash, or up to four integers.
type Row = [32]byte

const storedRowBytes = len(Row{}) + rowChecksumBytes

// Table is a sparse array of checksummed rows in one file. It is safe for concurrent use. A crash
// can tear the rows written since the last Sync, so the caller must know which rows were synced.
type Table struct {
	fileOpener
	path string

	mutex  sync.Mutex     // Guards the next group, and is not held while writing.
	sealed map[uint64]Row // The rows that Sync is writing, or failed to write.
	open   map[uint64]Row // Newer rows.
	// readers has the file at path and its replacement, each opened by the first read that needs it.
	readers [2]vfs.File
	// hasReplacement is nil until it is known. The replacement then takes all writes, and its rows hide those of the file at path.
	hasReplacement atomic.Pointer[bool]

	readerMutex sync.RWMutex // Shared by reads, and exclusive while readers are closed.
	syncMutex   sync.Mutex
}

// NewTable returns the table in the file at path, which the first Sync creates. The path names the
// format version.
func NewTable(fileSystem vfs.FS, path string) *Table {
	return &Table{fileOpener: newFileOpener(fileSystem, fileSystem.PathDir(path)), path: path + ".v1"}
}

// Put buffers row. It performs no I/O.
func (t *Table) Put(index uint64, row Row) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.open == nil {
		t.open = map[uint64]Row{}
	}
	t.open[index] = row
}

// Get returns the row at index. A row that was never written, or is damaged, gives ErrNotFound: only
// the caller can tell the two apart.
func (t *Table) Get(index uint64) (Row, error) {
	t.readerMutex.RLock()
	defer t.readerMutex.RUnlock()
	row, isBuffered := t.findBufferedRow(index)
	if isBuffered {
		return row, nil
	}
	var stored [storedRowBytes]byte
	fileIndex, err := t.findNewestFile()
	if err == nil {
		stored, err = t.readRow(fileIndex, index)
	}
	if fileIndex > 0 && stored == [storedRowBytes]byte{} && (err == nil || errors.Is(err, io.EOF)) { // It precedes the replacement.
		stored, err = t.readRow(0, index)
	}
	if err != nil && !IsUnreadable(err) && !errors.Is(err, fs.ErrNotExist) {
		return Row{}, err
	}
	if err != nil || stored == [storedRowBytes]byte{} ||
		binary.BigEndian.Uint32(stored[len(row):]) != computeChecksum(index, stored[:len(row)]) {
		return Row{}, fmt.Errorf("%w: row %d of %s", ErrNotFound, index, t.path)
	}
	return Row(stored[:]), nil
}

func (t *Table) findBufferedRow(index uint64) (row Row, isBuffered bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if row, isBuffered = t.open[index]; !isBuffered {
		row, isBuffered = t.sealed[index]
	}
	return row, isBuffered
}

func (t *Table) getPath(fileIndex int) string {
	return t.path + [...]string{"", replacementSuffix}[fileIndex]
}

// findNewestFile returns the index in readers of the file that takes the writes.
func (t *Table) findNewestFile() (fileIndex int, _ error) {
	if t.hasReplacement.Load() == nil {
		_, err := t.fileSystem.Stat(t.getPath(1))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
		t.hasReplacement.CompareAndSwap(nil, new(err == nil))
	}
	if *t.hasReplacement.Load() {
		return 1, nil
	}
	return 0, nil
}

// readRow needs a shared lock of readerMutex.
func (t *Table) readRow(fileIndex int, index uint64) (stored [storedRowBytes]byte, err error) {
	t.mutex.Lock()
	if t.readers[fileIndex] == nil {
		t.readers[fileIndex], err = t.fileSystem.Open(t.getPath(fileIndex))
	}
	reader := t.readers[fileIndex]
	if t.mutex.Unlock(); err == nil {
		_, err = reader.ReadAt(stored[:], int64(index)*int64(storedRowBytes))
	}
	return stored, err
}

// Sync makes every row put before the call durable. After an error it can be called again.
func (t *Table) Sync() error {
	t.syncMutex.Lock()
	defer t.syncMutex.Unlock()
	t.mutex.Lock()
	if t.sealed == nil {
		t.sealed = t.open
	} else {
		maps.Copy(t.sealed, t.open)
	}
	t.open = nil
	t.mutex.Unlock()
	// Closing makes later reads follow the path, at which the write creates a new file if the old one was deleted.
	if err := errors.Join(t.writeSealed(), t.Close()); err != nil {
		return fmt.Errorf("write to %s: %w", t.path, err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sealed = nil
	return nil
}

// writeSealed issues one write for each run of consecutive indexes.
func (t *Table) writeSealed() (err error) {
	if len(t.sealed) == 0 {
		return nil
	}
	fileIndex, err := t.findNewestFile()
	if err != nil {
		return err
	}
	file, isReplaced, err := t.openOrReplace(t.getPath(fileIndex))
	if err != nil {
		return err
	} else if isReplaced {
		t.hasReplacement.Store(new(true))
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	indexes := slices.Sorted(maps.Keys(t.sealed))
	var run []byte
	for position, index := range indexes {
		row := t.sealed[index]
		run = binary.BigEndian.AppendUint32(append(run, row[:]...), computeChecksum(index, row[:]))
		if position+1 == len(indexes) || indexes[position+1] != index+1 {
			if _, err := file.WriteAt(run, int64(index+1)*int64(storedRowBytes)-int64(len(run))); err != nil {
				return err
			}
			run = run[:0]
		}
	}
	return file.SyncData()
}

// Close releases the open file. It writes no buffered row.
func (t *Table) Close() error {
	t.readerMutex.Lock()
	defer t.readerMutex.Unlock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return errors.Join(closeOptional(&t.readers[0]), closeOptional(&t.readers[1]))
}
