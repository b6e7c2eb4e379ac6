package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// saturatedBlockCost keeps a member busy under a leader that proposes every testBlockInterval.
const saturatedBlockCost = testBlockInterval

func TestLeaderAtFullSpeedStaysBesideABacklog(t *testing.T) {
	c := startLedCluster(t, stallStakes)
	term := c.nodes[6].getTerm()
	c.blockCost = saturatedBlockCost
	c.RunFor(10 * time.Second)
	assert.Equal(t, term, c.nodes[6].getTerm())
}

func TestLeaderAtHalfSpeedIsReplacedOnlyBesideABacklog(t *testing.T) {
	c := startLedCluster(t, stallStakes)
	c.nodes[0].proposalDelay = testBlockInterval
	c.RunFor(5 * time.Second)
	require.Equal(t, 0, c.getLeader().index)
	c.blockCost = saturatedBlockCost
	require.True(t, c.RunUntil(paceWindow, func() bool { return c.getLeader() == c.nodes[1] }))
	c.RunFor(5 * time.Second)
	assert.Equal(t, 1, c.getLeader().index)
}

func TestLeaderThatSlowsDownDuringItsTermIsReplaced(t *testing.T) {
	c := startLedCluster(t, stallStakes)
	c.blockCost = saturatedBlockCost
	c.RunFor(5 * time.Second)
	c.nodes[0].proposalDelay = testBlockInterval
	assert.True(t, c.RunUntil(paceWindow+minTermTimeout, func() bool { return c.getLeader() == c.nodes[1] }))
}

// Each of them keeps every deadline, and they never complain about each other.
func TestEightSlowLeadersInARowAreReplacedWithinTheLivenessBound(t *testing.T) {
	c := startDistantCluster(t, equalStakes, 10*time.Millisecond)
	c.establishLeader(c.nodes[0])
	for _, leader := range c.nodes[:faultyCount] {
		leader.proposalDelay = 2 * testBlockInterval
		leader.modifyMessage = func(message *Message) { message.Sender.IsComplaining = false }
	}
	c.blockCost = saturatedBlockCost
	require.True(t, c.RunUntil(livenessBound, func() bool { return c.getLeader() == c.nodes[faultyCount] }))
	_, blockCount := c.measureWorkGap(3 * time.Second)
	assert.Equal(t, faultyCount, c.getLeader().index)
	assert.Greater(t, blockCount, 50)
}

// The leader alternates blocks with work and blocks whose transactions are all skipped, at full speed.
func TestSkippedTransactionsDoNotCountAsBusyTime(t *testing.T) {
	c := startLedCluster(t, stallStakes)
	c.blockCost = saturatedBlockCost
	c.repeatEvery(testBlockInterval, func() { c.nodes[0].isCensoring = !c.nodes[0].isCensoring })
	assert.True(t, c.RunUntil(paceWindow, func() bool { return c.getLeader() == c.nodes[1] }))
}

// The faulty members and the fastest honest ones are idle beside any leader.
func TestComplaintsOfLessThanAQuorumRemoveNoLeader(t *testing.T) {
	c := startLedCluster(t, equalStakes)
	term := c.nodes[24].getTerm()
	for _, node := range c.nodes[1 : 1+2*faultyCount] {
		node.modifyMessage = func(message *Message) { message.Sender.IsComplaining = true }
	}
	c.RunFor(3 * time.Second)
	assert.Equal(t, term, c.nodes[24].getTerm())
}

// Members of a distant committee are idle for a round trip per block, whoever leads.
func TestRoundTripOfAFullBlockCountsAsBusyTime(t *testing.T) {
	block := executedBlock{Workload: Workload{VerificationTime: 10 * time.Millisecond, ExecutedShare: 1, FillShare: 1}}
	assert.Equal(t, 60*time.Millisecond, block.computeBusyTime(promisedRoundTrip))
	block.FillShare = 0.1
	assert.Equal(t, 15*time.Millisecond, block.computeBusyTime(promisedRoundTrip))
}

func TestLeaderThatProposesAsFastAsTheDisksAllowStays(t *testing.T) {
	c := startLedCluster(t, stallStakes)
	term := c.nodes[6].getTerm()
	c.nodes[0].proposalDelay = -testBlockInterval
	_, blockCount := c.measureWorkGap(2 * paceWindow)
	assert.Greater(t, blockCount, 200)
	assert.Equal(t, term, c.nodes[6].getTerm())
}

func TestLeaderThatOmitsANoticeIsReplacedAlsoAtFullSpeed(t *testing.T) {
	c := startLedCluster(t, stallStakes)
	c.blockCost, c.hasOverdueNotice = saturatedBlockCost, true
	require.True(t, c.RunUntil(time.Second, func() bool { return c.getLeader() == c.nodes[1] }))
	c.RunFor(BaseGracePeriod + minTermTimeout)
	assert.Equal(t, 1, c.getLeader().index, "the members must first pass the notice to the next leader")
}

func TestLeadersThatHoldBackTheBlockTimeCannotProlongTheEpoch(t *testing.T) {
	c := startLedCluster(t, equalStakes)
	frozenTime := protocol.NewTimestamp(c.getTime()) &^ 1
	for _, leader := range c.nodes[:faultyCount] {
		leader.buildPayload = func() []byte { return codec.Encode(&frozenTime) }
		leader.modifyMessage = func(message *Message) { message.Sender.IsComplaining = false }
	}
	c.epochDuration = c.Now() + time.Second
	assert.True(t, c.RunUntil(4*time.Second, func() bool { return c.nodes[24].getStatus().Epoch == 1 }))
}

func TestIdleLeaderWhoseClockIsBehindByTheAllowedDriftStays(t *testing.T) {
	c := startLedCluster(t, stallStakes)
	term := c.nodes[6].getTerm()
	c.hasWork = false
	c.nodes[0].buildPayload = func() []byte {
		return codec.Encode(new(protocol.NewTimestamp(c.getTime().Add(-protocol.MaxClockDrift))))
	}
	c.RunFor(10 * time.Second)
	assert.Equal(t, term, c.nodes[6].getTerm())
}

func TestMemberThatTrailsDoesNotComplainAboutTheBlockTime(t *testing.T) {
	c := startLedCluster(t, stallStakes)
	trailing := c.nodes[6]
	trailing.isFetching = true
	c.postponeExecution = func(node *testNode, _ []byte) error {
		if node == trailing {
			return ErrInProgress
		}
		return nil
	}
	require.False(t, c.RunUntil(5*time.Second, func() bool { return trailing.engine.pace.isComplaining }))
	require.Greater(t, c.getTime().Sub(trailing.tip.Certified.Header.Time.Time()), 4*time.Second)
}
