package chain_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/protocol/codec"
)

const dataDirectory = chaintest.Directory + "/current"

func requireIntact(t *testing.T, node *chaintest.Node) {
	t.Helper()
	damaged, err := node.Scrub(t.Context())
	require.NoError(t, err)
	require.Empty(t, damaged)
}

// repairFrom scrubs node and repairs it with the copies of source, which alterCopies may change first.
func repairFrom(t *testing.T, node, source *chaintest.Node, alterCopies func(chain.PartList)) {
	_, err := node.Scrub(t.Context())
	require.NoError(t, err)
	for range 20 {
		node.Now = node.Now.Add(time.Second)
		node.RunJobs()
		for repair := node.BeginRepair(); repair != nil; repair = node.BeginRepair() {
			repair.MarkMissing()
		}
		var minID damage.RecordID
		for repair := node.RetryRepair(0); repair != nil && repair.Request.First >= minID; repair = node.RetryRepair(minID) {
			copies := source.ReadCopies(repair.Request)
			alterCopies(*copies)
			repair.AddCopies(codec.Encode(copies), func(time.Time, bool, error) {})
			node.RunJobs()
			minID = repair.Request.First + damage.RecordID(repair.Request.Count)
		}
	}
}

func keepCopies(chain.PartList) {}

func TestDamageToAnyFileIsRepaired(t *testing.T) {
	reference := buildReference(t, 2, 200)
	for name, retention := range map[string]time.Duration{"all blocks": 0, "retention": 12 * time.Hour} {
		source := chaintest.NewNode(t, reference, chain.Config{Limits: smallLimits})
		original := chaintest.NewNode(t, reference, chain.Config{Limits: smallLimits, Retention: retention})
		source.AdvanceToTip()
		original.AdvanceToTip()
		require.NoError(t, original.Close())
		random := rand.New(rand.NewPCG(1, 2))
		for _, path := range storetest.ListFiles(t, original.Disk, dataDirectory) {
			for _, fault := range []string{"bit", "sector", "truncation", "deletion", "bit while stopped", "deletion while stopped"} {
				t.Run(name+"/"+fault+path, func(t *testing.T) {
					node := original.OpenDisk(original.Disk.Crash(100, 0))
					content := storetest.ReadFile(t, node.Disk, path)
					offset := random.IntN(len(content))
					switch strings.TrimSuffix(fault, " while stopped") {
					case "bit":
						storetest.FlipBit(t, node.Disk, path, offset)
					case "sector":
						clear(content[offset:min(offset+4096, len(content))])
						storetest.WriteFile(t, node.Disk, path, content)
					case "truncation":
						storetest.WriteFile(t, node.Disk, path, content[:offset])
					default:
						require.NoError(t, node.Disk.Remove(path))
					}
					if strings.HasSuffix(fault, " while stopped") {
						node = node.OpenDisk(node.Disk.Crash(100, 0))
						node.AdvanceToTip()
					}
					repairFrom(t, node, source, keepCopies)
					require.NoError(t, node.Sync())
					for _, checked := range []*chaintest.Node{node, node.OpenDisk(node.Disk.Crash(100, 0))} {
						require.Equal(t, source.GetHeight(), checked.GetHeight())
						requireIntact(t, checked)
						require.NoError(t, checked.VerifyAncestry(t.Context()))
						checked.RequireHistory()
						requireSlice(t, checked, 2, 0, 2000)
					}
				})
			}
		}
	}
}

// readHistory returns the first error of all reads that stored data serves.
func readHistory(node *chaintest.Node) (err error) {
	for height := uint64(1); height <= node.GetHeight() && err == nil; height++ {
		if _, err = node.ReadBlock(height); err == nil {
			_, err = node.ProveHistory(height-1, node.GetHeight())
		}
	}
	for epoch := uint64(0); epoch < node.GetCommitted().Committee.Document.Epoch && err == nil; epoch++ {
		if _, err = node.BuildSlice(1, epoch, 0, 10000); err == nil {
			_, err = node.ProveDocuments([]uint64{epoch}, node.GetCommitted().Header.Documents.Size)
		}
	}
	return err
}

func TestReadThatMeetsDamageFailsAndRegistersItWithoutTheScrubber(t *testing.T) {
	original := chaintest.NewNode(t, buildReference(t, 2, 200), chain.Config{Limits: smallLimits})
	original.AdvanceToTip()
	require.NoError(t, original.Close())
	for _, path := range storetest.ListFiles(t, original.Disk, dataDirectory) {
		if strings.Contains(path, "/checkpoints/") || strings.Contains(path, "manifest/") {
			continue // Only opening reads these.
		}
		node := original.OpenDisk(original.Disk.Crash(100, 0))
		storetest.FlipBit(t, node.Disk, path, 40)
		err := readHistory(node)
		require.ErrorIs(t, err, chain.ErrUnavailable, path)
		require.ErrorIs(t, err, store.ErrDamaged, path)
		require.Equal(t, store.Health{DamagedRecords: 1}, node.GetHealth(), path)
		require.NoError(t, node.Sync(), path)
	}
}

func TestAlteredCopiesAreRefused(t *testing.T) {
	reference := buildReference(t, 2, 200)
	source := chaintest.NewNode(t, reference, chain.Config{Limits: smallLimits})
	original := chaintest.NewNode(t, reference, chain.Config{Limits: smallLimits, Retention: 12 * time.Hour})
	source.AdvanceToTip()
	original.AdvanceToTip()
	require.NoError(t, original.Close())
	for name, offset := range map[string]int{"blocks": 2000, "epochs": 40, "outbox": 40, "history.table.v1": 40} {
		node, path := original.OpenDisk(original.Disk.Crash(100, 0)), dataDirectory+"/"+name
		if !strings.Contains(name, ".") {
			paths := storetest.ListFiles(t, node.Disk, path)
			path = paths[map[string]int{"blocks": len(paths) - 1}[name]] // Retention has expired the oldest blocks.
		}
		storetest.FlipBit(t, node.Disk, path, offset)
		random := rand.New(rand.NewPCG(3, 4))
		repairFrom(t, node, source, func(copies chain.PartList) { copies[0][random.IntN(len(copies[0]))] ^= 1 })
		require.Equal(t, store.Health{DamagedRecords: 1, MissingRecords: 1}, node.GetHealth(), name)
		require.NoError(t, node.Sync(), "the node keeps voting")
		repairFrom(t, node, source, keepCopies)
		require.Equal(t, store.Health{RepairedRecords: 1}, node.GetHealth(), name)
	}
}

func TestScrubberRecomputesTablesWithoutPeers(t *testing.T) {
	node := chaintest.NewNode(t, buildReference(t, 2, 1), chain.Config{Limits: smallLimits})
	node.AdvanceToTip()
	for _, name := range []string{"history", "documents", "heights"} {
		require.NoError(t, node.Disk.Remove(dataDirectory+"/"+name+".table.v1"))
	}
	storetest.FlipBit(t, node.Disk, storetest.ListFiles(t, node.Disk, dataDirectory+"/checkpoints")[1], 100)
	for range 30 {
		node.Now = node.Now.Add(time.Second)
		node.RunJobs()
		if repair := node.BeginRepair(); repair != nil {
			repair.MarkMissing()
		}
	}
	require.Positive(t, node.GetHealth().RepairedRecords)
	requireIntact(t, node)
	node.RequireHistory()
}

func TestOnlyHolderOfClosingBlockServesSnapshotAfterLosingItsEpochRecord(t *testing.T) {
	reference := buildReference(t, 0, 1)
	reference.CloseEpoch()
	holder := chaintest.NewNode(t, reference, chain.Config{Limits: smallLimits})
	holder.AdvanceToTip()
	require.NoError(t, holder.Close())
	holder = holder.LosePower()
	storetest.FlipBit(t, holder.Disk, storetest.ListFiles(t, holder.Disk, dataDirectory+"/epochs")[0], 40)
	receiver := chaintest.NewNode(t, reference, chain.Config{})
	repairFrom(t, holder, receiver, keepCopies)
	require.Equal(t, store.Health{RepairedRecords: 1}, holder.GetHealth())
	require.NoError(t, restoreFrom(t, receiver, holder))
	require.Equal(t, holder.GetHeight(), receiver.GetHeight())
	receiver.RequireEpochs()
}

func TestEpochIndexIsRebuiltWhenNoPeerHasTheRecords(t *testing.T) {
	reference := buildReference(t, 3, 1)
	node := chaintest.NewNode(t, reference, chain.Config{Limits: smallLimits})
	node.AdvanceToTip()
	require.NoError(t, node.Close())
	node = node.LosePower()
	storetest.FlipBit(t, node.Disk, dataDirectory+"/epochs.table.v1", 4)
	repairFrom(t, node, chaintest.NewNode(t, reference, chain.Config{}), keepCopies)
	require.Equal(t, store.Health{RepairedRecords: 1}, node.GetHealth())
	node.RequireEpochs()
}

func TestRestartUsesFallbackCheckpointAndThenGenesis(t *testing.T) {
	var replayed []uint64
	original := chaintest.NewNode(t, buildReference(t, 2, 1), chain.Config{
		Limits: smallLimits, OnReplay: func(result *ledger.Result) { replayed = append(replayed, result.Version.Header.Height) },
	})
	original.AdvanceToTip()
	require.NoError(t, original.Close())
	paths := storetest.ListFiles(t, original.Disk, dataDirectory+"/checkpoints")
	for index, firstHeight := range []uint64{5, 1} {
		storetest.FlipBit(t, original.Disk, paths[1-index], 100)
		replayed = nil
		node := original.OpenDisk(original.Disk.Crash(100, 0))
		require.Equal(t, firstHeight, replayed[0])
		require.EqualValues(t, 11, node.GetHeight())
	}
}

func TestLargeCheckpointHasNoFallback(t *testing.T) {
	limits := smallLimits
	limits.MaxFallbackBytes = 1
	original := chaintest.NewNode(t, buildReference(t, 2, 1), chain.Config{Limits: limits})
	original.AdvanceToTip()
	require.NoError(t, original.Close())
	paths := storetest.ListFiles(t, original.Disk, dataDirectory+"/checkpoints")
	require.Len(t, paths, 1)
	storetest.FlipBit(t, original.Disk, paths[0], 100)
	node := original.OpenDisk(original.Disk.Crash(100, 0))
	node.RunJobs()
	require.EqualValues(t, 11, node.GetHeight())
	require.Zero(t, node.GetHealth().DamagedRecords)
}

func TestBlocksAfterLostBlockAreKept(t *testing.T) {
	reference := buildReference(t, 2, 200)
	original := chaintest.NewNode(t, reference, chain.Config{Limits: chain.Limits{SegmentBytes: 1}})
	for height := range uint64(11) {
		original.AdvanceTo(height + 1)
		require.NoError(t, original.Sync())
	}
	storetest.FlipBit(t, original.Disk, storetest.ListFiles(t, original.Disk, dataDirectory+"/blocks")[1], 100)
	restart := func() *chaintest.Node {
		node := original.OpenDisk(original.Disk.Crash(100, 0))
		node.RunJobs()
		node.Now = node.Now.Add(time.Minute)
		node.RunJobs()
		require.EqualValues(t, 1, node.GetHeight())
		require.Equal(t, store.Health{DamagedRecords: 1, MissingRecords: 1}, node.GetHealth())
		return node
	}

	node := restart()
	node.FinalizeThrough(2)
	node.RunJobs()
	require.EqualValues(t, 11, node.GetHeight(), "only the lost block was fetched")
	require.Equal(t, store.Health{RepairedRecords: 1}, node.GetHealth())
	require.NoError(t, node.Sync())
	node = node.LosePower()
	requireIntact(t, node)
	require.EqualValues(t, 11, node.GetHeight())

	node = restart()
	source := chaintest.NewNode(t, reference, chain.Config{})
	source.AdvanceTo(7)
	require.NoError(t, restoreFrom(t, node, source))
	require.NoError(t, backfillOnce(t, node, source), "header hashes")
	require.NoError(t, backfillOnce(t, node, source), "the lost block")
	require.Empty(t, node.ListGaps(), "the snapshot has skipped only blocks that the node stores")
	require.EqualValues(t, 11, node.GetHeight())
	node.RequireHistory()
}

func TestRequestReplayFetchesExpiredBlocksAgain(t *testing.T) {
	reference, replayed := buildReference(t, 3, 1), map[uint64]bool{}
	source := chaintest.NewNode(t, reference, chain.Config{})
	node := chaintest.NewNode(t, reference, chain.Config{
		Limits: smallLimits, Retention: 36 * time.Hour,
		OnBackfill: func(result *ledger.Result) error {
			replayed[result.Version.Header.Height] = true
			return nil
		},
	})
	source.AdvanceToTip()
	node.AdvanceToTip()
	node.RequestReplay(store.Range{Begin: 10, End: 11})
	node.RunJobs()
	require.Equal(t, map[uint64]bool{9: true, 10: true}, replayed, "the fallback checkpoint is at height 8")

	require.Greater(t, node.GetFirstHeight(), uint64(1))
	node.RequestReplay(store.Range{Begin: 8, End: 9})
	backfillAll(t, node, source)
	require.Len(t, replayed, 10)
	require.True(t, node.IsHistoryComplete())
}

func TestRequestReplayStartsAtTheNewestIntactBase(t *testing.T) {
	reference := newReference(t)
	for range 200 {
		reference.AppendTransactions()
	}
	var replayed []uint64
	node := chaintest.NewNode(t, reference, chain.Config{
		Limits: chain.Limits{CheckpointBlocks: 1},
		OnBackfill: func(result *ledger.Result) error {
			replayed = append(replayed, result.Version.Header.Height)
			return nil
		},
	})
	node.AdvanceToTip()
	require.Len(t, storetest.ListFiles(t, node.Disk, dataDirectory+"/checkpoints"), 5, "heights 64, 128, 192, 199 and 200")
	node = node.LosePower()
	node.RequestReplay(store.Range{Begin: 130, End: 131})
	node.RunJobs()
	require.Equal(t, []uint64{129, 130}, replayed)

	storetest.FlipBit(t, node.Disk, dataDirectory+"/checkpoints/128/0000000000000000.v1", 100)
	replayed = nil
	node.RequestReplay(store.Range{Begin: 130, End: 131})
	node.RunJobs()
	node.Now = node.Now.Add(time.Second)
	node.RunJobs()
	require.Len(t, replayed, 130-64)
	require.True(t, node.IsHistoryComplete())
}
