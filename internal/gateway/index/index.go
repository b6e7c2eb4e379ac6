package index

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol/codec"
)

// maxMergedEntries is the length above which a run in memory is merged only by Flush. The run of a large block is then
// never copied, and a lookup searches a few more runs.
const maxMergedEntries = 1 << 14

// Index is safe for concurrent use, except that calls to Add and Freeze must not overlap, nor calls to
// Freeze and Flush. Add and Freeze never wait for the disk.
type Index struct {
	// Budget limits Compact and Rebuild, which write a second copy of stored entries. Set it before either.
	Budget store.Budget

	fileSystem vfs.FS
	directory  string

	manifestMutex sync.Mutex // Serializes changes of files.
	log           *store.Log

	scanMutex sync.RWMutex // Shared by scans, and exclusive while files are closed.

	mutex     sync.Mutex // The lists below are oldest first, and are replaced instead of modified.
	stored    manifest
	files     []*runFile
	frozen    [][]Entry
	active    [][]Entry
	lastRunID uint64
}

// Open returns the index in directory, and the recovery point of its last Flush, or nil.
func Open(fileSystem vfs.FS, directory string) (*Index, []byte, error) {
	if err := store.MakeDirectory(fileSystem, directory); err != nil {
		return nil, nil, err
	}
	log, records, err := store.OpenLog(fileSystem, fileSystem.PathJoin(directory, manifestName))
	if err != nil {
		return nil, nil, err
	}
	x := &Index{Budget: store.UnlimitedBudget{}, fileSystem: store.NewRetryingFS(fileSystem), directory: directory, log: log}
	if len(records) > 0 {
		err = codec.Decode(records[0], &x.stored)
	}
	if err == nil {
		err = x.openFiles(&x.stored)
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("open index %s: %w", directory, err), x.Close())
	}
	return x, x.stored.recoveryPoint, nil
}

// Add inserts a copy of entries.
func (x *Index) Add(entries []Entry) {
	if len(entries) == 0 {
		return
	}
	entries = sortEntries(entries)
	// Each short run is more than twice as long as the next, which keeps their number logarithmic.
	runs := x.active
	for len(runs) > 0 && len(runs[len(runs)-1]) <= min(2*len(entries), maxMergedEntries) {
		runs, entries = runs[:len(runs)-1], mergeEntries(runs[len(runs)-1], entries)
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.active = append(slices.Clip(runs), entries)
}

// Scan calls visit for the entries with key and an ordinal from first to last, until it returns false.
// Newer runs come first, and each run is visited in ascending order.
func (x *Index) Scan(key, first, last uint64, visit func(Entry) bool) error {
	x.scanMutex.RLock()
	defer x.scanMutex.RUnlock()
	x.mutex.Lock()
	files, frozen, active := x.files, x.frozen, x.active
	q := query{key: key, first: first, last: last, minValue: x.stored.minValue, visit: visit}
	x.mutex.Unlock()
	for _, runs := range [...][][]Entry{active, frozen} {
		for _, run := range slices.Backward(runs) {
			q.scanEntries(run)
			if q.isStopped {
				return nil
			}
		}
	}
	buffer := new(page)
	var firstErr error // A damaged run must not hide the entries of the others.
	for _, run := range slices.Backward(files) {
		if firstErr = cmp.Or(firstErr, run.scanPages(&q, buffer)); q.isStopped {
			return nil
		}
	}
	return firstErr
}

// Freeze selects the entries so far for the next Flush.
func (x *Index) Freeze() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.frozen, x.active = slices.Concat(x.frozen, x.active), nil
}

// Flush makes the frozen entries durable, atomically with recoveryPoint. After an error they stay frozen.
// It also deletes, for good, the entries whose value is below minValue.
func (x *Index) Flush(recoveryPoint []byte, minValue uint64) error {
	run, err := x.createRun(0, func(writer *runWriter) error {
		return mergeRuns(slices.Clone(x.frozen), func(int) ([]Entry, error) { return nil, nil }, writer)
	})
	if err != nil {
		return err
	}
	x.manifestMutex.Lock()
	defer x.manifestMutex.Unlock()
	next := manifest{minValue: max(minValue, x.stored.minValue), recoveryPoint: recoveryPoint}
	files := slices.DeleteFunc(slices.Clone(x.files), func(old *runFile) bool { return old.maxValue < next.minValue && !old.isMerging })
	return x.installRuns(append(files, run), next, func() { x.frozen = nil })
}

// Close releases the files. It discards the entries that are not flushed.
func (x *Index) Close() error {
	x.scanMutex.Lock()
	defer x.scanMutex.Unlock()
	err := x.log.Close()
	for _, run := range x.files {
		err = errors.Join(err, run.closeFile())
	}
	return err
}
