package consensus

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
)

// addCopy returns a stopped node with the keys and the vote log of original, and an empty chain.
func (c *testCluster) addCopy(original *testNode) *testNode {
	copied := &testNode{cluster: c, index: original.index, id: original.id, key: original.key}
	copied.wipeDisk()
	copied.records = slices.Clone(original.records)
	c.nodes = append(c.nodes, copied)
	return copied
}

// startDuplicate starts a copy of original, and waits until the members have refused it.
func (c *testCluster) startDuplicate(original *testNode) *testNode {
	c.t.Helper()
	duplicate := c.addCopy(original)
	duplicate.fixedInstanceID = math.MaxUint64 // It would win a tie.
	duplicate.start(false)
	require.True(c.t, c.RunUntil(100*time.Millisecond, func() bool { return duplicate.getStatus().IsDuplicate }))
	return duplicate
}

// measureRestart restarts node, and returns the time until it is active.
func (c *testCluster) measureRestart(node *testNode) time.Duration {
	c.t.Helper()
	startedAt := c.Now()
	node.start(false)
	require.True(c.t, c.RunUntil(5*time.Second, func() bool { return node.getStatus().Phase >= PhaseActive }))
	return c.Now() - startedAt
}

func TestClosedConnectionEndsTheClaimAtOnce(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	for _, node := range c.nodes {
		c.RunFor(time.Second)
		assert.Less(t, c.measureRestart(node), BaseGracePeriod, "the first probe gets a reply")
		assert.True(t, node.getStatus().IsLogComplete)
	}
}

func TestRestartBehindStaleConnectionsIsNoDuplicate(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	for _, node := range c.nodes {
		node.hasStaleConnections = true
		node.modifyMessage = func(message *Message) { assert.Zero(t, message.RefusedInstanceID) }
	}
	c.killNodes(c.nodes[2:]...)
	c.RunFor(100 * time.Millisecond)
	c.startNodes(c.nodes[2:]...)
	c.requireRecovery(pingInterval+time.Second, c.nodes...)
}

func TestDuplicateStaysSilentWhileOtherMembersRestart(t *testing.T) {
	for name, restartedCount := range map[string]int{"one at a time": 1, "two at a time": 2} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, []uint64{1, 1, 1, 1})
			original := c.nodes[0]
			duplicate := c.startDuplicate(original)
			for round := range 6 {
				restarted := []*testNode{c.nodes[1+round%3], c.nodes[1+(round+1)%3]}[:restartedCount]
				reconnectedAt := c.Now() + activeReplyTimeout/2 // Until then they hear only the duplicate.
				c.dropMessages(func(from, to *testNode, _ *Message) bool {
					return from == original && slices.Contains(restarted, to) && c.Now() < reconnectedAt
				})
				c.startNodes(restarted...)
				require.False(t, c.RunUntil(3*time.Second, func() bool { return original.getStatus().Phase != PhaseRecovered }))
				c.requireBlocks(3, time.Second)
			}
			assert.Empty(t, duplicate.sentVotes)
			assert.True(t, duplicate.getStatus().IsDuplicate)
		})
	}
}

func TestMembersAgreeOnOneOfTwoSimultaneousStarts(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1, 1, 1, 1})
	first, second := c.nodes[0], c.addCopy(c.nodes[0])
	c.getDelay = func(from, to *testNode, _ *Message) time.Duration {
		if (from == first && to.index <= 3) || (from == second && to.index > 3) {
			return 20 * time.Millisecond
		}
		return time.Millisecond
	}
	for range 8 {
		c.startNodes(first, second)
		c.RunFor(3 * time.Second)
		require.ElementsMatch(t, []Phase{PhaseProbing, PhaseRecovered}, []Phase{first.getStatus().Phase, second.getStatus().Phase})
		require.NotEqual(t, first.getStatus().IsDuplicate, second.getStatus().IsDuplicate)
	}
	assert.Empty(t, c.evidence)
}

func TestOnlyAVoteOfTheOtherProcessMakesTheLogIncomplete(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	original := c.nodes[3]
	c.killNodes(c.nodes[:2]...)
	c.requireStall(time.Second)
	duplicate := c.startDuplicate(original)
	c.RunFor(3 * time.Second)
	require.True(t, duplicate.getStatus().IsLogComplete)
	c.startNodes(c.nodes[1]) // Every certificate now needs the original's vote.
	c.requireBlocks(3, 3*time.Second)
	assert.False(t, duplicate.getStatus().IsLogComplete)
	assert.True(t, original.getStatus().IsLogComplete)
}

func TestSecondProcessOfACandidateDoesNotVote(t *testing.T) {
	c := newTestCluster(t, []uint64{1, 1, 1, 1, 0}, []uint64{1, 1, 1, 1, 1})
	c.epochDuration = 5 * time.Second
	c.startNodes(c.nodes...)
	c.RunFor(time.Second)
	original := c.nodes[4]
	duplicate := c.startDuplicate(original)
	c.RunFor(8 * time.Second)
	assert.NotEmpty(t, original.sentVotes)
	assert.Empty(t, duplicate.sentVotes)
}

func TestRefusalsOfLessThanAThirdDoNotStopAValidator(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	refuseInstance := func(message *Message) { message.RefusedInstanceID = c.nodes[6].instanceID }
	c.nodes[0].modifyMessage = refuseInstance
	c.requireBlocks(20, 3*time.Second)
	require.Equal(t, PhaseRecovered, c.nodes[6].getStatus().Phase)
	c.nodes[1].modifyMessage = refuseInstance
	c.RunFor(time.Second)
	assert.True(t, c.nodes[6].getStatus().IsDuplicate)
	assert.Equal(t, PhaseProbing, c.nodes[6].getStatus().Phase)
}

func TestPongForAnotherInstanceIsIgnored(t *testing.T) {
	c := newTestCluster(t, []uint64{1, 1})
	node := c.nodes[0]
	node.start(false)
	c.RunFor(time.Second)
	measureGracePeriod := func(recipientID peer.InstanceID) time.Duration {
		for range 2 { // A rise needs a second ping.
			pong := &Pong{PingTime: node.engine.getPingTime(c.getTime()), WriteMicroseconds: uint64(time.Second.Microseconds())}
			require.NoError(t, node.receiveMessage(c.nodes[1], &Message{RecipientInstanceID: recipientID, Pong: pong}))
		}
		return node.getStatus().GracePeriod
	}
	assert.Equal(t, BaseGracePeriod, measureGracePeriod(node.instanceID+2))
	assert.Equal(t, BaseGracePeriod+time.Second, measureGracePeriod(node.instanceID))
}
