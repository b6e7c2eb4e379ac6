package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/storage/atomicfile"
)

// ReplaceFile atomically and durably creates or replaces the private file at path. It is atomicfile.WriteBytes for a vfs.FS. Its
// temporary file has a fixed name, so that the next call removes a secret that a crash has left there.
func ReplaceFile(fileSystem vfs.FS, path string, data []byte) error {
	temporaryPath := path + ".tmp"
	file, err := createPrivateFile(fileSystem, temporaryPath)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(path))
}

// IsOperatingSystemFile reports whether file has permissions, which the files of a simulated disk lack.
func IsOperatingSystemFile(file vfs.File) bool { return file.Fd() != vfs.InvalidFd }

// createPrivateFile replaces path with an empty file that no other user can ever have opened.
// vfs.FS.Create cannot do that: it has no mode parameter.
func createPrivateFile(fileSystem vfs.FS, path string) (vfs.File, error) {
	directory, err := fileSystem.OpenDir(fileSystem.PathDir(path))
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	if !IsOperatingSystemFile(directory) {
		return fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	}
	if err := atomicfile.WriteBytes(path, nil, 0o600); err != nil {
		return nil, err
	}
	return fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
}
