package chain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

// Both branches follow a ceremony with the same view and the same block.
func TestSnapshotAfterAnotherRestartOrderIsRefused(t *testing.T) {
	network := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 2})
	buildNode := func(orderHash protocol.Hash, blockCount int) *chaintest.Node {
		reference := network.NewChain(t, 0)
		reference.AppendBlock(protocol.Body{Notices: []protocol.Notice{{RestartOrderHash: &orderHash, RestartView: 1}}})
		for range blockCount {
			reference.AppendTransactions()
		}
		node := chaintest.NewNode(t, reference, chain.Config{})
		node.AdvanceToTip()
		return node
	}
	node := buildNode(protocol.Hash{1}, 1)
	require.ErrorContains(t, restoreFrom(t, node, buildNode(protocol.Hash{2}, 5)), "has not executed the restart order")
	require.NoError(t, restoreFrom(t, node, buildNode(protocol.Hash{1}, 5)))
}
