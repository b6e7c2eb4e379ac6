package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

// At saturation, the batch of a lightly loaded gateway waits for the blocks that are already under way.
func TestLoadExtendsTheWaitOfWorkByItsPartOfTheAllowance(t *testing.T) {
	c := startTestCluster(t, equalStakes)
	c.fillShare = 1
	c.RunFor(2 * BaseGracePeriod)
	leader := c.getLeader()
	for _, node := range c.nodes {
		node.undeliveredAt = c.getTime()
	}
	allowance := leader.engine.timing.getMaxLoadAllowance(promisedLeaderCount)
	c.RunFor(BaseGracePeriod + minTermTimeout + allowance/2 + allowance/(2*promisedLeaderCount) - 10*time.Millisecond)
	assert.Equal(t, leader.index, c.getLeader().index)
	assert.True(t, c.RunUntil(30*time.Millisecond, func() bool { return c.getLeader() != leader }))
}

func TestSlowViewEndsTheTermOnlyWithoutLoad(t *testing.T) {
	for fillShare, isKept := range map[float64]bool{0: false, 1: true} {
		c := startLedCluster(t, stallStakes)
		c.fillShare = fillShare
		c.RunFor(2 * BaseGracePeriod)
		term := c.nodes[6].getTerm()
		for _, node := range c.nodes[1:] {
			node.diskDelay = 2 * (BaseGracePeriod + minTermTimeout)
		}
		c.RunFor(testBlockInterval)
		for _, node := range c.nodes {
			node.diskDelay = 0
		}
		c.RunFor(2 * time.Second)
		assert.Equal(t, isKept, c.nodes[6].getTerm() == term, "fillShare=%v", fillShare)
	}
}

func TestFirstBlockOfALoadedShardMayUseItsPartOfTheAllowance(t *testing.T) {
	for _, test := range []struct {
		fillShare float64
		voteDelay time.Duration
		isKept    bool
	}{
		{1.0 / 3, minTermTimeout * 5 / 4, true},
		{1.0 / 3, minTermTimeout * 3, false},
		{0, minTermTimeout * 5 / 4, false},
	} {
		c := startTestCluster(t, stallStakes)
		c.fillShare = test.fillShare
		c.establishLeader(c.nodes[1])
		c.RunFor(2 * BaseGracePeriod)
		nextTerm := GetTerm(c.nodes[6].engine.epoch.view) + 1
		c.nodes[1].isCensoring = true
		c.delayMessages(func(_, _ *testNode, message *Message) time.Duration {
			for _, signed := range message.Votes {
				if GetTerm(signed.Vote.View) == nextTerm && IsFirstView(signed.Vote.View) && signed.Vote.Kind != protocol.VoteNullify {
					return test.voteDelay
				}
			}
			return time.Millisecond
		})
		c.measureWorkGap(livenessBound)
		assert.Equal(t, test.isKept, GetTerm(c.nodes[6].engine.epoch.view) == nextTerm, "%+v", test)
	}
}

func TestFaultyLeadersOfALoadedShardLeaveTwoGracePeriodsOfTheBound(t *testing.T) {
	for _, stakes := range [][]uint64{equalStakes, slices.Repeat([]uint64{1}, 13), slices.Repeat([]uint64{1}, 4)} {
		for _, delay := range []time.Duration{time.Millisecond, 10 * time.Millisecond} {
			c := startDistantCluster(t, stakes, delay)
			c.fillShare = 1
			c.establishLeader(c.nodes[0])
			c.RunFor(2 * BaseGracePeriod)
			for _, leader := range c.nodes[:(len(stakes)-1)/3] {
				leader.isCensoring, leader.withholdsVotes = true, true
			}
			require.InDelta(t, 1, c.nodes[len(stakes)-1].engine.load.level, 0)
			gap, _ := c.measureWorkGap(2 * livenessBound)
			assert.Less(t, gap, livenessBound-gatewayAllowance-2*BaseGracePeriod, "%d members, delay %s", len(stakes), delay)
		}
	}
}

func TestWorkThatWaitsAtTheStartOfAnEpochGetsNoSecondAllowance(t *testing.T) {
	c := startLedCluster(t, stallStakes)
	c.fillShare, c.epochDuration = 1, c.Now()+time.Second
	engine := c.nodes[6].engine
	require.True(t, c.RunUntil(2*time.Second, func() bool { return engine.epoch.number == 1 }))
	engine.epoch.waitingSince = c.getTime()
	assert.Equal(t, engine.timing.getGracePeriod(), engine.getDueTime().Sub(c.getTime()))
	assert.Positive(t, engine.getLoadAllowance())
}

func TestLoadOutlastsAStallAndEndsInAnIdleShard(t *testing.T) {
	var meter loadMeter
	meter.recordBlock(testStart, 1)
	meter.recordBlock(testStart.Add(time.Hour), 1.0/3)
	assert.InDelta(t, 1, meter.level, 0.001)
	for second := range 12 {
		meter.recordBlock(testStart.Add(time.Hour+time.Duration(second+1)*IdleInterval), 0)
	}
	assert.Less(t, meter.level, 0.01)
}
