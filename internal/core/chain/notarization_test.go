package chain_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

// newBranchingNode returns an empty node that checkpoints after 4 blocks, and a history that differs from its reference at height 1.
func newBranchingNode(t *testing.T) (node *chaintest.Node, branch *ledgertest.Chain) {
	t.Helper()
	network := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 1})
	node = chaintest.NewNode(t, network.NewChain(t, 0), chain.Config{Limits: chain.Limits{CheckpointBlocks: 4}})
	branch = network.NewChain(t, 0)
	for range 6 {
		chaintest.AppendTransfers(node.Reference, 0, 1)
	}
	chaintest.AppendTransfers(branch, 0, 2)
	return node, branch
}

func syncAndRestart(t *testing.T, node *chaintest.Node) *chaintest.Node {
	t.Helper()
	require.NoError(t, node.Sync())
	return node.LosePower()
}

func TestHighestNotarizationOutlastsCheckpointsUntilTheTipReachesIt(t *testing.T) {
	node, _ := newBranchingNode(t)
	var highest *protocol.Certificate
	for _, height := range []uint64{5, 6, 4} {
		notarization := node.Reference.CertifyHeight(height).Certificate
		notarization.Vote.Kind = protocol.VoteNotarize
		require.NoError(t, node.StoreNotarization(&notarization))
		if height == 6 {
			highest = &notarization
		}
	}
	node.AdvanceTo(5)
	node = syncAndRestart(t, node)
	assert.Equal(t, highest, node.GetNotarizationAbove(0, highest.Vote.View-1))
	assert.Nil(t, node.GetNotarizationAbove(0, highest.Vote.View))
	node.AdvanceTo(6)
	assert.Nil(t, node.GetNotarizationAbove(0, 0))
}

func TestRestartBlockIgnoresBlocksWithoutANotarization(t *testing.T) {
	node, _ := newBranchingNode(t)
	for _, result := range node.Reference.Results[1:] {
		require.NoError(t, node.Import(result.Block))
	}
	node.AdvanceTo(4) // The checkpoint's replay starts at an unfinalized block.
	node = syncAndRestart(t, node)
	require.Len(t, node.ListPendingHashes(), 2)
	hash, err := node.FindRestartBlock(node.GetCommitted().Hash)
	require.NoError(t, err)
	assert.Equal(t, node.GetCommitted().Hash, hash)
}

func TestRestartBlockKeepsEveryBlockOfFormatVersion2(t *testing.T) {
	node, branch := newBranchingNode(t)
	for _, result := range node.Reference.Results[1:4] {
		require.NoError(t, node.AppendVersion2Block(result.Block))
	}
	node = syncAndRestart(t, node)
	hash, err := node.FindRestartBlock(node.GetCommitted().Hash)
	require.NoError(t, err)
	assert.Equal(t, node.Reference.Results[3].Version.Hash, hash)

	require.NoError(t, node.AppendVersion2Block(branch.Results[1].Block))
	node = syncAndRestart(t, node)
	_, err = node.FindRestartBlock(node.GetCommitted().Hash)
	assert.ErrorContains(t, err, "either may be final")
}
