package chain

import (
	"fmt"

	"github.com/nalora/nalora/internal/storage/store"
)

const archiveStartPrefix = "archive-start-"

// ReadArchiveStart returns the height that SaveArchiveStart has stored for kind, or zero. It is safe off the loop.
func (c *Chain) ReadArchiveStart(kind string) (height uint64) {
	if file, err := c.config.FS.Open(c.store.GetPath(archiveStartPrefix + kind)); err == nil {
		_, _ = fmt.Fscan(file, &height)
		_ = file.Close() // Nothing was written.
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
