package chain

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/nalora/nalora/internal/storage/store"
)

const (
	archiveStartPrefix   = "archive-start-"
	maxArchiveStartBytes = 32
)

// ReadArchiveStart returns the height that SaveArchiveStart has stored for kind, or zero. If that height is unreadable, it
// returns 1, which excuses no missing object. It is safe off the loop.
func (c *Chain) ReadArchiveStart(kind string) (height uint64) {
	file, err := store.NewRetryingFS(c.config.FS).Open(c.store.GetPath(archiveStartPrefix + kind))
	if errors.Is(err, fs.ErrNotExist) {
		return 0
	} else if err == nil {
		_, err = fmt.Fscan(io.NewSectionReader(file, 0, maxArchiveStartBytes), &height)
		_ = file.Close() // Nothing was written.
	}
	if err != nil {
		return 1
	}
	return height
}

// SaveArchiveStart durably records that the archive must have the objects of kind from height on. A retention had deleted the
// earlier blocks before there was an archive. It is safe off the loop.
func (c *Chain) SaveArchiveStart(kind string, height uint64) error {
	return c.runGuarded(func() error {
		if err := store.MakeDirectory(c.config.FS, c.directory); err != nil {
			return err
		}
		return store.ReplaceFile(c.config.FS, c.store.GetPath(archiveStartPrefix+kind), fmt.Appendln(nil, height))
	})
}
