package chain

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/storage/store"
)

// Names in Config.Directory, and in its data directory.
const (
	lockName        = "LOCK"
	dataName        = "current"
	checkpointsName = "checkpoints"
)

// Indexes of the manifests. The fallback is the last one that named the previous checkpoint.
const (
	currentManifest = iota
	fallbackManifest
	manifestCount
)

var manifestNames = [manifestCount]string{"manifest", "fallback-manifest"}

// files are the stores in the data directory.
type files struct {
	fileSystem vfs.FS
	directory  string

	manifests [manifestCount]*store.Log
	blocks    *store.Segments // Blocks and commit records, in order of arrival.
	backfill  *store.Segments // The same, for blocks that a snapshot skipped and for repaired ones.
	epochs    *store.Segments // Epoch records; never pruned.
	outbox    *store.Segments // Pages of unacknowledged outbox entries.

	heightIndex, epochIndex *store.Table
	history, documents      *store.Table // The nodes of the accumulators.

	accounts *pagedCheckpoint // The checkpoint from which the state reads its idle accounts, or nil.
}

func newFiles(fileSystem vfs.FS, chainDirectory string) *files {
	f := &files{fileSystem: fileSystem, directory: fileSystem.PathJoin(chainDirectory, dataName)}
	f.heightIndex = store.NewTable(fileSystem, f.getPath("heights.table"))
	f.epochIndex = store.NewTable(fileSystem, f.getPath("epochs.table"))
	f.history = store.NewTable(fileSystem, f.getPath("history.table"))
	f.documents = store.NewTable(fileSystem, f.getPath("documents.table"))
	return f
}

func (f *files) getPath(name string) string { return f.fileSystem.PathJoin(f.directory, name) }

func (f *files) getCheckpointPath(id uint64) string {
	return f.fileSystem.PathJoin(f.directory, checkpointsName, strconv.FormatUint(id, 10))
}

// listCheckpoints returns the IDs of all checkpoint directories, complete or not.
func (f *files) listCheckpoints() (ids []uint64, err error) {
	names, err := store.ListDirectory(f.fileSystem, f.getPath(checkpointsName))
	for _, name := range names {
		id, err := strconv.ParseUint(name, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("%s holds %q, which is not a checkpoint", f.getPath(checkpointsName), name)
		}
		ids = append(ids, id)
	}
	return ids, err
}

// openDerivedLogs opens the logs whose records only the manifest and the indexes make reachable. Reads find their damage.
func (f *files) openDerivedLogs(segmentBytes uint64, ends logEnds) error {
	var errs [3]error
	openLog := func(name string, durableEnd store.Position) (*store.Segments, error) {
		log, err := store.ListSegments(f.fileSystem, f.getPath(name), segmentBytes)
		if err != nil {
			return nil, err
		}
		return log, log.Recover(durableEnd, store.Visitor{})
	}
	f.backfill, errs[0] = openLog("backfill", ends.backfill)
	f.epochs, errs[1] = openLog("epochs", ends.epochs)
	f.outbox, errs[2] = openLog("outbox", ends.outbox)
	return errors.Join(errs[:]...)
}

// getBlockLog returns the log that holds the commit record at found, and its block.
func (f *files) getBlockLog(found location) *store.Segments {
	if found.isBackfilled {
		return f.backfill
	}
	return f.blocks
}

func (f *files) listLogs() []*store.Segments {
	return []*store.Segments{f.blocks, f.backfill, f.epochs, f.outbox}
}

func (f *files) listTables() []*store.Table {
	return []*store.Table{f.heightIndex, f.epochIndex, f.history, f.documents}
}

// syncAll makes everything written so far durable.
func (f *files) syncAll() (err error) {
	for _, log := range f.listLogs() {
		err = errors.Join(err, log.Sync())
	}
	for _, table := range f.listTables() {
		err = errors.Join(err, table.Sync())
	}
	return err
}

// close releases whatever is open.
func (f *files) close() (err error) {
	for _, log := range f.listLogs() {
		if log != nil {
			err = errors.Join(err, log.Close())
		}
	}
	for _, table := range f.listTables() {
		err = errors.Join(err, table.Close())
	}
	if f.accounts != nil {
		err = errors.Join(err, f.accounts.Close())
	}
	for _, log := range f.manifests {
		if log != nil {
			err = errors.Join(err, log.Abandon())
		}
	}
	return err
}
