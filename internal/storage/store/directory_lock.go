package store

import (
	"os"
	"runtime"

	"github.com/gofrs/flock"
)

// NewDirectoryLock returns a lock, not yet held, that excludes other processes from the existing directory.
func NewDirectoryLock(directory string) *flock.Flock {
	if runtime.GOOS == "windows" {
		return flock.New(directory + ".lock") // Windows locks only regular files.
	}
	return flock.New(directory, flock.SetFlag(os.O_RDONLY))
}
