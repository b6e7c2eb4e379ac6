//go:build external

package chain_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueScrubberSkipsReplayBases(t *testing.T) {
	reference := newReference(t)
	for range 70 {
		reference.AppendTransactions()
	}
	node := chaintest.NewNode(t, reference, chain.Config{
		Limits: chain.Limits{CheckpointBlocks: 1}, OnBackfill: func(*ledger.Result) error { return nil },
	})
	node.AdvanceToTip()
	storetest.FlipBit(t, node.Disk, dataDirectory+"/checkpoints/64/0000000000000000.v1", 100)
	damaged, err := node.Scrub(t.Context())
	require.NoError(t, err)
	assert.NotEmpty(knownissue.ExpectFailure(t), damaged)
}
