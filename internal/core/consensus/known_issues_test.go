//go:build external

package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/internal/testnet/knownissue"
	"github.com/nalora/nalora/protocol"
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

// A tenth leader would complete the half, but nine faulty leaders in a row would then exceed the bound at a round trip of 50 ms.
func TestKnownIssueFastMajorityWithoutALeader(t *testing.T) {
	document := protocol.StakeDocument{Members: slices.Repeat([]protocol.Member{{Stake: 10}}, 25)}
	document.Members[0].Stake = 60
	var leaderStake uint64
	for _, index := range ListLeaderIndexes(&document) {
		leaderStake += document.Members[index].Stake
	}
	assert.GreaterOrEqual(knownissue.ExpectFailure(t), 2*leaderStake, document.SumStake())
}

// The recovery, the load allowance and the minimum of the limited reserve add up.
func TestKnownIssueRestartBesideFaultyLeaders(t *testing.T) {
	c := startDistantCluster(t, slices.Repeat([]uint64{1}, 7), 34*time.Millisecond)
	c.fillShare = 0.3
	c.restartBesideFaultyLeaders(3, c.nodes[5], 1289*time.Millisecond, 311*time.Millisecond)
	gap, _ := c.measureWorkGap(2 * livenessBound)
	assert.Less(knownissue.ExpectFailure(t), gap, livenessBound)
}
