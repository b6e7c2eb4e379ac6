package chain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/protocol"
)

func TestEarlyBlockIsStoredOnlyOnceItIsAdopted(t *testing.T) {
	for _, isAdopted := range []bool{false, true} {
		node := chaintest.NewNode(t, newReference(t), chain.Config{})
		parent, reference := executeTransfer(t, node, node.GetCommitted(), 1), node.Reference
		blockTime := parent.Block.Header.Time.Add(time.Millisecond)
		transfer := reference.Network.SignTransfer(reference.GetAccount(1), reference.GetAccount(2).Address, 7, 2, blockTime)
		early, err := node.ExecuteEarly(parent.Version.Hash, blockTime, &protocol.Body{Transactions: []*protocol.Transaction{transfer}})
		require.NoError(t, err)
		require.Len(t, early.Block.Body.Transactions, 1)
		require.NoError(t, node.Finalize(node.Now, certifyResult(node, parent)))
		require.True(t, node.IsHead(early), "the parent's commit keeps it")
		require.False(t, node.HasPendingBlock(early.Version.Hash))
		if isAdopted {
			require.NoError(t, node.AdoptHead(early))
		}
		sibling := executeTransfer(t, node, parent.Version, 8) // It has the same nonce.
		require.False(t, node.IsHead(early))
		require.NoError(t, node.Sync())

		node = node.LosePower()
		require.Equal(t, isAdopted, node.HasPendingBlock(early.Version.Hash))
		require.NoError(t, node.Finalize(node.Now, certifyResult(node, sibling)))
	}
}
