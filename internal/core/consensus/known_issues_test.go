//go:build external

package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/testnet/knownissue"
)

// The first leader keeps the members 60% busy beside a backlog. The next one would saturate them.
func TestKnownIssueLeaderThrottlesTheShard(t *testing.T) {
	const duration = 5 * time.Second
	countBlocks := func(proposalDelay time.Duration) int {
		c := startLedCluster(t, stallStakes)
		c.blockCost, c.nodes[0].proposalDelay = saturatedBlockCost, proposalDelay
		c.RunFor(livenessBound)
		_, blockCount := c.measureWorkGap(duration)
		return blockCount
	}
	assert.Greater(knownissue.ExpectFailure(t), countBlocks(testBlockInterval*2/3), countBlocks(0)*9/10)
}

// The shard has no work, so an honest leader would propose one block per IdleInterval. Every node stores each block and its certificate.
func TestKnownIssueLeaderFloodsEmptyBlocks(t *testing.T) {
	const duration = 5 * time.Second
	c := startLedCluster(t, stallStakes)
	c.hasWork = false
	faulty, previousCount := c.getLeader(), len(c.finalized)
	for range duration / time.Millisecond {
		faulty.engine.epoch.proberFenceView = faulty.engine.epoch.view // It then proposes without waiting.
		c.RunFor(time.Millisecond)
	}
	require.Greater(t, len(c.finalized), previousCount)
	assert.Less(knownissue.ExpectFailure(t), len(c.finalized)-previousCount, int(50*duration/time.Second), "empty blocks in %s", duration)
}
