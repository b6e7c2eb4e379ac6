// Package atomicfile writes files atomically and durably, and keeps secret files private, on Unix and Windows.
//
// A mode without bits for the group and others means private. On Windows, such a file has an access control
// list that names only its user, the administrators and the system, and any other file inherits its list.
package atomicfile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// Write creates or replaces the file at path with the output of writeContent. If that fails, or the machine
// crashes, path keeps its previous content. The data is staged in the same directory, in a file that has its
// final permissions from its creation on: mode, less the umask and the bits that the replaced file lacks.
func Write(path string, mode fs.FileMode, writeContent func(io.Writer) error) error {
	if replaced, err := os.Stat(path); err == nil {
		mode &= replaced.Mode().Perm()
	}
	stagingPath := filepath.Join(filepath.Dir(path), ".staging-"+rand.Text())
	if err := writeNewFile(stagingPath, mode, writeContent); err != nil {
		return describeError(path, stagingPath, err)
	}
	if err := renameDurably(stagingPath, path); err != nil {
		_ = os.Remove(stagingPath) // The rename's error is the cause.
		return describeError(path, stagingPath, err)
	}
	return nil
}

// WriteBytes is Write for content that is in memory.
func WriteBytes(path string, data []byte, mode fs.FileMode) error {
	return Write(path, mode, newBytesWriter(data))
}

// Create durably writes data to a new file. The error wraps fs.ErrExist if path exists. A crash can leave a
// prefix of data, because not every file system has a rename that refuses to replace its target.
func Create(path string, data []byte, mode fs.FileMode) error {
	if err := writeNewFile(path, mode, newBytesWriter(data)); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

func newBytesWriter(data []byte) func(io.Writer) error {
	return func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	}
}

func writeNewFile(path string, mode fs.FileMode, writeContent func(io.Writer) error) error {
	file, err := createExclusive(path, mode)
	if err != nil {
		return err
	}
	if err = writeContent(file); err == nil {
		err = file.Sync()
	}
	if closeErr := file.Close(); err == nil {
		err = closeErr
	}
	if err != nil {
		_ = os.Remove(path) // The write's error is the cause.
	}
	return err
}

// describeError replaces stagingPath, which means nothing to the user, by path.
func describeError(path, stagingPath string, err error) error {
	if pathErr, isPathErr := errors.AsType[*fs.PathError](err); isPathErr && pathErr.Path == stagingPath {
		return fmt.Errorf("write %s: %w", path, pathErr.Err)
	}
	if linkErr, isLinkErr := errors.AsType[*os.LinkError](err); isLinkErr && linkErr.Old == stagingPath {
		return fmt.Errorf("write %s: %w", path, linkErr.Err)
	}
	return err
}
