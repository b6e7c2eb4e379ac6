package chain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger"
)

// The replay of a quorum counts towards the liveness bound.
func TestRestartOfSmallStateReplaysAtMost1024Blocks(t *testing.T) {
	const defaultReplayBlocks, laterBlockCount = 1024, 100
	reference, replayedCount := newReference(t), 0
	for len(reference.Results) <= defaultReplayBlocks+laterBlockCount {
		chaintest.AppendTransfers(reference, reference.Shard, 1)
	}
	node := chaintest.NewNode(t, reference, chain.Config{OnReplay: func(*ledger.Result) { replayedCount++ }})
	node.AdvanceToTip()
	require.NoError(t, node.Sync())
	require.EqualValues(t, defaultReplayBlocks+laterBlockCount, node.LosePower().GetHeight())
	require.Equal(t, laterBlockCount, replayedCount)
}
