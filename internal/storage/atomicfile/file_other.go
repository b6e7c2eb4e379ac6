//go:build !windows

package atomicfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

func createExclusive(path string, mode fs.FileMode) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
}

func renameDurably(source, target string) error {
	if err := os.Rename(source, target); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(target))
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CheckPrivate fails if the file at path is open to the group or to others, where maxMode is not.
func CheckPrivate(path string, maxMode fs.FileMode) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	const groupBits, otherBits = 0o070, 0o007
	forbiddenBits := fs.FileMode(otherBits)
	if maxMode&groupBits == 0 {
		forbiddenBits |= groupBits
	}
	if mode := info.Mode().Perm(); mode&forbiddenBits != 0 {
		return fmt.Errorf("%s has mode %04o, expected mode %04o", path, mode, maxMode)
	}
	return nil
}
