package gateway

import (
	"cmp"
	"log/slog"
	"math"
	"path/filepath"
	"sync"
	"time"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/storage/store"
)

// minRetention is the least age of a block that a retention can have deleted.
const minRetention = config.MinRetentionDays * 24 * time.Hour

// retentionMarkerName is an empty file in the data directory. It states that no archive of format version 3, which left no record,
// has the deleted blocks.
const retentionMarkerName = "no-unrecorded-archive"

// expiryLimit tells the blocks that a retention has deleted from those that went to an archive which is no longer configured.
type expiryLimit struct {
	hasMarker bool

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
		l.height, l.firstHeight, l.validUntil = l.computeHeight(now, blocks, retention), firstHeight, now.Add(checkInterval)
	}
	return l.height
}

// loadMarker sets hasMarker, and creates the marker if no block is deleted or the retention explains every deletion.
func (l *expiryLimit) loadMarker(now time.Time, blocks *chain.Chain, chainConfig *chain.Config) {
	path, logger := filepath.Join(chainConfig.Directory, retentionMarkerName), cmp.Or(chainConfig.Logger, slog.New(slog.DiscardHandler))
	_, err := chainConfig.FS.Stat(path)
	switch l.hasMarker = err == nil; {
	case l.hasMarker || blocks.ReadArchiveStart(blockstore.ArchivedReceipts) != 0:
	case blocks.GetFirstHeight() <= 1 || (chainConfig.Retention > 0 && isFirstBlockOlderThan(now, blocks, chainConfig.Retention)):
		l.hasMarker = true
		if err := store.ReplaceFile(chainConfig.FS, path, nil); err != nil { // A full disk must not prevent the start.
			logger.Warn("cannot create the marker file; the next start retries", "path", path, "error", err)
		}
	default:
		logger.Warn("retention_days does not explain the deleted blocks, so requests for them fail as in an outage. "+
			"If an archive has them, configure it. If a former retention has deleted them, create the marker file and restart",
			"first_height", blocks.GetFirstHeight(), "path", path)
	}
}

func isFirstBlockOlderThan(now time.Time, blocks *chain.Chain, age time.Duration) bool {
	header, err := blocks.ReadHeader(blocks.GetFirstHeight())
	return err == nil && now.Sub(header.Time.Time()) > age
}

// computeHeight rests on the oldest stored block, which has expired if a retention has deleted its predecessor.
func (l *expiryLimit) computeHeight(now time.Time, blocks *chain.Chain, retention time.Duration) uint64 {
	isExpired := retention > 0 && isFirstBlockOlderThan(now, blocks, retention)
	switch archiveStart := blocks.ReadArchiveStart(blockstore.ArchivedReceipts); {
	case archiveStart != 0 && isExpired:
		return blocks.GetFirstHeight()
	case archiveStart != 0:
		return archiveStart
	case isExpired || (l.hasMarker && isFirstBlockOlderThan(now, blocks, minRetention)):
		return math.MaxUint64
	}
	return 1
}
