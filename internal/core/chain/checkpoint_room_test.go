package chain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
)

func TestUnwrittenBytesFallWhileACheckpointIsWritten(t *testing.T) {
	reference := ledgertest.NewNetwork(ledgertest.Options{AccountCount: 50_000}).NewChain(t, 0)
	for range 4 {
		reference.AppendTransactions()
	}
	node := chaintest.NewNode(t, reference, chain.Config{Limits: chain.Limits{CheckpointBlocks: 4}})
	node.RunJobs()
	initialBytes := node.EstimateUnwrittenBytes()
	require.Greater(t, initialBytes, uint64(4<<20))
	node.FinalizeThrough(4)
	minBytes := initialBytes
	for range 20 {
		node.Now = node.Now.Add(time.Second)
		node.RunJobs()
		minBytes = min(minBytes, node.EstimateUnwrittenBytes())
	}
	require.Less(t, minBytes, initialBytes/2)
	require.GreaterOrEqual(t, node.EstimateUnwrittenBytes(), initialBytes, "the next checkpoint needs the same room")
}
