package chain

import (
	"errors"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/internal/core/chain/checkpoint"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

// Retention deletes only blocks and their headers. Epoch records, the accumulators and the
// unacknowledged outboxes, which channels and wallets need however old they are, have their own files.

// retentionBoundary is the oldest block to keep. The zero value keeps everything.
type retentionBoundary struct {
	height   uint64
	position store.Position // Of the block in the block log, or zero if it is in the backfill log.
}

// HasRetention reports whether blocks expire.
func (c *Chain) HasRetention() bool { return c.config.Retention > 0 }

// expiryClock bounds the time as of which blocks expire, because block time follows a quorum's clocks, however wrong they are.
type expiryClock struct {
	startedAt time.Time          // With its monotonic reading.
	startTime protocol.Timestamp // No earlier than the tip at startedAt, because a clock can be slow at boot.
	limit     atomic.Pointer[protocol.Timestamp]
}

// advanceExpiryClock follows the local clock, but not its forward steps: those can have the same cause as the quorum's.
func (c *Chain) advanceExpiryClock(now time.Time) {
	clock, localTime := &c.maintenance.expiryClock, protocol.NewTimestamp(now)
	if clock.startedAt.IsZero() {
		clock.startedAt, clock.startTime = now, max(localTime, c.GetCommitted().Header.Time)
	}
	clock.limit.Store(new(min(localTime, clock.startTime.Add(now.Sub(clock.startedAt)))))
}

// isExpired is safe off the loop.
func (c *Chain) isExpired(header, newest *protocol.Header) bool {
	limit := c.maintenance.expiryClock.limit.Load()
	return c.config.Retention > 0 && limit != nil && header.Time.Add(c.config.Retention) < min(newest.Time, *limit)
}

// findRetentionBoundary returns the newest stored block that has expired at newest. That block stays,
// as the proof to a joining node that it needs no older one. It runs off the loop.
func (c *Chain) findRetentionBoundary(newest *protocol.Header) (boundary retentionBoundary, err error) {
	stored := c.manifest.Load()
	if c.config.Retention == 0 {
		return boundary, nil
	}
	sort.Search(int(newest.Height-min(stored.FirstHeight, newest.Height)), func(offset int) bool {
		height := stored.FindStoredHeight(stored.FirstHeight + uint64(offset))
		if err != nil || height >= newest.Height {
			return true
		}
		record, log, readErr := c.store.ReadCommitRecord(height)
		if !errors.Is(readErr, ErrUnavailable) { // A damaged block only moves the boundary down.
			err = readErr
		}
		if readErr != nil || !c.isExpired(&record.Header, newest) || c.signatures.limitDeletion(height) < height {
			return true
		}
		boundary = retentionBoundary{height: height}
		if log == c.store.BlockLog {
			boundary.position = record.BlockPosition
		}
		return false
	})
	return boundary, err
}

func (c *Chain) canApplyRetention(stored *manifest, boundary retentionBoundary) bool {
	// Blocks that are owed to Config.OnBackfill stay until all of them have expired, unless an archive has them.
	return boundary.height > stored.FirstHeight && (c.config.Archive != nil || !slices.ContainsFunc(stored.replays, func(owed replay) bool {
		return owed.base.Header.Height < boundary.height && boundary.height < owed.end
	}))
}

// applyRetention makes the blocks below boundary unreachable in next.
func (c *Chain) applyRetention(next *manifest, boundary retentionBoundary) {
	if !c.canApplyRetention(next, boundary) {
		return
	}
	next.FirstHeight = boundary.height
	next.replays = slices.DeleteFunc(next.replays, func(owed replay) bool { return owed.end <= boundary.height })
	next.replayBases = slices.DeleteFunc(next.replayBases, func(base checkpoint.Checkpoint) bool {
		return base.Header.Height+1 < boundary.height
	})
	for index := range next.Gaps {
		next.Gaps[index].NextBlock = max(next.Gaps[index].NextBlock, boundary.height)
	}
	next.garbage.blocksFloor = min(boundary.position, next.restart.replayPosition)
	if boundary.height >= next.backfillEnd {
		next.garbage.backfillFloor = c.store.BackfillLog.GetEnd()
	}
}

// ExpireBlocks applies the retention as of shardTime, for a node that has no room for the blocks that would bring it to that time.
// It first asks for a checkpoint if a restart needs the expired blocks, so call it repeatedly.
func (c *Chain) ExpireBlocks(now time.Time, shardTime protocol.Timestamp) {
	m, newest := &c.maintenance, c.GetCommitted().Header
	if !c.HasRetention() || !m.release.isIdle(now) {
		return
	}
	var boundary retentionBoundary
	c.advanceExpiryClock(now)
	newest.Time = max(newest.Time, shardTime)
	c.runTask(&m.release, "find the oldest block to keep", func() (err error) {
		boundary, err = c.findRetentionBoundary(&newest)
		return err
	}, func(err error) {
		switch stored := c.manifest.Load(); {
		case err != nil || !c.canApplyRetention(stored, boundary):
		case boundary.height > stored.restart.Header.Height:
			m.dueHeight = boundary.height
		default:
			c.updateManifest(true, func(next *manifest) {
				c.applyRetention(next, boundary)
				next.soleCheckpointID = next.restart.ID
			})
		}
	})
}
