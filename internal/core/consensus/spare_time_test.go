package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/protocol"
)

// At saturation, the batch of a lightly loaded gateway waits for the blocks that are already under way.
func TestFinalizationsExtendTheWaitOfOtherWorkByTheSpareTime(t *testing.T) {
	c := startTestCluster(t, equalStakes)
	c.fillShare = 1
	leader := c.getLeader()
	for _, node := range c.nodes {
		node.undeliveredAt = c.getTime()
	}
	c.RunFor(2*BaseGracePeriod + minTermTimeout - 10*time.Millisecond)
	assert.Equal(t, leader.index, c.getLeader().index)
	assert.True(t, c.RunUntil(30*time.Millisecond, func() bool { return c.getLeader() != leader }))
}

func TestLargeFirstBlockMayUseTheTimeThatEarlierTermsHaveLeft(t *testing.T) {
	for _, test := range []struct {
		fillShare float64
		voteDelay time.Duration
		isKept    bool
	}{
		{firstBlockFillShare, minTermTimeout * 5 / 4, true},
		{firstBlockFillShare, minTermTimeout * 9 / 4, false},
		{0, minTermTimeout * 5 / 4, false},
	} {
		c := startTestCluster(t, stallStakes)
		c.establishLeader(c.nodes[1])
		nextTerm := GetTerm(c.nodes[6].engine.epoch.view) + 1
		c.nodes[1].isCensoring, c.fillShare = true, test.fillShare
		c.delayMessages(func(_, _ *testNode, message *Message) time.Duration {
			for _, signed := range message.Votes {
				if GetTerm(signed.Vote.View) == nextTerm && IsFirstView(signed.Vote.View) && signed.Vote.Kind != protocol.VoteNullify {
					return test.voteDelay
				}
			}
			return time.Millisecond
		})
		c.measureWorkGap(2 * time.Second)
		assert.Equal(t, test.isKept, GetTerm(c.nodes[6].engine.epoch.view) == nextTerm, "%+v", test)
	}
}

func TestTermBudgetsAddUpToLessThanTheBound(t *testing.T) {
	for leaderCount := 1; leaderCount <= promisedLeaderCount; leaderCount++ {
		intervals := timing{roundTrip: 20 * time.Millisecond}
		total := intervals.computeWorstWait(0) + intervals.getSpareTime(leaderCount) +
			time.Duration(leaderCount)*intervals.getTermBudget(leaderCount)
		assert.Less(t, total+BaseGracePeriod, livenessBound)
	}
}
