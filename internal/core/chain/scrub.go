package chain

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/checkpoint"
	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/core/chain/outbox"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

const (
	// The scrubber reads scrubStepBytes every scrubStepInterval, which is 4 MiB/s.
	scrubStepBytes    = 1 << 20
	scrubStepInterval = 250 * time.Millisecond
	// A record counts as scrubRecordBytes more than its size, and a table row as scrubRowBytes, for their system calls.
	scrubRecordBytes = 8 << 10
	scrubRowBytes    = 512
)

// scrubber reads every stored record in the background, so that damage is repaired while other copies are intact.
type scrubber struct {
	task
	// While a job runs, it owns the next group.
	remaining store.RangeSet // The RecordIDs of the current pass.
	// position is the progress in the checkpoint that comes first in remaining.
	position store.Position
	// firstBlock is where the pass enters the blocks. It varies, so that frequent restarts leave no height unread.
	firstBlock damage.RecordID
}

func (c *Chain) startScrub(now time.Time) {
	s := &c.scrubber
	if s.nextAt.IsZero() {
		s.nextAt = now.Add(c.config.Limits.ScrubPause)
	}
	if !s.isIdle(now) {
		return
	}
	isNewPass := len(s.remaining) == 0
	if isNewPass {
		committed := c.GetCommitted()
		s.remaining = c.listStoredRecords()
		c.damage.UpdateState(func(next *damage.State) { // No peer has a copy of a manifest, so only this repeats a failed repair.
			next.Unexamined = next.AddDamaged(next.Unexamined, damage.KindManifest.GetKindRange())
		})
		s.firstBlock = damage.KindBlock + damage.RecordID(binary.BigEndian.Uint64(committed.Hash[:])%(committed.Header.Height+1))
	}
	c.runTask(&s.task, "scrub the data directory", func() error {
		if isNewPass {
			c.evictDerivedFiles()
		}
		return c.scrubStep(s)
	}, func(error) {
		if s.nextAt = now.Add(scrubStepInterval); len(s.remaining) == 0 {
			s.nextAt = now.Add(c.config.Limits.ScrubPause)
		}
	})
}

// listStoredRecords returns the IDs of the records that the node must be able to read, and of some that it need not.
func (c *Chain) listStoredRecords() (ids store.RangeSet) {
	current, stored := c.store.GetView(), c.manifest.Load()
	addRecords := func(first damage.RecordID, count uint64) { ids = ids.AddRange(uint64(first), uint64(first)+count) }
	// Under a read-only chain, the owner of the directory replaces the manifests and checkpoints at any time.
	for index := 0; index < manifestCount && c.lock != nil; index++ {
		addRecords(damage.KindManifest+damage.RecordID(index), 1)
		addRecords(damage.KindCheckpoint+damage.RecordID(c.saved[index].Load().restart.ID), 1)
	}
	for index := 0; index < len(stored.replayBases) && c.lock != nil; index++ {
		addRecords(damage.KindCheckpoint+damage.RecordID(stored.replayBases[index].ID), 1)
	}
	header := &current.Version.Header
	addRecords(damage.KindHistoryNode, blockstore.ComputeNodeRow(0, header.Height+1))
	addRecords(damage.KindDocumentNode, blockstore.ComputeNodeRow(0, header.Documents.Size))
	addRecords(damage.KindEpoch, current.Version.Committee.Document.Epoch)
	for destination, box := range current.Outboxes {
		addRecords(damage.NewPageID(protocol.ShardID(destination), box.Base.Size>>outbox.PageLevel), uint64(len(box.Spilled)))
	}
	ids = ids.AddRange(uint64(damage.KindBlock)+stored.FirstHeight, uint64(damage.KindBlock)+header.Height+1)
	for _, gap := range stored.Gaps {
		ids = ids.RemoveRange(uint64(damage.KindBlock)+gap.NextBlock, uint64(damage.KindBlock)+gap.End)
	}
	return ids
}

// scrubStep reads about scrubStepBytes, which reports their damage. It returns only other errors, and skips those records too.
func (c *Chain) scrubStep(s *scrubber) (stepErr error) {
	var id damage.RecordID
	for byteCount := 0; byteCount < scrubStepBytes && len(s.remaining) > 0; {
		id = damage.RecordID(s.remaining[0].Begin)
		if later := s.remaining.FindNextRange(uint64(s.firstBlock)); id >= damage.KindBlock && later.End != 0 {
			id = damage.RecordID(later.Begin)
		}
		var err error
		var readCount int
		if id.GetKind() == damage.KindCheckpoint {
			readCount, err = c.scrubCheckpoint(id, &s.position)
		} else {
			readCount, err = c.verifyRecord(id)
		}
		if err != nil && !errors.Is(err, ErrUnavailable) {
			stepErr = fmt.Errorf("read %s: %w", id, err)
		}
		if byteCount += readCount; s.position == 0 {
			s.remaining = s.remaining.RemoveRange(uint64(id), uint64(id)+1)
		}
	}
	if id.GetKind() == damage.KindBlock {
		c.evictScrubbedBlocks(id.GetIndex())
	}
	return stepErr
}

// verifyRecord reads a record, and returns the cost of that in bytes. Of a checkpoint it repeats what the scrubber has found.
func (c *Chain) verifyRecord(id damage.RecordID) (byteCount int, err error) {
	switch id.GetKind() {
	case damage.KindManifest:
		return scrubRecordBytes, c.verifyManifest(id)
	case damage.KindCheckpoint:
		if c.findSavedCheckpoint(id) != nil && c.damage.IsDamaged(id) {
			err = damage.NewError(id)
		}
		return 0, err
	case damage.KindHistoryNode, damage.KindDocumentNode:
		_, err = c.store.ReadNode(id)
		return scrubRowBytes, err
	case damage.KindEpoch:
		_, err = c.store.ReadEpochRecord(id.GetIndex())
		return scrubRecordBytes, err
	case damage.KindOutboxPage:
		_, err = c.store.ReadOutboxPage(id)
		return outbox.PageEntries * outbox.EntryBytes, err
	default:
		_, block, err := c.store.ReadEncodedBlock(id.GetIndex())
		return scrubRecordBytes + len(block), err
	}
}

// verifyManifest compares a manifest on disk with its copy in memory.
func (c *Chain) verifyManifest(id damage.RecordID) error {
	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
	expected := c.saved[id.GetIndex()].Load()
	_, records, err := store.OpenLog(c.config.FS, c.store.GetPath(manifestNames[id.GetIndex()]))
	if err == nil && expected.restart.ID != 0 && (len(records) == 0 || !bytes.Equal(records[0], expected.encoded)) {
		err = fmt.Errorf("%w: it is not the manifest that was saved last", store.ErrDamaged)
	}
	return c.damage.CheckRead(id, err)
}

// findSavedCheckpoint returns the checkpoint id if a saved manifest restarts from it or it is a replay base, and otherwise nil.
func (c *Chain) findSavedCheckpoint(id damage.RecordID) *checkpoint.Checkpoint {
	for index := range c.saved {
		if saved := &c.saved[index].Load().restart.Checkpoint; saved.ID != 0 && saved.ID == id.GetIndex() {
			return saved
		}
	}
	for _, base := range c.manifest.Load().replayBases {
		if base.ID == id.GetIndex() {
			return &base
		}
	}
	return nil
}

// scrubCheckpoint reads a checkpoint from *position on, and advances that, or resets it at the end.
func (c *Chain) scrubCheckpoint(id damage.RecordID, position *store.Position) (byteCount int, err error) {
	begin, stored := *position, c.findSavedCheckpoint(id)
	if *position = 0; stored == nil {
		return 0, nil
	}
	end := begin
	segments, err := c.checkpoints.OpenRecords(stored)
	if err == nil {
		end, err = segments.Scan(begin, begin+scrubStepBytes, store.Visitor{VisitDamage: checkpoint.ReportDamage})
		if segments.GetFirstSegmentEnd() == stored.Bytes { // The state reads its idle accounts from a checkpoint with increments.
			segments.EvictPages(store.Range{Begin: begin, End: end})
		}
	}
	if err == nil && end < stored.Bytes {
		*position = end
	}
	if c.findSavedCheckpoint(id) == nil { // It has been replaced meanwhile.
		err = nil
	}
	return int(end - begin), c.damage.CheckRead(id, err)
}

// Scrub reads every stored record at once, and returns the first ID of each run of damaged records. It includes
// what opening has found.
func (c *Chain) Scrub(ctx context.Context) (firstIDs []damage.RecordID, err error) {
	for s := (&scrubber{remaining: c.listStoredRecords()}); len(s.remaining) > 0; {
		if err := errors.Join(ctx.Err(), c.scrubStep(s)); err != nil {
			return nil, err
		}
	}
	if err := c.ApplyOwnerDeletions(); err != nil {
		return nil, err
	}
	for _, damaged := range c.damage.GetState().Damaged {
		firstIDs = append(firstIDs, damage.RecordID(damaged.Begin))
	}
	if height := c.unlinked.lostHeight.Load(); height != 0 {
		firstIDs = append(firstIDs, damage.KindBlock+damage.RecordID(height))
	}
	return firstIDs, nil
}

// VerifyAncestry is repair.Repairer.VerifyAncestry.
func (c *Chain) VerifyAncestry(ctx context.Context) error {
	return c.repairer.VerifyAncestry(ctx, c.history.ComputeTree(), c.ApplyOwnerDeletions)
}
