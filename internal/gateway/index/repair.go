package index

import (
	"errors"
	"slices"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol/codec"
)

// Verify reads every run, and calls pace with the size of each read. It returns the first error of either, which wraps
// store.ErrDamaged for a damaged run. It rewrites a damaged manifest itself.
func (x *Index) Verify(pace func(byteCount int) error) error {
	files, err := x.verifyManifest()
	buffer := new(page)
	for _, run := range files {
		for pageNumber := uint64(0); err == nil && pageNumber < run.countPages(); pageNumber++ {
			if err = x.verifyPage(run, pageNumber, buffer); err == nil {
				err = pace(pageBytes)
			}
		}
	}
	return err
}

// verifyManifest returns the current runs.
func (x *Index) verifyManifest() ([]*runFile, error) {
	x.manifestMutex.Lock()
	defer x.manifestMutex.Unlock()
	_, _, err := store.OpenLog(x.fileSystem, x.fileSystem.PathJoin(x.directory, manifestName))
	if errors.Is(err, store.ErrDamaged) {
		err = x.log.Rewrite([][]byte{codec.Encode(&x.stored)})
	}
	return x.files, err
}

func (x *Index) verifyPage(run *runFile, pageNumber uint64, buffer *page) (err error) {
	x.scanMutex.RLock()
	defer x.scanMutex.RUnlock()
	x.mutex.Lock()
	isCurrent := slices.Contains(x.files, run) // Otherwise a merge has read and closed it.
	x.mutex.Unlock()
	if isCurrent {
		_, err = run.readPage(pageNumber, buffer)
	}
	return err
}

// Rebuild replaces the stored runs while scans continue. addEntries must add all their entries again, and flush them.
//
// If Budget has no room for both, it first deletes the files of the old runs. The manifest names those until the end, so a scan
// that finds nothing fails with store.ErrDamaged, and so does Open after a crash.
func (x *Index) Rebuild(addEntries func() error) error {
	x.manifestMutex.Lock()
	// A run that is being merged stays. If it is damaged, that merge fails, and the next Rebuild replaces it.
	replaced := slices.DeleteFunc(slices.Clone(x.files), func(run *runFile) bool { return run.isMerging })
	for _, run := range replaced {
		run.isReplaced = true
	}
	if !x.reserveCopy(replaced) {
		_ = x.deleteFiles(replaced) // The next Open removes a file that stays.
	}
	x.manifestMutex.Unlock()
	err := addEntries()
	x.manifestMutex.Lock()
	defer x.manifestMutex.Unlock()
	if err == nil {
		kept := slices.DeleteFunc(slices.Clone(x.files), func(run *runFile) bool { return run.isReplaced })
		err = x.installRuns(kept, x.stored, func() {})
	}
	for _, run := range replaced {
		run.isReplaced = false
	}
	return err
}

// RemoveRuns deletes all stored entries, atomically with storing recoveryPoint. It must precede any Add or Compact.
func (x *Index) RemoveRuns(recoveryPoint []byte) error {
	x.manifestMutex.Lock()
	defer x.manifestMutex.Unlock()
	return x.installRuns(nil, manifest{minValue: x.stored.minValue, recoveryPoint: recoveryPoint}, func() {})
}

// GetMinValue returns the value below which Flush has deleted the entries.
func (x *Index) GetMinValue() uint64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.stored.minValue
}
