package chain

import (
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// ApplyOwnerDeletions makes a read-only chain treat the blocks and outbox pages that the running owner of its directory has deleted
// since OpenReadOnly as expired, and no longer as damaged. It does nothing on any other chain. Calls must not overlap.
func (c *Chain) ApplyOwnerDeletions() error {
	if !c.config.isReadOnly {
		return nil
	}
	log, records, err := store.OpenLog(c.config.FS, c.files.getPath(manifestNames[currentManifest]))
	if errors.Is(err, store.ErrDamaged) || (err == nil && len(records) == 0) {
		return nil // Opening has reported a damaged manifest.
	}
	var newest manifest
	if err == nil {
		err = errors.Join(log.Abandon(), codec.Decode(records[0], &newest))
	}
	if err != nil {
		return fmt.Errorf("read the manifest again: %w", err)
	}
	next := *c.manifest.Load()
	next.firstHeight = max(next.firstHeight, newest.firstHeight)
	c.manifest.Store(&next)
	deleted := store.RangeSet{}.AddRange(uint64(kindBlock), uint64(kindBlock)+next.firstHeight)
	for index, box := range newest.restart.outboxes {
		destination := protocol.ShardID(index)
		deleted = deleted.AddRange(uint64(newPageID(destination, 0)), uint64(newPageID(destination, box.base.Size>>outboxPageLevel)))
	}
	c.damage.markRepaired(deleted)
	return nil
}
