package coldstore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"filippo.io/age"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/protocol"
)

const (
	// RequiredCopies is the number of verified copies without which nothing is deleted.
	RequiredCopies = 2

	maxCopies = 8
	// After a read that takes slowReadTime, the next one tries another copy, unless that has failed within failurePenalty.
	slowReadTime   = time.Second
	failurePenalty = time.Minute

	cachedObjectCount       = 384
	cachedEntryPackCount    = 320 // About 50 MiB.
	cachedTransferPackCount = 128 // About 32 MiB.
)

// Errors of reads.
var (
	// ErrUnavailable means that no copy has supplied valid data.
	ErrUnavailable   = errors.New("the archive has no readable copy")
	errInvalid       = errors.New("the object is damaged")
	errRequestFailed = errors.New("cannot read the object")
)

// copySet has one bit for each index of Config.Copies.
type copySet uint8

func (s copySet) countCopies() int { return bits.OnesCount8(uint8(s)) }

// Config holds the arguments of New.
type Config struct {
	Network  protocol.NetworkID
	Shard    protocol.ShardID
	Copies   []objectstore.Store // 1 to maxCopies.
	Identity *age.HybridIdentity // Encrypts the objects, unless it is nil. It is post-quantum, because they are kept for decades.
	// GenesisTime and MemoryBytes, the node's limit, bound the names that one copy may list.
	GenesisTime protocol.Timestamp
	MemoryBytes uint64
	// LocalStore, if set, is trusted storage of this node, in which a gateway keeps the digests of the indexes that it has verified.
	LocalStore objectstore.Store
	// GroupSegments lets a test lower the number of segments per summary.
	GroupSegments int
}

// Archive is the copies of one shard's history. It is safe for concurrent use.
type Archive struct {
	ctx              context.Context // Cached objects outlive the request that opened them.
	config           Config
	prefix           string
	blocks, receipts *catalog
	// penaltyEnds holds a time in Unix nanoseconds for each copy. Reads try the copies in the order of these times.
	penaltyEnds  [maxCopies]atomic.Int64
	suspensions  suspensions
	memoryBudget *semaphore.Weighted

	objects       *lru.Cache[objectID, *object]
	entryPacks    *lru.Cache[entryPackID, []lazyEntry]
	transferPacks *lru.Cache[packID, []transfer]
	lastSegment   atomic.Pointer[[]*protocol.Block]
	// verifiedReadSlot has one element while a read of receipts holds all blocks of its segment.
	verifiedReadSlot chan struct{}
	searches         searchState
	digests          digestState

	releasedHeight atomic.Uint64
	isReplayNeeded atomic.Bool
	// awaitedEnd is the end of the newest segment whose missing receipts have kept the node from releasing more.
	awaitedEnd atomic.Uint64
	// Once isVerificationNeeded is set, the Archiver verifies the copies of the stored blocks, and advances verifiedHeight.
	isVerificationNeeded atomic.Bool
	verifiedHeight       atomic.Uint64
	// pendingSeriesCount counts the series that have a segment to upload or to release.
	pendingSeriesCount atomic.Int32
	unreadableGroup    atomic.Pointer[[]segment] // Its summary must be written again.
}

type objectID struct {
	copyIndex int
	name      string
}

// New sends no request. All requests end with ctx.
func New(ctx context.Context, config Config) *Archive {
	config.GroupSegments = cmp.Or(config.GroupSegments, defaultGroupSegments)
	// Each format and key has its own names, so a node never mistakes an object that it cannot read for a damaged one.
	format := "v1"
	if config.Identity != nil {
		fingerprint := sha256.Sum256([]byte(config.Identity.Recipient().String()))
		format = fmt.Sprintf("%s%x", encryptedFormatPrefix, fingerprint[:8])
	}
	a := &Archive{ctx: ctx, config: config, prefix: fmt.Sprintf("%s/shard-%d/%s/", config.Network, config.Shard, format)}
	a.suspensions.ends, a.memoryBudget = map[int]time.Time{}, newMemoryBudget()
	a.blocks, a.receipts = newCatalog(a.prefix+blockstore.ArchivedBlocks+"/"), newCatalog(a.prefix+blockstore.ArchivedReceipts+"/")
	a.objects, _ = lru.New[objectID, *object](cachedObjectCount) // Fails only for a size below 1.
	a.entryPacks, _ = lru.New[entryPackID, []lazyEntry](cachedEntryPackCount)
	a.transferPacks, _ = lru.New[packID, []transfer](cachedTransferPackCount)
	a.verifiedReadSlot, a.searches, a.digests = make(chan struct{}, 1), newSearchState(), newDigestState()
	return a
}

// GetReleasedHeight implements chain.Archive.
func (a *Archive) GetReleasedHeight() uint64 { return a.releasedHeight.Load() }

// GetArchivedHeight implements chain.Archive.
func (a *Archive) GetArchivedHeight() uint64 {
	a.isVerificationNeeded.Store(true)
	return max(a.verifiedHeight.Load(), a.releasedHeight.Load())
}

// IsDrained implements chain.Archive.
func (a *Archive) IsDrained() bool {
	return len(a.config.Copies) >= RequiredCopies && a.pendingSeriesCount.Load() == 0
}

// IsReplayNeeded implements chain.Archive.
func (a *Archive) IsReplayNeeded() bool { return a.isReplayNeeded.Load() }

// IsWaitingForReceipts reports whether the node can delete nothing more until it has recomputed the receipts at height.
func (a *Archive) IsWaitingForReceipts(height uint64) bool { return height < a.awaitedEnd.Load() }

// readSegment calls read, which verifies what it uses, with each copy of a segment until it succeeds.
func (a *Archive) readSegment(ctx context.Context, series *catalog, heights segment, read func(*object) error) error {
	return a.readFromCopies(ctx, a.rankCopies(), series, heights, read)
}

func (a *Archive) readFromCopies(ctx context.Context, copyIndexes []int, series *catalog, heights segment, read func(*object) error) error {
	var failures []error
	for _, copyIndex := range copyIndexes {
		err := a.readCopy(ctx, objectID{copyIndex, series.getStoredName(heights, copyIndex)}, read)
		if err == nil {
			return nil
		} else if errors.Is(err, damage.ErrUnavailable) || ctx.Err() != nil { // The copy is not at fault.
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		series.reportSuspect(heights)
		a.penaltyEnds[copyIndex].Store(time.Now().Add(failurePenalty).UnixNano())
		failures = append(failures, fmt.Errorf("%s: %w", a.config.Copies[copyIndex], err))
	}
	return fmt.Errorf("%w of %s: %w", ErrUnavailable, series.getStoredName(heights, 0), errors.Join(failures...))
}

// rankCopies returns the indexes of the copies in the order in which a read tries them.
func (a *Archive) rankCopies() (indexes []int) {
	var ends [maxCopies]int64
	for index := range a.config.Copies {
		indexes, ends[index] = append(indexes, index), a.penaltyEnds[index].Load()
	}
	slices.SortStableFunc(indexes, func(first, second int) int { return cmp.Compare(ends[first], ends[second]) })
	return indexes
}

// readCopy is readObject, and penalizes a slow copy.
func (a *Archive) readCopy(ctx context.Context, id objectID, read func(*object) error) error {
	startedAt := time.Now()
	err := a.readObject(ctx, id, read)
	if end := &a.penaltyEnds[id.copyIndex]; time.Since(startedAt) >= slowReadTime {
		end.Store(max(end.Load(), time.Now().UnixNano()))
	}
	return err
}

func (a *Archive) readObject(ctx context.Context, id objectID, read func(*object) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if cached, isCached := a.objects.Get(id); isCached {
		err := cached.runRead(read)
		if err == nil || errors.Is(err, damage.ErrUnavailable) {
			return err
		}
		if a.objects.Remove(id); errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		// Another node may have replaced the object with different ciphertext.
	}
	remote := remoteObject{ctx: a.ctx, store: a.config.Copies[id.copyIndex], name: id.name}
	size, err := remote.getSize()
	if err != nil {
		return err
	}
	opened, err := a.openObject(remote, size)
	if err == nil {
		opened.copyIndex = id.copyIndex
		err = opened.runRead(read)
	}
	if err == nil {
		a.objects.Add(id, opened)
	}
	return err
}
