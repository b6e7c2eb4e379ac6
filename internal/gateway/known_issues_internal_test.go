//go:build external

package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/testnet/knownissue"
)

// Format version 3 left the same data directory after a retention and after an archive, so the former stands for the latter.
func TestKnownIssueRemovedVersion3ArchiveReadsAsExpired(t *testing.T) {
	network := ledgertest.NewNetwork(ledgertest.Options{})
	source := network.NewChain(t, 0)
	for range 8 {
		source.AppendTransactions()
	}
	node := chaintest.NewNode(t, source, chain.Config{Retention: time.Microsecond, Limits: chain.Limits{CheckpointBlocks: 2}})
	node.AdvanceToTip()
	require.Greater(t, node.GetFirstHeight(), uint64(1))
	expiredHeight := computeExpiryLimit(network.Genesis.Time.Time().Add(2*minRetention), node.Chain, 0)
	assert.EqualValues(knownissue.ExpectFailure(t), 1, expiredHeight, "no height has expired")
}
