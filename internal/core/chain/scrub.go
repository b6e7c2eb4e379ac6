package chain

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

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
	firstBlock RecordID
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
		c.damage.updateState(func(next *damageState) { // No peer has a copy of a manifest, so only this repeats a failed repair.
			next.unexamined = next.addDamaged(next.unexamined, store.Range{Begin: uint64(kindManifest), End: uint64(kindCheckpoint)})
		})
		s.firstBlock = kindBlock + RecordID(binary.BigEndian.Uint64(committed.Hash[:])%(committed.Header.Height+1))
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
	current, stored := c.published.Load(), c.manifest.Load()
	addRecords := func(first RecordID, count uint64) { ids = ids.AddRange(uint64(first), uint64(first)+count) }
	// Under a read-only chain, the owner of the directory replaces the manifests and checkpoints at any time.
	for index := 0; index < manifestCount && c.lock != nil; index++ {
		addRecords(kindManifest+RecordID(index), 1)
		addRecords(kindCheckpoint+RecordID(c.saved[index].Load().restart.id), 1)
	}
	for index := 0; index < len(stored.replayBases) && c.lock != nil; index++ {
		addRecords(kindCheckpoint+RecordID(stored.replayBases[index].id), 1)
	}
	header := &current.version.Header
	addRecords(kindHistoryNode, computeNodeRow(0, header.Height+1))
	addRecords(kindDocumentNode, computeNodeRow(0, header.Documents.Size))
	addRecords(kindEpoch, current.version.Committee.Document.Epoch)
	for destination, box := range current.outboxes {
		addRecords(newPageID(protocol.ShardID(destination), box.base.Size>>outboxPageLevel), uint64(len(box.spilled)))
	}
	ids = ids.AddRange(uint64(kindBlock)+stored.firstHeight, uint64(kindBlock)+header.Height+1)
	for _, gap := range stored.gaps {
		ids = ids.RemoveRange(uint64(kindBlock)+gap.NextBlock, uint64(kindBlock)+gap.End)
	}
	return ids
}

// scrubStep reads about scrubStepBytes, which reports their damage. It returns only other errors, and skips those records too.
func (c *Chain) scrubStep(s *scrubber) (stepErr error) {
	var id RecordID
	for byteCount := 0; byteCount < scrubStepBytes && len(s.remaining) > 0; {
		id = RecordID(s.remaining[0].Begin)
		if later := s.remaining.FindNextRange(uint64(s.firstBlock)); id >= kindBlock && later.End != 0 {
			id = RecordID(later.Begin)
		}
		var err error
		var readCount int
		if id.getKind() == kindCheckpoint {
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
	if id.getKind() == kindBlock {
		c.evictScrubbedBlocks(id.getIndex())
	}
	return stepErr
}

// verifyRecord reads a record, and returns the cost of that in bytes. Of a checkpoint it repeats what the scrubber has found.
func (c *Chain) verifyRecord(id RecordID) (byteCount int, err error) {
	switch id.getKind() {
	case kindManifest:
		return scrubRecordBytes, c.verifyManifest(id)
	case kindCheckpoint:
		if c.findSavedCheckpoint(id) != nil && c.damage.isDamaged(id) {
			err = newDamageError(id)
		}
		return 0, err
	case kindHistoryNode, kindDocumentNode:
		_, err = c.readNode(id)
		return scrubRowBytes, err
	case kindEpoch:
		_, err = c.readEpochRecord(id.getIndex())
		return scrubRecordBytes, err
	case kindOutboxPage:
		_, err = c.readOutboxPage(id)
		return outboxPageEntries * outboxEntryBytes, err
	default:
		_, block, err := c.readEncodedBlock(id.getIndex())
		return scrubRecordBytes + len(block), err
	}
}

// verifyManifest compares a manifest on disk with its copy in memory.
func (c *Chain) verifyManifest(id RecordID) error {
	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
	expected := c.saved[id.getIndex()].Load()
	_, records, err := store.OpenLog(c.config.FS, c.files.getPath(manifestNames[id.getIndex()]))
	if err == nil && expected.restart.id != 0 && (len(records) == 0 || !bytes.Equal(records[0], expected.encoded)) {
		err = fmt.Errorf("%w: it is not the manifest that was saved last", store.ErrDamaged)
	}
	return c.checkRead(id, err)
}

// findSavedCheckpoint returns the checkpoint id if a saved manifest restarts from it or it is a replay base, and otherwise nil.
func (c *Chain) findSavedCheckpoint(id RecordID) *checkpoint {
	for index := range c.saved {
		if saved := &c.saved[index].Load().restart.checkpoint; saved.id != 0 && saved.id == id.getIndex() {
			return saved
		}
	}
	for _, base := range c.manifest.Load().replayBases {
		if base.id == id.getIndex() {
			return &base
		}
	}
	return nil
}

// scrubCheckpoint reads a checkpoint from *position on, and advances that, or resets it at the end.
func (c *Chain) scrubCheckpoint(id RecordID, position *store.Position) (byteCount int, err error) {
	begin, stored := *position, c.findSavedCheckpoint(id)
	if *position = 0; stored == nil {
		return 0, nil
	}
	end := begin
	segments, err := c.openCheckpoint(stored)
	if err == nil {
		end, err = segments.Scan(begin, begin+scrubStepBytes, store.Visitor{VisitDamage: reportCheckpointDamage})
		if segments.GetFirstSegmentEnd() == stored.bytes { // The state reads its idle accounts from a checkpoint with increments.
			segments.EvictPages(store.Range{Begin: begin, End: end})
		}
	}
	if err == nil && end < stored.bytes {
		*position = end
	}
	if c.findSavedCheckpoint(id) == nil { // It has been replaced meanwhile.
		err = nil
	}
	return int(end - begin), c.checkRead(id, err)
}

// Scrub reads every stored record at once, and returns the first ID of each run of damaged records. It includes
// what opening has found.
func (c *Chain) Scrub(ctx context.Context) (firstIDs []RecordID, err error) {
	for s := (&scrubber{remaining: c.listStoredRecords()}); len(s.remaining) > 0; {
		if err := errors.Join(ctx.Err(), c.scrubStep(s)); err != nil {
			return nil, err
		}
	}
	if err := c.ApplyOwnerDeletions(); err != nil {
		return nil, err
	}
	for _, damaged := range c.damage.state.Load().damaged {
		firstIDs = append(firstIDs, RecordID(damaged.Begin))
	}
	if height := c.unlinked.lostHeight.Load(); height != 0 {
		firstIDs = append(firstIDs, kindBlock+RecordID(height))
	}
	return firstIDs, nil
}
