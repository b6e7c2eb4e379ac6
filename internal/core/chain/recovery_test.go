package chain_test

import (
	"errors"
	"flag"
	"maps"
	"math"
	"os"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var shouldUpdateSample = flag.Bool("update-sample", false, "rewrite testdata/chain after a deliberate format change")

// advanceUntilFailure finalizes and syncs blocks until the disk fails, and returns the last synced height.
func advanceUntilFailure(node *chaintest.Node) (syncedHeight uint64) {
	for int(node.GetHeight()) < len(node.Reference.Results)-1 && !node.Disk.HasFailed() {
		node.FinalizeThrough(node.GetHeight() + 1)
		if node.Sync() == nil {
			syncedHeight = node.GetHeight()
		}
		node.RunJobs()
	}
	return syncedHeight
}

func TestCrashAtEveryOperationLosesNoSyncedBlock(t *testing.T) {
	reference := buildReference(t, 1, 180)
	for writeCount := 0; ; writeCount++ {
		node := chaintest.NewNode(t, reference, chain.Config{
			Limits: chain.Limits{SegmentBytes: 64 << 10, CheckpointBlocks: 3, ResidentOutboxPages: 1},
		})
		node.Disk.FailAfter(writeCount)
		syncedHeight := advanceUntilFailure(node)
		if !node.Disk.HasFailed() {
			break
		}
		for _, unsyncedPercent := range []int{0, 50, 100} {
			restarted := node.OpenDisk(node.Disk.Crash(unsyncedPercent, uint64(writeCount)))
			require.GreaterOrEqual(t, restarted.GetHeight(), syncedHeight, "crash after %d operations", writeCount)
			requireIntact(t, restarted)
			advanceUntilFailure(restarted)
			restarted.RequireHistory()
			requireSlice(t, restarted, 1, 0, 2000)
		}
	}
}

func TestFullDiskStopsVotesUntilItHasSpace(t *testing.T) {
	node := chaintest.NewNode(t, buildReference(t, 2, 200), chain.Config{Limits: smallLimits})
	node.AdvanceTo(2)
	node.Disk.FailAfter(0)
	node.AdvanceToTip()
	require.ErrorIs(t, node.Sync(), syscall.ENOSPC)
	require.ErrorContains(t, node.Err(), "/chain/current/blocks: no space left on device")
	node.RequireHistory()

	node.Disk.RemoveLimit()
	node.Now = node.Now.Add(2 * time.Second)
	node.RunJobs()
	require.NoError(t, node.Err())
	node.Config.OnReplay = func(*ledger.Result) { t.Error("the postponed checkpoint was not written") }
	restarted := node.LosePower()
	require.Equal(t, node.GetHeight(), restarted.GetHeight())
	restarted.RequireHistory()
}

func TestRestartReplaysOnlyBlocksAfterCheckpoint(t *testing.T) {
	var replayed []uint64
	prepareErr := errors.New("the indexes are not durable")
	node := chaintest.NewNode(t, buildReference(t, 5, 1), chain.Config{
		Limits:           smallLimits,
		OnReplay:         func(result *ledger.Result) { replayed = append(replayed, result.Version.Header.Height) },
		BeforeCheckpoint: func() error { return prepareErr },
	})
	node.AdvanceTo(6)
	require.NoError(t, node.Sync())
	node.LosePower()
	require.Equal(t, []uint64{1, 2, 3, 4, 5, 6}, replayed, "a checkpoint must wait for BeforeCheckpoint")

	replayed, prepareErr, node.Now = nil, nil, node.Now.Add(time.Minute)
	node.AdvanceTo(22)
	require.NoError(t, node.Sync())
	node.LosePower().RequireHistory()
	require.Equal(t, []uint64{21, 22}, replayed)
	require.Len(t, storetest.ListFiles(t, node.Disk, chaintest.Directory+"/current/checkpoints"), 2, "the newest and its fallback")
}

func TestLargeCheckpointIsWrittenInStepsWhileBlocksCommit(t *testing.T) {
	reference := ledgertest.NewNetwork(ledgertest.Options{AccountCount: 30_000, Balance: 1 << 40}).NewChain(t, 0)
	replayedCount := 0
	node := chaintest.NewNode(t, reference, chain.Config{
		Limits:   chain.Limits{CheckpointBlocks: 4},
		OnReplay: func(*ledger.Result) { replayedCount++ },
	})
	commitBlock := func() {
		chaintest.AppendTransfers(reference, 1, 3)
		node.AdvanceToTip()
		require.NoError(t, node.Sync())
	}
	for range 4 {
		commitBlock()
	}
	for node.IsWritingCheckpoint() {
		replayedCount = 0
		node.LosePower().RequireHistory()
		require.EqualValues(t, node.GetHeight(), replayedCount, "an unfinished checkpoint must not be used")
		node.Now = node.Now.Add(100 * time.Millisecond)
		commitBlock()
	}
	require.EqualValues(t, 6, node.GetHeight(), "3 MB take three steps")
	replayedCount = 0
	node.LosePower().RequireHistory()
	require.Equal(t, 2, replayedCount)
}

func TestNewerFormatVersionIsRefusedAndNotDiscarded(t *testing.T) {
	original := chaintest.NewNode(t, buildReference(t, 1, 2), chain.Config{Limits: smallLimits})
	original.AdvanceToTip()
	require.NoError(t, original.Close())
	for directory, tag := range map[string]string{"checkpoints/1": "NLK", "manifest": "NMF", "blocks": "NFC"} {
		config := original.Config
		config.FS = original.Disk.Crash(100, 0)
		raiseVersions(t, config.FS, chaintest.Directory+"/current/"+directory, tag)
		paths := storetest.ListFiles(t, config.FS, chaintest.Directory+"/current")
		_, err := chain.Open(config)
		require.ErrorContains(t, err, "format "+tag+" has unsupported version 9")
		require.Equal(t, paths, storetest.ListFiles(t, config.FS, chaintest.Directory+"/current"))
	}
}

// rawRecord is an encoded record.
type rawRecord []byte

func (r rawRecord) Code(c *codec.Codec) { c.Fixed(r) }

// raiseVersions rewrites the segments in directory, at the same positions, with version 3 of tag.
func raiseVersions(t *testing.T, fileSystem vfs.FS, directory, tag string) {
	records := map[store.Position][]byte{}
	_, err := store.OpenSegments(fileSystem, directory, math.MaxUint64, 0, func(position store.Position, record []byte) error {
		records[position] = regexp.MustCompile(tag+"[\x01\x02]").ReplaceAll(record, []byte(tag+"\x09"))
		return nil
	})
	require.NoError(t, err)
	require.NoError(t, fileSystem.RemoveAll(directory))
	segments, err := store.OpenSegments(fileSystem, directory, math.MaxUint64, 0, nil)
	require.NoError(t, err)
	for _, position := range slices.Sorted(maps.Keys(records)) {
		if segments.GetEnd() < position {
			require.NoError(t, segments.Sync()) // Writes the sync marker that preceded the record.
		}
		_, err := segments.Append(rawRecord(records[position]))
		require.NoError(t, err)
	}
	require.NoError(t, errors.Join(segments.Sync(), segments.Close()))
}

func TestRetentionKeepsWhatChannelsAndWalletsNeed(t *testing.T) {
	reference := buildReference(t, 6, 200) // An epoch lasts 24 h.
	node := chaintest.NewNode(t, reference, chain.Config{Limits: smallLimits, Retention: 36 * time.Hour})
	node.AdvanceToTip()
	require.NoError(t, node.Sync())
	node = node.LosePower()

	require.EqualValues(t, 19, node.GetFirstHeight(), "the newest block that had expired at the last checkpoint")
	_, err := node.ReadBlock(18)
	require.ErrorIs(t, err, chain.ErrUnavailable)
	require.Len(t, storetest.ListFiles(t, node.Disk, chaintest.Directory+"/current/blocks"), 3)
	node.RequireHistory()
	drainOutbox(t, node, reference.Network.NewChain(t, 1), 500)
}

func TestCommittedSamplesOpenAndContinueInVersion2(t *testing.T) {
	for sampleDirectory, version := range map[string]protocol.FormatVersion{
		"testdata/chain": protocol.Version1, "testdata/chain-version2": protocol.Version2,
	} {
		reference := newReference(t)
		reference.Version = version
		node := chaintest.NewNode(t, extendReference(reference, 1, 2), chain.Config{Limits: smallLimits})
		if *shouldUpdateSample && version != protocol.Version1 {
			node.AdvanceToTip()
			require.NoError(t, node.Close())
			require.NoError(t, os.RemoveAll(sampleDirectory))
			storetest.CopyFiles(t, node.Disk, chaintest.Directory+"/current", vfs.Default, sampleDirectory)
		}
		disk := storetest.NewDisk()
		storetest.CopyFiles(t, vfs.Default, sampleDirectory, disk, chaintest.Directory+"/current")
		node = node.OpenDisk(disk)
		require.EqualValues(t, 7, node.GetHeight())
		node.RequireHistory()

		reference.Version = 0
		extendReference(reference, 1, 2)
		node.AdvanceToTip()
		require.NoError(t, node.Sync())
		node = node.LosePower()
		node.RequireHistory()
		drainOutbox(t, node, reference.Network.NewChain(t, 1), 3)
	}
}
