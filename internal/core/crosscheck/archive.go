package crosscheck

import (
	"time"

	"github.com/nalora/nalora/internal/core/retry"
)

// archiveCheck is the newest search of this node's archive for a block above the tip.
type archiveCheck struct {
	isRunning  bool
	repeatAt   time.Time
	height     uint64 // Of the tip.
	isNotAhead bool   // Every copy was listed, and none has a block above height.
}

func (a *archiveCheck) isCovered(height uint64) bool { return a.isNotAhead && a.height == height }

// startArchiveCheck lists the archive off the loop, unless the tip covers it or the last listing is recent.
func (c *Checker) startArchiveCheck(now time.Time) {
	archive, height := c.config.Chain.GetArchive(), c.config.Chain.GetCommitted().Header.Height
	if archive == nil || c.archive.isCovered(height) || c.archive.isRunning || now.Before(c.archive.repeatAt) {
		return
	}
	c.archive.isRunning = true
	var isAhead bool
	var err error
	c.config.Executor.Go(func() { isAhead, err = archive.HasBlockAbove(height) }, func(now time.Time) {
		c.archive = archiveCheck{repeatAt: now.Add(retry.MaxTimeout), height: height, isNotAhead: err == nil && !isAhead}
	})
}
