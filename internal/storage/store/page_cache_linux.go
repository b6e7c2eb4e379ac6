package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// evictPages frees the clean cached pages among the first byteCount bytes of file. It is only advice, so it reports no error.
func evictPages(file vfs.File, byteCount uint64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, int64(byteCount), unix.FADV_DONTNEED)
	}
}

// setDirect turns O_DIRECT on or off for file. It fails on a file system without direct I/O, and on a simulated one.
func setDirect(file vfs.File, isDirect bool) error {
	descriptor, flags := file.Fd(), 0
	if descriptor == vfs.InvalidFd {
		return errors.ErrUnsupported
	} else if isDirect {
		flags = unix.O_DIRECT
	}
	_, err := unix.FcntlInt(descriptor, unix.F_SETFL, flags)
	return err
}
