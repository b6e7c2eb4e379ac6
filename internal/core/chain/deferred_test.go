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

func buildSignedEpochs(t *testing.T) *ledgertest.Chain {
	reference := newReference(t)
	for range 3 {
		appendSignedBlocks(reference, 45)
		reference.CloseEpoch()
	}
	return reference
}

// storeBlock stores the block at height, and its finalization if isCertified holds or the block closes an epoch.
func storeBlock(t require.TestingT, node *chaintest.Node, height uint64, isCertified bool) {
	block := node.Reference.Results[height].Block
	require.NoError(t, node.ImportCertified(block))
	if isCertified || block.Header.IsClosing() {
		require.NoError(t, node.DeferFinalization(node.Now, &node.Reference.CertifyHeight(height).Certificate))
	}
}

func TestStoredBlocksAreExecutedInBoundedSteps(t *testing.T) {
	reference := buildSignedEpochs(t)
	node, tipHeight := chaintest.NewNode(t, reference, chain.Config{}), uint64(len(reference.Results)-1)
	for height := uint64(1); height <= tipHeight; height++ {
		storeBlock(t, node, height, true)
	}
	require.Zero(t, node.State().Head().Header.Height, "storing executes nothing")
	require.ErrorIs(t, node.MoveHead(reference.State.Head().Hash), chain.ErrExecutionBehind)
	require.True(t, node.IsLinked(reference.State.Head().Hash))
	require.NoError(t, node.Sync())

	node = node.LosePower()
	require.Zero(t, node.GetHeight())
	require.Equal(t, tipHeight, node.GetDeferredTip().Header.Height)
	node.OnCommit(func(_ time.Time, results []*ledger.Result, _ *protocol.CertifiedHeader) {
		require.LessOrEqual(t, len(results), 32)
	})
	node.RunJobs()
	require.Equal(t, tipHeight, node.GetHeight())
	require.Nil(t, node.GetDeferredTip())
	require.Zero(t, node.CountUncheckedBlocks())
	node.RequireHistory()
}

func TestYieldingExecutionSplitsAFinalizationAndKeepsItsShare(t *testing.T) {
	const tipHeight, stepTime = 8, 10 * time.Millisecond
	reference, hasQueuedInput := newReference(t), true
	for range tipHeight {
		var transfers []*protocol.Transaction
		for range 1200 {
			transfers = append(transfers, reference.SignTransfer(reference.GetAccount(1), reference.GetAccount(2).Address, 1))
		}
		reference.AppendTransactions(transfers...)
	}
	node := chaintest.NewNode(t, reference, chain.Config{HasQueuedInput: func() bool { return hasQueuedInput }})
	node.YieldExecution(node.Now)
	for height := uint64(1); height <= tipHeight; height++ {
		storeBlock(t, node, height, height == tipHeight)
	}
	runJobsAfter := func(delay time.Duration) (headHeight uint64) {
		node.Now = node.Now.Add(delay)
		node.Tick(node.Now)
		node.RunJobs()
		return node.State().Head().Header.Height
	}
	firstHeight := runJobsAfter(0)
	require.Positive(t, firstHeight)
	require.Equal(t, firstHeight, runJobsAfter(stepTime), "the pause begins")
	require.Equal(t, firstHeight, runJobsAfter(6*stepTime))
	secondHeight := runJobsAfter(stepTime)
	require.Greater(t, secondHeight, firstHeight, "the execution keeps an eighth of the time")
	require.Zero(t, node.GetHeight())

	hasQueuedInput = false
	for range tipHeight {
		runJobsAfter(stepTime)
	}
	require.EqualValues(t, tipHeight, node.GetHeight())
	node.RequireHistory()
}

func TestFinalizationCannotSkipTheEndOfAnEpoch(t *testing.T) {
	reference := buildSignedEpochs(t)
	node := chaintest.NewNode(t, reference, chain.Config{})
	for _, result := range reference.Results[1:60] {
		require.NoError(t, node.ImportCertified(result.Block))
	}
	require.ErrorContains(t, node.DeferFinalization(node.Now, &reference.CertifyHeight(59).Certificate), "closes epoch 0")
}

func TestSyncedFinalizationsSurviveCrashesBetweenTheirSteps(t *testing.T) {
	reference := buildSignedEpochs(t)
	tipHeight := uint64(len(reference.Results) - 1)
	rapid.Check(t, func(t *rapid.T) {
		node := chaintest.NewNode(t, reference, chain.Config{Limits: chain.Limits{CheckpointBlocks: 16, SegmentBytes: 8 << 10}})
		getFinalHeight := func() uint64 {
			if tip := node.GetDeferredTip(); tip != nil {
				return tip.Header.Height
			}
			return node.GetHeight()
		}
		for height := uint64(1); height <= tipHeight; height++ {
			storeBlock(t, node, height, rapid.Bool().Draw(t, "is certified"))
			switch rapid.IntRange(0, 39).Draw(t, "event") {
			case 0:
				node.RunJobs()
			case 1:
				require.NoError(t, node.Sync())
				finalHeight := getFinalHeight()
				node = node.LosePower()
				require.Equal(t, finalHeight, getFinalHeight())
			case 2, 3, 4:
				node.Executor.RunNext(node.Now)
			}
		}
		for range 3 {
			node.Now = node.Now.Add(time.Second)
			node.RunJobs()
		}
		require.Equal(t, tipHeight, node.GetHeight())
		node.RequireHistory()
		require.NoError(t, node.Close())
		node.LosePower().RequireHistory()
	})
}
