package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer/peertest"
)

// countPolls runs the cluster for a second, and returns the polls that node has sent meanwhile.
func (c *cluster) countPolls(node *testNode) int {
	clear(c.sentCounts[node.id])
	c.runFor(time.Second)
	return c.sentCounts[node.id][KindPoll]
}

func dropData(_ *peertest.Message, header Envelope) bool { return header.Kind != KindData }

func TestMemberPollsFastOnlyUntilItHasReachedTheTip(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.appendBlocks(1)
	member := c.addNode(Config{})
	c.reference.AppendTransactions()
	member.AdvanceToTip()
	member.follower.hasReachedTip = false // As after a restart. Every source is behind, so none confirms its height.
	require.GreaterOrEqual(t, c.countPolls(member), 4)
	c.appendBlocks(0)
	c.runFor(time.Second)
	require.Equal(t, 1, c.countPolls(member))
}

func TestMemberPollsFastWhileAClaimIsOpen(t *testing.T) {
	c := newCluster(t, 3, 1)
	member := c.startMember()
	c.appendBlocks(1)
	c.filterMessage = dropData
	member.CatchUp(c.now, c.sources[0].id)
	member.tickAt = c.now
	require.GreaterOrEqual(t, c.countPolls(member), 4)
}

func TestFollowerLeavesAFeedThatArrivesSteadilyButLate(t *testing.T) {
	c := newCluster(t, 3, 1)
	follower := c.addFollower(Config{})
	c.runLoad(time.Second, follower)
	slowSource, delay := follower.GetFeedSource(), time.Duration(0)
	c.getDelay = func(message *peertest.Message, _ Envelope) time.Duration {
		if message.From != slowSource || message.To != follower.id {
			return 0
		}
		delay += 25 * time.Millisecond
		return delay
	}
	c.runLoad(2*statusInterval, follower)
	require.NotEqual(t, slowSource, follower.GetFeedSource())
}

func TestFollowerLeavesAnInvalidFeedAtOnce(t *testing.T) {
	c := newCluster(t, 3, 1)
	follower := c.addFollower(Config{})
	c.runLoad(time.Second, follower)
	faulty := follower.GetFeedSource()
	c.filterMessage = func(message *peertest.Message, header Envelope) bool {
		if header.Kind == KindFeed {
			flipLastBit(message)
		}
		return true
	}
	c.appendBlocks(1)
	c.runFor(2 * stepDuration)
	require.NotEqual(t, faulty, follower.GetFeedSource())
}

func TestPollPassesDeadAndEmptySourcesThreeAtATime(t *testing.T) {
	for seed := range uint64(8) {
		c := newCluster(t, 1, seed)
		c.appendBlocks(3)
		for index := range 12 {
			c.sources = append(c.sources, c.addNode(Config{}))
			c.sources[index+1].isDown = index%4 == 0
		}
		member := c.addNode(Config{})
		c.filterMessage = func(message *peertest.Message, _ Envelope) bool {
			return message.From == member.id || message.To == member.id
		}
		c.waitForTip(member, 500*time.Millisecond)
	}
}
