package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

// startTwoNodes returns a cluster of four without a quorum, in which node 2 alone holds the nullifications of the
// first termCount terms.
func startTwoNodes(t *testing.T, termCount uint64) (c *testCluster, behind, ahead *testNode) {
	t.Helper()
	c = newTestCluster(t, []uint64{1, 1, 1, 1})
	behind, ahead = c.nodes[3], c.nodes[2]
	c.startNodes(behind, ahead)
	c.RunFor(10 * time.Millisecond)
	for term := range termCount {
		nullification := buildCertificate(c.nodes[:3], GetFirstView(term), protocol.VoteNullify, protocol.Hash{})
		require.NoError(t, ahead.receiveMessage(c.nodes[0], &Message{Certificates: []*protocol.Certificate{nullification}}))
	}
	return c, behind, ahead
}

func TestMemberRequestsCertificatesFromOneThatIsAhead(t *testing.T) {
	c, behind, ahead := startTwoNodes(t, 3)
	c.dropMessages(func(from, _ *testNode, message *Message) bool { return from == behind && message.RequestView == 0 })
	ahead.broadcastForged(&Message{})
	assert.True(t, c.RunUntil(periodicInterval, func() bool { return behind.getTerm() == 3 }))
}

func TestMemberThatIsBehindIsSentCertificates(t *testing.T) {
	c, behind, _ := startTwoNodes(t, 3)
	c.dropMessages(func(_, _ *testNode, message *Message) bool {
		return message.RequestView != 0 || message.ProbeNonce != 0
	})
	c.RunFor(2 * periodicInterval)
	behind.broadcastForged(&Message{})
	assert.True(t, c.RunUntil(5*time.Millisecond, func() bool { return behind.getTerm() == 3 }))
}

// startClusterWithoutNullification returns a cluster whose leaders 0 and 1 have just died, and in which node 2 is about to propose.
// The node at nodeIndex lacks the nullification of node 0's term until it requests it.
func startClusterWithoutNullification(t *testing.T, nodeIndex int) *testCluster {
	t.Helper()
	c := startTestCluster(t, []uint64{1, 1, 1, 1, 1, 1, 1})
	c.establishLeader(c.nodes[0])
	node := c.nodes[nodeIndex]
	epoch, term := node.engine.epoch, node.getTerm()
	c.killNodes(c.nodes[:2]...)
	require.True(t, c.RunUntil(time.Second, func() bool { return node.getTerm() == term+1 }))
	missing := epoch.termEndings[term].Vote
	hasRequested := false
	c.repeatEvery(100*time.Microsecond, func() {
		if state := epoch.views[missing.View]; !hasRequested && state != nil {
			delete(epoch.termEndings, term)
			state.certificates[protocol.VoteNullify] = nil
		}
	})
	for _, sender := range c.nodes {
		sender.modifyMessage = func(message *Message) {
			hasRequested = hasRequested || (sender == node && message.RequestView != 0)
			message.Certificates = slices.DeleteFunc(message.Certificates, func(certificate *protocol.Certificate) bool {
				return !hasRequested && certificate.Vote == missing
			})
		}
	}
	require.True(t, c.RunUntil(time.Second, func() bool { return node.getTerm() == term+2 }))
	t.Cleanup(func() { assert.True(t, hasRequested) })
	return c
}

func TestVoterRequestsTheCertificatesOfAProposal(t *testing.T) {
	c := startClusterWithoutNullification(t, 6)
	assert.Less(t, c.requireBlocks(5, 2*time.Second), minTermTimeout)
	assert.Equal(t, 2, c.getLeader().index)
}

func TestLeaderRequestsTheCertificatesOfItsParent(t *testing.T) {
	c := startClusterWithoutNullification(t, 2)
	assert.Less(t, c.requireBlocks(5, 2*time.Second), minTermTimeout)
	assert.Equal(t, 2, c.getLeader().index)
}

func TestBlocksAreFetchedFromAnOnlineMember(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.killNodes(c.nodes[0])
	c.RunFor(time.Second)
	engine := c.nodes[6].engine
	assert.Equal(t, c.nodes[1].id, engine.selectSource(c.getTime(), c.nodes[1].id))
	assert.NotEqual(t, c.nodes[0].id, engine.selectSource(c.getTime(), c.nodes[0].id))
}
