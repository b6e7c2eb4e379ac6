package chain

import (
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/core/chain/outbox"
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
	log, records, err := store.OpenLog(c.config.FS, c.store.GetPath(manifestNames[currentManifest]))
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
	next.FirstHeight = max(next.FirstHeight, newest.FirstHeight)
	c.publishManifest(&next)
	deleted := store.RangeSet{}.AddRange(uint64(damage.KindBlock), uint64(damage.KindBlock)+next.FirstHeight)
	for index, box := range newest.restart.outboxes {
		destination := protocol.ShardID(index)
		firstID := uint64(damage.NewPageID(destination, 0))
		deleted = deleted.AddRange(firstID, firstID+box.Base.Size>>outbox.PageLevel)
	}
	c.damage.MarkRepaired(deleted)
	return nil
}
