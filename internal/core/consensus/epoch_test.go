package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

var disjointStakes = [][]uint64{{1, 1, 1, 1, 0, 0, 0, 0}, {0, 0, 0, 0, 1, 1, 1, 1}}

func (c *testCluster) findClosingHeader() *protocol.CertifiedHeader {
	for _, certified := range c.finalized {
		if certified.Header.IsClosing() {
			return certified
		}
	}
	return nil
}

func TestDisjointCommitteeTakesOverWithoutAPause(t *testing.T) {
	c := startTestCluster(t, disjointStakes...)
	c.establishLeader(c.nodes[0]) // The new committee would skip to any other position in the rotation.
	c.epochDuration = time.Second
	assert.Less(t, c.requireBlocks(50, 5*time.Second), 100*time.Millisecond)
	c.killNodes(c.nodes[:4]...)
	c.requireBlocks(5, time.Second)
	assert.Zero(t, c.nodes[4].getStatus().NullifiedViewCount)
}

func TestMessagesOfTheNextEpochAreKept(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.epochDuration = time.Second
	c.establishLeader(c.nodes[0]) // So the next epochs skip no term.
	c.getDelay = func(_, to *testNode, message *Message) time.Duration {
		if to.index > 2 && message.Proposal == nil && len(message.Certificates) == 1 &&
			message.Certificates[0].Vote.Kind == protocol.VoteFinalize {
			return 80 * time.Millisecond
		}
		return time.Millisecond
	}
	nullifiedViewCount := c.nodes[0].getStatus().NullifiedViewCount
	assert.Less(t, c.requireBlocks(60, 5*time.Second), 150*time.Millisecond)
	assert.Equal(t, nullifiedViewCount, c.nodes[0].getStatus().NullifiedViewCount)
}

func TestClosingCertificateHoldsLateSignatures(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.epochDuration = time.Second
	c.killNodes(c.nodes[6])
	c.nodes[5].schedulingDelay = 20 * time.Millisecond
	c.requireBlocks(30, 3*time.Second)
	assert.Len(t, c.findClosingHeader().Certificate.Signatures, 6)
	assert.Less(t, len(c.finalized[5].Certificate.Signatures), 6)
}

func TestClosingBlockIsProposedAgainAfterItsLeaderCrashes(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.epochDuration = time.Second
	var notarized *protocol.Vote
	c.dropMessages(func(from, _ *testNode, message *Message) bool {
		for _, certificate := range message.Certificates {
			if header := from.headers[certificate.Vote.HeaderHash]; notarized == nil && header != nil && header.IsClosing() {
				notarized = &certificate.Vote
				c.RunAfter(0, func() { c.killNodes(from) })
			}
		}
		return false
	})
	c.dropVotes(func(vote *protocol.Vote) bool {
		return notarized != nil && vote.Kind == protocol.VoteFinalize && vote.Epoch == 0 && vote.View == notarized.View
	})
	c.requireBlocks(25, 5*time.Second)
	closing := c.findClosingHeader().Certificate.Vote
	assert.Equal(t, notarized.HeaderHash, closing.HeaderHash)
	assert.Equal(t, notarized.View, closing.ParentView)
}

func TestUnrecoveredCandidatesProbeTheirFirstEpoch(t *testing.T) {
	c := startTestCluster(t, disjointStakes...)
	c.epochDuration = time.Second
	c.dropMessages(func(_, _ *testNode, message *Message) bool {
		return message.ProbeNonce != 0 && message.Sender.Epoch == 0
	})
	c.startNodes(c.nodes[4:]...)
	c.requireBlocks(30, 5*time.Second)
	for _, node := range c.nodes[4:] {
		require.Equal(t, protocol.VoteNullify, node.sentVotes[0].Kind)
	}
}

func TestVoteLogOfALaterEpochIsKeptWhileTheChainCatchesUp(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.epochDuration = time.Second
	c.requireBlocks(50, 5*time.Second)
	node := c.nodes[2]
	node.testChain, node.sentVotes = newTestChain(node), nil
	node.start(false)
	c.requireRecovery(2*time.Second, node)
	for _, vote := range node.sentVotes {
		assert.GreaterOrEqual(t, vote.Epoch, uint64(2))
	}
}

func TestVoteLogKeepsTheOnlyCopyOfAClosingCertificate(t *testing.T) {
	c := startTestCluster(t, []uint64{35, 32, 31, 2})
	c.epochDuration = time.Second
	// Only node 0 learns of the closing certificate, and it then loses its data directory.
	c.dropMessages(func(from, _ *testNode, _ *Message) bool {
		epoch := from.engine.epoch
		return from.index == 0 && (epoch.number > 0 || (epoch.finalizedView > 0 && epoch.views[epoch.finalizedView].isClosing))
	})
	c.startTerm(c.nodes[0])
	require.True(t, c.RunUntil(5*time.Second, func() bool { return c.nodes[0].engine.log.signer.Epoch == 1 }))
	c.RunFor(100 * time.Millisecond)
	require.Zero(t, c.nodes[2].getStatus().Epoch)
	c.nodes[0].testChain, c.getDelay = newTestChain(c.nodes[0]), fixDelay(time.Millisecond)
	c.startNodes(c.nodes[0])
	c.requireBlocks(1, 3*time.Second)
}

func TestStallAcrossSeveralBoundaries(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.epochDuration = time.Second
	c.killNodes(c.nodes[:2]...)
	c.requireStall(4 * time.Second)
	c.startNodes(c.nodes[:2]...)
	assert.Less(t, c.requireBlocks(20, 10*time.Second), time.Second)
	c.requireRecovery(time.Second, c.nodes...)
}

// The other members are no longer in its committee, so they send it nothing of their own accord.
func TestMemberInAnEarlierEpochIsToldToCatchUp(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1}, []uint64{1, 1, 1, 0})
	c.epochDuration = time.Second
	node := c.nodes[3]
	c.killNodes(node)
	c.RunFor(2 * time.Second)
	node.start(false)
	assert.True(t, c.RunUntil(2*periodicInterval, func() bool { return len(node.catchUpSources) > 0 }))
}

func TestClosingCertificateDoesNotWaitForAnOfflineMember(t *testing.T) {
	c := startLedCluster(t, stallStakes)
	c.epochDuration = 2 * time.Second
	c.killNodes(c.nodes[1])
	assert.Less(t, c.requireBlocks(50, 3*time.Second), testBlockInterval+minTermTimeout/4)
	assert.NotNil(t, c.findClosingHeader())
}
