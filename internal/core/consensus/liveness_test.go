package consensus

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

// All durations in these tests are virtual, so the bounds are deterministic.

var equalStakes = slices.Repeat([]uint64{1}, 25)

func TestMessagesPerBlockAreLinear(t *testing.T) {
	c := startTestCluster(t, equalStakes)
	c.messageCount = 0
	const blockCount = 40
	c.requireBlocks(blockCount, 3*time.Second)
	t.Logf("%d messages per block", c.messageCount/blockCount)
	assert.Less(t, c.messageCount/blockCount, 9*24, "five per member, and the heartbeats")
}

func TestIdleShardCertifiesEverySecond(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.hasWork = false
	c.requireBlocks(3, 4*time.Second) // The blocks that the probes of the start have requested.
	nullifiedViewCount, start := c.nodes[0].getStatus().NullifiedViewCount, c.Now()
	assert.Less(t, c.requireBlocks(10, 11*time.Second), 1050*time.Millisecond)
	assert.Greater(t, c.Now()-start, 9*time.Second)
	assert.Equal(t, nullifiedViewCount, c.nodes[0].getStatus().NullifiedViewCount)
}

func TestDeadLeadersShareOneDetectionInterval(t *testing.T) {
	c := startTestCluster(t, equalStakes)
	c.establishLeader(c.nodes[0])
	c.killNodes(c.nodes[:8]...)
	gap := c.requireBlocks(10, 3*time.Second)
	t.Logf("longest gap: %s", gap)
	assert.Less(t, gap, 700*time.Millisecond)
	assert.Equal(t, c.nodes[8].id, c.nodes[20].engine.ListUpcomingLeaders(c.getTime())[0])
}

func TestDeadLeadersCostNoMessagesOnceTheyAreSkipped(t *testing.T) {
	for _, deadCount := range []int{1, 8} {
		c := startTestCluster(t, equalStakes)
		c.establishLeader(c.nodes[0])
		c.messageCount = 0
		c.requireBlocks(40, 5*time.Second)
		faultlessCount := c.messageCount
		c.killNodes(c.nodes[:deadCount]...)
		c.requireBlocks(20, 5*time.Second)
		c.messageCount = 0
		startedAt := c.Now()
		c.requireBlocks(40, 5*time.Second)
		assert.LessOrEqual(t, c.messageCount, faultlessCount, "with the heartbeats")
		followingLeaderCount := len(c.nodes[24].engine.epoch.leaderIndexes) - deadCount - 1
		heartbeatCount := followingLeaderCount * 24 * int(c.Now()-startedAt) / int(leaderHeartbeatInterval)
		t.Logf("%d dead leaders: %d messages per block, without heartbeats", deadCount, (c.messageCount-heartbeatCount)/40)
		assert.Less(t, (c.messageCount-heartbeatCount)/40, 6*24, "an all-to-all round among 17 members has 408")
	}
}

func TestLostNullifyVotesAreSentAgain(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.dropMessages(func(_, _ *testNode, message *Message) bool { return len(message.Votes) > 0 })
	c.requireStall(3 * time.Second)
	c.getDelay = fixDelay(time.Millisecond)
	c.requireBlocks(1, time.Second)
}

func TestMembersFinalizeWithoutTheirLeaders(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.dropMessages(func(_, to *testNode, message *Message) bool {
		return to.index < 3 && hasVote(message, protocol.VoteFinalize)
	})
	assert.Less(t, c.requireBlocks(20, 5*time.Second), 500*time.Millisecond)
}

func TestNotarizationThatReachesOneMemberSpreadsBeforeAnyTimeout(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1})
	c.establishLeader(c.nodes[0])
	isLeaderCut := false
	c.dropMessages(func(from, to *testNode, message *Message) bool {
		isPublication := from.index == 0 && len(message.Certificates) == 1 && message.Certificates[0].Vote.Kind == protocol.VoteNotarize &&
			message.Proposal == nil
		if isPublication && !isLeaderCut {
			isLeaderCut = to.index == 3
			return !isLeaderCut
		}
		return isLeaderCut && (from.index == 0 || to.index == 0)
	})
	require.True(t, c.RunUntil(time.Second, func() bool { return isLeaderCut }))
	assert.Less(t, c.requireBlocks(1, time.Second), 500*time.Millisecond)
}

func TestDeadLeaderDoesNotDelayAFencedMember(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.killNodes(c.nodes[0])
	c.hasWork = false
	c.RunFor(time.Second)
	c.establishLeader(c.nodes[2])
	c.RunFor(10 * time.Millisecond)
	c.startNodes(c.nodes[5:]...)
	c.requireBlocks(1, 500*time.Millisecond)
}

func TestDistantValidatorsNeedNoTimeout(t *testing.T) {
	c := startTestCluster(t, equalStakes)
	c.getDelay = fixDelay(100 * time.Millisecond)
	c.requireBlocks(3, 3*time.Second)
	nullifiedViewCount := c.nodes[0].getStatus().NullifiedViewCount
	assert.Less(t, c.requireBlocks(20, 10*time.Second), 500*time.Millisecond)
	assert.Equal(t, nullifiedViewCount, c.nodes[0].getStatus().NullifiedViewCount)
	c.killNodes(c.nodes[:8]...)
	gap := c.requireBlocks(3, 10*time.Second)
	t.Logf("longest gap: %s", gap)
	assert.Less(t, gap, 3*time.Second)
}

func TestFaultyLeaderIsReplaced(t *testing.T) {
	for name, injectFault := range map[string]func(c *testCluster, leader *testNode){
		"never proposes":    func(_ *testCluster, leader *testNode) { leader.isStuck = true },
		"invalid proposals": func(_ *testCluster, leader *testNode) { leader.buildPayload = func() []byte { return nil } },
		"slow":              func(_ *testCluster, leader *testNode) { leader.schedulingDelay = 450 * time.Millisecond },
		"receives nothing": func(c *testCluster, leader *testNode) {
			c.dropMessages(func(_, to *testNode, _ *Message) bool { return to == leader })
		},
		"receives no votes": func(c *testCluster, leader *testNode) {
			c.dropMessages(func(_, to *testNode, message *Message) bool { return to == leader && len(message.Votes) > 0 })
		},
		"reaches half": func(c *testCluster, leader *testNode) {
			c.dropMessages(func(from, to *testNode, _ *Message) bool { return from == leader && to.index > 3 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, stallStakes)
			c.establishLeader(c.nodes[0])
			injectFault(c, c.nodes[0])
			gap := c.requireBlocks(120, 8*time.Second)
			t.Logf("longest gap %s, total %s", gap, c.Now())
			assert.Less(t, gap, 2*time.Second)
		})
	}
}

func TestExactlyTwoThirdsCertifyNothing(t *testing.T) {
	c := startTestCluster(t, []uint64{100, 100, 99, 1})
	c.killNodes(c.nodes[2])
	c.requireBlocks(5, 3*time.Second)
	c.killNodes(c.nodes[3])
	c.requireStall(20 * time.Second)
	engine := c.nodes[0].engine
	assert.EqualValues(t, 200, engine.epoch.sumStake(func(index int) bool { return engine.isOnline(c.getTime(), index) }))
}

func TestQuorumResumesAfterLongStallWithStagedRestarts(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.killNodes(c.nodes[:2]...)
	c.requireStall(10 * time.Minute)
	c.dropMessages(func(_, _ *testNode, _ *Message) bool { return true })
	for _, node := range c.nodes[1:4] {
		node.start(false)
		c.requireStall(time.Minute)
	}
	c.getDelay = fixDelay(time.Millisecond)
	c.requireBlocks(1, 3*time.Second)
}

func TestOverloadedMachineKeepsCertifying(t *testing.T) {
	c := newTestCluster(t, stallStakes)
	for _, node := range c.nodes {
		node.schedulingDelay = time.Second
	}
	c.startNodes(c.nodes...)
	c.requireBlocks(20, 4*time.Minute)
}

func TestMembersFetchMissingCertificates(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.establishLeader(c.nodes[0])
	c.killNodes(c.nodes[0])
	// Node 6 receives no nullify vote, so it needs the certificates of others to leave the dead leader's term.
	c.dropMessages(func(_, to *testNode, message *Message) bool {
		return to.index == 6 && hasVote(message, protocol.VoteNullify)
	})
	c.requireBlocks(20, 5*time.Second)
	c.RunFor(time.Second)
	require.InDelta(t, c.nodes[1].getStatus().FinalizedView, c.nodes[6].getStatus().FinalizedView, 3)
}

func TestRandomLossKeepsOneHistory(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.epochDuration = 5 * time.Second
	c.getDelay = func(_, _ *testNode, _ *Message) time.Duration {
		return time.Duration(c.random.IntN(100)-25) * time.Millisecond
	}
	c.requireBlocks(30, 3*time.Minute)
	c.getDelay = fixDelay(time.Millisecond)
	assert.Less(t, c.requireBlocks(10, 10*time.Second), 3*time.Second)
	assert.Empty(t, c.evidence)
}

func TestRestartedLeaderCostsNoTimeout(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.establishLeader(c.nodes[0])
	c.startNodes(c.nodes[0])
	assert.Less(t, c.requireBlocks(10, 2*time.Second), minTermTimeout)
}

func TestLeaderThatRestartsInAnOldEpochCostsNoTimeout(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.epochDuration = 2 * time.Second
	c.RunFor(2200 * time.Millisecond)
	c.establishLeader(c.nodes[0])
	c.nodes[0].wipeDisk()
	c.nodes[0].isFetching = true
	c.startNodes(c.nodes[0])
	assert.Less(t, c.requireBlocks(10, 2*time.Second), minTermTimeout)
}

func TestLaggingLeaderIsSkippedWithoutATimeout(t *testing.T) {
	c := startTestCluster(t, equalStakes)
	c.establishLeader(c.nodes[0])
	c.nodes[1].isFetching = true
	c.postponeExecution = func(node *testNode, _ []byte) error {
		if node.index == 1 {
			return ErrInProgress
		}
		return nil
	}
	c.RunFor(time.Second)
	c.nodes[0].buildPayload = func() []byte { return nil }
	assert.Less(t, c.requireBlocks(20, 5*time.Second), minTermTimeout)
	assert.Equal(t, 2, c.getLeader().index)
}

func TestDeadLeaderIsSkippedForAFencedOne(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1, 1, 1})
	c.startTerm(c.nodes[0])
	engine := c.nodes[5].engine
	engine.epoch.members[0].status.CanPropose, engine.epoch.members[2].status.CanPropose = false, false
	engine.epoch.members[1].status.FirstActiveView = GetFirstView(c.nodes[5].getTerm() + fenceTerms)
	assert.True(t, engine.shouldSkipLeader(c.getTime()))
	engine.epoch.members[1].status.CanPropose = false
	assert.False(t, engine.shouldSkipLeader(c.getTime()), "no leader can propose")
}

func TestStatusChangeIsAnnouncedAtOnce(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.RunFor(100 * time.Millisecond)
	c.nodes[5].diskErr = syscall.ENOSPC
	assert.True(t, c.RunUntil(2*testBlockInterval, func() bool {
		return c.nodes[6].engine.sumActiveStake(c.getTime()) == 100-stallStakes[5]
	}))
}

func TestPausedMemberSuspectsNobody(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	node := c.nodes[6]
	node.pausedUntil = c.Now() + time.Second
	c.dropMessages(func(_, to *testNode, _ *Message) bool { return to == node })
	c.RunFor(time.Second + leaderHeartbeatInterval)
	assert.Empty(t, listOfflineMembers(node.engine, c.getTime()))
	c.RunFor(2 * leaderHeartbeatInterval)
	assert.Equal(t, []int{0, 1, 2, 3}, listOfflineMembers(node.engine, c.getTime()))
}

func listOfflineMembers(engine *Engine, now time.Time) (indexes []int) {
	for index := range engine.epoch.members {
		if !engine.isOnline(now, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// The first leader that it hears again is not the current one, and the quorum needs its vote.
func TestMemberThatWasCutOffDoesNotSkipTheLeadersThatItHasNotHeard(t *testing.T) {
	c := startLedCluster(t, stallStakes)
	returning, isCutOff := c.nodes[6], true
	c.dropMessages(func(_, to *testNode, _ *Message) bool { return isCutOff && to == returning })
	c.RunFor(time.Second)
	require.False(t, returning.engine.isOnline(c.getTime(), 0))
	require.NoError(t, returning.receiveMessage(c.nodes[1], &Message{Sender: c.nodes[1].engine.getSenderStatus()}))
	assert.False(t, returning.engine.shouldSkipLeader(c.getTime()))
}
