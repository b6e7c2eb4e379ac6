package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

// stallLeaders makes the first faultyCount nodes withhold their votes, and their proposals from the last node or from all.
func (c *testCluster) stallLeaders(isProposing bool) {
	for _, leader := range c.nodes[:faultyCount] {
		leader.withholdsVotes, leader.isStuck = true, !isProposing
	}
	c.delayMessages(func(from, to *testNode, message *Message) time.Duration {
		isWithheld := message.Proposal != nil && from.index < faultyCount && to.index == len(c.nodes)-1
		if isWithheld || (to.index < faultyCount && hasVote(message, protocol.VoteNotarize)) { // Their own votes would complete a quorum.
			return -1
		}
		return 0
	})
}

func (c *testCluster) delayHonestProposals(delay time.Duration) {
	c.delayMessages(func(from, _ *testNode, message *Message) time.Duration {
		if message.Proposal != nil && from.index >= faultyCount {
			return delay
		}
		return 0
	})
}

// delayLastNodesVotes delays each notarize vote of the last node by what getDelay returns for its view.
func (c *testCluster) delayLastNodesVotes(getDelay func(view uint64) time.Duration) {
	c.delayMessages(func(from, _ *testNode, message *Message) time.Duration {
		if from.index == len(c.nodes)-1 && hasVote(message, protocol.VoteNotarize) {
			return getDelay(message.Votes[len(message.Votes)-1].Vote.View)
		}
		return 0
	})
}

func TestLeaderThatCompletesAThirdKeepsTheReserveWhileASlowMemberNeedsIt(t *testing.T) {
	t.Parallel()
	for _, isFirstViewSlow := range []bool{true, false} {
		c := startLedCluster(t, equalStakes)
		c.RunFor(paceWindow)
		c.stallLeaders(true)
		expectedTerm, delay := c.nodes[24].getTerm()+faultyCount, 600*time.Millisecond
		c.delayLastNodesVotes(func(view uint64) time.Duration {
			if IsFirstView(view) && !isFirstViewSlow {
				return 0
			}
			return delay
		})
		gap, _ := c.measureWorkGap(10 * time.Second)
		assert.Less(t, gap, timing{}.computeWorstWait(promisedLeaderCount)+delay, "no faulty leader has had the reserve")
		assert.Equal(t, expectedTerm, c.nodes[24].getTerm())

		delay = 0
		c.RunFor(livenessBound + time.Second)
		assert.Zero(t, c.nodes[23].engine.getGrantedReserve())
	}
}

// Terms have failed during a short partition, and the faulty leaders then take all the time that they get.
func TestReserveKeepsTheBoundAfterAReturnThatNobodyDetects(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 30 * time.Millisecond, promisedRoundTrip} {
		c := startDistantCluster(t, equalStakes, roundTrip)
		c.establishLeader(c.nodes[0])
		c.stallLeaders(true)
		for _, node := range c.nodes {
			node.engine.epoch.failedStake, node.engine.reserve.spentTime = promisedLeaderCount, 0
		}
		gap, _ := c.measureWorkGap(livenessBound + time.Second)
		assert.Less(t, gap, livenessBound-gatewayAllowance, roundTrip)
	}
}

func TestBlocksWithoutTheDueWorkDoNotHideFailedTerms(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.establishLeader(c.nodes[1])
	c.nodes[1].isCensoring, c.nodes[2].isCensoring = true, true
	require.True(t, c.RunUntil(time.Second, func() bool { return c.getLeader() == c.nodes[3] }))
	assert.Equal(t, 2, c.nodes[6].engine.epoch.failedTermCount)
	assert.Equal(t, stallStakes[1]+stallStakes[2], c.nodes[6].engine.epoch.failedStake)
}

func TestLeaderWithoutAProposalGetsNoReserve(t *testing.T) {
	_, node := startSingleNode(t)
	epoch := node.engine.epoch
	epoch.failedStake = epoch.totalStake
	assert.Zero(t, node.engine.getGrantedReserve())
	epoch.getLeader().proposedView = epoch.view
	assert.Positive(t, node.engine.getGrantedReserve())
}

func TestReturningMemberKeepsMostOfTheReserveForItsRecovery(t *testing.T) {
	c, node := startSingleNode(t)
	node.engine.epoch.maxTermCount, node.engine.timing.roundTrip = promisedLeaderCount, 10*time.Millisecond
	node.engine.limitReserve(c.getTime())
	assert.Equal(t, BaseGracePeriod, node.engine.getFullReserve()-node.engine.reserve.spentTime)
	node.engine.reserve.spentTime = 0
	require.NoError(t, node.receiveMessage(c.nodes[3], &Message{ProbeNonce: 1}))
	assert.Equal(t, BaseGracePeriod, node.engine.getFullReserve()-node.engine.reserve.spentTime)
}

func TestLimitedReserveExceedsItsMinimumOnlyBesideTheRecoveryAllowance(t *testing.T) {
	for leaderCount := 1; leaderCount <= promisedLeaderCount; leaderCount++ {
		for roundTrip := time.Duration(0); roundTrip <= promisedRoundTrip+promisedWriteLatency; roundTrip += time.Millisecond {
			intervals := timing{roundTrip: roundTrip}
			for _, loadAllowance := range []time.Duration{0, intervals.getMaxLoadAllowance(leaderCount)} {
				if limited := intervals.getLimitedReserve(leaderCount, loadAllowance); limited > BaseGracePeriod {
					worstWait := intervals.computeWorstWait(leaderCount) + loadAllowance + limited + recoveryAllowance
					assert.Less(t, worstWait+gatewayAllowance, livenessBound)
				}
			}
		}
	}
	assert.Greater(t, timing{roundTrip: 5 * time.Millisecond}.getLimitedReserve(5, 0), 900*time.Millisecond)
}

// The faulty members censor and withhold their votes, and the quorum needs the last node, which restarts and catches up for 400 ms.
// An honest leader fails during that recovery, and a faulty one later takes what remains of the reserve.
func TestRecoveryLoadAllowanceAndReserveAddUpToLessThanTheBound(t *testing.T) {
	for _, test := range []struct {
		memberCount, firstFaultyIndex int
		roundTrip, downtime           time.Duration
		fillShare                     float64
	}{
		{4, 2, promisedRoundTrip, time.Second, 0},
		{4, 2, promisedRoundTrip, 2 * time.Second, 0.012},
		{7, 3, 2 * time.Millisecond, 2500 * time.Millisecond, 0.012},
		{7, 3, promisedRoundTrip, 2500 * time.Millisecond, 0.012},
		{13, 1, 2 * time.Millisecond, 0, 1},
		{16, 6, promisedRoundTrip, 2 * time.Second, 0},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			c := startDistantCluster(t, slices.Repeat([]uint64{1}, test.memberCount), test.roundTrip)
			c.fillShare = test.fillShare
			c.restartBesideFaultyLeaders(test.firstFaultyIndex, c.nodes[test.memberCount-1], test.downtime, 400*time.Millisecond)
			gap, _ := c.measureWorkGap(livenessBound + time.Second)
			assert.Less(t, gap, livenessBound-gatewayAllowance)
		})
	}
}

// As above, but the reserve could be renewed within the wait: by a faulty leader's late block without work, or by a long fenced term.
func TestReserveIsNotRenewedWithinAWaitAfterARestart(t *testing.T) {
	for _, test := range []struct {
		memberCount, firstFaultyIndex, restartedIndex int
		roundTrip, downtime, catchUpTime              time.Duration
		fillShare                                     float64
	}{
		{4, 0, 3, 27 * time.Millisecond, 1506 * time.Millisecond, 117 * time.Millisecond, 0.3},
		{7, 4, 5, 4 * time.Millisecond, 2710 * time.Millisecond, 373 * time.Millisecond, 0.3},
		{7, 2, 6, 41 * time.Millisecond, 1265 * time.Millisecond, 259 * time.Millisecond, 0.3},
		{10, 0, 4, 30 * time.Millisecond, 2522 * time.Millisecond, 383 * time.Millisecond, 0.3},
		{10, 0, 4, 10 * time.Millisecond, 1520 * time.Millisecond, 289 * time.Millisecond, 1},
	} {
		t.Run(fmt.Sprint(test.memberCount, test.roundTrip), func(t *testing.T) {
			t.Parallel()
			c := startDistantCluster(t, slices.Repeat([]uint64{1}, test.memberCount), test.roundTrip)
			c.fillShare = test.fillShare
			c.restartBesideFaultyLeaders(test.firstFaultyIndex, c.nodes[test.restartedIndex], test.downtime, test.catchUpTime)
			gap, _ := c.measureWorkGap(2 * livenessBound)
			assert.Less(t, gap, livenessBound-gatewayAllowance)
		})
	}
}

// restartBesideFaultyLeaders makes just under a third of the members censor and withhold their votes. They lead consecutive terms.
func (c *testCluster) restartBesideFaultyLeaders(firstFaultyIndex int, restarted *testNode, downtime, catchUpTime time.Duration) {
	c.establishLeader(c.nodes[0])
	c.RunFor(livenessBound)
	leaderIndexes := c.nodes[0].engine.epoch.leaderIndexes
	for offset := range (len(c.nodes) - 1) / 3 {
		faulty := c.nodes[leaderIndexes[(firstFaultyIndex+offset)%len(leaderIndexes)]]
		faulty.isCensoring, faulty.withholdsVotes = true, true
	}
	c.killNodes(restarted)
	c.RunFor(downtime)
	c.startNodes(restarted)
	restarted.pausedUntil = c.Now() + catchUpTime
}

// Each probe resets the back-off. The faulty leader before the honest ones gets the reserve only once.
func TestMembersThatProbeInTurnCannotSuppressTheReserve(t *testing.T) {
	t.Parallel()
	const rotationTime = (promisedLeaderCount+1)*minTermTimeout + 2*BaseGracePeriod
	for isProposing, maxGap := range map[bool]time.Duration{false: 2 * rotationTime, true: 3 * rotationTime} {
		c := startLedCluster(t, equalStakes)
		c.RunFor(paceWindow)
		c.stallLeaders(false)
		c.nodes[faultyCount-1].isStuck = !isProposing
		c.delayHonestProposals(200 * time.Millisecond)
		probeCount := 0
		c.repeatEvery(1500*time.Millisecond, func() {
			c.nodes[probeCount%faultyCount].broadcastForged(&Message{ProbeNonce: 1})
			probeCount++
		})
		c.RunFor(testBlockInterval)
		t.Log("gap:", c.requireBlocks(1, maxGap))
		assert.Less(t, c.requireBlocks(10, 5*time.Second), time.Second)
	}
}

func TestReserveFitsTheLivenessBound(t *testing.T) {
	for roundTrip := time.Duration(0); roundTrip <= promisedRoundTrip+promisedWriteLatency; roundTrip += time.Millisecond {
		intervals := timing{roundTrip: roundTrip}
		worstWait := intervals.computeWorstWait(promisedLeaderCount) + intervals.getReserve(promisedLeaderCount)
		assert.Less(t, worstWait+gatewayAllowance, livenessBound, roundTrip)
	}
}

// Honest proposals need more than the part of the reserve that a member's first return leaves.
func TestFaultyRestartsDoNotStopASlowShard(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, equalStakes)
	c.RunFor(paceWindow)
	c.stallLeaders(false)
	c.delayHonestProposals(600 * time.Millisecond)
	probeCount := 0
	c.repeatEvery(1500*time.Millisecond, func() {
		c.nodes[probeCount%faultyCount].broadcastForged(&Message{ProbeNonce: 1})
		probeCount++
	})
	gap, _ := c.measureWorkGap(time.Minute)
	assert.Less(t, gap, ComputeLivenessBound(600*time.Millisecond))
}

func TestMemberJoinsAThirdThatGrantsTheReserveOncePerWait(t *testing.T) {
	c, node := startSingleNode(t)
	e := node.engine
	grant := func(index int) {
		status := SenderStatus{View: e.epoch.view, FirstActiveView: 1, IsGranting: true}
		require.NoError(t, node.receiveMessage(c.nodes[index], &Message{Sender: status}))
	}
	isGranting := func(index int) bool { return e.epoch.members[index].status.IsGranting }
	for index := 0; !protocol.IntersectsQuorums(e.epoch.sumStake(isGranting), e.epoch.totalStake); index++ {
		assert.Zero(t, e.getGrantedReserve())
		if c.nodes[index] != node {
			grant(index)
		}
	}
	assert.Positive(t, e.getGrantedReserve())
	assert.False(t, e.getSenderStatus().IsGranting, "an echo must not sustain itself")
	e.reserve.isUsed = true
	assert.Zero(t, e.getGrantedReserve())
}

func TestMemberThatHasNotRecoveredGrantsLittleOfTheReserve(t *testing.T) {
	_, node := startSingleNode(t)
	engine := node.engine
	engine.recovery.phase = PhaseActive
	assert.Equal(t, BaseGracePeriod, engine.limitGrant(engine.getFullReserve()))
	engine.recovery.phase = PhaseRecovered
	assert.Greater(t, engine.limitGrant(engine.getFullReserve()), BaseGracePeriod)
}
