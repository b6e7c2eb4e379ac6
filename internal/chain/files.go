package chain

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/store"
)

// Names in Config.Directory, and in its data directory.
const (
	lockName        = "LOCK"
	dataName        = "current"
	quarantineName  = "damaged"
	damageFlagName  = "DAMAGED"
	checkpointsName = "checkpoints"
)

// files are the stores in the data directory.
type files struct {
	fileSystem vfs.FS
	directory  string

	manifests *store.Log
	blocks    *store.Segments // Blocks and commit records, in order of arrival.
	backfill  *store.Segments // The same, for blocks that a snapshot skipped.
	epochs    *store.Segments // Epoch records; never pruned.
	outbox    *store.Segments // Pages of unacknowledged outbox entries.

	heightIndex, epochIndex *store.Table
	history, documents      accumulator
}

func newFiles(fileSystem vfs.FS, chainDirectory string) *files {
	f := &files{fileSystem: fileSystem, directory: fileSystem.PathJoin(chainDirectory, dataName)}
	f.heightIndex = store.NewTable(fileSystem, f.getPath("heights.table"))
	f.epochIndex = store.NewTable(fileSystem, f.getPath("epochs.table"))
	f.history = accumulator{store.NewTable(fileSystem, f.getPath("history.table"))}
	f.documents = accumulator{store.NewTable(fileSystem, f.getPath("documents.table"))}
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

// openDerivedLogs opens the logs whose records only the manifest makes reachable.
func (f *files) openDerivedLogs(segmentBytes uint64, ends logEnds) (err error) {
	if f.backfill, err = store.OpenSegments(f.fileSystem, f.getPath("backfill"), segmentBytes, ends.backfill, nil); err != nil {
		return err
	}
	if f.epochs, err = store.OpenSegments(f.fileSystem, f.getPath("epochs"), segmentBytes, ends.epochs, nil); err != nil {
		return err
	}
	f.outbox, err = store.OpenSegments(f.fileSystem, f.getPath("outbox"), segmentBytes, ends.outbox, nil)
	return err
}

func (f *files) listLogs() []*store.Segments {
	return []*store.Segments{f.blocks, f.backfill, f.epochs, f.outbox}
}

func (f *files) listTables() []*store.Table {
	return []*store.Table{f.heightIndex, f.epochIndex, f.history.table, f.documents.table}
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

// markDamaged leaves a flag file that makes the next Open discard the data.
func (f *files) markDamaged() error {
	file, err := f.fileSystem.Create(f.getPath(damageFlagName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), store.SyncDirectory(f.fileSystem, f.directory))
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
	if f.manifests != nil {
		err = errors.Join(err, f.manifests.Abandon())
	}
	return err
}
