package archive

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/gateway/index"
	"github.com/nalora/nalora/internal/store"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	receiptLogDirectory   = "receipts"
	receiptIndexDirectory = "index"
	keyLogDirectory       = "keys"
	keyIndexDirectory     = "key-index"

	defaultSegmentBytes = 256 << 20
	// defaultFlushEntries is about 6 MiB of index entries in memory, and 25 MiB of log to read after a restart.
	defaultFlushEntries = 1 << 18
)

// Config holds the settings of an Archive.
type Config struct {
	FS        vfs.FS
	Directory string
	// FlushEntries is the number of index entries at which Sync writes the index. 0 selects the default.
	FlushEntries int
	SegmentBytes uint64 // The size of a log file. 0 selects the default.
	// GetFirstHeight, if set, returns the lowest height to keep. Sync calls it, and deletes older receipts.
	GetFirstHeight func() uint64
}

// Archive is safe for concurrent use. Add never waits for the disk.
type Archive struct {
	log     *store.Segments
	index   *index.Index
	keys    *keyLog
	config  Config
	heights atomic.Pointer[heightSet]
	damage  atomic.Pointer[error]

	syncMutex sync.Mutex

	queueMutex         sync.Mutex
	queue              []queuedBlock
	queuedReceiptCount int
	queued             chan struct{} // Wakes Maintain.

	storeMutex     sync.Mutex
	unflushedCount int
}

// Open returns the archive in config.Directory, after indexing the part of the log that the stored index lacks.
func Open(config Config) (*Archive, error) {
	opened, encodedPoint, err := index.Open(config.FS, config.FS.PathJoin(config.Directory, receiptIndexDirectory))
	if err != nil {
		return nil, err
	}
	config.FlushEntries = cmp.Or(config.FlushEntries, defaultFlushEntries)
	config.SegmentBytes = cmp.Or(config.SegmentBytes, defaultSegmentBytes)
	a := &Archive{index: opened, config: config, queued: make(chan struct{}, 1)}
	var point recoveryPoint
	if encodedPoint != nil {
		err = codec.Decode(encodedPoint, &point)
	}
	a.heights.Store(&point.heights)
	if err == nil {
		a.keys, err = openKeyLog(config.FS, config.Directory, config.SegmentBytes)
		err = markKeyLogError(err)
	}
	if err == nil {
		replayer := logReplayer{archive: a}
		a.log, err = store.OpenSegments(config.FS, config.FS.PathJoin(config.Directory, receiptLogDirectory),
			config.SegmentBytes, point.position, replayer.replayRecord)
		if err != nil {
			err = errors.Join(err, a.keys.close())
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open archive %s: %w", config.Directory, err), opened.Close())
	}
	return a, nil
}

// storeBlock appends block to the log and the index, unless they have it. The caller holds storeMutex.
func (a *Archive) storeBlock(block queuedBlock) error {
	height, receipts := block.height, block.receipts
	if a.heights.Load().findMissing(height) != height {
		return nil
	}
	blockPosition, err := a.log.Append(newBlockRecord(height, uint64(len(receipts)), block.readNode))
	if err != nil {
		return err
	}
	entries := make([]index.Entry, 0, 2*len(receipts)+chunkReceipts)
	chunk := chunkRecord{blockPosition: blockPosition, height: height}
	var encoder codec.Codec
	for group := range slices.Chunk(receipts, chunkReceipts) {
		chunk.setReceipts(group, &encoder)
		position, err := a.log.Append(&chunk)
		if err != nil {
			return err
		}
		entries = appendIndexEntries(entries, position, group)
		chunk.chunkIndex++
	}
	a.keys.addKeys(receipts)
	a.publishBlock(height, blockPosition, entries)
	return nil
}

func (a *Archive) publishBlock(height uint64, position store.Position, entries []index.Entry) {
	heights := a.heights.Load().addHeight(height)
	if heights[len(heights)-1].end == height+1 {
		entries = append(entries, index.Entry{Key: blockListKey, Ordinal: height, Value: position << chunkLevel})
	}
	a.unflushedCount += max(1, len(entries))
	a.index.Add(entries)
	a.heights.Store(&heights)
}

// recordDamage returns err, and keeps it for CheckDamage if it wraps store.ErrDamaged.
func (a *Archive) recordDamage(err error) error {
	if errors.Is(err, store.ErrDamaged) {
		a.damage.CompareAndSwap(nil, new(err))
	}
	return err
}

// CheckDamage returns the first failure that showed stored data to be damaged, or nil.
func (a *Archive) CheckDamage() error {
	if err := a.damage.Load(); err != nil {
		return *err
	}
	return nil
}

// Discard deletes the closed archive in which damage was found. It keeps an intact key log, because the blocks of its
// keys may no longer exist.
func Discard(config Config, damage error) (err error) {
	if errors.Is(damage, errKeyLog) {
		return config.FS.RemoveAll(config.Directory)
	}
	for _, name := range []string{receiptIndexDirectory, receiptLogDirectory} {
		err = errors.Join(err, config.FS.RemoveAll(config.FS.PathJoin(config.Directory, name)))
	}
	return err
}

// Close syncs and releases the archive.
func (a *Archive) Close() error {
	return errors.Join(a.storeQueued(), a.log.Sync(), a.log.Close(), a.index.Close(), a.keys.close())
}
