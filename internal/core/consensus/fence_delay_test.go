package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

// Node 1 is active with 15%. Node 0 claims another 20%, and sends each nullify vote just before it is overdue.
func TestResponderThatDelaysItsVotesDelaysARecoveryOnlyOnce(t *testing.T) {
	c := startLedCluster(t, stallStakes)
	c.delayMessages(func(from, _ *testNode, message *Message) time.Duration {
		if from.index == 0 && message.ProbeReply == nil && hasVote(message, protocol.VoteNullify) {
			return activeReplyTimeout - 50*time.Millisecond
		}
		return 0
	})
	c.nodes[0].modifyMessage = func(message *Message) {
		if message.ProbeReply != nil {
			message.Votes = nil
		}
	}
	c.startNodes(c.nodes[2:]...)
	c.requireStall(activeReplyTimeout / 2)
	assert.Less(t, c.requireBlocks(1, livenessBound), activeReplyTimeout)
}

// Node 4 is no leader, so it counts as online for 5 s after its crash. The quorum then needs the restarted node 0.
func TestCrashedMemberDelaysTheFenceOfANeededOneByOneSilenceTimeout(t *testing.T) {
	for _, downtime := range []time.Duration{0, leaderHeartbeatInterval, IdleInterval, pingInterval} {
		c := startTestCluster(t, []uint64{20, 20, 20, 20, 20})
		c.establishLeader(c.nodes[1])
		c.RunFor(pingInterval)
		require.False(t, c.nodes[1].engine.epoch.isLeader(4))
		c.killNodes(c.nodes[4])
		c.RunFor(downtime)
		c.startNodes(c.nodes[0])
		gap, _ := c.measureWorkGap(livenessBound)
		assert.Less(t, gap, timing{}.getSilenceTimeout(leaderHeartbeatInterval)+minTermTimeout, "downtime=%s", downtime)
	}
}

// Node 0 reports a fence that never ends, and the quorum needs every other node.
func TestFalseFenceEndsNoTermWhileAQuorumRespondsToPings(t *testing.T) {
	c := startTestCluster(t, []uint64{25, 25, 25, 25})
	c.establishLeader(c.nodes[1])
	c.nodes[0].withholdsVotes = true
	c.nodes[0].modifyMessage = func(message *Message) { message.Sender.FirstActiveView = GetFirstView(1000) }
	c.delayMessages(func(_, _ *testNode, message *Message) time.Duration {
		if message.Pong != nil {
			return 2 * leaderHeartbeatInterval
		}
		return 0
	})
	expectedTerm := c.nodes[1].getTerm()
	c.RunFor(2 * livenessBound)
	c.requireBlocks(1, livenessBound)
	require.True(t, c.nodes[1].engine.hasFencedMember(c.getTime()))
	assert.Equal(t, expectedTerm, c.nodes[1].getTerm())
}

// Node 0 reports a false fence and casts only nullify votes, so the quorum needs node 4, which is no leader and pauses repeatedly.
func TestFalseFenceEndsTermsDuringOnlyOnePauseOfANeededMember(t *testing.T) {
	const pauseDuration, pauseInterval = 700 * time.Millisecond, 1100 * time.Millisecond
	countTerms := func(fenceDistance uint64) uint64 {
		c := startTestCluster(t, []uint64{20, 20, 20, 20, 20})
		c.fillShare = 1
		c.establishLeader(c.nodes[1])
		c.nodes[0].modifyMessage = func(message *Message) {
			message.Sender.FirstActiveView = message.Sender.View + fenceDistance
			message.Votes = slices.DeleteFunc(message.Votes, func(signed SignedVote) bool {
				return signed.Vote.Kind != protocol.VoteNullify
			})
		}
		c.repeatEvery(pauseInterval, func() { c.nodes[4].pausedUntil = c.Now() + pauseDuration })
		c.RunFor(10 * time.Second)
		firstTerm := c.nodes[1].getTerm()
		c.measureWorkGap(20 * time.Second)
		return c.nodes[1].getTerm() - firstTerm
	}
	expectedCount := countTerms(0)
	for _, fenceDistance := range []uint64{TermLength, 1000 * TermLength} {
		assert.Equal(t, expectedCount, countTerms(fenceDistance), "fenceDistance=%d", fenceDistance)
	}
}
