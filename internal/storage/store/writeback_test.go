package store_test

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/store"
)

const pageBytes = 4096

// writebackFS models Linux: a failed fsync reports its error once and marks the pages clean, so they stay readable in
// the page cache, and no later fsync writes them unless they are modified again.
type writebackFS struct {
	vfs.FS
	disk       vfs.FS
	dirtyPages map[string]map[int64]bool
	shouldFail bool
}

type writebackFile struct {
	vfs.File
	fileSystem *writebackFS
	path       string
}

func (f *writebackFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.OpenReadWrite(path, category)
}

func (f *writebackFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category)
	if f.dirtyPages[path] == nil {
		f.dirtyPages[path] = map[int64]bool{}
	}
	return writebackFile{file, f, path}, err
}

func (f writebackFile) WriteAt(data []byte, offset int64) (int, error) {
	for page := offset / pageBytes; page*pageBytes < offset+int64(len(data)); page++ {
		f.fileSystem.dirtyPages[f.path][page] = true
	}
	return f.File.WriteAt(data, offset)
}

func (f writebackFile) SyncData() error {
	fileSystem := f.fileSystem
	defer clear(fileSystem.dirtyPages[f.path])
	if fileSystem.shouldFail {
		fileSystem.shouldFail = false
		return syscall.EIO
	}
	if err := fileSystem.disk.MkdirAll(fileSystem.PathDir(f.path), 0o700); err != nil {
		return err
	}
	durable, err := fileSystem.disk.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for page := range fileSystem.dirtyPages[f.path] {
		data := make([]byte, pageBytes)
		count, _ := f.ReadAt(data, page*pageBytes) // The last page is short.
		if _, err := durable.WriteAt(data[:count], page*pageBytes); err != nil {
			return err
		}
	}
	return durable.Close()
}

// An fsync fails, the process restarts without a reboot, and a later Sync succeeds. Then the power fails.
func TestRecordsAreDurableAfterAFailedFsyncAndARestart(t *testing.T) {
	fileSystem := &writebackFS{FS: vfs.NewMem(), disk: vfs.NewMem(), dirtyPages: map[string]map[int64]bool{}}
	log, _, err := store.OpenLog(fileSystem, "/log")
	require.NoError(t, err)
	require.NoError(t, log.Append(bytes.Repeat([]byte{1}, 3*pageBytes)))
	fileSystem.shouldFail = true
	require.ErrorIs(t, log.Sync(), syscall.EIO)
	require.NoError(t, log.Abandon())

	log, records, err := store.OpenLog(fileSystem, "/log")
	require.NoError(t, err)
	require.Len(t, records, 1, "the page cache still holds the record")
	require.NoError(t, log.Append([]byte{2}))
	require.NoError(t, log.Sync())

	_, records, _ = store.OpenLog(fileSystem.disk, "/log")
	require.Len(t, records, 2, "records on the disk after a successful Sync")
}
