package chain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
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

// releasingArchive has released the heights below releasedHeight.
type releasingArchive struct {
	chain.Archive
	releasedHeight uint64
}

func (a releasingArchive) GetReleasedHeight() uint64 { return a.releasedHeight }

// reachedBudget has no room.
type reachedBudget struct{ store.UnlimitedBudget }

func (reachedBudget) HasRoom(uint64) bool { return false }

func TestNodeAtItsBudgetDeletesReleasedBlocksWithoutANewBlock(t *testing.T) {
	reference := newReference(t)
	for range 14 {
		chaintest.AppendTransfers(reference, 1, 100)
	}
	for _, hasRoom := range []bool{true, false} {
		config := chain.Config{Limits: chain.Limits{CheckpointBlocks: 8, CheckpointBytes: 200 << 10}, Archive: releasingArchive{nil, 0}}
		node := chaintest.NewNode(t, reference, config)
		node.AdvanceToTip()
		require.NoError(t, node.Sync())
		if node.Config.Archive = (releasingArchive{nil, 14}); !hasRoom {
			node.Config.Budget = reachedBudget{}
		}
		node = node.LosePower()
		for range 10 {
			node.Now = node.Now.Add(time.Second)
			node.RunJobs()
		}
		require.Equal(t, !hasRoom, node.GetFirstHeight() == 14, "the first height is %d", node.GetFirstHeight())
		if !hasRoom {
			require.Len(t, storetest.ListFiles(t, node.Disk, dataDirectory+"/checkpoints"), 1)
		}
		require.EqualValues(t, 14, node.LosePower().GetHeight())
	}
}
