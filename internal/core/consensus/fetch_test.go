package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

// startTwoNodes returns a cluster of four without a quorum, in which node 2 alone holds the nullifications of the
// first viewCount views.
func startTwoNodes(t *testing.T, viewCount uint64) (c *testCluster, behind, ahead *testNode) {
	t.Helper()
	c = newTestCluster(t, []uint64{1, 1, 1, 1})
	behind, ahead = c.nodes[3], c.nodes[2]
	c.startNodes(behind, ahead)
	c.RunFor(10 * time.Millisecond)
	for view := uint64(1); view <= viewCount; view++ {
		nullification := buildCertificate(c.nodes[:3], view, protocol.VoteNullify, protocol.Hash{})
		require.NoError(t, ahead.receiveMessage(c.nodes[0], &Message{Certificates: []*protocol.Certificate{nullification}}))
	}
	return c, behind, ahead
}

func TestMemberRequestsCertificatesFromOneThatIsAhead(t *testing.T) {
	c, behind, ahead := startTwoNodes(t, 3)
	c.dropMessages(func(from, _ *testNode, message *Message) bool { return from == behind && message.RequestView == 0 })
	ahead.broadcastForged(&Message{})
	assert.True(t, c.RunUntil(periodicInterval, func() bool { return behind.getStatus().View == 4 }))
}

func TestMemberThatIsBehindIsSentCertificates(t *testing.T) {
	c, behind, _ := startTwoNodes(t, 3)
	c.dropMessages(func(_, _ *testNode, message *Message) bool {
		return message.RequestView != 0 || message.ProbeNonce != 0
	})
	c.RunFor(2 * periodicInterval)
	behind.broadcastForged(&Message{})
	assert.True(t, c.RunUntil(5*time.Millisecond, func() bool { return behind.getStatus().View == 4 }))
}

// startClusterWithoutNullification returns a cluster in which nodes 0 and 1 are dead leaders. In each view of node 2,
// the node at nodeIndex lacks the nullification of node 0's view until it requests it.
func startClusterWithoutNullification(t *testing.T, nodeIndex int) *testCluster {
	t.Helper()
	c := startTestCluster(t, []uint64{1, 1, 1, 1, 1, 1, 1})
	c.killNodes(c.nodes[:2]...)
	c.requireBlocks(5, 3*time.Second)
	node, hasRequested := c.nodes[nodeIndex], false
	c.repeatEvery(100*time.Microsecond, func() {
		if epoch := node.engine.epoch; epoch.getLeaderIndex(epoch.view) != 2 {
			hasRequested = false
		} else if !hasRequested {
			epoch.ensureView(epoch.view - 2).certificates[protocol.VoteNullify] = nil
		}
	})
	node.modifyMessage = func(message *Message) { hasRequested = hasRequested || message.RequestView != 0 }
	return c
}

func TestVoterRequestsTheCertificatesOfAProposal(t *testing.T) {
	assert.Less(t, startClusterWithoutNullification(t, 6).requireBlocks(5, 2*time.Second), BaseGracePeriod)
}

func TestLeaderRequestsTheCertificatesOfItsParent(t *testing.T) {
	c := startClusterWithoutNullification(t, 2)
	nullifiedViewCount := c.nodes[6].getStatus().NullifiedViewCount
	assert.Less(t, c.requireBlocks(5, 2*time.Second), BaseGracePeriod)
	assert.LessOrEqual(t, c.nodes[6].getStatus().NullifiedViewCount-nullifiedViewCount, uint64(2*5))
}

func TestBlocksAreFetchedFromAnOnlineMember(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.killNodes(c.nodes[0])
	c.RunFor(time.Second)
	engine := c.nodes[6].engine
	assert.Equal(t, c.nodes[1].id, engine.selectSource(c.getTime(), c.nodes[1].id))
	assert.NotEqual(t, c.nodes[0].id, engine.selectSource(c.getTime(), c.nodes[0].id))
}
