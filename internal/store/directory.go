package store

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MakeDirectory creates directory and its missing parents with mode 0700, and makes their entries durable.
func MakeDirectory(fileSystem vfs.FS, directory string) error {
	parent := fileSystem.PathDir(directory)
	if parent == directory {
		return nil
	}
	if _, err := fileSystem.Stat(parent); errors.Is(err, fs.ErrNotExist) {
		if err := MakeDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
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

// openDurable opens or creates the file at path for writing, and makes its directory entry durable.
func openDurable(fileSystem vfs.FS, path string, shouldTruncate bool) (file vfs.File, err error) {
	directory := fileSystem.PathDir(path)
	if err := MakeDirectory(fileSystem, directory); err != nil {
		return nil, err
	}
	if shouldTruncate {
		file, err = fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	} else {
		file, err = fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, err
	}
	if err := SyncDirectory(fileSystem, directory); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
