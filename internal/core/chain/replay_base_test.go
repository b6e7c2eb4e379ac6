package chain_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
)

func TestScrubberFindsAndDropsADamagedReplayBase(t *testing.T) {
	const basePath = dataDirectory + "/checkpoints/64"
	reference := newReference(t)
	for range 70 {
		reference.AppendTransactions()
	}
	node := chaintest.NewNode(t, reference, chain.Config{
		Limits: chain.Limits{CheckpointBlocks: 1}, OnBackfill: func(*ledger.Result) error { return nil },
	})
	node.AdvanceTo(67)
	storetest.FlipBit(t, node.Disk, basePath+"/0000000000000000.v1", 100)
	damaged, err := node.Scrub(t.Context())
	require.NoError(t, err)
	require.Len(t, damaged, 1)
	node.AdvanceToTip()
	assert.Equal(t, store.Health{RepairedRecords: 1}, node.GetHealth())
	_, err = node.Disk.Stat(basePath)
	assert.Error(t, err)
}
