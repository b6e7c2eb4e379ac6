package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func countCachedPages(t *testing.T, file *os.File, pageCount int) (cachedCount int) {
	mapping, err := unix.Mmap(int(file.Fd()), 0, pageCount*os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	states := make([]byte, pageCount)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&states[0])))
	require.Zero(t, errno)
	for _, state := range states {
		cachedCount += int(state & 1)
	}
	return cachedCount
}

func TestEvictedFilesLeaveThePageCache(t *testing.T) {
	const pageCount = 64
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "nested"), 0o700))
	file, err := os.Create(filepath.Join(directory, "nested", "table"))
	require.NoError(t, err)
	defer file.Close()
	isEvictedBy := func(evictFile func()) bool {
		_, err = file.WriteAt(make([]byte, pageCount*os.Getpagesize()), 0)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		for range 20 { // The kernel skips a page that is in use at that moment.
			if evictFile(); countCachedPages(t, file, pageCount) == 0 {
				return true
			}
			time.Sleep(10 * time.Millisecond)
		}
		return false
	}
	if !isEvictedBy(func() { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }) {
		t.Skip("the temporary directory is in memory, or its file system ignores POSIX_FADV_DONTNEED")
	}
	require.True(t, isEvictedBy(func() { EvictFiles(vfs.Default, directory) }))
}
