package index

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	manifestName          = "manifest"
	runSuffix             = ".run"
	maxRuns               = 1 << 16
	maxRecoveryPointBytes = 1 << 20
	// syncIntervalBytes spreads the write-back of a large run, so that it does not delay other files' fsync.
	syncIntervalBytes = 4 << 20
)

var tagManifest = codec.Tag{Domain: "XM", Version: 1}

type runRecord struct {
	id, level, entryCount, maxValue uint64
}

func (r *runRecord) formatName() string { return fmt.Sprintf("%012d%s", r.id, runSuffix) }

// manifest lists the run files, oldest first, and the owner's state that they correspond to.
type manifest struct {
	runs          []runRecord
	minValue      uint64
	recoveryPoint []byte
}

// Code implements codec.Value.
func (m *manifest) Code(c *codec.Codec) {
	c.Tag(tagManifest)
	codec.List(c, &m.runs, maxRuns, func(run *runRecord, c *codec.Codec) {
		c.Varint(&run.id)
		c.Varint(&run.level)
		c.Varint(&run.entryCount)
		c.Varint(&run.maxValue)
	})
	c.Varint(&m.minValue)
	c.Bytes(&m.recoveryPoint, maxRecoveryPointBytes)
}

// openFiles opens the runs of the manifest, and removes those that a crash left outside it.
func (x *Index) openFiles(stored *manifest) error {
	names, err := store.ListDirectory(x.fileSystem, x.directory)
	if err != nil {
		return err
	}
	for _, record := range stored.runs {
		position := slices.Index(names, record.formatName())
		if position < 0 {
			return fmt.Errorf("%w: index run %d is missing from %s", store.ErrDamaged, record.id, x.directory)
		}
		names = slices.Delete(names, position, position+1)
		file, err := x.fileSystem.Open(x.getPath(&record))
		if store.IsUnreadable(err) {
			return fmt.Errorf("%w: %w", store.ErrDamaged, err)
		} else if err != nil {
			return err
		}
		x.files = append(x.files, &runFile{runRecord: record, file: file})
		x.lastRunID = max(x.lastRunID, record.id)
	}
	for _, name := range names {
		if strings.HasSuffix(name, runSuffix) {
			err = errors.Join(err, x.fileSystem.Remove(x.fileSystem.PathJoin(x.directory, name)))
		}
	}
	return err
}

func (x *Index) getPath(record *runRecord) string {
	return x.fileSystem.PathJoin(x.directory, record.formatName())
}

// createRun writes a durable run file with the entries that writeEntries appends, and opens it.
func (x *Index) createRun(level uint64, writeEntries func(*runWriter) error) (*runFile, error) {
	x.mutex.Lock()
	x.lastRunID++
	run := &runFile{runRecord: runRecord{id: x.lastRunID, level: level}}
	x.mutex.Unlock()
	path := x.getPath(&run.runRecord)
	file, err := x.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	writer := newRunWriter(vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: syncIntervalBytes}))
	if err = writeEntries(writer); err == nil {
		err = errors.Join(writer.finishFile(), store.SyncDirectory(x.fileSystem, x.directory))
	}
	if err = errors.Join(err, writer.file.Close()); err == nil {
		run.entryCount, run.maxValue = writer.entryCount, writer.maxValue
		run.file, err = x.fileSystem.Open(path)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("write %s: %w", path, err), x.fileSystem.Remove(path))
	}
	return run, nil
}

// installRuns durably replaces the run files by files and the state by next, calls finish atomically with
// that, and deletes the runs that it dropped. The caller holds manifestMutex. If writing fails, either manifest
// may be on disk, so the new run stays until the next Open.
func (x *Index) installRuns(files []*runFile, next manifest, finish func()) (err error) {
	next.runs = nil
	for _, run := range files {
		next.runs = append(next.runs, run.runRecord)
	}
	if err := x.log.Rewrite([][]byte{codec.Encode(&next)}); err != nil {
		for _, run := range files {
			if !slices.Contains(x.files, run) {
				err = errors.Join(err, run.closeFile())
			}
		}
		return err
	}
	x.mutex.Lock()
	dropped := slices.DeleteFunc(slices.Clone(x.files), func(run *runFile) bool { return slices.Contains(files, run) })
	x.files, x.stored = files, next
	finish()
	x.mutex.Unlock()
	return x.deleteFiles(dropped)
}

// deleteFiles skips the runs whose file it has deleted before. The caller holds manifestMutex.
func (x *Index) deleteFiles(runs []*runFile) (err error) {
	x.scanMutex.Lock()
	runs = slices.DeleteFunc(slices.Clone(runs), func(run *runFile) bool { return run.file == nil })
	for _, run := range runs {
		err = errors.Join(err, run.closeFile())
	}
	x.scanMutex.Unlock()
	for _, run := range runs {
		err = errors.Join(err, x.fileSystem.Remove(x.getPath(&run.runRecord)))
	}
	return err
}
