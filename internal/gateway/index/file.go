package index

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/storage/store"
)

// A run file is a sequence of pages: up to pageEntries entries of three big-endian integers, zero
// padding, and a CRC-32C that is seeded with the page number. The manifest's version covers this layout.
const (
	pageBytes        = 4096
	entryBytes       = 24
	checksumOffset   = pageBytes - 4
	pageEntries      = checksumOffset / entryBytes
	writeBufferBytes = 256 << 10
	cachedPivots     = 1 << 12
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type page [pageBytes]byte

func (p *page) computeChecksum(pageNumber uint64) uint32 {
	return crc32.Update(uint32(pageNumber), checksumTable, p[:checksumOffset])
}

func (p *page) getEntry(slot uint64) Entry {
	field := p[slot*entryBytes:][:entryBytes]
	return Entry{
		Key:     binary.BigEndian.Uint64(field),
		Ordinal: binary.BigEndian.Uint64(field[8:]),
		Value:   binary.BigEndian.Uint64(field[16:]),
	}
}

// runFile is an immutable sorted run on disk.
type runFile struct {
	runRecord
	file                  vfs.File // Nil once Rebuild has deleted it. Guarded by Index.scanMutex.
	isMerging, isReplaced bool     // Guarded by Index.manifestMutex.
	// pivots caches the last entries of the pages that the first steps of a binary search visit. The
	// step after pivots[i] uses pivots[2*i] or pivots[2*i+1].
	pivots [cachedPivots]atomic.Pointer[Entry]
}

func (r *runFile) countPages() uint64 { return (r.entryCount + pageEntries - 1) / pageEntries }

func (r *runFile) closeFile() (err error) {
	if r.file != nil {
		err, r.file = r.file.Close(), nil
	}
	return err
}

// readPage fills buffer and returns the number of its entries.
func (r *runFile) readPage(pageNumber uint64, buffer *page) (uint64, error) {
	if r.file == nil {
		return 0, fmt.Errorf("%w: index run %d is being rebuilt", store.ErrDamaged, r.id)
	}
	if _, err := r.file.ReadAt(buffer[:], int64(pageNumber*pageBytes)); store.IsUnreadable(err) {
		return 0, fmt.Errorf("%w: page %d of index run %d: %w", store.ErrDamaged, pageNumber, r.id, err)
	} else if err != nil {
		return 0, fmt.Errorf("read page %d of index run %d: %w", pageNumber, r.id, err)
	}
	if buffer.computeChecksum(pageNumber) != binary.BigEndian.Uint32(buffer[checksumOffset:]) {
		return 0, fmt.Errorf("%w: page %d of index run %d fails its checksum", store.ErrDamaged, pageNumber, r.id)
	}
	return min(pageEntries, r.entryCount-pageNumber*pageEntries), nil
}

// readEntries replaces the content of entries by that of one page.
func (r *runFile) readEntries(pageNumber uint64, buffer *page, entries []Entry) ([]Entry, error) {
	count, err := r.readPage(pageNumber, buffer)
	entries = entries[:0]
	for slot := range count {
		entries = append(entries, buffer.getEntry(slot))
	}
	return entries, err
}

// findPage returns the first page that holds an entry at or after target, or the page count.
func (r *runFile) findPage(target *Entry, buffer *page) (uint64, error) {
	low, high := uint64(0), r.countPages()
	for pivotIndex := uint64(1); low < high; {
		middle := (low + high) / 2
		pivot, err := r.getPivot(pivotIndex, middle, buffer)
		if err != nil {
			return 0, err
		}
		if pivot.isBefore(target) {
			low, pivotIndex = middle+1, 2*pivotIndex+1
		} else {
			high, pivotIndex = middle, 2*pivotIndex
		}
	}
	return low, nil
}

func (r *runFile) getPivot(pivotIndex, pageNumber uint64, buffer *page) (*Entry, error) {
	if pivotIndex < cachedPivots && r.pivots[pivotIndex].Load() != nil {
		return r.pivots[pivotIndex].Load(), nil
	}
	count, err := r.readPage(pageNumber, buffer)
	if err != nil {
		return nil, err
	}
	pivot := new(buffer.getEntry(count - 1))
	if pivotIndex < cachedPivots {
		r.pivots[pivotIndex].Store(pivot)
	}
	return pivot, nil
}

func (r *runFile) scanPages(q *query, buffer *page) error {
	pageNumber, err := r.findPage(&Entry{Key: q.key, Ordinal: q.first}, buffer)
	var storage [pageEntries]Entry
	for canContinue := true; canContinue && err == nil && pageNumber < r.countPages(); pageNumber++ {
		var entries []Entry
		entries, err = r.readEntries(pageNumber, buffer, storage[:])
		canContinue = q.scanEntries(entries)
	}
	return err
}

// runWriter appends ascending entries to a new run file.
type runWriter struct {
	file       vfs.File
	output     *bufio.Writer
	page       page
	entryCount uint64
	maxValue   uint64
}

func newRunWriter(file vfs.File) *runWriter {
	return &runWriter{file: file, output: bufio.NewWriterSize(file, writeBufferBytes)}
}

func (w *runWriter) appendEntry(entry *Entry) error {
	field := w.page[w.entryCount%pageEntries*entryBytes:][:entryBytes]
	binary.BigEndian.PutUint64(field, entry.Key)
	binary.BigEndian.PutUint64(field[8:], entry.Ordinal)
	binary.BigEndian.PutUint64(field[16:], entry.Value)
	w.maxValue = max(w.maxValue, entry.Value)
	w.entryCount++
	if w.entryCount%pageEntries == 0 {
		return w.writePage()
	}
	return nil
}

func (w *runWriter) writePage() error {
	binary.BigEndian.PutUint32(w.page[checksumOffset:], w.page.computeChecksum((w.entryCount-1)/pageEntries))
	_, err := w.output.Write(w.page[:])
	clear(w.page[:])
	return err
}

// finishFile writes the last page and makes the file durable.
func (w *runWriter) finishFile() (err error) {
	if w.entryCount%pageEntries != 0 {
		err = w.writePage()
	}
	return errors.Join(err, w.output.Flush(), w.file.Sync())
}
