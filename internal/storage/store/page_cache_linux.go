package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// evictPages frees the clean cached pages among the first byteCount bytes of file. It is only advice, so it reports no error.
func evictPages(file vfs.File, byteCount uint64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, int64(byteCount), unix.FADV_DONTNEED)
	}
}
