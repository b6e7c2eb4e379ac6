package chain

import (
	"cmp"
	"log/slog"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

// Defaults of Limits.
const (
	DefaultSegmentBytes    = 16 << 20
	DefaultCheckpointBytes = 128 << 20
)

// Config holds the arguments of Open. The fields after Logger are optional.
type Config struct {
	FS        vfs.FS
	Directory string // Owned by the chain; created if it does not exist.
	Genesis   *protocol.Genesis
	Shard     protocol.ShardID
	// LoadAllocations is called only when there is no checkpoint to start from.
	LoadAllocations func() (protocol.AllocationReader, error)
	Executor        peer.Executor
	Logger          *slog.Logger

	// LowPriority runs the work that must not delay a vote, after YieldExecution. It defaults to Executor.
	LowPriority peer.Executor

	Limits Limits
	// CheckpointStagger, from 0 to 1, starts each checkpoint up to a quarter of its interval early. If the
	// members of a committee use different values, few write checkpoints at the same time.
	CheckpointStagger float64
	// Retention is the age beyond which blocks are deleted. Zero keeps all blocks.
	Retention time.Duration
	// Archive, unless nil, decides which blocks are deleted. Retention must then be zero.
	Archive Archive
	// Budget limits the backfill of blocks, and with CanSnapshotWait the download of a snapshot. A validator does not set that,
	// because the quorum can depend on it.
	Budget          store.Budget
	CanSnapshotWait bool
	// ShouldOmitReceipts applies ledger.State.OmitReceipts, which saves the largest allocation of a block. Set it
	// unless a listener reads ledger.Result.Receipts. See journal/version-2-cost.md.
	ShouldOmitReceipts bool
	// CoreCount is the number of cores that load a checkpoint, and the argument of ledger.State.SetCoreCount.
	CoreCount int

	// GetMemoryLimit returns the bytes that the process may use, which can lower Limits.ResidentAccounts and Limits.PinnedRecords.
	GetMemoryLimit func() uint64
	// ReservedBytes of that limit are for the requests of a gateway.
	ReservedBytes uint64
	// CountAllocations lets GetMemoryLimit refuse a genesis state before LoadAllocations is called.
	CountAllocations func() uint64
	// ScratchDirectory takes the accounts of a SecondState that exceed the memory limit, if the chain is read-only. Another
	// chain has one within Directory.
	ScratchDirectory string

	// OnReplay receives each finalized block that Open replays after the checkpoint.
	OnReplay func(*ledger.Result)
	// OnBackfill receives the blocks that a snapshot skipped or RequestReplay names, off the loop and at
	// least once. Setting it makes the chain re-execute them on a second state.
	OnBackfill func(*ledger.Result) error
	// BeforeCheckpoint runs off the loop. It must make the effects of all results delivered so far
	// durable, because a restart will no longer replay them.
	BeforeCheckpoint func() error

	isReadOnly bool
}

// Limits trade disk writes and memory against restart time. A zero field selects its default.
type Limits struct {
	SegmentBytes uint64 // The size of a segment file; 16 MiB.
	// MirrorBytes is how much of the block log SyncMirror keeps; 32 MiB, which holds the largest block.
	MirrorBytes uint64
	// A snapshot starts after CheckpointBlocks blocks (4,096) for each CheckpointBytes (128 MiB) of the previous one. It also starts
	// once the block log or the increments have grown by the previous one's size, but at least by CheckpointBytes.
	// At most it waits for twice that, or for what MaxFallbackBytes leaves to increments if that is more and the state is large.
	CheckpointBlocks, CheckpointBytes uint64
	// ReplayBlocks (1,024) lowers that number of blocks for a state without increments, whose restart replays all of them.
	ReplayBlocks uint64
	// The checkpoint of a large state gets an increment after CheckpointBlocks blocks, or after 1/256 of them if the block log
	// has grown by IncrementBytes (1 MiB). A state is large if its snapshot has about 64 times IncrementBytes,
	// or if it exceeds ResidentAccounts.
	IncrementBytes uint64
	// ResidentAccounts is the number of accounts of a large state that stay in memory once read. By default only
	// Config.GetMemoryLimit bounds it, and without that it is 2^21.
	ResidentAccounts int
	// PinnedRecords bounds the account records that wait for a checkpoint, and separately those that wait for downloads.
	// It has the same default.
	PinnedRecords int
	// MaxFallbackBytes is the size of a checkpoint above which the previous one and its blocks are not kept; no limit.
	MaxFallbackBytes uint64
	// ResidentOutboxPages is the number of full pages of one outbox that stay in memory; 32.
	ResidentOutboxPages int
	// SnapshotResponseBytes is how much of a snapshot one request asks for; 1 MiB, which is also the maximum.
	SnapshotResponseBytes uint64
	// ScrubPause precedes each pass of the scrubber; 10 s.
	ScrubPause time.Duration
}

func (c Config) applyDefaults() Config {
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.Budget = cmp.Or[store.Budget](c.Budget, store.UnlimitedBudget{})
	recordLimit := 1 << 21
	if c.GetMemoryLimit != nil {
		recordLimit = math.MaxInt32
	}
	c.Limits = Limits{
		SegmentBytes:          cmp.Or(c.Limits.SegmentBytes, DefaultSegmentBytes),
		MirrorBytes:           cmp.Or(c.Limits.MirrorBytes, peer.MaxPayloadBytes),
		CheckpointBlocks:      cmp.Or(c.Limits.CheckpointBlocks, 4096),
		ReplayBlocks:          cmp.Or(c.Limits.ReplayBlocks, 1024),
		ResidentAccounts:      cmp.Or(c.Limits.ResidentAccounts, recordLimit),
		PinnedRecords:         cmp.Or(c.Limits.PinnedRecords, recordLimit),
		IncrementBytes:        cmp.Or(c.Limits.IncrementBytes, 1<<20),
		CheckpointBytes:       cmp.Or(c.Limits.CheckpointBytes, DefaultCheckpointBytes),
		MaxFallbackBytes:      cmp.Or(c.Limits.MaxFallbackBytes, math.MaxUint64),
		ResidentOutboxPages:   cmp.Or(c.Limits.ResidentOutboxPages, 32),
		SnapshotResponseBytes: cmp.Or(c.Limits.SnapshotResponseBytes, maxSnapshotResponseBytes),
		ScrubPause:            cmp.Or(c.Limits.ScrubPause, 10*time.Second),
	}
	return c
}
