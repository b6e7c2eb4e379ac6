package ledger_test

import (
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

func newChains(t require.TestingT, options ledgertest.Options) (first, second *ledgertest.Chain) {
	network := ledgertest.NewNetwork(options)
	return network.NewChain(t, 0), network.NewChain(t, 1)
}

func listReceiptKinds(result *ledger.Result) (kinds []protocol.ReceiptKind) {
	for _, receipt := range result.Receipts {
		kinds = append(kinds, receipt.Kind)
	}
	return kinds
}

func restoreSnapshot(t require.TestingT, genesis *protocol.Genesis, snapshot *ledger.Snapshot) *ledger.State {
	restorer, err := ledger.NewRestorer(genesis, &snapshot.Version().Header, snapshot.EncodeManifest())
	require.NoError(t, err)
	require.Equal(t, snapshot.CountChunks(), restorer.CountChunks())
	for index := snapshot.CountChunks() - 1; index >= 0; index-- {
		require.NoError(t, restorer.AddChunk(index, snapshot.EncodeChunk(index)))
	}
	snapshot.Release()
	state, err := restorer.Finish()
	require.NoError(t, err)
	return state
}

func requireSupply(t require.TestingT, chains ...*ledgertest.Chain) {
	for _, chain := range chains {
		require.Equal(t, chain.State.Head().Registry.ComputeSupply(&chain.Network.Genesis.Shards[chain.Shard]), chain.State.SumHoldings())
	}
}
