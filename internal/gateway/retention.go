package gateway

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/core/chain"
)

// minRetention is the least age of a block that a retention can have deleted.
const minRetention = config.MinRetentionDays * 24 * time.Hour

// expiryLimit tells the blocks that a retention has deleted from those that went to an archive which is no longer configured.
type expiryLimit struct {
	mutex       sync.Mutex
	height      uint64
	firstHeight uint64 // Of the chain, when height was computed.
	validUntil  time.Time
}

// getHeight implements receiptstore.Config.LimitExpiredHeight for a gateway without an archive.
func (l *expiryLimit) getHeight(now time.Time, blocks *chain.Chain, retention time.Duration) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if firstHeight := blocks.GetFirstHeight(); firstHeight != l.firstHeight || !now.Before(l.validUntil) {
		l.height, l.firstHeight, l.validUntil = computeExpiryLimit(now, blocks, retention), firstHeight, now.Add(checkInterval)
	}
	return l.height
}

// computeExpiryLimit rests on the oldest stored block, which has expired if a retention has deleted its predecessor.
func computeExpiryLimit(now time.Time, blocks *chain.Chain, retention time.Duration) uint64 {
	firstHeight := blocks.GetFirstHeight()
	isOlderThan := func(age time.Duration) bool {
		header, err := blocks.ReadHeader(firstHeight)
		return err == nil && now.Sub(header.Time.Time()) > age
	}
	switch archiveStart := blocks.ReadArchiveStart(chain.ArchivedReceipts); {
	case archiveStart != 0 && retention > 0 && isOlderThan(retention):
		return firstHeight
	case archiveStart != 0:
		return archiveStart
	case isOlderThan(min(cmp.Or(retention, minRetention), minRetention)): // Format version 3 did not record its archive.
		return math.MaxUint64
	}
	return 1
}
