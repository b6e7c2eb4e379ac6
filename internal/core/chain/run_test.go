package chain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

func TestRunEndsAtCertificateAndAtEpochEnd(t *testing.T) {
	node := chaintest.NewNode(t, buildReference(t, 1, 1), chain.Config{})
	for _, height := range []uint64{2, 4, 7} {
		node.FinalizeThrough(height)
	}
	for _, test := range []struct{ firstHeight, targetBytes, expectedCount int }{{1, 1, 2}, {1, 1 << 20, 4}, {4, 1 << 20, 1}, {5, 1, 3}} {
		run, err := node.ReadRun(uint64(test.firstHeight), test.targetBytes)
		require.NoError(t, err)
		require.Nil(t, run.Last.Ancestor)
		blocks, err := run.Verify(node.Reference.Network.ID, &node.Reference.Results[test.firstHeight-1].Version.Committee.Document)
		require.NoError(t, err)
		require.Len(t, blocks, test.expectedCount)
		require.EqualValues(t, test.firstHeight, blocks[0].Header.Height)
	}
}

func TestRunIsTamperEvident(t *testing.T) {
	node := chaintest.NewNode(t, buildReference(t, 0, 1), chain.Config{})
	node.FinalizeThrough(2)
	run, err := node.ReadRun(1, 1)
	require.NoError(t, err)
	codectest.RequireTamperEvident(t, run, func(run *blockstore.Run) error {
		_, err := run.Verify(node.Reference.Network.ID, &node.GetCommitted().Committee.Document)
		return err
	})
}
