package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// isDemoted reports whether the last node of the cluster skips leader.
func (c *testCluster) isDemoted(leader *testNode) bool {
	return c.nodes[len(c.nodes)-1].getReputation(leader).remainingTurns > 0
}

func (c *testCluster) requireDemotion(leader *testNode, timeout time.Duration) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(timeout, func() bool { return c.isDemoted(leader) }))
}

func TestLeaderThatTimesOutIsDemotedForAGrowingTime(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1})
	c.nodes[0].isStuck = true
	for _, expectedTurns := range []int{64, 256} {
		c.requireDemotion(c.nodes[0], time.Second)
		assert.Equal(t, expectedTurns, c.nodes[3].getReputation(c.nodes[0]).remainingTurns)
		assert.Less(t, c.requireBlocks(expectedTurns-1, time.Minute), time.Second)
		require.True(t, c.RunUntil(time.Second, func() bool { return !c.isDemoted(c.nodes[0]) }))
	}
}

func TestLeaderThatStaysWithinTheTimeoutIsDemotedForItsDelay(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.nodes[0].proposalDelay = 110 * time.Millisecond
	nullifiedViewCount := c.nodes[6].getStatus().NullifiedViewCount
	c.requireDemotion(c.nodes[0], 2*time.Second)
	assert.Equal(t, nullifiedViewCount, c.nodes[6].getStatus().NullifiedViewCount)
}

func TestQuickTurnsRepayAnOccasionalDelay(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	for turn := range 20 {
		c.nodes[0].proposalDelay = time.Duration(turn%2) * 110 * time.Millisecond
		c.waitForTurn(c.nodes[1])
	}
	assert.Zero(t, c.nodes[6].getReputation(c.nodes[0]).level)
}

func TestExecutionTimeDemotesNoLeader(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	const executionTime = 200 * time.Millisecond
	c.postponeExecution = func(node *testNode, _ []byte) error {
		if wait := node.engine.epoch.round.proposalAt.Add(executionTime).Sub(c.getTime()); wait > 0 {
			node.wakeAfter(wait)
			return ErrInProgress
		}
		return nil
	}
	c.requireBlocks(12, 4*time.Second)
	for _, leader := range c.nodes[:3] {
		assert.Zero(t, c.nodes[6].getReputation(leader).level)
	}
}

func TestLeaderThatOmitsWorkIsDemoted(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.detectsOmission, c.nodes[0].isCensoring = true, true
	c.requireDemotion(c.nodes[0], time.Second)
}

func TestInvalidProposalEndsItsViewAndDemotesItsLeaderAtOnce(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.waitForTurn(c.nodes[0])
	c.nodes[0].buildPayload = func() []byte { return nil }
	c.requireDemotion(c.nodes[0], testBlockInterval+10*time.Millisecond)
}

func TestFaultyLeadersOnProbationCostOneTimeoutAtATime(t *testing.T) {
	c := startTestCluster(t, equalStakes)
	for _, leader := range c.nodes[:faultyCount] {
		leader.isStuck = true
		demoteEverywhere(leader, 1, 4, c.nodes...)
	}
	gap, _ := c.measureWorkGap(3 * time.Second)
	assert.Greater(t, gap, minViewTimeout)
	assert.Less(t, gap, 600*time.Millisecond)
}

func TestDemotionIsForgottenAfterTheProbation(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1})
	c.nodes[0].isStuck = true
	c.requireDemotion(c.nodes[0], time.Second)
	c.nodes[0].isStuck = false
	c.requireBlocks(64+2*probationTurns+2, time.Minute)
	assert.Zero(t, c.nodes[3].getReputation(c.nodes[0]).level)
}

func TestLeaderWithFewerDemotionsLeadsIfAllAreDemoted(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1})
	c.waitForTurn(c.nodes[0])
	c.nodes[0].isStuck = true
	demoteEverywhere(c.nodes[0], 2, longDemotionTurns, c.nodes...)
	demoteEverywhere(c.nodes[1], 1, longDemotionTurns, c.nodes...)
	assert.Less(t, c.requireBlocks(10, 5*time.Second), 2*testBlockInterval)
}

func TestShortPauseGivesDemotedLeadersNoTurn(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	for _, leader := range c.nodes[1:3] {
		leader.isStuck = true
		demoteEverywhere(leader, maxDemotionLevel, longDemotionTurns, c.nodes...)
	}
	c.waitForTurn(c.nodes[0])
	c.nodes[0].isStuck = true
	c.RunAfter(BaseGracePeriod+minViewTimeout+50*time.Millisecond, func() { c.nodes[0].isStuck = false })
	assert.Less(t, c.requireBlocks(3, 2*time.Second), BaseGracePeriod+2*minViewTimeout+50*time.Millisecond)
}

func TestDemotionOutlivesTheEpoch(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.epochDuration, c.nodes[0].isStuck = time.Second, true
	c.requireDemotion(c.nodes[0], time.Second)
	c.requireBlocks(1, time.Second)
	assert.Less(t, c.requireBlocks(40, 5*time.Second), minViewTimeout)
}

func TestProposalOfASkippedLeaderIsNotExecuted(t *testing.T) {
	c := startDistantCluster(t, stallStakes, 10*time.Millisecond)
	c.waitForTurn(c.nodes[1])
	demoteEverywhere(c.nodes[0], 1, longDemotionTurns, c.nodes...)
	c.nodes[0].proposalDelay, c.nodes[0].isCensoring, c.detectsOmission = -testBlockInterval, true, true
	c.requireBlocks(2, time.Second)
	c.nodes[6].executionCount = 0
	c.requireBlocks(20, 5*time.Second)
	assert.LessOrEqual(t, c.nodes[6].executionCount, 21)
}

// Nodes 2 and 3 skip the leader. Node 1 has no reason to, but the view can no longer be finalized.
func TestMemberJoinsAThirdThatSkipsALeader(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1})
	c.nodes[0].isStuck, c.nodes[0].withholdsVotes = true, true
	demoteEverywhere(c.nodes[0], 1, longDemotionTurns, c.nodes[2:]...)
	assert.Less(t, c.requireBlocks(10, 5*time.Second), 2*testBlockInterval)
}

// Node 3 alone skips the leader, and the quorum needs its vote.
func TestMemberThatSkipsAloneStillVotesForTheProposal(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1})
	c.killNodes(c.nodes[2])
	demoteEverywhere(c.nodes[0], 1, longDemotionTurns, c.nodes[3])
	assert.Less(t, c.requireBlocks(10, 5*time.Second), 3*testBlockInterval)
}

// Each half of the members prefers another leader.
func TestMembersThatDisagreeAboutDemotionsSoonAgree(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1, 1, 1})
	demoteEverywhere(c.nodes[0], 1, longDemotionTurns, c.nodes[2:4]...)
	demoteEverywhere(c.nodes[1], 1, longDemotionTurns, c.nodes[4:]...)
	assert.Less(t, c.requireBlocks(10, 5*time.Second), minViewTimeout)
}

// The quorum needs node 3, which votes for no finalization while it skips the only leader.
func TestQuickTurnEndsADemotionThatTheOthersDoNotShare(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1})
	c.nodes[0].withholdsVotes, c.nodes[0].isStuck = true, true
	demoteEverywhere(c.nodes[0], 1, longDemotionTurns, c.nodes[1:3]...)
	demoteEverywhere(c.nodes[1], 1, longDemotionTurns, c.nodes[3])
	assert.Less(t, c.requireBlocks(10, 5*time.Second), BaseGracePeriod)
}

func TestPausesDoNotDemoteTheLastLeaderInGoodStanding(t *testing.T) {
	c := startDistantCluster(t, equalStakes, 10*time.Millisecond)
	for _, leader := range c.nodes[:faultyCount] {
		leader.isStuck, leader.withholdsVotes = true, true
		demoteEverywhere(leader, maxDemotionLevel, longDemotionTurns, c.nodes...)
	}
	c.repeatEvery(1100*time.Millisecond, func() {
		c.nodes[promisedLeaderCount+c.random.IntN(2*faultyCount)].pausedUntil = c.Now() + 300*time.Millisecond
	})
	gap, _ := c.measureWorkGap(15 * time.Second)
	assert.Less(t, gap, 700*time.Millisecond)
	assert.Zero(t, c.nodes[24].getReputation(c.nodes[faultyCount]).level)
}

func TestSlowLeaderLeadsBeforeOneThatHasFailed(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1})
	c.nodes[0].isStuck, c.nodes[1].proposalDelay = true, 200*time.Millisecond
	demoteEverywhere(c.nodes[0], 1, longDemotionTurns, c.nodes...)
	demoteEverywhere(c.nodes[1], 1, longDemotionTurns, c.nodes...)
	c.RunFor(2 * time.Second) // Node 0 gets one turn, and fails.
	assert.Less(t, c.requireBlocks(10, 5*time.Second), BaseGracePeriod+testBlockInterval)
}

func TestTurnsDuringADemotionDoNotRaiseItsLevel(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1})
	c.nodes[0].isStuck, c.nodes[1].isStuck = true, true
	c.RunFor(3 * time.Second)
	assert.Equal(t, 1, c.nodes[3].getReputation(c.nodes[0]).level)
}

func TestSlowTurnsDoNotLengthenADemotion(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1})
	c.nodes[0].proposalDelay = 190 * time.Millisecond
	for range 2 {
		c.requireDemotion(c.nodes[0], time.Second)
		assert.Equal(t, 64, c.nodes[3].getReputation(c.nodes[0]).remainingTurns)
		require.True(t, c.RunUntil(time.Minute, func() bool { return !c.isDemoted(c.nodes[0]) }))
	}
}

func TestTimeoutForLackOfAQuorumDemotesNoLeader(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1})
	c.killNodes(c.nodes[3])
	c.requireBlocks(3, time.Second)
	c.startNodes(c.nodes[2]) // Node 3 still counts as online, so the fence is passed only after a timeout.
	require.True(t, c.RunUntil(2*time.Second, func() bool { return c.nodes[2].getStatus().Phase == PhaseActive }))
	for _, node := range c.nodes[:2] {
		assert.Len(t, node.engine.ListUpcomingLeaders(c.getTime()), 2)
	}
}

// The faulty member claims a fence, and its vote completes the nullification before the distant honest members are heard.
func TestFalseFencesOnlyPostponeADemotion(t *testing.T) {
	c := startTestCluster(t, slices.Repeat([]uint64{1}, 7))
	c.delayMessages(func(from, _ *testNode, _ *Message) time.Duration {
		return time.Duration(from.index/5) * 20 * time.Millisecond
	})
	c.RunFor(pingInterval)
	c.nodes[3].modifyMessage = func(message *Message) { message.Sender.FirstActiveView = 1 << 40 }
	c.nodes[0].isStuck = true
	observer := c.nodes[4]
	require.True(t, c.RunUntil(time.Second, func() bool { return observer.getReputation(c.nodes[0]).suspectedView != 0 }))
	assert.True(t, c.RunUntil(30*time.Millisecond, func() bool { return observer.getReputation(c.nodes[0]).hasFailed }))
}
