package chain

import (
	"cmp"
	"errors"
	"time"

	"github.com/nalora/nalora/internal/core/chain/checkpoint"
	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/storage/store"
)

// A checkpoint starts as a snapshot. A snapshot of a large state takes too long to keep the replay short, so its checkpoint
// is indexed and then extended by increments, also while the next snapshot is being written. That snapshot is then behind, and
// gets increments of its own until one of them is not.

// largeStateFactor is the size of a large state, as a multiple of Limits.IncrementBytes.
const largeStateFactor = 64

// checkpointsPerFallback is the size that all checkpoints may have together, as a multiple of Limits.MaxFallbackBytes.
const checkpointsPerFallback = 9

// checkpointStepInterval spaces the steps of a checkpoint, so that it takes a small share of a busy core.
const checkpointStepInterval = 100 * time.Millisecond

const (
	// minIncrementInterval amortizes the work that an increment of many accounts does for every page, modified or not.
	minIncrementInterval = 500 * time.Millisecond
	// A step writes stepBytesPerLogByte for each byte that the block log has grown, so that checkpoints keep up with any load.
	stepBytesPerLogByte = 4
	maxStepBytes        = 64 << 20
	// firstSnapshotSteps bounds the steps of a large state's first snapshot, before which a restart replays all blocks.
	firstSnapshotSteps = 200
	// An increment of the successor has catchUpTimeout before the current checkpoint gets the next one, which overtakes it. After
	// maxOvertakenCount such rounds the current checkpoint waits.
	catchUpTimeout    = time.Second
	maxOvertakenCount = 4
)

// checkpointSchedule decides when to write a snapshot or an increment.
type checkpointSchedule struct {
	// increment extends current. replacement is a snapshot, or an increment of successor. Either can be nil.
	increment, replacement *unfinishedCheckpoint
	lastSnapshot           snapshotMark
	// current is in effect. successor, unless it is zero, is a newer snapshot that the increments of current have overtaken
	// overtakenCount times. Its ID is reserved.
	current, successor checkpointTail
	overtakenCount     int
	dueHeight          uint64 // The deletion of blocks needs a checkpoint at or above it.

	nextIncrementAt, catchUpDeadline time.Time
	stepLogEnd                       store.Position // The end of the block log at the last call of computeStepBytes.
}

// checkpointTail is a checkpoint with what its next increment needs.
type checkpointTail struct {
	checkpoint.Checkpoint
	// changes holds the modifications since the checkpoint. It and paged are nil if that is plain, and so cannot be extended.
	changes *ledger.ChangeSet
	paged   *checkpoint.Paged
}

// snapshotMark is what the next snapshot is scheduled from.
type snapshotMark struct {
	height, bytes  uint64
	replayPosition store.Position
}

// unfinishedCheckpoint is a snapshot or an increment with what the manifest needs once it is written.
type unfinishedCheckpoint struct {
	checkpoint.Job
	reservationID uint64
	point         restartPoint
	changes       *ledger.ChangeSet // The modifications since point.
	retained      retentionBoundary
	err           error // Of the last step.
	// isObsolete is set once a downloaded state or a newer snapshot has replaced what the job continues.
	isObsolete bool
}

// resetCheckpoints schedules from point, at which a state has just been installed.
func (c *Chain) resetCheckpoints(point *restartPoint, snapshotBytes uint64) {
	m := &c.maintenance
	mark := point
	if snapshotBytes < point.Bytes { // The fallback was the last increment of the previous checkpoint, so it is near the snapshot.
		mark = &c.saved[fallbackManifest].Load().restart
	}
	m.lastSnapshot = snapshotMark{height: mark.Header.Height, bytes: snapshotBytes, replayPosition: mark.replayPosition}
	for _, job := range m.listJobs() {
		job.isObsolete = true
	}
	c.replaceTail(&m.successor, checkpointTail{})
	c.replaceTail(&m.current, checkpointTail{point.Checkpoint, c.trackChanges(c.accounts), c.accounts})
}

func (c *Chain) replaceTail(tail *checkpointTail, next checkpointTail) {
	if tail.changes.Release(); tail.ID != next.ID {
		c.releaseID(tail.ID)
	}
	*tail = next
}

func (s *checkpointSchedule) listJobs() (jobs []*unfinishedCheckpoint) {
	for _, job := range [...]*unfinishedCheckpoint{s.increment, s.replacement} {
		if job != nil {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

// isLargeState is safe off the loop.
func (c *Chain) isLargeState(accountCount uint64) bool {
	return accountCount*accountBytes/largeStateFactor >= c.config.Limits.IncrementBytes ||
		accountCount > uint64(c.checkpoints.GetResidentLimit())
}

func (c *Chain) canWriteIncrements() bool {
	committed := c.state.Committed()
	isLarge := c.isLargeState(committed.CountAccounts()) || c.state.CountResidentAccounts() > c.checkpoints.GetResidentLimit()
	return c.accounts != nil || (isLarge && committed.SupportsIncrements())
}

func (c *Chain) trackChanges(paged *checkpoint.Paged) *ledger.ChangeSet {
	if paged == nil {
		return nil
	}
	return c.state.TrackChanges()
}

func (c *Chain) isCheckpointDamaged() bool {
	for index := range c.saved {
		if c.damage.IsDamaged(damage.KindCheckpoint + damage.RecordID(c.saved[index].Load().restart.ID)) {
			return true
		}
	}
	return false
}

func (c *Chain) isSnapshotDue() bool {
	m, restart := &c.maintenance, &c.manifest.Load().restart
	// A snapshot starts only once the previous one is in effect, so at most three exist at a time.
	if m.successor.ID != 0 && !c.isCheckpointDamaged() && !c.damage.IsDamaged(damage.KindCheckpoint+damage.RecordID(m.successor.ID)) {
		return false
	}
	// The state in memory is intact, so a new snapshot replaces whatever a restart could not read.
	if c.damage.GetState().MaxHeight > restart.Header.Height || c.isCheckpointDamaged() {
		return true
	}
	if m.current.changes == nil && c.canWriteIncrements() {
		return true
	}
	height, limits := c.GetCommitted().Header.Height, &c.config.Limits
	if height <= m.lastSnapshot.height {
		return false
	}
	if restart.Header.Height < m.dueHeight {
		return true
	}
	logEnd := c.store.BlockLog.GetEnd()
	byteCount := max(logEnd-min(logEnd, m.lastSnapshot.replayPosition), m.current.Bytes-m.lastSnapshot.bytes)
	blockLimit := limits.CheckpointBlocks * max(1, m.lastSnapshot.bytes/limits.CheckpointBytes)
	maxByteCount := max(2*limits.CheckpointBytes, limits.computeIncrementRoom(m.lastSnapshot.bytes))
	if m.current.changes == nil {
		blockLimit, maxByteCount = min(blockLimit, limits.ReplayBlocks), 2*limits.CheckpointBytes
	}
	blockShare := float64(height-m.lastSnapshot.height) / float64(blockLimit)
	byteShare := float64(byteCount) / float64(min(maxByteCount, max(limits.CheckpointBytes, m.lastSnapshot.bytes)))
	return max(blockShare, byteShare) >= 1-c.config.CheckpointStagger/4
}

// computeIncrementRoom returns the size to which the increments of a snapshot of snapshotBytes may grow on a limited disk. Without a
// fallback, two snapshots exist at a time, and the increments grow by half while the second is written.
func (l *Limits) computeIncrementRoom(snapshotBytes uint64) uint64 {
	if snapshotBytes <= l.MaxFallbackBytes {
		return l.MaxFallbackBytes
	}
	totalBytes := checkpointsPerFallback * l.MaxFallbackBytes
	return max(l.MaxFallbackBytes, (totalBytes-min(totalBytes, 2*snapshotBytes))*2/3)
}

func (c *Chain) isIncrementDue(now time.Time) bool {
	m, restart := &c.maintenance, &c.manifest.Load().restart
	if m.current.changes == nil || (m.successor.ID != 0 && (m.overtakenCount >= maxOvertakenCount || now.Before(m.catchUpDeadline))) {
		return false
	}
	blockCount, limits := c.GetCommitted().Header.Height-restart.Header.Height, &c.config.Limits
	hasLogGrown := c.store.BlockLog.GetEnd()-restart.replayPosition >= limits.IncrementBytes
	isDue := blockCount >= limits.CheckpointBlocks ||
		(hasLogGrown && blockCount > limits.CheckpointBlocks/256 && !now.Before(m.nextIncrementAt)) ||
		(blockCount > 0 && c.state.CountPinnedRecords() > c.getPinnedLimit()/4)
	return isDue && !c.isCheckpointDamaged()
}

func (c *Chain) beginSnapshot() *unfinishedCheckpoint {
	if !c.canWriteIncrements() {
		return c.beginCheckpoint(checkpoint.Checkpoint{}, nil, c.state.EncodeSnapshot())
	}
	return c.beginCheckpoint(checkpoint.Checkpoint{}, c.checkpoints.NewPaged(c.maintenance.nextID), c.state.EncodeIndexedSnapshot())
}

// beginCheckpoint returns a job that continues extended with the records of encoder, or starts a checkpoint if extended is zero.
func (c *Chain) beginCheckpoint(
	extended checkpoint.Checkpoint, paged *checkpoint.Paged, encoder *ledger.CheckpointEncoder,
) *unfinishedCheckpoint {
	current, id := c.store.GetView(), c.reserveID()
	return &unfinishedCheckpoint{
		Job: checkpoint.Job{
			Store: c.checkpoints, ID: cmp.Or(extended.ID, id), Begin: extended.Bytes, Encoder: encoder, Paged: paged,
		},
		reservationID: id, changes: c.trackChanges(paged),
		point: restartPoint{
			certificate: &current.Tip.Certificate, outboxes: current.Outboxes,
			replayPosition: c.findReplayPosition(), outboxFloor: c.maintenance.reservations[id],
		},
	}
}

func (c *Chain) beginIncrement(tail *checkpointTail) *unfinishedCheckpoint {
	return c.beginCheckpoint(tail.Checkpoint, tail.paged, c.state.EncodeIncrement(tail.paged.Table, tail.changes))
}

func (c *Chain) beginDueCheckpoint(now time.Time) {
	switch m := &c.maintenance; {
	case m.replacement == nil && c.isSnapshotDue():
		c.replaceTail(&m.successor, checkpointTail{})
		m.replacement, m.overtakenCount = c.beginSnapshot(), 0
	case m.replacement == nil && m.successor.ID != 0:
		m.replacement, m.catchUpDeadline = c.beginIncrement(&m.successor), now.Add(catchUpTimeout)
	case m.increment == nil && c.isIncrementDue(now):
		if m.increment = c.beginIncrement(&m.current); c.GetCommitted().CountAccounts() > checkpoint.MinRecordLimit {
			m.nextIncrementAt = now.Add(minIncrementInterval)
		}
	}
}

// advanceCheckpoint starts what is due, and the next step of each unfinished job.
func (c *Chain) advanceCheckpoint(now time.Time) {
	m := &c.maintenance
	if !m.checkpoint.isIdle(now) {
		return
	}
	c.updateUnwrittenBytes()
	if c.Tip() != nil && c.savedRevision.Load() >= m.dueRevision {
		c.beginDueCheckpoint(now)
	}
	jobs, stepBytes := m.listJobs(), c.computeStepBytes()
	if len(jobs) == 0 {
		return
	}
	c.runTask(&m.checkpoint, "write a checkpoint", func() (err error) {
		for _, job := range jobs {
			if job.err = job.WriteStep(stepBytes); job.Result != nil {
				job.retained, job.err = c.findRetentionBoundary(&job.Result.Header)
			}
			err = errors.Join(err, job.err)
		}
		return err
	}, func(err error) {
		c.finishStep(&m.increment)
		c.finishStep(&m.replacement)
		c.finishStep(&m.increment) // The replacement can have made it obsolete.
		if err == nil && c.IsWritingCheckpoint() && !c.isCheckpointUrgent() {
			m.checkpoint.nextAt = now.Add(checkpointStepInterval)
		}
	})
}

// computeStepBytes returns how much each job writes at least in the step that starts now.
func (c *Chain) computeStepBytes() uint64 {
	m, logEnd := &c.maintenance, c.store.BlockLog.GetEnd()
	byteCount := stepBytesPerLogByte * (logEnd - min(logEnd, m.stepLogEnd))
	if m.stepLogEnd = logEnd; c.accounts == nil {
		byteCount = max(byteCount, c.GetCommitted().CountAccounts()*accountBytes/firstSnapshotSteps)
	}
	return min(byteCount, maxStepBytes)
}

// EstimateUnwrittenBytes returns what the running or the next snapshot has yet to write. It cannot wait for room, because the deletion
// of blocks depends on it. It is safe off the loop.
func (c *Chain) EstimateUnwrittenBytes() uint64 { return c.unwrittenSnapshotBytes.Load() }

// updateUnwrittenBytes must not run during a step of a checkpoint.
func (c *Chain) updateUnwrittenBytes() {
	m := &c.maintenance
	byteCount := max(c.GetCommitted().CountAccounts()*accountBytes, m.lastSnapshot.bytes)
	if m.replacement != nil && m.replacement.Begin == 0 && m.replacement.Writer.Segments != nil {
		byteCount -= min(byteCount, m.replacement.Writer.Segments.GetEnd())
	}
	c.unwrittenSnapshotBytes.Store(byteCount)
}

// finishStep clears *slot unless its job needs another step.
func (c *Chain) finishStep(slot **unfinishedCheckpoint) {
	job := *slot
	if job == nil || (job.err == nil && job.Result == nil && !job.isObsolete) {
		return
	}
	*slot = nil
	if job.err != nil || job.isObsolete {
		job.Encoder.Release()
		job.changes.Release()
		c.releaseID(job.reservationID)
		return
	}
	m := &c.maintenance
	job.point.Checkpoint = *job.Result
	isOvertaken := job.Result.Header.Height < c.manifest.Load().restart.Header.Height
	tail := checkpointTail{*job.Result, job.changes, job.Paged}
	if isOvertaken {
		c.replaceTail(&m.successor, tail)
		m.overtakenCount++
	} else {
		c.replaceTail(&m.current, tail)
	}
	if job.Begin > 0 {
		c.releaseID(job.reservationID)
	}
	if slot == &m.replacement && !isOvertaken {
		c.replaceTail(&m.successor, checkpointTail{})
		if m.increment != nil {
			m.increment.isObsolete = true
		}
	}
	if job.Paged != nil {
		job.Paged.SetSegments(job.Writer.Segments)
		c.state.ExtendPageTable(job.Paged.Table, job.Encoder)
	}
	if !isOvertaken {
		c.releaseID(job.reservationID)
		if c.setPagedCheckpoint(job.Paged); job.Paged != nil {
			c.state.UsePageTable(job.Paged.Table, job.changes)
		}
	}
	c.updateManifest(!isOvertaken, func(next *manifest) {
		if job.Begin == 0 {
			c.keepReplayBase(next, &job.point)
		}
		if !isOvertaken {
			next.restart = job.point
			c.applyRetention(next, job.retained)
		}
	})
	if job.Begin == 0 {
		m.lastSnapshot = snapshotMark{height: job.Result.Header.Height, bytes: job.Result.Bytes, replayPosition: job.point.replayPosition}
	}
}

// IsWritingCheckpoint reports whether later calls of Maintain must continue a checkpoint.
func (c *Chain) IsWritingCheckpoint() bool {
	return c.maintenance.replacement != nil || c.maintenance.increment != nil
}
