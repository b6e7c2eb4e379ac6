//go:build external

package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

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
