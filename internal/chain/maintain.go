package chain

import (
	"errors"
	"time"

	"github.com/nalora/nalora/internal/store"
)

const (
	// Buffered records that no vote waits for are written after flushInterval, or at flushBytes.
	flushInterval = time.Second
	flushBytes    = 4 << 20
	// retryInterval is the pause after a failed background job.
	retryInterval = time.Second
)

// task allows one job of a kind at a time.
type task struct {
	isRunning bool
	nextAt    time.Time
}

func (t *task) isIdle(now time.Time) bool { return !t.isRunning && !now.Before(t.nextAt) }

// maintenance is the state of the background jobs.
type maintenance struct {
	flush, checkpoint, save task
	flushAt                 time.Time
	// unfinished is the checkpoint that is being written, or nil.
	unfinished  *unfinishedCheckpoint
	dueRevision uint64 // The manifest revision that must be saved.
	nextID      uint64
	// reservations protects, for each ID, its checkpoint directory and the outbox log from a position on.
	reservations map[uint64]store.Position
}

// reserveID returns a new checkpoint ID, which protects files from deletion until releaseID.
func (c *Chain) reserveID() uint64 {
	id := c.maintenance.nextID
	c.maintenance.nextID++
	c.maintenance.reservations[id] = findOutboxFloor(c.view.Load().outboxes, c.files.outbox.GetEnd())
	return id
}

func (c *Chain) releaseID(id uint64) { delete(c.maintenance.reservations, id) }

// Maintain starts the background jobs that are due. The chain calls it after each finalization; its
// owner calls it at least every second besides. It is cheap when nothing is due.
func (c *Chain) Maintain(now time.Time) {
	if c.damageErr.Load() != nil {
		return
	}
	c.startFlush(now)
	c.advanceCheckpoint(now)
	if c.maintenance.save.isIdle(now) && c.savedRevision.Load() < c.maintenance.dueRevision {
		c.runTask(&c.maintenance.save, "save the manifest", c.saveManifest, func(error) {})
	}
	c.startReplay(now)
	c.expireSnapshots(now, snapshotIdleTimeout)
}

// runTask runs work off the loop, then done on the loop, and then whatever has become due.
func (c *Chain) runTask(running *task, description string, work func() error, done func(error)) {
	running.isRunning = true
	c.startJob(work, func(now time.Time, err error) {
		if running.isRunning = false; err != nil {
			running.nextAt = now.Add(retryInterval)
			c.config.Logger.Error("cannot "+description, "error", err)
		}
		done(err)
		c.Maintain(now)
	})
}

func (c *Chain) startFlush(now time.Time) {
	if !c.maintenance.flush.isIdle(now) {
		return
	}
	blockBytes := c.files.blocks.CountBufferedBytes()
	shouldSyncBlocks, shouldSyncOutbox := blockBytes >= flushBytes, c.files.outbox.CountBufferedBytes() >= flushBytes
	if !now.Before(c.maintenance.flushAt) {
		c.maintenance.flushAt = now.Add(flushInterval)
		shouldSyncBlocks = !c.wasSynced.Swap(false) && blockBytes > 0 || shouldSyncBlocks || c.syncErr.Load() != nil
	}
	if !shouldSyncBlocks && !shouldSyncOutbox {
		return
	}
	c.runTask(&c.maintenance.flush, "write to the data directory", func() (err error) {
		if shouldSyncBlocks {
			err = c.syncBlocks()
		}
		if shouldSyncOutbox {
			err = errors.Join(err, c.files.outbox.Sync())
		}
		return err
	}, func(error) {})
}

// unfinishedCheckpoint is a checkpoint with what the manifest needs once it is written.
type unfinishedCheckpoint struct {
	checkpointJob
	point    restartPoint
	retained retentionBoundary
}

func (c *Chain) isCheckpointDue() bool {
	previous := &c.manifest.Load().restart
	blockCount := c.GetCommitted().Header.Height - previous.header.Height
	// A checkpoint starts only once the previous one is in effect, so at most two exist at a time.
	if blockCount == 0 || c.savedRevision.Load() < c.maintenance.dueRevision {
		return false
	}
	limits, logBytes := &c.config.Limits, c.files.blocks.GetEnd()-previous.replayPosition
	elapsedShare := max(float64(blockCount)/float64(limits.CheckpointBlocks), float64(logBytes)/float64(max(limits.CheckpointBytes, previous.bytes)))
	return elapsedShare >= 1-c.config.CheckpointStagger/4
}

func (c *Chain) beginCheckpoint() *unfinishedCheckpoint {
	current, id := c.view.Load(), c.reserveID()
	return &unfinishedCheckpoint{
		checkpointJob: checkpointJob{chain: c, id: id, snapshot: c.state.Snapshot()},
		point: restartPoint{
			certificate: &current.tip.Certificate, outboxes: current.outboxes,
			replayPosition: c.findReplayPosition(), outboxFloor: c.maintenance.reservations[id],
		},
	}
}

// advanceCheckpoint starts the next step of the unfinished checkpoint, or the first step of one that is due.
func (c *Chain) advanceCheckpoint(now time.Time) {
	m := &c.maintenance
	if !m.checkpoint.isIdle(now) || m.unfinished == nil && !c.isCheckpointDue() {
		return
	}
	if m.unfinished == nil {
		m.unfinished = c.beginCheckpoint()
	}
	job := m.unfinished
	c.runTask(&m.checkpoint, "write a checkpoint", func() (err error) {
		if err = job.writeStep(); job.result != nil {
			job.retained, err = c.findRetentionBoundary(&job.result.header)
		}
		return err
	}, func(err error) {
		if err == nil && job.result == nil {
			m.checkpoint.nextAt = now.Add(checkpointStepInterval)
			return
		}
		m.unfinished = nil
		c.releaseID(job.id)
		if err == nil && job.result.header.Height > c.manifest.Load().restart.header.Height { // A snapshot can overtake it.
			job.point.checkpoint = *job.result
			c.updateManifest(true, func(next *manifest) {
				next.restart = job.point
				c.applyRetention(next, job.retained)
			})
		}
	})
}

// IsWritingCheckpoint reports whether later calls of Maintain must continue a checkpoint.
func (c *Chain) IsWritingCheckpoint() bool { return c.maintenance.unfinished != nil }
