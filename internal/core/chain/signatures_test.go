package chain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

// appendSignedBlocks appends count blocks with one valid transfer each.
func appendSignedBlocks(reference *ledgertest.Chain, count int) {
	for range count {
		reference.AppendTransactions(reference.SignTransfer(reference.GetAccount(1), reference.GetAccount(2).Address, 1))
	}
}

func finalizeUnchecked(t *testing.T, node *chaintest.Node, height uint64) {
	for _, result := range node.Reference.Results[node.GetHeight()+1 : height+1] {
		require.NoError(t, node.ImportCertified(result.Block))
		require.NoError(t, node.Finalize(node.Now, &node.Reference.CertifyHeight(result.Block.Header.Height).Certificate))
	}
}

func TestForgeryHaltsTheChainAlsoAcrossRestarts(t *testing.T) {
	const forgedHeight = 6
	reference := newReference(t)
	appendSignedBlocks(reference, forgedHeight-1)
	chaintest.AppendTransfers(reference, 0, 3)
	appendSignedBlocks(reference, 3)
	for _, restartsBeforeCheck := range []bool{false, true} {
		node := chaintest.NewNode(t, reference, chain.Config{})
		finalizeUnchecked(t, node, forgedHeight+2)
		require.NoError(t, node.Sync())
		if restartsBeforeCheck {
			node = node.LosePower()
		}
		require.EqualValues(t, forgedHeight+2, node.CountUncheckedBlocks())
		node.RunJobs()
		for _, halted := range []*chaintest.Node{node, node.LosePower()} {
			require.ErrorContains(t, halted.Err(), "forged transaction at height 6")
			require.ErrorIs(t, halted.Sync(), chain.ErrForgery)
			next := reference.Results[forgedHeight+3].Block
			require.ErrorIs(t, halted.Import(next), chain.ErrForgery)
			_, err := halted.Execute(next.Header.ParentHash, next.Header.Time, &next.Body)
			require.ErrorIs(t, err, chain.ErrForgery)
		}
	}
}

// runSlowly advances the clock by 50 ms during each group of jobs, so that the signature checks pause.
func runSlowly(node *chaintest.Node) {
	node.Maintain(node.Now)
	node.Now = node.Now.Add(50 * time.Millisecond)
	node.Executor.RunAll(node.Now)
}

func TestUncheckedBlocksOutliveACheckpoint(t *testing.T) {
	reference := newReference(t)
	appendSignedBlocks(reference, 7)
	chaintest.AppendTransfers(reference, 0, 1)
	appendSignedBlocks(reference, 4)
	node := chaintest.NewNode(t, reference, chain.Config{Limits: chain.Limits{CheckpointBlocks: 2}})
	finalizeUnchecked(t, node, 1)
	runSlowly(node)
	for height := uint64(2); height <= 12; height++ { // The clock stands still within the pause.
		finalizeUnchecked(t, node, height)
		node.RunJobs()
	}
	require.NoError(t, node.Sync())
	replayedCount := 0
	node.Config.OnReplay = func(*ledger.Result) { replayedCount++ }
	node = node.LosePower()
	require.Less(t, replayedCount, 4)
	require.EqualValues(t, 11, node.CountUncheckedBlocks())
	node.RunJobs()
	require.ErrorContains(t, node.Err(), "at height 8")
}

func TestSignatureChecksGetTheirShareWhileBlocksArrive(t *testing.T) {
	reference := newReference(t)
	appendSignedBlocks(reference, 80)
	node := chaintest.NewNode(t, reference, chain.Config{})
	jobCount := 0
	for height := uint64(1); height <= 80; height++ {
		finalizeUnchecked(t, node, height)
		previousCount := node.CountUncheckedBlocks()
		if runSlowly(node); node.CountUncheckedBlocks() < previousCount {
			jobCount++
		}
	}
	require.Equal(t, 80/8, jobCount)
}

func TestRetentionKeepsUncheckedBlocks(t *testing.T) {
	reference := newReference(t)
	for range 20 {
		transfer := reference.SignTransfer(reference.GetAccount(1), reference.GetAccount(2).Address, 1)
		reference.AppendBlockAt(reference.State.Head().Header.Time.Add(time.Minute), protocol.Body{
			Transactions: []*protocol.Transaction{transfer},
		})
	}
	node := chaintest.NewNode(t, reference, chain.Config{Retention: time.Second, Limits: chain.Limits{CheckpointBlocks: 2}})
	finalizeUnchecked(t, node, 1)
	runSlowly(node)
	for height := uint64(2); height <= 14; height++ {
		finalizeUnchecked(t, node, height)
		node.RunJobs()
	}
	require.EqualValues(t, 13, node.CountUncheckedBlocks())
	require.LessOrEqual(t, node.GetFirstHeight(), uint64(2))
	node.Now = node.Now.Add(time.Second)
	node.AdvanceToTip()
	require.Zero(t, node.CountUncheckedBlocks())
	require.Greater(t, node.GetFirstHeight(), uint64(14))
	require.NoError(t, node.Err())
}

// The power fails at any write, beside checkpoints, deferred finalizations and signature checks.
func TestNoCrashHidesAForgery(t *testing.T) {
	const forgedHeight = 20
	reference := newReference(t)
	appendSignedBlocks(reference, forgedHeight-1)
	chaintest.AppendTransfers(reference, 0, 3)
	appendSignedBlocks(reference, 20)
	tipHeight := uint64(len(reference.Results) - 1)
	rapid.Check(t, func(t *rapid.T) {
		node := chaintest.NewNode(t, reference, chain.Config{Limits: chain.Limits{CheckpointBlocks: 4, SegmentBytes: 4 << 10}})
		storeBlocks := func(count uint64, isDeferred bool) {
			lastHeight := min(node.FindHighestStoredHeight()+count, tipHeight)
			for height := node.GetHeight() + 1; height <= lastHeight; height++ {
				_ = node.ImportCertified(reference.Results[height].Block) // It fails once the chain has halted.
			}
			if lastHeight > node.GetHeight() {
				applyFinalization := node.Finalize
				if isDeferred {
					applyFinalization = node.DeferFinalization
				}
				_ = applyFinalization(node.Now, &reference.CertifyHeight(lastHeight).Certificate)
			}
		}
		for range 4 {
			node.Disk.FailAfter(rapid.IntRange(0, 150).Draw(t, "writeCount"))
			for step := 0; step < 30 && !node.Disk.HasFailed(); step++ {
				storeBlocks(rapid.Uint64Range(0, 3).Draw(t, "blockCount"), rapid.Bool().Draw(t, "isDeferred"))
				node.Maintain(node.Now)
				node.Now = node.Now.Add(300 * time.Millisecond)
				for range rapid.IntRange(0, 3).Draw(t, "jobCount") {
					node.Executor.RunNext(node.Now)
				}
			}
			unsyncedPercent := rapid.SampledFrom([]int{0, 50, 100}).Draw(t, "unsyncedPercent")
			node = node.OpenDisk(node.Disk.Crash(unsyncedPercent, rapid.Uint64().Draw(t, "seed")))
		}
		for range 5 {
			storeBlocks(tipHeight, false)
			node.Now = node.Now.Add(3 * time.Second)
			node.RunJobs()
		}
		require.ErrorContains(t, node.Err(), "forged transaction at height 20")
	})
}
