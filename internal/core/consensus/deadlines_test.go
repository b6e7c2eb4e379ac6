package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func TestWaitingWorkEndsTheIdleWaitOfAFaultyLeader(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.hasWork = false
	c.requireBlocks(3, 4*time.Second)
	c.RunFor(100 * time.Millisecond)
	c.getLeader().isStuck, c.hasWork = true, true
	c.requireBlocks(1, BaseGracePeriod+minTermTimeout+20*time.Millisecond)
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
	c.RunFor(BaseGracePeriod + minTermTimeout + 2*600*time.Millisecond + testBlockInterval) // The timeout, and two pings.
	assert.Greater(t, c.nodes[24].engine.timing.getTermTimeout(), 1800*time.Millisecond)
	c.getDelay = fixDelay(time.Millisecond)
	c.RunFor(2 * pingInterval)
	assert.Equal(t, minTermTimeout, c.nodes[24].engine.timing.getTermTimeout())
}

func TestSuddenRiseOfTheRoundTripLeavesNoGapOfThreeSeconds(t *testing.T) {
	c := startTestCluster(t, equalStakes)
	c.getDelay = fixDelay(300 * time.Millisecond)
	assert.Less(t, c.requireBlocks(5, 6*time.Second), livenessBound)
}

// The round trip rises after the first ping, while the members wait for a witness.
func TestFirstTermAfterAStartUsesTheRoundTripOfTheProbes(t *testing.T) {
	c := newTestCluster(t, []uint64{1, 1, 1, 1})
	c.hasSilentWitness = true
	c.startNodes(c.nodes...)
	c.RunFor(100 * time.Millisecond)
	c.getDelay = fixDelay(100 * time.Millisecond)
	c.requireBlocks(1, livenessBound)
	assert.EqualValues(t, fenceTerms, GetTerm(c.finalized[0].Certificate.Vote.View))
}

func TestTimeoutsFollowSlowDisks(t *testing.T) {
	c := startTestCluster(t, equalStakes)
	c.syncDelay = 400 * time.Millisecond
	c.RunFor(3 * time.Second)
	assert.Greater(t, c.nodes[24].engine.timing.getTermTimeout(), roundTripsPerTimeout*c.syncDelay)
	c.requireBlocks(3, 5*time.Second)
}

func TestWriteLatencyShowsASlowDisk(t *testing.T) {
	c := startLedCluster(t, []uint64{1, 1, 1, 1})
	c.syncDelay = 300 * time.Millisecond
	c.requireBlocks(3*writeLatencyWeight, 2*time.Minute)
	status := c.nodes[3].getStatus()
	assert.InEpsilon(t, c.syncDelay, status.WriteLatency, 0.1)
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
	assert.Equal(t, minTermTimeout, c.nodes[6].engine.timing.getTermTimeout())
}

func TestSkippedTermsDoNotShortenTheTermOfAnHonestLeader(t *testing.T) {
	c := startDistantCluster(t, equalStakes, 25*time.Millisecond)
	c.establishLeader(c.nodes[0])
	c.killNodes(c.nodes[:faultyCount]...)
	require.True(t, c.RunUntil(3*time.Second, func() bool { return c.getLeader() == c.nodes[faultyCount] }))
	engine := c.nodes[24].engine
	require.True(t, engine.getDueTime().Before(c.getTime()))
	assert.GreaterOrEqual(t, engine.getTermDeadline().Sub(c.getTime()), minTermTimeout)
}

func TestOnlyTheFirstTimeoutIncludesTheGracePeriod(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.startTerm(c.nodes[0])
	c.nodes[0].isStuck, c.nodes[1].isStuck = true, true
	assert.Less(t, c.requireBlocks(2, 2*time.Second), BaseGracePeriod+2*minTermTimeout+testBlockInterval)
}

// The quorum needs the slow member, which the median ignores.
func TestTimeoutsFollowOneSlowDiskBesideAStoppedMember(t *testing.T) {
	for _, slowIndex := range []int{0, 2} {
		c := startLedCluster(t, []uint64{1, 1, 1, 1})
		c.killNodes(c.nodes[3])
		c.nodes[slowIndex].diskDelay = time.Second
		c.requireBlocks(5, 30*time.Second)
		assert.Less(t, c.requireBlocks(10, 30*time.Second), 3*time.Second)
	}
}

// A nullify vote writes only the vote log, so slow and fast writes alternate.
func TestTimeoutsFollowASlowBlockLogBesideAFastVoteLog(t *testing.T) {
	for _, slowIndex := range []int{0, 2} {
		c := startLedCluster(t, []uint64{1, 1, 1, 1})
		c.killNodes(c.nodes[3])
		c.nodes[slowIndex].blockLogDelay = 1500 * time.Millisecond
		c.requireBlocks(8, 30*time.Second)
		c.nodes[slowIndex].blockLogDelay = 0
		c.RunFor(10 * time.Second)
		assert.Equal(t, minTermTimeout, c.nodes[1].engine.timing.getTermTimeout())
	}
}

func TestSlowDisksThatTheQuorumDoesNotNeedLeaveTheTimeoutsAlone(t *testing.T) {
	c := startLedCluster(t, equalStakes)
	for _, node := range c.nodes[1 : 1+faultyCount] {
		node.diskDelay = time.Second
	}
	c.RunFor(3 * pingInterval)
	assert.Equal(t, minTermTimeout, c.nodes[24].engine.timing.getTermTimeout())
}

func TestOneLatePongDoesNotRaiseTheTimeouts(t *testing.T) {
	c := startLedCluster(t, []uint64{1, 1, 1})
	engine := c.nodes[2].engine
	c.nodes[1].pausedUntil = c.Now() + pingInterval + time.Second
	assert.False(t, c.RunUntil(3*pingInterval, func() bool { return engine.timing.roundTrip > ordinaryRoundTrip }))
}

func TestSlowLeaderBehindDeadOnesCertifiesWithinTwoSeconds(t *testing.T) {
	for _, proposalDelay := range []time.Duration{150 * time.Millisecond, 380 * time.Millisecond} {
		c := startDistantCluster(t, equalStakes, 25*time.Millisecond)
		c.establishLeader(c.nodes[0])
		c.killNodes(c.nodes[:faultyCount]...)
		c.delayMessages(func(_, _ *testNode, message *Message) time.Duration {
			if message.Proposal != nil {
				return proposalDelay
			}
			return 0
		})
		assert.Less(t, c.requireBlocks(10, 15*time.Second), 2*time.Second, proposalDelay)
	}
}

// The faulty leaders vote, so terms keep timing out during the partition.
func TestBackoffEndsWhenTheOnlyHonestLeaderReconnects(t *testing.T) {
	for _, partitionDuration := range []time.Duration{6 * time.Second, 12 * time.Second} {
		c := startDistantCluster(t, equalStakes, 25*time.Millisecond)
		c.establishLeader(c.nodes[faultyCount])
		c.killNodes(c.nodes[faultyCount+1 : len(c.nodes[0].engine.epoch.leaderIndexes)]...)
		for _, leader := range c.nodes[:faultyCount] {
			leader.isStuck = true
		}
		healedAt := c.Now() + partitionDuration
		c.dropMessages(func(from, to *testNode, _ *Message) bool {
			return c.Now() < healedAt && (from.index == faultyCount || to.index == faultyCount)
		})
		c.RunFor(partitionDuration)
		require.Positive(t, c.nodes[24].engine.timing.backoffLevel)
		c.requireBlocks(1, livenessBound-gatewayAllowance)
	}
}

func TestOnlyTheProbeOfAMemberResetsTheBackoff(t *testing.T) {
	c, node := startSingleNode(t)
	node.engine.timing.backoffLevel = 1
	probe := codec.Encode(&Message{ProbeNonce: 1})
	require.NoError(t, node.engine.Handle(c.getTime(), peer.ID{0xff}, peer.TopicConsensus, probe))
	assert.Equal(t, 1, node.engine.timing.backoffLevel)
	require.NoError(t, node.engine.Handle(c.getTime(), c.nodes[3].id, peer.TopicConsensus, probe))
	assert.Zero(t, node.engine.timing.backoffLevel)
}
