package chain

import (
	"errors"
	"time"

	"github.com/nalora/nalora/internal/core/chain/checkpoint"
	"github.com/nalora/nalora/internal/storage/store"
)

const (
	// maxSpilledSnapshots bounds the disk space that requesters can take, in units of the state's size.
	maxSpilledSnapshots = 4
	spillStepBytes      = 16 << 20
)

// spill holds the chunks of a served snapshot on disk, so that its download needs no memory however long it takes. It uses the
// checkpoint directory of the snapshot's ID, which is garbage after a restart.
type spill struct {
	writer     checkpoint.Writer
	firstChunk uint64
	positions  []store.Position // Of the durable chunks from firstChunk on.
	isStarted  bool
	isFinished bool // It is complete, or a write has failed.
}

func (s *spill) getEndChunk() uint64 { return s.firstChunk + uint64(len(s.positions)) }

// selectSpill returns the snapshot whose spill continues or begins next, or nil.
func (c *Chain) selectSpill() (selected *servedSnapshot) {
	spilledCount := 0
	for _, snapshot := range c.served {
		switch {
		case snapshot.spill.isStarted && !snapshot.spill.isFinished && len(snapshot.requests) > 0:
			return snapshot
		case snapshot.spill.isStarted:
			spilledCount++
		case len(snapshot.requests) == 0 || snapshot.state.CountSavedRecords() == 0:
		case selected == nil || snapshot.usedAt.After(selected.usedAt):
			selected = snapshot
		}
	}
	if selected == nil || spilledCount >= maxSpilledSnapshots || c.countServedRecords() <= c.getServedLimit()/2 ||
		!c.config.Budget.HasRoom(c.EstimateSnapshotBytes()) {
		return nil
	}
	return selected
}

// advanceSpill starts the next step. It waits for the snapshot's other jobs, so that the previous step's records have been released.
func (c *Chain) advanceSpill(now time.Time) {
	snapshot := c.selectSpill()
	if snapshot == nil || snapshot.jobCount > 0 || !c.maintenance.spill.isIdle(now) {
		return
	}
	if !snapshot.spill.isStarted {
		snapshot.spill = spill{firstChunk: snapshot.firstChunk, isStarted: true}
	}
	next := snapshot.spill // Other jobs read the original meanwhile.
	snapshot.jobCount++
	c.runTask(&c.maintenance.spill, "store a served snapshot", func() error { return c.writeSpillStep(snapshot, &next) }, func(err error) {
		if snapshot.jobCount--; err == nil {
			snapshot.spill = next
		} else {
			snapshot.spill.isFinished = true
			clear(snapshot.requests) // It must not occupy a disk that is full.
		}
	})
}

// writeSpillStep runs off the loop.
func (c *Chain) writeSpillStep(snapshot *servedSnapshot, next *spill) (err error) {
	if next.writer.Segments == nil {
		if next.writer, err = c.checkpoints.OpenWriter(snapshot.id, 0); err != nil {
			return err
		}
	}
	segments, chunkCount := next.writer.Segments, uint64(snapshot.state.CountChunks())
	defer func() { err = errors.Join(err, segments.Close()) }()
	for byteCount := 0; byteCount < spillStepBytes && next.getEndChunk() < chunkCount; {
		chunk, position := snapshot.state.EncodeChunk(int(next.getEndChunk())), store.GetRecordPosition(segments.GetPayloadPosition())
		c.config.Budget.RecordWrite(uint64(len(chunk)))
		if err := next.writer.WriteRecord(chunk); err != nil {
			return err
		}
		next.positions, byteCount = append(next.positions, position), byteCount+len(chunk)
	}
	next.isFinished = next.getEndChunk() >= chunkCount
	return segments.Sync()
}

// deleteSpill frees the disk at once. After an error the next manifest that is saved does.
func (c *Chain) deleteSpill(snapshot *servedSnapshot) {
	if snapshot.spill.isStarted {
		c.startJob(func() error { return c.config.FS.RemoveAll(c.checkpoints.GetPath(snapshot.id)) }, func(time.Time, error) {})
	}
}
