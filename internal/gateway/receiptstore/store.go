package receiptstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/gateway/index"
	"github.com/nalora/nalora/internal/storage/coldstore"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	receiptLogDirectory   = "receipts"
	receiptIndexDirectory = "index"
	keyLogDirectory       = "keys"
	keyIndexDirectory     = "key-index"

	// DefaultSegmentBytes is the default of Config.SegmentBytes.
	DefaultSegmentBytes = 256 << 20
	// defaultMaxBufferedBytes leaves room in the log's buffer for the blocks that are already being imported.
	defaultMaxBufferedBytes = store.MaxBufferedBytes / 2
	// defaultFlushEntries is about 6 MiB of index entries in memory, and 25 MiB of log to read after a restart.
	defaultFlushEntries = 1 << 18
	indexEntryBytes     = 24
	// maxRecoveredEntries bounds the memory of an Open that rebuilds the index.
	maxRecoveredEntries = 4 * defaultFlushEntries
)

// Config holds the settings of a Store.
type Config struct {
	FS        vfs.FS
	Directory string
	// FlushEntries is the number of index entries at which Sync writes the index. 0 selects the default.
	FlushEntries int
	SegmentBytes uint64 // The size of a log file. 0 selects the default.
	// MaxBufferedBytes is the size of the unwritten receipts at which CheckCapacity fails. 0 selects the default.
	MaxBufferedBytes int
	// Budget, if set, limits ReserveRoom, compactions and rebuilds. CheckCapacity fails while it is exhausted.
	Budget store.Budget
	// GetFirstHeight, if set, returns the lowest height to keep. Sync calls it, and deletes older receipts.
	GetFirstHeight func() uint64
	// LimitExpiredHeight, if set, returns the height from which a deleted receipt has not expired, because a former cold store has it.
	LimitExpiredHeight func() uint64
	// NewColdReader, if set, reads the receipts below GetFirstHeight.
	NewColdReader func(ctx context.Context, height uint64) *coldstore.Reader
	// FindUnarchivedHeight, if set, returns the lowest height whose receipts the cold store lacks. Anchors and payment keys are deleted
	// only while that is not below GetFirstHeight.
	FindUnarchivedHeight func() uint64
	// KeptKeyBytes of the newest payment keys stay although the cold store has them, while Budget has room. A payer that lacks one then
	// needs no cold store.
	KeptKeyBytes uint64
	// GetArchiveStart, if set, returns the height below which a retention had deleted the blocks before there was a cold store, or 0 if
	// that is not known yet.
	GetArchiveStart func() uint64
	// SyncBlocks, if set, precedes each write of receipts or keys. It must make the blocks of all added receipts durable.
	SyncBlocks func() error
	// ReadHeader, if set, lets Scrub compare the stored receipts with the finalized headers.
	ReadHeader func(height uint64) (*protocol.Header, error)
	// OnForeignBranch, if set, is called once the store is found to hold the receipts of an abandoned block. Until it is opened
	// again, which discards its content, it finds nothing.
	OnForeignBranch func(error)
	Logger          *slog.Logger // Optional.
}

// LimitFlushEntries returns the Config.FlushEntries at which a flush writes about twice maxFileBytes at most.
func LimitFlushEntries(maxFileBytes uint64) int {
	return int(min(defaultFlushEntries, 1+2*maxFileBytes/indexEntryBytes))
}

// Store is safe for concurrent use. Add never waits for the disk.
type Store struct {
	log          *store.Segments
	index        *index.Index
	keys         *keyLog
	config       Config
	coverage     atomic.Pointer[coverage] // Changed under storeMutex.
	repair       repairState
	isForeign    atomic.Bool // See markForeign.
	coldErrorLog rate.Sometimes

	syncMutex          sync.Mutex
	flushedFirstHeight uint64                // The result of Config.GetFirstHeight at the last flush.
	relocatedEnd       store.Position        // Below it, the log has only blocks that have expired or have a copy.
	syncErr            atomic.Pointer[error] // The result of the last Sync.

	queueMutex         sync.Mutex
	queue              []queuedBlock
	queuedReceiptCount int
	queued             chan struct{} // Wakes Maintain.

	storeMutex     sync.Mutex
	unflushedCount int
	entryBuffer    []index.Entry // Reused by storeBlock.
}

// Open returns the store in config.Directory, after indexing the part of the log that the stored index lacks.
func Open(config Config) (*Store, error) {
	config.FlushEntries = cmp.Or(config.FlushEntries, defaultFlushEntries)
	config.SegmentBytes = cmp.Or(config.SegmentBytes, DefaultSegmentBytes)
	config.MaxBufferedBytes = cmp.Or(config.MaxBufferedBytes, defaultMaxBufferedBytes)
	config.Budget = cmp.Or[store.Budget](config.Budget, store.UnlimitedBudget{})
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s, point := &Store{config: config, queued: make(chan struct{}, 1)}, new(recoveryPoint)
	s.coldErrorLog.Interval = errorLogInterval
	var err error
	if s.index, err = s.openIndex(receiptIndexDirectory, point); err != nil {
		return nil, fmt.Errorf("open the receipt store %s: %w", config.Directory, err)
	}
	if point, err = s.discardForeignBranch(point); err == nil && point.hasRawKeys {
		point, err = s.discardIndex(point)
	}
	s.coverage.Store(&point.coverage)
	s.syncErr.Store(new(error))
	if err == nil {
		s.keys, err = s.openKeyLog()
	}
	if err == nil {
		if err = s.recoverLog(point.position); err != nil {
			err = errors.Join(err, s.keys.close())
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the receipt store %s: %w", config.Directory, err), s.index.Close())
	}
	s.log.BeforeWrite, s.keys.log.BeforeWrite = config.SyncBlocks, config.SyncBlocks
	s.log.BypassesCache, s.keys.log.BypassesCache = true, true
	return s, nil
}

// openIndex decodes the index's recovery point into point. It replaces an index that cannot be opened by an empty one.
func (s *Store) openIndex(name string, point codec.Value) (*index.Index, error) {
	directory := s.getPath(name)
	opened, encodedPoint, err := index.Open(s.config.FS, directory)
	if errors.Is(err, store.ErrDamaged) {
		s.config.Logger.Error("an index is damaged; rebuilding it from its log", "error", err)
		s.repair.repairedCount.Add(1)
		if err = s.config.FS.RemoveAll(directory); err == nil {
			opened, encodedPoint, err = index.Open(s.config.FS, directory)
		}
	}
	if err != nil {
		return nil, err
	}
	if opened.Budget = s.config.Budget; encodedPoint != nil {
		if err = codec.Decode(encodedPoint, point); err != nil {
			err = errors.Join(err, opened.Close())
		}
	}
	return opened, err
}

// discardIndex empties the index of stored, and returns the point from which recoverLog rebuilds it. That point has no heights, because
// an index with raw keys can claim some that it has deleted.
func (s *Store) discardIndex(stored *recoveryPoint) (*recoveryPoint, error) {
	point := &recoveryPoint{position: s.getFloor(), coverage: coverage{
		firstHeight: stored.firstHeight, needsExpiredKeys: stored.needsExpiredKeys, keyedEnd: stored.position,
	}}
	s.config.Logger.Info("rebuilding the receipt index of an earlier release", "log_bytes", stored.position-point.position)
	return point, s.index.RemoveRuns(codec.Encode(point))
}

func (s *Store) recoverLog(start store.Position) (err error) {
	directory := s.getPath(receiptLogDirectory)
	if s.log, err = store.ListSegments(s.config.FS, directory, s.config.SegmentBytes); err != nil {
		return err
	}
	scanner := blockScanner{visitBlock: func(block *storedBlock) error {
		if s.unflushedCount >= maxRecoveredEntries {
			if err := s.flushIndex(s.freezeIndex(block.position, 0), 0); err != nil {
				return err
			}
			s.unflushedCount = 0
		}
		entries, err := block.decodeEntries(func(receipts []protocol.Receipt) {
			if block.position >= s.coverage.Load().keyedEnd {
				s.keys.addKeys(receipts)
			}
		})
		s.publishBlock(block.height, block.position, entries)
		return err
	}}
	err = s.log.Recover(start, scanner.newVisitor())
	s.repair.isDamaged.Store(len(scanner.holes) > 0)
	if rebuilt := *s.coverage.Load(); err == nil && rebuilt.keyedEnd > s.log.GetEnd() { // New blocks will reuse the lost positions.
		rebuilt.keyedEnd = 0
		s.coverage.Store(&rebuilt)
		if err = s.log.Sync(); err == nil {
			err = s.flushIndex(s.freezeIndex(s.log.GetEnd(), 0), 0)
		}
	}
	return err
}

// storeBlock appends block to the log and the index, unless they have it. The caller holds storeMutex.
func (s *Store) storeBlock(block queuedBlock) error {
	height, receipts := block.height, block.receipts
	if stored := s.coverage.Load(); stored.heights.Contains(height) {
		s.compareStoredBlock(block)
		return nil
	} else if s.isForeign.Load() || (s.config.NewColdReader != nil && height < stored.firstHeight) {
		return nil
	}
	blockPosition, err := s.log.Append(newBlockRecord(height, uint64(len(receipts)), block.readNode))
	if err != nil {
		return err
	}
	s.entryBuffer, err = s.appendChunks(s.entryBuffer[:0], chunkRecord{blockPosition: blockPosition, height: height}, receipts)
	if err != nil {
		return err
	}
	s.keys.addKeys(receipts)
	s.publishBlock(height, blockPosition, s.entryBuffer)
	return nil
}

// appendChunks writes receipts in chunks that continue from chunk, and appends their index entries to entries.
func (s *Store) appendChunks(entries []index.Entry, chunk chunkRecord, receipts []protocol.Receipt) ([]index.Entry, error) {
	var encoder codec.Codec
	for group := range slices.Chunk(receipts, chunkReceipts) {
		chunk.setReceipts(group, &encoder)
		position, err := s.log.Append(&chunk)
		if err != nil {
			return nil, err
		}
		entries = appendIndexEntries(entries, position, group, chunk.height == anchorHeight)
		chunk.chunkIndex++
	}
	return entries, nil
}

func (s *Store) publishBlock(height uint64, position store.Position, entries []index.Entry) {
	next := *s.coverage.Load()
	entries = appendBlockEntry(entries, height, position, next.heights.FindNextRange(height+1).End == 0)
	if height != anchorHeight {
		next.heights = next.heights.AddRange(height, height+1)
	}
	if next.lost.Contains(height) {
		next.lost = next.lost.RemoveRange(height, height+1)
		s.repair.repairedCount.Add(1)
	}
	next.needsExpiredKeys = next.needsExpiredKeys && next.heights.FindMissing(1) < next.firstHeight
	s.unflushedCount += max(1, len(entries))
	s.index.Add(entries)
	s.coverage.Store(&next)
}

// Close syncs and releases the store.
func (s *Store) Close() error {
	return errors.Join(s.storeQueued(), s.log.Sync(), s.log.Close(), s.index.Close(), s.keys.close())
}
