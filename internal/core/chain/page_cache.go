package chain

import (
	"time"

	"github.com/nalora/nalora/internal/core/chain/checkpoint"
	"github.com/nalora/nalora/internal/storage/store"
)

const (
	// cachedLogBytes of the block log stay in the page cache, for peers that lag by a few blocks.
	cachedLogBytes = 8 << 20
	// evictionStepBytes is small, so that the next writes reuse the pages before the kernel returns them to a hypervisor.
	evictionStepBytes = 2 << 20
)

// startEviction frees the page cache of the older part of the block log.
func (c *Chain) startEviction(now time.Time) {
	m, durableEnd := &c.maintenance, c.store.BlockLog.GetBounds().End
	if !m.evict.isIdle(now) || durableEnd < m.evictedEnd+evictionStepBytes+cachedLogBytes {
		return
	}
	positions := store.Range{Begin: m.evictedEnd, End: durableEnd - cachedLogBytes}
	c.runTask(&m.evict, "free the page cache", func() error {
		c.store.BlockLog.EvictPages(positions)
		return nil
	}, func(error) { m.evictedEnd = positions.End })
}

// evictScrubbedBlocks frees the page cache of the blocks that precede height in its log, so that the next pass reads the disk.
func (c *Chain) evictScrubbedBlocks(height uint64) {
	if record, log, err := c.store.DecodeCommitRecord(height); err == nil {
		end := record.BlockPosition
		log.EvictPages(store.Range{Begin: end - min(end, c.config.Limits.SegmentBytes), End: end})
	}
}

// evictDerivedFiles frees the page cache of the manifests, the tables and the small logs, so that the scrubber reads the disk.
func (c *Chain) evictDerivedFiles() {
	names, _ := store.ListDirectory(c.config.FS, c.directory) // A read reports what is missing.
	for _, name := range names {
		if name != checkpoint.DirectoryName && name != "blocks" && name != "backfill" {
			store.EvictFiles(c.config.FS, c.store.GetPath(name))
		}
	}
}
