package chain

import (
	"errors"
	"time"

	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/core/chain/outbox"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/storage/store"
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
	flush, checkpoint, save, recompute, reclaim, evict, release, spill task
	preload                                                            task
	flushAt                                                            time.Time
	isRestoring                                                        bool // A Restore has verified its manifest, and has not ended.
	// The block log below it has left the page cache.
	evictedEnd store.Position
	checkpointSchedule
	expiryClock expiryClock
	dueRevision uint64 // The manifest revision that must be saved.
	nextID      uint64
	// reservations protects, for each ID, its checkpoint directory and the outbox log from a position on.
	reservations map[uint64]store.Position
	// reclaimedHeights holds, by Gap.End, the height at which startReclaim has last searched.
	reclaimedHeights map[uint64]uint64
}

// reserveID returns a new checkpoint ID, which protects files from deletion until releaseID.
func (c *Chain) reserveID() uint64 {
	id := c.maintenance.nextID
	c.maintenance.nextID++
	c.maintenance.reservations[id] = outbox.FindFloor(c.store.GetView().Outboxes, c.store.OutboxLog.GetEnd())
	return id
}

func (c *Chain) releaseID(id uint64) { delete(c.maintenance.reservations, id) }

// Tick starts the background jobs that are due, and returns when to call it again. It is cheap when nothing is due.
func (c *Chain) Tick(now time.Time) time.Time {
	c.Maintain(now)
	deadline := now.Add(flushInterval)
	for _, paced := range [...]*task{&c.maintenance.checkpoint, &c.scrubber.task, &c.signatures.task} {
		if paced.nextAt.After(now) {
			deadline = peer.PickEarliest(deadline, paced.nextAt)
		}
	}
	return deadline
}

// Maintain starts the background jobs that are due. The chain calls it after each finalization and each job.
func (c *Chain) Maintain(now time.Time) {
	c.advanceExpiryClock(now)
	if c.startFlush(now); c.offLoop.isRunning {
		return
	}
	c.startEviction(now)
	c.limitResidents()
	c.advancePreload(now)
	c.advanceCheckpoint(now)
	c.startRelease(now)
	if c.maintenance.save.isIdle(now) && c.savedRevision.Load() < c.maintenance.dueRevision {
		c.runTask(&c.maintenance.save, "save the manifest", c.saveManifest, func(error) {
			c.damage.UpdateState(func(next *damage.State) { // A damaged checkpoint may have been replaced.
				next.Unexamined = next.AddDamaged(next.Unexamined, damage.KindCheckpoint.GetKindRange())
			})
		})
	}
	c.resumeReplay(now)
	c.advanceDeferred(now)
	c.startSignatureCheck(now)
	c.startRecompute(now)
	c.startReclaim(now)
	c.startScrub(now)
	c.startReplay(now)
	c.expireSnapshots(now)
}

// runTask runs work off the loop, then done on the loop, and then whatever has become due.
func (c *Chain) runTask(running *task, description string, work func() error, done func(error)) {
	running.isRunning = true
	c.startJob(work, func(now time.Time, err error) {
		running.isRunning = false
		if err != nil {
			running.nextAt = now.Add(retryInterval)
		}
		if err != nil && !errors.Is(err, ErrUnavailable) { // CheckRead has reported the damage.
			if !errors.Is(err, store.ErrDamaged) && !errors.Is(err, ErrMemoryLimit) && running != &c.scrubber.task {
				c.failedWriteCount.Add(1)
			}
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
	blockBytes := c.store.BlockLog.CountBufferedBytes()
	shouldSyncBlocks := blockBytes >= flushBytes
	shouldSyncOutbox := c.store.OutboxLog.CountBufferedBytes() >= flushBytes
	if !now.Before(c.maintenance.flushAt) {
		c.maintenance.flushAt = now.Add(flushInterval)
		hasUnsyncedBlocks := !c.wasSynced.Swap(false) && blockBytes > 0
		shouldSyncBlocks = shouldSyncBlocks || hasUnsyncedBlocks || c.syncErr.Load() != nil
	}
	if !shouldSyncBlocks && !shouldSyncOutbox {
		return
	}
	c.runTask(&c.maintenance.flush, "write to the data directory", func() (err error) {
		if shouldSyncBlocks {
			err = c.syncBlocks()
		}
		if shouldSyncOutbox {
			err = errors.Join(err, c.store.OutboxLog.Sync())
		}
		return err
	}, func(error) {})
}
