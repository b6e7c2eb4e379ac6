package chain

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/checkpoint"
	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/core/chain/outbox"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var tagManifest = codec.Tag{Domain: "MF", Version: 1}

// manifest is the root of the stored data. It is immutable once published.
type manifest struct {
	genesisHeader protocol.Header
	restart       restartPoint
	ends          blockstore.LogEnds
	blockstore.Inventory
	backfillEnd uint64 // The backfill log holds only blocks below it.
	replays     []replay
	// replayBases are old checkpoints, in ascending order, that bound the work of RequestReplay.
	replayBases []checkpoint.Checkpoint
	// unchecked holds the heights of the blocks whose signatures are not verified. The block log names those after restart.
	unchecked    store.RangeSet
	forgedHeight uint64 // Of a block with an invalid signature, or 0.

	// The rest is not stored.
	revision uint64
	encoded  []byte // Only of a saved manifest.
	// requiredRevision must be saved before a vote, because the block log is unreadable without it.
	requiredRevision uint64
	// soleCheckpointID, unless zero, is a checkpoint that keeps no fallback, because the disk budget needs the space.
	soleCheckpointID uint64
	garbage          garbage
}

// restartPoint is the state from which Open replays the block log.
type restartPoint struct {
	checkpoint.Checkpoint
	certificate    *protocol.Certificate // Nil at height 0.
	outboxes       []outbox.Outbox
	replayPosition store.Position
	outboxFloor    store.Position // The lowest position of the outbox log that a restart needs.
}

// garbage describes the files that become unreachable once a manifest is saved.
type garbage struct {
	nextCheckpointID           uint64   // Checkpoints from this ID on are newer than the manifest.
	liveCheckpointIDs          []uint64 // In use, or being written.
	outboxFloor                store.Position
	blocksFloor, backfillFloor store.Position
}

func (m *manifest) Code(c *codec.Codec) {
	// Version 1 holds one replay, whose end is zero if there is none. Version 2 appends the others, and replayBases.
	// Version 3 appends unchecked and forgedHeight.
	var first replay
	others := m.replays[min(1, len(m.replays)):]
	if len(m.replays) > 0 {
		first = m.replays[0]
	}
	needsVersion3 := func() bool { return len(m.unchecked) > 0 || m.forgedHeight != 0 }
	extensionCount := c.VersionedTag(tagManifest, len(others)+len(m.replayBases) > 0, needsVersion3())
	m.genesisHeader.Code(c)
	m.restart.Code(c)
	codec.Optional(c, &m.restart.certificate, (*protocol.Certificate).Code)
	codec.List(c, &m.restart.outboxes, protocol.MaxShards, (*outbox.Outbox).Code)
	first.base.Code(c)
	for _, field := range [...]*uint64{
		&m.restart.replayPosition, &m.restart.outboxFloor, &m.ends.Backfill, &m.ends.Epochs, &m.ends.Outbox,
		&m.FirstHeight, &m.backfillEnd, &first.end,
	} {
		c.Varint(field)
	}
	codec.List(c, &m.Gaps, blockstore.MaxGaps, (*blockstore.Gap).Code)
	if extensionCount >= 1 {
		codec.List(c, &others, blockstore.MaxGaps, func(owed *replay, c *codec.Codec) {
			owed.base.Code(c)
			c.Varint(&owed.end)
		})
		if codec.List(c, &m.replayBases, blockstore.MaxGaps, (*checkpoint.Checkpoint).Code); extensionCount == 1 &&
			len(others)+len(m.replayBases) == 0 {
			c.Failf("a manifest of version 2 uses none of its fields")
		}
	}
	if extensionCount >= 2 {
		m.unchecked.Code(c)
		if c.Varint(&m.forgedHeight); !needsVersion3() {
			c.Failf("a manifest of version 3 uses none of its fields")
		}
	}
	if c.IsDecoding() && (first != replay{} || len(others) > 0) {
		m.replays = append([]replay{first}, others...)
	}
}

// listCheckpointIDs returns the checkpoints that m refers to.
func (m *manifest) listCheckpointIDs() []uint64 {
	ids := []uint64{m.restart.ID}
	for _, owed := range m.replays {
		ids = append(ids, owed.base.ID)
	}
	for _, base := range m.replayBases {
		ids = append(ids, base.ID)
	}
	return ids
}

// updateManifest publishes a copy of the manifest with the effects of modify. Maintain saves it if
// shouldSave is set; otherwise it is saved with a later revision.
func (c *Chain) updateManifest(shouldSave bool, modify func(*manifest)) {
	next := *c.manifest.Load()
	next.revision++
	next.Gaps, next.replays, next.replayBases = slices.Clone(next.Gaps), slices.Clone(next.replays), slices.Clone(next.replayBases)
	next.unchecked = c.signatures.heights
	modify(&next)
	next.Gaps = slices.DeleteFunc(next.Gaps, func(gap blockstore.Gap) bool { return min(gap.NextHash, gap.NextBlock) >= gap.End })
	next.ends = c.store.GetLogEnds()

	reservations := c.maintenance.reservations
	next.garbage.nextCheckpointID = c.maintenance.nextID
	next.garbage.liveCheckpointIDs = append(slices.Collect(maps.Keys(reservations)), next.listCheckpointIDs()...)
	for _, snapshot := range c.served {
		next.garbage.liveCheckpointIDs = append(next.garbage.liveCheckpointIDs, snapshot.checkpointIDs...)
	}
	next.garbage.outboxFloor = slices.Min(append(slices.Collect(maps.Values(reservations)), next.restart.outboxFloor))
	if shouldSave {
		c.maintenance.dueRevision = next.revision
	}
	c.publishManifest(&next)
}

func (c *Chain) publishManifest(next *manifest) {
	c.manifest.Store(next)
	c.store.SetInventory(&next.Inventory)
}

// saveManifest makes the newest manifest and everything that it refers to durable, and then deletes
// what it no longer refers to. It runs off the loop.
func (c *Chain) saveManifest() error {
	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
	newest := c.manifest.Load()
	if c.savedRevision.Load() >= newest.revision {
		return nil
	}
	if err := c.store.SyncAll(); err != nil {
		return err
	}
	if c.config.BeforeCheckpoint != nil {
		if err := c.config.BeforeCheckpoint(); err != nil {
			return fmt.Errorf("prepare the checkpoint at height %d: %w", newest.restart.Header.Height, err)
		}
	}
	if saved := c.saved[currentManifest].Load(); saved.restart.ID != newest.restart.ID &&
		!c.damage.IsDamaged(damage.KindCheckpoint+damage.RecordID(saved.restart.ID)) {
		if err := c.writeManifest(fallbackManifest, saved); err != nil {
			return err
		}
	}
	if err := c.writeManifest(currentManifest, newest.newSavedManifest()); err != nil {
		return err
	}
	if id := newest.restart.ID; newest.restart.Bytes > c.config.Limits.MaxFallbackBytes || (id != 0 && id == newest.soleCheckpointID) {
		if err := c.writeManifest(fallbackManifest, c.saved[currentManifest].Load()); err != nil {
			return err
		}
	}
	c.savedRevision.Store(newest.revision)
	unreachable, fallback := newest.garbage, c.saved[fallbackManifest].Load()
	unreachable.liveCheckpointIDs = append(fallback.listCheckpointIDs(), unreachable.liveCheckpointIDs...)
	if fallback.restart.ID != 0 {
		unreachable.outboxFloor = min(unreachable.outboxFloor, fallback.restart.outboxFloor)
		unreachable.blocksFloor = min(unreachable.blocksFloor, fallback.restart.replayPosition)
	}
	if err := c.removeGarbage(unreachable); err != nil {
		c.config.Logger.Warn("cannot delete obsolete chain files", "error", err)
	}
	return nil
}

// newSavedManifest returns the entry of Chain.saved for m. It does not keep the outboxes' pages in memory.
func (m manifest) newSavedManifest() *manifest {
	m.encoded = codec.Encode(&m)
	m.restart.outboxes = nil
	return &m
}

// writeManifest requires saveMutex.
func (c *Chain) writeManifest(index uint64, saved *manifest) error {
	err := c.manifestLogs[index].Rewrite([][]byte{saved.encoded})
	if err == nil {
		c.saved[index].Store(saved)
	}
	return err
}

func (c *Chain) removeGarbage(unreachable garbage) error {
	ids, err := c.checkpoints.ListIDs()
	if err != nil {
		return err
	}
	for _, id := range ids {
		if id < unreachable.nextCheckpointID && !slices.Contains(unreachable.liveCheckpointIDs, id) {
			if err := c.config.FS.RemoveAll(c.checkpoints.GetPath(id)); err != nil {
				return err
			}
		}
	}
	if err := c.store.OutboxLog.RemoveBefore(unreachable.outboxFloor); err != nil {
		return err
	}
	if err := c.store.BackfillLog.RemoveBefore(unreachable.backfillFloor); err != nil {
		return err
	}
	return c.store.BlockLog.RemoveBefore(unreachable.blocksFloor)
}
