package chain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
)

func TestBlocksExpireWithoutANewBlock(t *testing.T) {
	const retention = 1000 * time.Hour
	reference := buildReference(t, 2, 1)
	node := chaintest.NewNode(t, reference, chain.Config{Retention: retention})
	node.AdvanceToTip()
	for _, height := range []uint64{1, 3, 6} {
		for range 2 {
			node.ExpireBlocks(node.Now, reference.Results[height].Block.Header.Time.Add(retention)+1)
			node.RunJobs()
		}
		node = node.LosePower()
		require.Equal(t, height, node.GetFirstHeight())
		node.AdvanceToTip()
	}
	node.RequireHistory()
}

func TestFutureBlockTimeExpiresNothing(t *testing.T) {
	const retention = time.Hour
	reference := buildReference(t, 2, 200)
	for _, isClockReached := range []bool{false, true} {
		node := chaintest.NewNode(t, reference, chain.Config{Limits: smallLimits, Retention: retention})
		if !isClockReached {
			node.Now = node.Config.Genesis.Time.Time().Add(retention)
		}
		node.AdvanceToTip()
		require.Equal(t, isClockReached, node.GetFirstHeight() > 1)
	}
}
