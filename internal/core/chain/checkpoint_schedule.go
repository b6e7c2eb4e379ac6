package chain

import (
	"time"
)

// unfinishedCheckpoint is a checkpoint with what the manifest needs once it is written.
type unfinishedCheckpoint struct {
	checkpointJob
	point    restartPoint
	retained retentionBoundary
}

func (c *Chain) isCheckpointDue() bool {
	previous := &c.manifest.Load().restart
	blockCount := c.GetCommitted().Header.Height - previous.header.Height
	// A checkpoint starts only once the previous one is in effect, so at most three exist at a time.
	if c.Tip() == nil || c.savedRevision.Load() < c.maintenance.dueRevision {
		return false
	}
	// The state in memory is intact, so a new checkpoint replaces whatever a restart could not read.
	if c.damage.state.Load().maxHeight > previous.header.Height {
		return true
	}
	for index := range c.saved {
		if c.damage.isDamaged(kindCheckpoint + RecordID(c.saved[index].Load().restart.id)) {
			return true
		}
	}
	if blockCount == 0 {
		return false
	}
	limits := &c.config.Limits
	logBytes := c.files.blocks.GetEnd() - previous.replayPosition
	blockShare := float64(blockCount) / float64(limits.CheckpointBlocks)
	byteShare := float64(logBytes) / float64(max(limits.CheckpointBytes, previous.bytes))
	return max(blockShare, byteShare) >= 1-c.config.CheckpointStagger/4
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
	if !m.checkpoint.isIdle(now) || (m.unfinished == nil && !c.isCheckpointDue()) {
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
		if err == nil && job.result.header.Height >= c.manifest.Load().restart.header.Height { // A snapshot can overtake it.
			job.point.checkpoint = *job.result
			c.updateManifest(true, func(next *manifest) {
				c.keepReplayBase(next, &job.point)
				next.restart = job.point
				c.applyRetention(next, job.retained)
			})
		}
	})
}

// IsWritingCheckpoint reports whether later calls of Maintain must continue a checkpoint.
func (c *Chain) IsWritingCheckpoint() bool { return c.maintenance.unfinished != nil }
