package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LockFileName is the file that a node creates and locks in its data and signer directories, after MakeRootDirectory at each start.
// It stays after the node has stopped.
const LockFileName = "node.lock"

// MakeRootDirectory creates directory and its missing parents with mode 0700, and makes their entries
// durable. It also syncs parents that exist, because their creator may have failed to.
func MakeRootDirectory(fileSystem vfs.FS, directory string) error {
	return makeDirectoryBelow(fileSystem, directory, func(string) bool { return false })
}

// MakeDirectory is MakeRootDirectory, but syncs nothing above a directory with LockFileName, whose entry is durable.
// A sync of a directory that other programs write to also waits for their data.
func MakeDirectory(fileSystem vfs.FS, directory string) error {
	return makeDirectoryBelow(fileSystem, directory, func(path string) bool {
		_, err := fileSystem.Stat(fileSystem.PathJoin(path, LockFileName))
		return err == nil
	})
}

func makeDirectoryBelow(fileSystem vfs.FS, directory string, isDurable func(path string) bool) error {
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for parent := fileSystem.PathDir(directory); parent != directory; directory, parent = parent, fileSystem.PathDir(parent) {
		if isDurable(directory) {
			break
		}
		err := SyncDirectory(fileSystem, parent)
		if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
			break // This process cannot have created an entry here or above.
		} else if err != nil {
			return err
		}
	}
	return nil
}

// SyncDirectory makes the entries of directory durable.
func SyncDirectory(fileSystem vfs.FS, directory string) error {
	file, err := fileSystem.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// ListDirectory returns the sorted names in directory, or none if it does not exist.
func ListDirectory(fileSystem vfs.FS, directory string) ([]string, error) {
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	return names, err
}

func removeIfPresent(fileSystem vfs.FS, path string) error {
	if err := fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// replacementSuffix ends the name of a file that takes the writes for one that the device could not open.
const replacementSuffix = ".replacement"

var errUnopenable = errors.New("the device cannot open the file")

// fileOpener opens the files of one directory for writing.
type fileOpener struct {
	fileSystem   *RetryingFS
	directory    string
	hasDirectory bool
}

func newFileOpener(fileSystem vfs.FS, directory string) fileOpener {
	return fileOpener{fileSystem: NewRetryingFS(fileSystem), directory: directory}
}

func (o *fileOpener) makeDirectory() (err error) {
	if !o.hasDirectory {
		err = MakeDirectory(o.fileSystem, o.directory)
		o.hasDirectory = err == nil
	}
	return err
}

// openOrReplace is openDurable for the file at path. If the device cannot open that, it opens the file with replacementSuffix instead,
// because a damaged inode can also prevent a removal.
func (o *fileOpener) openOrReplace(path string) (file vfs.File, isReplaced bool, err error) {
	file, err = o.openDurable(path, false)
	if !errors.Is(err, errUnopenable) || strings.HasSuffix(path, replacementSuffix) {
		return file, false, err
	}
	file, err = o.openDurable(path+replacementSuffix, false)
	return file, err == nil, err
}

// openDurable opens or creates the file at path, and makes its directory entry durable.
func (o *fileOpener) openDurable(path string, shouldTruncate bool) (file vfs.File, err error) {
	if err := o.makeDirectory(); err != nil {
		return nil, err
	}
	if shouldTruncate {
		file, err = o.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	} else {
		file, err = o.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	if IsUnreadable(err) {
		return nil, fmt.Errorf("%w: %w", errUnopenable, err)
	} else if err != nil {
		return nil, err
	}
	if err := SyncDirectory(o.fileSystem, o.directory); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// closeOptional closes and clears *file, unless it is nil.
func closeOptional(file *vfs.File) error {
	open := *file
	*file = nil
	if open == nil {
		return nil
	}
	return open.Close()
}
