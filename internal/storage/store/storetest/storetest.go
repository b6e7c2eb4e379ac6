// Package storetest provides an in-memory disk that can fail, fill up, lose power and corrupt data.
package storetest

import (
	"io"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/store"
)

// Disk is a vfs.FS that counts its write operations and fails those above a limit with ENOSPC.
type Disk struct {
	vfs.FS
	memory                 *vfs.MemFS
	writeCount, writeLimit atomic.Int64
	syncCount              atomic.Int64
}

// NewDisk returns an empty disk without a limit.
func NewDisk() *Disk { return wrapMemory(vfs.NewCrashableMem()) }

func wrapMemory(memory *vfs.MemFS) *Disk {
	disk := &Disk{memory: memory}
	disk.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsRead || operation.Kind == errorfs.OpFileClose {
			return nil
		}
		if disk.writeCount.Add(1) > disk.writeLimit.Load() {
			return syscall.ENOSPC
		}
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			disk.syncCount.Add(1)
		}
		return nil
	}))
	disk.RemoveLimit()
	return disk
}

// FailAfter lets writeCount more write operations succeed, and fails all later ones.
func (d *Disk) FailAfter(writeCount int) { d.writeLimit.Store(d.writeCount.Load() + int64(writeCount)) }

// HasFailed reports whether an operation has exceeded the limit.
func (d *Disk) HasFailed() bool { return d.writeCount.Load() > d.writeLimit.Load() }

// RemoveLimit lets all operations succeed.
func (d *Disk) RemoveLimit() { d.writeLimit.Store(math.MaxInt64) }

// CountSyncs returns the number of successful fsyncs.
func (d *Disk) CountSyncs() int { return int(d.syncCount.Load()) }

// Crash returns the disk as it is after a crash that keeps each unsynced page and directory entry with
// a probability of unsyncedPercent: 0 for a power loss that drops everything, 100 for a killed process.
func (d *Disk) Crash(unsyncedPercent int, seed uint64) *Disk {
	return wrapMemory(d.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(seed, 0))}))
}

// ListFiles returns the sorted paths of the files below directory.
func ListFiles(t require.TestingT, fileSystem vfs.FS, directory string) (paths []string) {
	names, err := store.ListDirectory(fileSystem, directory)
	require.NoError(t, err)
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		information, err := fileSystem.Stat(path)
		require.NoError(t, err)
		if information.IsDir() {
			paths = append(paths, ListFiles(t, fileSystem, path)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}

// ReadFile returns the content of the file at path.
func ReadFile(t require.TestingT, fileSystem vfs.FS, path string) []byte {
	file, err := fileSystem.Open(path)
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	return data
}

// WriteFile replaces the file at path, and creates its directory.
func WriteFile(t require.TestingT, fileSystem vfs.FS, path string, data []byte) {
	require.NoError(t, fileSystem.MkdirAll(fileSystem.PathDir(path), 0o755))
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(data, 0)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// FlipBit inverts the lowest bit of the byte at offset in the file at path.
func FlipBit(t require.TestingT, fileSystem vfs.FS, path string, offset int) {
	data := ReadFile(t, fileSystem, path)
	data[offset] ^= 1
	WriteFile(t, fileSystem, path, data)
}

// CopyFiles copies the files below sourceDirectory to targetDirectory.
func CopyFiles(t require.TestingT, source vfs.FS, sourceDirectory string, target vfs.FS, targetDirectory string) {
	for _, path := range ListFiles(t, source, sourceDirectory) {
		WriteFile(t, target, targetDirectory+path[len(sourceDirectory):], ReadFile(t, source, path))
	}
}
