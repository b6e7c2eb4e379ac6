package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The shard has no work, so an honest leader would propose one block per IdleInterval.
func TestLeaderThatFloodsEmptyBlocksIsRemoved(t *testing.T) {
	const duration = 5 * time.Second
	c := startLedCluster(t, stallStakes)
	c.hasWork = false
	faulty, previousCount := c.getLeader(), len(c.finalized)
	for range duration / time.Millisecond {
		faulty.engine.epoch.proberFenceView = faulty.engine.epoch.view // It then proposes without waiting.
		faulty.engine.pace.emptyBlocks = emptyBlockDebt{}
		c.RunFor(time.Millisecond)
	}
	require.Greater(t, len(c.finalized)-previousCount, emptyBlockBurst/2)
	require.Less(t, len(c.finalized)-previousCount, emptyBlockBurst+int(duration/periodicInterval))
	require.NotSame(t, faulty, c.getLeader())
}

func TestHonestLeaderStaysAndSlowsDownWhileAllWorkIsSkipped(t *testing.T) {
	const duration = 30 * time.Second
	c := startLedCluster(t, stallStakes)
	c.skipsAllWork = true
	term, previousCount := c.getLeader().getTerm(), len(c.finalized)
	c.RunFor(duration)
	require.InDelta(t, emptyBlockBurst/2+int(duration/periodicInterval), len(c.finalized)-previousCount, 5)
	require.Equal(t, term, c.getLeader().getTerm())

	c.skipsAllWork = false
	c.requireBlocks(2, time.Second)
	require.Less(t, c.requireBlocks(10, time.Second), testBlockInterval+10*time.Millisecond)
}
