package coldstore

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/checkpoint"
	"github.com/nalora/nalora/protocol"
)

const (
	pollInterval = 200 * time.Millisecond
	// After each consecutive failure the pause doubles, up to maxRetryInterval.
	maxRetryInterval = 5 * time.Second
)

// ReceiptSource is a gateway's local store of receipts.
type ReceiptSource interface {
	// ReadBlocks returns the receipts of each block from begin to end-1. It is safe for concurrent use.
	ReadBlocks(begin, end uint64) ([][]protocol.Receipt, error)
}

// Source is the chain whose blocks an Archiver stores. Its methods are safe for concurrent use.
type Source interface {
	blockstore.Reader
	IsHistoryComplete() bool
	EstimateSnapshotBytes() uint64
	LoadGenesisState() (*checkpoint.SecondState, error)
	ReadArchiveStart(kind string) (height uint64)
	SaveArchiveStart(kind string, height uint64) error
}

// ArchiverConfig holds the arguments of NewArchiver.
type ArchiverConfig struct {
	Chain    Source
	Receipts ReceiptSource // Nil on a validator.
	NodeKey  protocol.PublicKey
	// ExportSnapshot, unless nil, makes the node upload snapshots while it is the one that uploads the blocks.
	ExportSnapshot SnapshotExporter
	// WindowBytes is the size of the newest blocks, which are released only while IsBudgetReached, if set, holds. A gateway without
	// room adds no blocks, so its window would never move.
	WindowBytes uint64
	// MaxWindowBytes lets the window grow to half of a snapshot, so that it holds the blocks that a peer replays faster than it
	// downloads that, and those that are added during such a download.
	MaxWindowBytes  uint64
	IsBudgetReached func() bool
	// UploadDelay, in block time, lets another node upload a complete segment first.
	UploadDelay time.Duration
	// StandbyDelay is added to UploadDelay while another node uploads, so that only one builds the objects.
	StandbyDelay time.Duration
	// SegmentSpan bounds the block time of a segment. Zero selects the default, on which all writers should agree.
	SegmentSpan time.Duration
	// ConcurrentSegments bounds the segments of each kind of object that are uploaded at a time, and those that are verified for their
	// release. Below 2, uploads and releases alternate.
	ConcurrentSegments int
}

// Archiver moves the history of one node into an Archive.
type Archiver struct {
	archive *Archive
	config  ArchiverConfig
	series  []*series
	// blockWriter serves ensureLinkedBlocks. It is nil on a validator.
	blockWriter *series

	independence  independenceState
	recomputation recomputation
	snapshots     snapshotWriter
	releaseMutex  sync.Mutex
	repairedCount atomic.Uint64
}

// NewArchiver returns an Archiver, which does nothing before Run.
func (a *Archive) NewArchiver(config ArchiverConfig) *Archiver {
	config.SegmentSpan = cmp.Or(config.SegmentSpan, defaultSegmentSpan)
	a.setChain(config.Chain)
	archiver := &Archiver{archive: a, config: config}
	archiver.addSeries(a.blocks, archiver.buildBlocks, archiver.verifyBlocks)
	if config.Receipts != nil {
		archiver.blockWriter = archiver.newBlockWriter()
		archiver.addSeries(a.receipts, archiver.buildReceipts, archiver.verifyReceipts)
	}
	return archiver
}

func (a *Archiver) newSeries(names *catalog, build func(segment) ([][]byte, error), verify func(segment, *object) error) *series {
	created := &series{Archiver: a, catalog: names, buildFrames: build, verifyObject: verify}
	created.branchCheck.checkedSegments = map[segment]bool{}
	created.releaseChecks = map[segment]*releaseCheck{}
	created.digests, _ = lru.New[segment, protocol.Hash](cachedDigestCount) // Fails only for a size below 1.
	return created
}

func (a *Archiver) addSeries(names *catalog, build func(segment) ([][]byte, error), verify func(segment, *object) error) {
	added := a.newSeries(names, build, verify)
	added.releasedHeight.Store(a.config.Chain.GetFirstHeight())
	added.findExpectedHeight() // Before any release.
	added.setPending(true)
	a.series = append(a.series, added)
}

func (a *Archiver) buildBlocks(heights segment) ([][]byte, error) {
	var blocks []*protocol.Block
	for height := heights.Begin; height < heights.End; height++ {
		block, err := a.config.Chain.ReadBlock(height)
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, block)
	}
	return a.buildProvedFrames(blocks)
}

func (a *Archiver) verifyBlocks(heights segment, source *object) error {
	headers, err := readHeaders(a.config.Chain, heights, source)
	if err == nil {
		err = verifyBlocks(headers, source)
	}
	if err != nil {
		return err
	}
	return verifyProofs(a.config.Chain, heights, source)
}

func (a *Archiver) buildReceipts(heights segment) ([][]byte, error) {
	receipts, err := a.readOwnReceipts(heights)
	if err != nil {
		return nil, err
	}
	blocks, err := a.archive.readBlocks(a.archive.ctx, a.config.Chain, heights)
	if err != nil {
		return nil, err
	}
	for offset, block := range blocks {
		if count, header := uint64(len(receipts[offset])), &block.Header; count != header.Receipts.Size {
			return nil, fmt.Errorf("the node has %d receipts at height %d, expected %d", count, header.Height, header.Receipts.Size)
		}
	}
	return buildReceiptFrames(blocks, receipts), nil
}

func (a *Archiver) verifyReceipts(heights segment, source *object) error {
	_, err := a.digestReceipts(heights, source)
	return err
}

// digestReceipts verifies an object of receipts, and keeps the digests of its index.
func (a *Archiver) digestReceipts(heights segment, source *object) (*bucketDigests, error) {
	blocks, err := a.archive.readBlocks(a.archive.ctx, a.config.Chain, heights)
	if err != nil {
		return nil, err
	}
	digests, err := verifyReceipts(blocks, heights, source)
	if err == nil {
		a.archive.digests.segments.Add(heights, digests)
	}
	return digests, err
}

// Run works until ctx ends.
func (a *Archiver) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	for _, s := range a.series {
		tasks.Go(func() {
			for retryInterval := pollInterval; ctx.Err() == nil; {
				hasProgressed, err := s.runStep(time.Now())
				if retryInterval = min(2*retryInterval, maxRetryInterval); err == nil {
					retryInterval = pollInterval
				}
				if !hasProgressed {
					select {
					case <-ctx.Done():
					case <-time.After(retryInterval):
					}
				}
			}
		})
	}
	tasks.Go(func() { a.writeRestarts(ctx) })
	if a.config.ExportSnapshot != nil {
		tasks.Go(func() { a.writeSnapshots(ctx) })
	}
	if a.config.Receipts != nil {
		tasks.Go(func() { a.serveDigestRequests(ctx) })
		a.writeSummaries(ctx)
	}
	tasks.Wait()
}

// Status describes the progress of an Archiver.
type Status struct {
	// ArchivedHeight is the lowest height that the required copies do not list.
	ArchivedHeight uint64
	CopyHeights    [maxCopies]uint64 // The same for each of Config.Copies.
	RepairedCount  uint64            // Objects that were damaged or missing in one copy, and have been written again.
	Err            error             // Of the last attempt.
}

// GetStatus is safe for concurrent use.
func (a *Archiver) GetStatus() Status {
	status := Status{ArchivedHeight: math.MaxUint64, RepairedCount: a.repairedCount.Load()}
	for seriesIndex, s := range a.series {
		status.ArchivedHeight = min(status.ArchivedHeight, s.archivedHeight.Load(), s.coverage.requiredHeight.Load())
		for index := range status.CopyHeights {
			if height := s.coverage.copyHeights[index].Load(); seriesIndex == 0 || height < status.CopyHeights[index] {
				status.CopyHeights[index] = height
			}
		}
		if err := s.lastErr.Load(); err != nil {
			status.Err = cmp.Or(status.Err, *err)
		}
	}
	for _, err := range [...]*error{a.independence.lastErr.Load(), a.snapshots.lastErr.Load()} {
		if err != nil {
			status.Err = cmp.Or(status.Err, *err)
		}
	}
	return status
}

// publishRelease lets the node delete the heights that every series has released.
func (a *Archiver) publishRelease() {
	a.releaseMutex.Lock()
	defer a.releaseMutex.Unlock()
	lowest := slices.MinFunc(a.series, func(left, right *series) int {
		return cmp.Compare(left.releasedHeight.Load(), right.releasedHeight.Load())
	})
	a.archive.releasedHeight.Store(lowest.releasedHeight.Load())
}

// isOutsideWindow reports whether the node has no reason to keep the heights below end. The window does not extend below a hole,
// because the archive replaces the backfill.
func (a *Archiver) isOutsideWindow(end uint64) bool {
	source := a.config.Chain
	if end > source.GetCommitted().Header.Height {
		return false
	}
	laterBytes := source.EstimateBytesFrom(end)
	windowBytes := max(a.config.WindowBytes, min(a.config.MaxWindowBytes, source.EstimateSnapshotBytes()/2))
	return !source.IsHistoryComplete() || laterBytes == 0 || laterBytes >= windowBytes || a.isBudgetReached()
}

func (a *Archiver) isBudgetReached() bool {
	return a.config.IsBudgetReached != nil && a.config.IsBudgetReached()
}
