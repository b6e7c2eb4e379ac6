package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// startLedCluster returns a recovered cluster whose first node is the established leader.
func startLedCluster(t *testing.T, stakes []uint64) *testCluster {
	t.Helper()
	c := startTestCluster(t, stakes)
	c.establishLeader(c.nodes[0])
	c.RunFor(10 * time.Millisecond)
	return c
}

// castNullify makes the node vote nullify in its current view, and forgets its earlier votes.
func (n *testNode) castNullify() {
	n.engine.epoch.round.isRejected, n.sentVotes = true, nil
	n.runOnLoop(0, func(time.Time) {})
}

func (n *testNode) countVotes(kind protocol.VoteKind) (count int) {
	for _, vote := range n.sentVotes {
		if vote.Kind == kind {
			count++
		}
	}
	return count
}

func (n *testNode) receiveCertificate(certificate *protocol.Certificate) {
	require.NoError(n.cluster.t, n.receiveMessage(n.cluster.nodes[1], &Message{
		Sender: n.engine.epoch.members[1].status, Certificates: []*protocol.Certificate{certificate},
	}))
}

func TestLockedMemberSignsOnlyNullifyUntilAFinalizationUnlocksIt(t *testing.T) {
	c := startLedCluster(t, []uint64{1, 1, 1, 1})
	node := c.nodes[3]
	term, lockedView := node.getTerm(), node.getStatus().View
	dropsFinalize := true
	c.dropVotes(func(vote *protocol.Vote) bool { return dropsFinalize && vote.Kind == protocol.VoteFinalize })
	node.castNullify()
	require.True(t, c.RunUntil(BaseGracePeriod, func() bool { return node.getStatus().View == lockedView+3 }))
	assert.Equal(t, lockedView, node.engine.log.signer.View, "it has signed nothing in the later views")
	assert.Len(t, node.sentVotes, node.countVotes(protocol.VoteNullify))

	dropsFinalize = false
	c.requireBlocks(4, time.Second)
	assert.Positive(t, node.countVotes(protocol.VoteNotarize))
	assert.Positive(t, node.countVotes(protocol.VoteFinalize))
	assert.Equal(t, term, node.getTerm())
}

func TestOnlyAFinalizationAtTheHighestNullifiedViewEndsTheLock(t *testing.T) {
	c := startLedCluster(t, []uint64{1, 1, 1, 1})
	node, view := c.nodes[3], c.nodes[3].getStatus().View
	c.killNodes(c.nodes[:3]...)
	for offset := range uint64(2) {
		node.castNullify()
		c.RunFor(5 * time.Millisecond)
		node.receiveCertificate(buildCertificate(c.nodes[:3], view+offset, protocol.VoteNotarize, protocol.Hash{1}))
	}
	epoch := node.engine.epoch
	assert.False(t, epoch.isLocked(GetFirstView(node.getTerm()+1)), "the lock ends with its term")
	node.receiveCertificate(buildCertificate(c.nodes[:3], view, protocol.VoteFinalize, protocol.Hash{1}))
	assert.True(t, epoch.isLocked(view+2))
	node.receiveCertificate(buildCertificate(c.nodes[:3], view+1, protocol.VoteFinalize, protocol.Hash{1}))
	assert.False(t, epoch.isLocked(view+2))
}

// The other members may have nullified the view of a notarization that this member sees late.
func TestLockedMemberNullifiesTheViewOfALateNotarization(t *testing.T) {
	c := startLedCluster(t, []uint64{1, 1, 1, 1})
	node, view := c.nodes[3], c.nodes[3].getStatus().View
	c.killNodes(c.nodes[:3]...)
	node.castNullify()
	c.RunFor(5 * time.Millisecond)
	node.runOnLoop(0, func(time.Time) {
		node.receiveCertificate(buildCertificate(c.nodes[:3], view+1, protocol.VoteNotarize, protocol.Hash{1}))
	})
	c.RunFor(5 * time.Millisecond)
	assert.Contains(t, node.sentVotes, node.signVote(view+1, protocol.VoteNullify, protocol.Hash{}).Vote)
}

// Nodes 2 and 3 are locked. Node 1 has no reason of its own, but the term can finalize nothing more.
func TestMemberJoinsALockedThird(t *testing.T) {
	c := startLedCluster(t, []uint64{1, 1, 1, 1})
	c.nodes[0].withholdsVotes = true
	c.nodes[2].castNullify()
	c.nodes[3].castNullify()
	assert.True(t, c.RunUntil(10*time.Millisecond, func() bool { return c.getLeader() == c.nodes[1] }))
}

func TestNullifyVotesThatAFinalizationHasPassedDoNotAddUpToAThird(t *testing.T) {
	c := startLedCluster(t, []uint64{1, 1, 1, 1})
	term := c.nodes[3].getTerm()
	for _, node := range c.nodes[1:] {
		node.castNullify()
		c.requireBlocks(3, time.Second)
		c.RunFor(10 * time.Millisecond)
	}
	assert.Equal(t, term, c.nodes[3].getTerm())
}

func TestInvalidProposalEndsItsTermAtOnce(t *testing.T) {
	c := startLedCluster(t, stallStakes)
	c.nodes[0].buildPayload = func() []byte { return nil }
	assert.True(t, c.RunUntil(testBlockInterval, func() bool { return c.getLeader() == c.nodes[1] }))
}

func TestPausesOfMembersDoNotRemoveTheLeader(t *testing.T) {
	c := startDistantCluster(t, equalStakes, 10*time.Millisecond)
	c.establishLeader(c.nodes[faultyCount])
	term := c.nodes[0].getTerm()
	for _, leader := range c.nodes[:faultyCount] {
		leader.isStuck, leader.withholdsVotes = true, true
	}
	c.repeatEvery(1100*time.Millisecond, func() {
		c.nodes[promisedLeaderCount+c.random.IntN(2*faultyCount)].pausedUntil = c.Now() + 300*time.Millisecond
	})
	gap, _ := c.measureWorkGap(15 * time.Second)
	assert.Less(t, gap, 700*time.Millisecond)
	assert.Equal(t, term, c.nodes[0].getTerm())
}

// Through the leader, the finalization would take four hops after the proposal instead of two.
func TestMembersFinalizeTheFirstViewOfATermThemselves(t *testing.T) {
	c := startDistantCluster(t, stallStakes, promisedRoundTrip)
	c.startTerm(c.nodes[0])
	observer := c.nodes[6]
	view := observer.getStatus().View
	require.True(t, c.RunUntil(time.Second, func() bool { return !observer.engine.epoch.round.proposalAt.IsZero() }))
	assert.True(t, c.RunUntil(promisedRoundTrip+promisedWriteLatency, func() bool { return observer.getStatus().FinalizedView >= view }))
}

func TestMemberThatHasNotAppliedAFinalizationDoesNotTimeOut(t *testing.T) {
	c := startLedCluster(t, stallStakes)
	node := c.nodes[6]
	node.isFetching, node.sentVotes = true, nil
	c.postponeExecution = func(executing *testNode, _ []byte) error {
		if executing == node {
			return ErrInProgress
		}
		return nil
	}
	c.requireBlocks(20, 2*time.Second)
	assert.Zero(t, node.countVotes(protocol.VoteNullify))
}

func TestLeaderStaysAcrossEpochs(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.epochDuration = time.Second
	c.establishLeader(c.nodes[2])
	firstIndex := len(c.finalized)
	assert.Less(t, c.requireBlocks(60, 4*time.Second), 2*testBlockInterval)
	require.Greater(t, c.nodes[6].getStatus().Epoch, uint64(1))
	for _, certified := range c.finalized[firstIndex:] {
		require.Equal(t, 2, c.nodes[6].engine.epoch.getLeaderIndex(certified.Certificate.Vote.View))
	}
}

// A closing block that was proposed again can have certificates of several terms.
func TestMemberThatResumesAtAnotherTermFollowsTheOthers(t *testing.T) {
	c := startLedCluster(t, stallStakes)
	c.epochDuration = time.Second
	node := c.nodes[6]
	require.True(t, c.RunUntil(time.Second, func() bool { return node.getStatus().Epoch == 1 }))
	node.engine.epoch.resumedTerm = 1
	c.requireBlocks(3, time.Second)
	node.sentVotes = nil
	c.requireBlocks(3, time.Second)
	assert.Zero(t, node.countVotes(protocol.VoteNullify))
	assert.Positive(t, node.countVotes(protocol.VoteFinalize))
}

func TestFinalizationAboveTheProbedViewEndsTheFenceWithinTheTerm(t *testing.T) {
	c := startLedCluster(t, stallStakes)
	node, term := c.nodes[5], c.nodes[5].getTerm()
	node.sentVotes = nil
	node.start(false)
	c.requireRecovery(time.Second, node)
	c.requireBlocks(3, time.Second)
	require.NotEmpty(t, node.sentVotes)
	assert.Greater(t, node.sentVotes[0].View, node.engine.recovery.probedView+1)
	assert.Equal(t, term, node.getTerm())
}

func TestFenceWithoutAFinalizationCoversTheNextTerm(t *testing.T) {
	c := startLedCluster(t, stallStakes)
	term := c.nodes[6].getTerm()
	c.killNodes(c.nodes...)
	c.startNodes(c.nodes...)
	c.requireBlocks(1, time.Second)
	assert.Equal(t, term+2, GetTerm(c.finalized[len(c.finalized)-1].Certificate.Vote.View))
}

func buildSingleViewNullification(signers []*testNode, view uint64) *protocol.Certificate {
	vote := protocol.Vote{Network: testNetworkID, View: view, Kind: protocol.VoteNullify, IsSingleView: true}
	certificate := &protocol.Certificate{Vote: vote}
	for _, signer := range signers {
		certificate.AddSignature(signer.index, signer.key.Sign(codec.Encode(&vote)))
	}
	return certificate
}

// Version 2 could finalize view 2 after it had nullified view 1.
func TestNullificationOfVersion2CoversOnlyItsView(t *testing.T) {
	c, node := startSingleNode(t)
	epoch := node.engine.epoch
	node.receiveCertificate(buildSingleViewNullification(c.nodes[1:], 1))
	assert.EqualValues(t, 2, epoch.view)
	node.receiveCertificate(buildCertificate(c.nodes[1:], 3, protocol.VoteNullify, protocol.Hash{}))
	_, missingView := epoch.listNullifications(0, GetFirstView(1))
	assert.EqualValues(t, 2, missingView)
	node.receiveCertificate(buildSingleViewNullification(c.nodes[1:], 2))
	nullifications, missingView := epoch.listNullifications(0, GetFirstView(1))
	assert.Zero(t, missingView)
	assert.Len(t, nullifications, 3)
}

func TestNullificationOfATermReplacesOneOfVersion2(t *testing.T) {
	c, node := startSingleNode(t)
	single := buildSingleViewNullification(c.nodes[1:], 1)
	whole := buildCertificate(c.nodes[1:], 1, protocol.VoteNullify, protocol.Hash{})
	for _, certificate := range []*protocol.Certificate{single, whole, single} {
		node.receiveCertificate(certificate)
	}
	assert.Equal(t, GetFirstView(1), node.getStatus().View)
	assert.Equal(t, whole.Vote, node.engine.epoch.getCertificate(1, protocol.VoteNullify).Vote)
}

func TestCommitteeContinuesFromTheVoteLogsOfVersion2(t *testing.T) {
	c := newTestCluster(t, []uint64{1, 1, 1, 1})
	for index, node := range c.nodes { // The members have stopped in views 2 to 4.
		var stored []*protocol.Certificate
		for view := range uint64(min(index+1, 3)) {
			stored = append(stored, buildSingleViewNullification(c.nodes[1:], view+1))
		}
		signer := signerState{IsComplete: true, View: uint64(len(stored) + 1), KindMask: 1 << protocol.VoteNullify}
		node.records = encodeRecords(signer, stored)
	}
	c.startNodes(c.nodes...)
	c.requireBlocks(3, time.Second)
	assert.Empty(t, c.evidence)
}

func TestVotesAndCertificatesShareMessagesUnderLoad(t *testing.T) {
	c := startDistantCluster(t, equalStakes, 10*time.Millisecond)
	c.establishLeader(c.nodes[0])
	c.nodes[0].proposalDelay = -testBlockInterval
	c.requireBlocks(3, time.Second)
	var voteMessageCount, certificateMessageCount int
	c.delayMessages(func(from, to *testNode, message *Message) time.Duration {
		if from.index == 24 && len(message.Votes) > 0 {
			voteMessageCount++
		}
		if to.index == 24 && len(message.Certificates) > 0 {
			certificateMessageCount++
			assert.NotNil(t, message.Proposal)
		}
		return 0
	})
	const blockCount = 40
	c.requireBlocks(blockCount, time.Second)
	assert.InDelta(t, blockCount, voteMessageCount, 1)
	assert.InDelta(t, blockCount, certificateMessageCount, 1)
}

func TestFinalizationAtTheProbedViewLeavesTheFence(t *testing.T) {
	c, node := startSingleNode(t)
	node.engine.setFence()
	node.receiveCertificate(buildCertificate(c.nodes[1:], 1, protocol.VoteFinalize, protocol.Hash{1}))
	assert.Equal(t, GetFirstView(2)-1, node.engine.recovery.fence, "an earlier process may have signed in view 2")
	node.receiveCertificate(buildCertificate(c.nodes[1:], 2, protocol.VoteFinalize, protocol.Hash{2}))
	assert.EqualValues(t, 2, node.engine.recovery.fence)
}

func TestNoNullifyVoteCoversAnEarlierFinalizeVote(t *testing.T) {
	var log voteLog
	require.True(t, log.permitsVote(5, protocol.VoteFinalize))
	log.recordVote(5, protocol.VoteFinalize)
	assert.False(t, log.permitsVote(4, protocol.VoteNullify))
	assert.False(t, log.permitsVote(5, protocol.VoteNullify))
	assert.True(t, log.permitsVote(6, protocol.VoteNullify))
}
