package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

func TestWaitingWorkEndsTheIdleWaitOfAFaultyLeader(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.hasWork = false
	c.requireBlocks(3, 4*time.Second)
	c.waitForTurn(c.nodes[0])
	c.RunFor(100 * time.Millisecond)
	c.nodes[0].isStuck, c.hasWork = true, true
	c.requireBlocks(1, BaseGracePeriod+minViewTimeout+20*time.Millisecond)
}

func TestIdleLeaderExtendsABlockThatCannotBeFinalized(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.hasWork = false
	c.requireBlocks(3, 4*time.Second)
	view := c.nodes[0].getStatus().View
	c.dropMessages(func(_, _ *testNode, message *Message) bool {
		return len(message.Votes) > 0 && message.Votes[0].Vote.Kind == protocol.VoteFinalize && message.Votes[0].Vote.View == view
	})
	c.requireBlocks(1, IdleInterval+BaseGracePeriod+20*time.Millisecond)
}

func TestTimeoutsFollowASuddenRiseOfTheRoundTrip(t *testing.T) {
	c := startTestCluster(t, equalStakes)
	c.getDelay = fixDelay(300 * time.Millisecond)
	c.RunFor(pingInterval * 3 / 4)
	assert.Greater(t, c.nodes[24].engine.timing.getViewTimeout(), 1800*time.Millisecond)
	c.getDelay = fixDelay(time.Millisecond)
	c.RunFor(2 * pingInterval)
	assert.Equal(t, minViewTimeout, c.nodes[24].engine.timing.getViewTimeout())
}

func TestTimeoutsFollowSlowDisks(t *testing.T) {
	c := startTestCluster(t, equalStakes)
	c.syncDelay = 400 * time.Millisecond
	c.RunFor(3 * time.Second)
	assert.Greater(t, c.nodes[24].engine.timing.getViewTimeout(), roundTripsPerView*c.syncDelay)
	c.requireBlocks(3, 5*time.Second)
}

// Pings do not show a delay that only proposals have, as on a link with little bandwidth.
func TestBackoffCoversSlowProposalsAndEndsWithThem(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.delayMessages(func(_, _ *testNode, message *Message) time.Duration {
		if message.Proposal != nil {
			return 800 * time.Millisecond
		}
		return 0
	})
	c.requireBlocks(5, 15*time.Second)
	c.getDelay = fixDelay(time.Millisecond)
	c.requireBlocks(2*maxBackoffLevel, 3*time.Second)
	assert.Equal(t, minViewTimeout, c.nodes[6].engine.timing.getViewTimeout())
}

func TestWorkThatNoLeaderHasIsDismissed(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	node := c.nodes[6]
	node.undeliveredAt = c.getTime()
	assert.True(t, c.RunUntil(2*time.Second, func() bool { return node.undeliveredAt.IsZero() }))
}

// A faulty leader serves a faulty gateway just before its dismissal, while an honest gateway waits for the honest leader.
func TestWorkIsNotDismissedForTheRotationsOfEarlierWork(t *testing.T) {
	c := startTestCluster(t, equalStakes)
	for _, node := range c.nodes {
		node.undeliveredAt, node.isStuck = c.getTime(), node.index < faultyCount
	}
	node := c.nodes[24]
	require.True(t, c.RunUntil(time.Minute, func() bool { return node.engine.epoch.overdueViewCount == 2*promisedLeaderCount }))
	for _, member := range c.nodes {
		member.undeliveredAt = c.getTime().Add(-livenessBound / 2)
	}
	c.RunFor(livenessBound / 2)
	assert.NotZero(t, node.undeliveredAt)
	assert.True(t, c.RunUntil(2*livenessBound, func() bool { return node.undeliveredAt.IsZero() }), "after its own two rotations")
}

func TestWorkIsNotDismissedWhileNothingIsFinalized(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	node := c.nodes[6]
	node.undeliveredAt = c.getTime()
	c.dropMessages(func(_, _ *testNode, message *Message) bool { return message.Proposal != nil })
	c.requireStall(15 * time.Second)
	require.NotZero(t, node.undeliveredAt)
}

func TestWorkThatNoLeaderHasDoesNotLengthenTheTurnsOfFaultyLeaders(t *testing.T) {
	c := startTestCluster(t, equalStakes)
	for _, node := range c.nodes[promisedLeaderCount:] {
		node.undeliveredAt = c.getTime()
	}
	for _, leader := range c.nodes[:faultyCount] {
		leader.isStuck = true
	}
	gap, _ := c.measureWorkGap(6 * time.Second)
	assert.Less(t, gap, 2*time.Second)
}

func TestSkippedViewsDoNotShortenTheViewOfAnHonestLeader(t *testing.T) {
	c := startDistantCluster(t, equalStakes, 25*time.Millisecond)
	c.killNodes(c.nodes[:faultyCount]...)
	c.requireBlocks(3, 3*time.Second)
	c.waitForTurn(c.nodes[faultyCount])
	c.nodes[24].undeliveredAt = c.getTime().Add(-BaseGracePeriod)
	c.nodes[24].engine.followTip(c.getTime())
	assert.Greater(t, c.nodes[24].getStatus().ViewDuration, BaseGracePeriod+minViewTimeout)
}

func TestOnlyTheFirstTimeoutIncludesTheGracePeriod(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.waitForTurn(c.nodes[0])
	c.nodes[0].isStuck, c.nodes[1].isStuck = true, true
	assert.Less(t, c.requireBlocks(2, 2*time.Second), BaseGracePeriod+2*minViewTimeout+testBlockInterval)
}
