package chain

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// Config holds the arguments of Open. The fields after Logger are optional.
type Config struct {
	FS        vfs.FS
	Directory string // Owned by the chain; created if it does not exist.
	Genesis   *protocol.Genesis
	Shard     protocol.ShardID
	// LoadAllocations is called only when there is no checkpoint to start from.
	LoadAllocations func() (protocol.Allocations, error)
	Executor        peer.Executor
	Logger          *slog.Logger

	Limits Limits
	// CheckpointStagger, from 0 to 1, starts each checkpoint up to a quarter of its interval early. If the
	// members of a committee use different values, few write checkpoints at the same time.
	CheckpointStagger float64
	// Retention is the age beyond which blocks are deleted. Zero keeps all blocks.
	Retention time.Duration
	// ShouldOmitReceipts applies ledger.State.OmitReceipts, which saves the largest allocation of a block. Set it
	// unless a listener reads ledger.Result.Receipts. See journal/version-2-cost.md.
	ShouldOmitReceipts bool
	// CoreCount is the argument of ledger.State.SetCoreCount.
	CoreCount int

	// OnReplay receives each finalized block that Open replays after the checkpoint.
	OnReplay func(*ledger.Result)
	// OnBackfill receives the blocks that a snapshot skipped or RequestReplay names, off the loop and at
	// least once. Setting it makes the chain re-execute them on a second state.
	OnBackfill func(*ledger.Result) error
	// BeforeCheckpoint runs off the loop. It must make the effects of all results delivered so far
	// durable, because a restart will no longer replay them.
	BeforeCheckpoint func() error
}

// Limits trade disk writes and memory against restart time. A zero field selects its default.
type Limits struct {
	SegmentBytes uint64 // The size of a segment file; 16 MiB.
	// MirrorBytes is how much of the block log SyncMirror keeps; 32 MiB, which holds the largest block.
	MirrorBytes uint64
	// A checkpoint starts after CheckpointBlocks blocks (4,096), or after the block log has grown by
	// CheckpointBytes (128 MiB) and by the size of the previous checkpoint.
	CheckpointBlocks, CheckpointBytes uint64
	// ResidentOutboxPages is the number of full pages of one outbox that stay in memory; 32.
	ResidentOutboxPages int
	// SnapshotAnswerBytes is how much of a snapshot one request asks for; 1 MiB, which is also the maximum.
	SnapshotAnswerBytes uint64
	// ScrubPause precedes each pass of the scrubber; 10 s.
	ScrubPause time.Duration
}

func (c Config) applyDefaults() Config {
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.Limits = Limits{
		SegmentBytes:        cmp.Or(c.Limits.SegmentBytes, 16<<20),
		MirrorBytes:         cmp.Or(c.Limits.MirrorBytes, peer.MaxPayloadBytes),
		CheckpointBlocks:    cmp.Or(c.Limits.CheckpointBlocks, 4096),
		CheckpointBytes:     cmp.Or(c.Limits.CheckpointBytes, 128<<20),
		ResidentOutboxPages: cmp.Or(c.Limits.ResidentOutboxPages, 32),
		SnapshotAnswerBytes: cmp.Or(c.Limits.SnapshotAnswerBytes, maxSnapshotAnswerBytes),
		ScrubPause:          cmp.Or(c.Limits.ScrubPause, 10*time.Second),
	}
	return c
}
