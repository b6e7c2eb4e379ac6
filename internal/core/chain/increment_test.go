package chain_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/protocol"
)

// incrementLimits give a checkpoint an increment for every block.
var incrementLimits = chain.Limits{CheckpointBlocks: 5, IncrementBytes: 1, ResidentOutboxPages: 1}

func TestCrashAtEveryOperationOfAnIncrementLosesNoSyncedBlock(t *testing.T) {
	reference := buildPagedReference(t, 8)
	for writeCount := 0; ; writeCount++ {
		node := chaintest.NewNode(t, reference, chain.Config{Limits: pagingLimits})
		node.Disk.FailAfter(writeCount)
		syncedHeight := advanceUntilFailure(node)
		if !node.Disk.HasFailed() {
			break
		}
		for _, unsyncedPercent := range []int{0, 50, 100} {
			restarted := node.OpenDisk(node.Disk.Crash(unsyncedPercent, uint64(writeCount)))
			require.GreaterOrEqual(t, restarted.GetHeight(), syncedHeight, "crash after %d operations", writeCount)
			requireIntact(t, restarted)
			tipHeight := max(restarted.GetHeight(), advanceUntilFailure(restarted))
			restarted = restarted.LosePower()
			require.Equal(t, tipHeight, restarted.GetHeight())
			requireIntact(t, restarted)
			restarted.RequireHistory()
			requireAccounts(t, restarted)
		}
	}
}

func TestIncrementsBoundTheReplayWhileASnapshotIsWritten(t *testing.T) {
	reference := ledgertest.NewNetwork(ledgertest.Options{AccountCount: 30_000, Balance: 1 << 40}).NewChain(t, 0)
	replayedCount := 0
	node := chaintest.NewNode(t, reference, chain.Config{Limits: incrementLimits, OnReplay: func(*ledger.Result) { replayedCount++ }})
	for height := 1; height <= 14; height++ {
		chaintest.AppendTransfers(reference, 1, 3)
		node.Now = node.Now.Add(100 * time.Millisecond)
		node.AdvanceToTip()
		require.NoError(t, node.Sync())
		replayedCount = 0
		restarted := node.LosePower()
		restarted.RequireHistory()
		requireIntact(t, restarted)
		if height >= 4 { // The first snapshot takes four steps.
			require.LessOrEqual(t, replayedCount, 1, "height %d", height)
		}
	}
	names, err := node.Disk.List(dataDirectory + "/checkpoints")
	require.NoError(t, err)
	require.Len(t, names, 2, "the newest and its fallback")
	require.NotContains(t, names, "1")
}

func TestDamagedOrMissingIncrementIsReplaced(t *testing.T) {
	reference := buildReference(t, 2, 2)
	original := chaintest.NewNode(t, reference, chain.Config{Limits: incrementLimits})
	original.AdvanceTo(9)
	require.NoError(t, original.Close())
	paths := storetest.ListFiles(t, original.Disk, dataDirectory+"/checkpoints")
	require.Len(t, paths, 9, "one snapshot or increment for each block")
	for _, path := range slices.Backward(paths) {
		for _, injectFault := range []func(*storetest.Disk){
			func(disk *storetest.Disk) { storetest.FlipBit(t, disk, path, 100) },
			func(disk *storetest.Disk) { require.NoError(t, disk.Remove(path)) },
		} {
			disk := original.Disk.Crash(100, 0)
			injectFault(disk)
			node := original.OpenDisk(disk)
			damaged, err := node.Scrub(t.Context())
			require.NoError(t, err)
			require.Len(t, damaged, 1, path)
			requireRepairWithoutPeers(t, node, 9)
		}
	}
}

func TestInstalledSnapshotGetsIncrementsAndEndsTheUnfinishedCheckpoint(t *testing.T) {
	reference := ledgertest.NewNetwork(ledgertest.Options{AccountCount: 30_000, Balance: 1 << 40}).NewChain(t, 0)
	extendReference(reference, 1, 2)
	source, node := chaintest.NewNode(t, reference, chain.Config{}), chaintest.NewNode(t, reference, chain.Config{Limits: incrementLimits})
	node.AdvanceTo(1)
	require.True(t, node.IsWritingCheckpoint())
	source.AdvanceTo(5)
	require.NoError(t, restoreFrom(t, node, source))
	for range 6 { // The downloaded snapshot is plain, so an indexed one follows it.
		node.Now = node.Now.Add(100 * time.Millisecond)
		node.RunJobs()
	}
	node.AdvanceToTip()
	require.False(t, node.IsWritingCheckpoint())
	node.Config.OnReplay = func(*ledger.Result) { t.Error("the newest block has no increment") }
	restarted := node.LosePower()
	require.Equal(t, node.GetHeight(), restarted.GetHeight())
	requireIntact(t, restarted)
}

func TestIncrementsBoundTheReplayWhileANewSnapshotCatchesUp(t *testing.T) {
	const accountCount, transferCount = 120_000, 30_000
	reference := ledgertest.NewNetwork(ledgertest.Options{Balance: 1 << 40}).NewChain(t, 0)
	// appendPayouts credits the count accounts that are numbered from firstNumber on, and creates those that do not exist.
	appendPayouts := func(firstNumber, count int) {
		content := reference.SignTransfer(reference.GetAccount(1), protocol.Address{}, 1).TransactionContent
		sender, _ := reference.State.GetAccount(content.Sender)
		transactions := make([]*protocol.Transaction, count)
		for index := range transactions {
			binary.BigEndian.PutUint32(content.Recipient.KeyHash[:], uint32(firstNumber+index))
			content.Nonce = sender.Nonces.Highest + uint64(1+index)
			transactions[index] = content.AttachSignature(protocol.Signature{})
		}
		require.Empty(t, reference.AppendTransactions(transactions...).Skipped)
	}
	replayedCount, limits := 0, chain.Limits{CheckpointBlocks: 50, IncrementBytes: 1}
	node := chaintest.NewNode(t, reference, chain.Config{Limits: limits, OnReplay: func(*ledger.Result) { replayedCount++ }})
	advanceNode := func() {
		node.Now = node.Now.Add(2 * time.Second)
		node.FinalizeThrough(reference.State.Head().Header.Height)
		node.RunJobs()
		require.NoError(t, node.Sync())
	}
	for firstNumber := 0; firstNumber < accountCount; firstNumber += transferCount {
		appendPayouts(firstNumber, transferCount)
		advanceNode()
	}
	listCheckpoints := func() []string {
		names, err := node.Disk.List(dataDirectory + "/checkpoints")
		require.NoError(t, err)
		return slices.Sorted(slices.Values(names))
	}
	for initialNames := listCheckpoints(); slices.Equal(initialNames, listCheckpoints()); { // Until a snapshot starts.
		appendPayouts(0, 1)
		advanceNode()
	}
	for index := range 4 { // The increment of these blocks in that snapshot takes four steps.
		appendPayouts(index*transferCount, transferCount)
	}
	advanceNode()
	for range 8 {
		appendPayouts(0, 1)
		advanceNode()
		replayedCount = 0
		require.Equal(t, node.GetHeight(), node.LosePower().GetHeight())
		require.LessOrEqual(t, replayedCount, 1)
	}
	require.False(t, node.IsWritingCheckpoint())
}
