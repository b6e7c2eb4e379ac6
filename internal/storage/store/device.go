package store

import (
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxReadAttempts is how often an operation that the device fails is tried before the failure counts.
	maxReadAttempts = 5
	// asideSuffix ends the name of a damaged file that is kept as evidence.
	asideSuffix = ".damaged"
)

// IsDeviceError reports whether err is that of a bad sector, of damaged metadata or of a failing device. It says nothing about the
// stored bytes, which a later read may return intact.
func IsDeviceError(err error) bool {
	const linuxEUCLEAN = syscall.Errno(117)
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, linuxEUCLEAN)
}

// RetryingFS repeats the opens and reads that fail with a device error. It repeats no write, because the owner must write again
// all that a failed fsync covered.
type RetryingFS struct {
	vfs.FS
	failure atomic.Pointer[error]
}

// NewRetryingFS returns a view of fileSystem with its own GetFailure.
func NewRetryingFS(fileSystem vfs.FS) *RetryingFS {
	if wrapped, isWrapped := fileSystem.(*RetryingFS); isWrapped {
		fileSystem = wrapped.FS
	}
	return &RetryingFS{FS: fileSystem}
}

// GetFailure returns the newest device error that has persisted through maxReadAttempts, or nil.
func (r *RetryingFS) GetFailure() error {
	if err := r.failure.Load(); err != nil {
		return *err
	}
	return nil
}

func retryOperation[Result any](r *RetryingFS, operation func() (Result, error)) (Result, error) {
	for attempt := 1; ; attempt++ {
		result, err := operation()
		if err == nil || !IsDeviceError(err) {
			return result, err
		} else if attempt == maxReadAttempts {
			r.failure.Store(new(err))
			return result, err
		}
	}
}

// Open implements vfs.FS.
func (r *RetryingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := retryOperation(r, func() (vfs.File, error) { return r.FS.Open(path, options...) })
	if err != nil {
		return nil, err
	}
	return &retryingFile{file, r}, nil
}

// OpenReadWrite implements vfs.FS.
func (r *RetryingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return retryOperation(r, func() (vfs.File, error) { return r.FS.OpenReadWrite(path, category, options...) })
}

// List implements vfs.FS.
func (r *RetryingFS) List(directory string) ([]string, error) {
	return retryOperation(r, func() ([]string, error) { return r.FS.List(directory) })
}

// Stat implements vfs.FS.
func (r *RetryingFS) Stat(path string) (vfs.FileInfo, error) {
	return retryOperation(r, func() (vfs.FileInfo, error) { return r.FS.Stat(path) })
}

type retryingFile struct {
	vfs.File
	owner *RetryingFS
}

func (f *retryingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return retryOperation(f.owner, func() (int, error) { return f.File.ReadAt(buffer, offset) })
}

func (f *retryingFile) Stat() (vfs.FileInfo, error) { return retryOperation(f.owner, f.File.Stat) }

// SetAside durably renames the damaged file or directory at path to an unused name beside it, which it returns. If path does not
// exist, it returns "".
func SetAside(fileSystem vfs.FS, path string) (asidePath string, err error) {
	if _, err := fileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	for number := 1; err == nil; number++ {
		asidePath = fmt.Sprintf("%s%s-%d", path, asideSuffix, number)
		_, err = fileSystem.Stat(asidePath)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if err := fileSystem.Rename(path, asidePath); err != nil {
		return "", err
	}
	return asidePath, SyncDirectory(fileSystem, fileSystem.PathDir(path))
}
