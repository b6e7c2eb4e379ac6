package chain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/protocol"
)

// storeAndFinalize adds the block at height as a validator does that is short of CPU time.
func storeAndFinalize(t require.TestingT, node *chaintest.Node, height uint64) {
	require.NoError(t, node.StoreBlock(node.Now, node.Reference.Results[height].Block, true))
	require.NoError(t, node.Finalize(node.Now, &node.Reference.CertifyHeight(height).Certificate))
}

func TestStoredBlocksAreExecutedOnlyByTheLowPriorityExecutor(t *testing.T) {
	reference, lowPriority := buildSignedEpochs(t), new(peertest.Executor)
	node := chaintest.NewNode(t, reference, chain.Config{LowPriority: lowPriority})
	var batchCount int
	node.OnDeferral(func(_ time.Time, batchIDs [][]protocol.Hash) { batchCount += len(batchIDs) })
	for height := uint64(1); height <= 10; height++ {
		storeAndFinalize(t, node, height)
	}
	node.RunJobs()
	require.Zero(t, node.State().Head().Header.Height)
	require.Equal(t, 10, batchCount)

	lowPriority.RunNext(node.Now) // It reads the first step, and starts its execution.
	require.ErrorIs(t, node.MoveHead(node.GetCommitted().Hash), chain.ErrExecutionBehind)
	storeAndFinalize(t, node, 11)
	lowPriority.RunAll(node.Now)
	require.EqualValues(t, 11, node.GetHeight())
	node.RequireHistory()
}

func TestSlowStepIsFollowedByAPauseOnlyWhileTheVoteIsNeeded(t *testing.T) {
	const slowDuration, interval = 300 * time.Millisecond, 100 * time.Millisecond
	reference := buildSignedEpochs(t)
	for name, test := range map[string]struct{ stepDuration, neededDuration, expectedPause time.Duration }{
		"slow and needed":  {slowDuration, time.Hour, 7 * slowDuration},
		"very slow":        {time.Minute, time.Hour, 4 * time.Second},
		"no longer needed": {slowDuration, interval, time.Second},
		"not needed":       {slowDuration, 0, 0},
		"fast":             {interval, time.Hour, 0},
	} {
		node := chaintest.NewNode(t, reference, chain.Config{})
		storeAndFinalize(t, node, 1)
		node.Now = node.Now.Add(test.stepDuration)
		node.RunJobs()
		require.EqualValues(t, 1, node.GetHeight(), name)
		var pause time.Duration
		for ; pause < time.Minute; pause, node.Now = pause+interval, node.Now.Add(interval) {
			if pause < test.neededDuration {
				node.ReportNeededVote(node.Now)
			}
			if pause == 0 {
				storeAndFinalize(t, node, 2)
			}
			if node.RunJobs(); node.GetHeight() == 2 {
				break
			}
		}
		require.Equal(t, test.expectedPause, pause, name)
	}
}

func TestStoredCommitteeIsTheOneToWhichTheClosingHeaderCommits(t *testing.T) {
	reference := buildSignedEpochs(t)
	node, height := chaintest.NewNode(t, reference, chain.Config{LowPriority: new(peertest.Executor)}), uint64(0)
	for height == 0 || !reference.Results[height].Block.Header.IsClosing() {
		require.Zero(t, node.GetStoredCommittee().Document.Epoch)
		height++
		storeAndFinalize(t, node, height)
	}
	closing := reference.Results[height].Version
	require.Nil(t, node.GetStoredCommittee())

	otherDirectory, otherDocument := *closing.Committee, *closing.Committee
	otherDirectory.Directory.NodeKeys = append([]protocol.PublicKey{{1}}, closing.Committee.Directory.NodeKeys[1:]...)
	otherDocument.Document.EndsAt++
	for _, forged := range []*protocol.Committee{&otherDirectory, &otherDocument, node.GetCommitted().Committee} {
		require.ErrorIs(t, node.SetSuccessor(closing.Hash, forged), protocol.ErrInvalidDocument)
		require.Nil(t, node.GetStoredCommittee())
	}
	require.NoError(t, node.SetSuccessor(closing.Hash, closing.Committee))
	storeAndFinalize(t, node, height+1)
	require.Same(t, closing.Committee, node.GetStoredCommittee())
	require.Zero(t, node.GetHeight())
}

func TestExecutionOffTheLoopInterleavesWithCheckpointsAndCrashes(t *testing.T) {
	reference := buildSignedEpochs(t)
	tipHeight := uint64(len(reference.Results) - 1)
	rapid.Check(t, func(t *rapid.T) {
		lowPriority := new(peertest.Executor)
		node := chaintest.NewNode(t, reference, chain.Config{
			LowPriority: lowPriority, Limits: chain.Limits{CheckpointBlocks: 8, SegmentBytes: 8 << 10},
		})
		for height := uint64(1); height <= tipHeight; height++ {
			storeAndFinalize(t, node, height)
			switch event := rapid.IntRange(0, 59).Draw(t, "event"); {
			case event == 0:
				require.NoError(t, node.Sync())
				*lowPriority = peertest.Executor{}
				node = node.LosePower()
			case event < 20:
				node.Executor.RunNext(node.Now)
			case event < 50:
				lowPriority.RunNext(node.Now)
			}
		}
		for range 3 {
			lowPriority.RunAll(node.Now)
			node.Now = node.Now.Add(time.Second)
			node.RunJobs()
		}
		require.Equal(t, tipHeight, node.GetHeight())
		node.RequireHistory()
		require.NoError(t, node.Close())
		node.LosePower().RequireHistory()
	})
}
