package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// In a committee of equalStakes, the first faultyCount members are all leaders but two, and hold just under a third.
const faultyCount = promisedLeaderCount - 1

// startDistantCluster returns a recovered cluster that has measured its roundTrip.
func startDistantCluster(t *testing.T, stakes []uint64, roundTrip time.Duration) *testCluster {
	t.Helper()
	c := newTestCluster(t, stakes)
	c.getDelay = fixDelay(roundTrip / 2)
	c.startNodes(c.nodes...)
	c.requireRecovery(5*time.Second, c.nodes...)
	return c
}

// delayMessages adds getDelay to the current delays, or drops a message for which it is negative.
func (c *testCluster) delayMessages(getDelay func(from, to *testNode, message *Message) time.Duration) {
	getBaseDelay := c.getDelay
	c.getDelay = func(from, to *testNode, message *Message) time.Duration {
		if delay := getDelay(from, to, message); delay >= 0 {
			return getBaseDelay(from, to, message) + delay
		}
		return -1
	}
}

// repeatEvery runs step now and after every interval.
func (c *testCluster) repeatEvery(interval time.Duration, step func()) {
	step()
	c.RunAfter(interval, func() { c.repeatEvery(interval, step) })
}

// broadcastForged sends message with the node's current status to the other nodes.
func (n *testNode) broadcastForged(message *Message) {
	payload := n.engine.encodeMessage(message)
	for _, id := range n.engine.epoch.otherMemberIDs {
		n.Send(id, peer.TopicConsensus, payload)
	}
}

// leaderFaults make a leader useless while it keeps sending heartbeats.
var leaderFaults = map[string]func(c *testCluster, leader *testNode){
	"no proposal": func(_ *testCluster, leader *testNode) { leader.isStuck = true },
	"proposal just before the timeout": func(c *testCluster, leader *testNode) {
		c.delayMessages(func(from, to *testNode, message *Message) time.Duration {
			if from != leader || message.Proposal == nil {
				return 0
			} else if to.index%2 == 0 {
				return -1
			}
			return max(0, to.engine.getTermDeadline().Sub(c.getTime())-promisedRoundTrip)
		})
	},
	"slow blocks without work": func(_ *testCluster, leader *testNode) { leader.isCensoring, leader.proposalDelay = true, time.Hour },
	"fast blocks without work": func(_ *testCluster, leader *testNode) { leader.isCensoring = true },
	"withheld certificates": func(_ *testCluster, leader *testNode) {
		leader.modifyMessage = func(message *Message) { message.Certificates = nil }
	},
	"false fence": func(_ *testCluster, leader *testNode) {
		leader.modifyMessage = func(message *Message) { message.Sender.FirstActiveView, message.Certificates = 1<<40, nil }
	},
}

func TestEightFaultyLeadersInARowFitTheLivenessBound(t *testing.T) {
	for name, injectFault := range leaderFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startDistantCluster(t, equalStakes, promisedRoundTrip)
			c.establishLeader(c.nodes[0])
			for _, leader := range c.nodes[:faultyCount] {
				leader.withholdsVotes = true
				injectFault(c, leader)
			}
			gap, _ := c.measureWorkGap(7 * time.Second)
			assert.Less(t, gap, livenessBound-gatewayAllowance)
			assert.Equal(t, faultyCount, c.getLeader().index)
		})
	}
}

func TestLeadersThatFailAtAnySpacingLeaveShortGaps(t *testing.T) {
	for spacing := time.Duration(0); spacing <= time.Second; spacing += 125 * time.Millisecond {
		t.Run(spacing.String(), func(t *testing.T) {
			t.Parallel()
			c := startDistantCluster(t, equalStakes, promisedRoundTrip)
			c.establishLeader(c.nodes[0])
			for index, leader := range c.nodes[:faultyCount] {
				c.RunAfter(time.Duration(index)*spacing, func() { c.killNodes(leader) })
			}
			gap, _ := c.measureWorkGap(faultyCount*spacing + 2*time.Second)
			assert.Less(t, gap, 2500*time.Millisecond)
		})
	}
}

// The faulty leaders finalize quickly, and their blocks are empty or full of other work.
func TestOnlyFullBlocksWithoutTheDueWorkPostponeTheDeadlineAndOnlyOnce(t *testing.T) {
	for _, fillShare := range []float64{0, 1} {
		c := startTestCluster(t, stallStakes)
		c.establishLeader(c.nodes[1])
		c.RunFor(2 * BaseGracePeriod)
		c.nodes[1].isCensoring, c.nodes[2].isCensoring, c.fillShare = true, true, fillShare
		gap, _ := c.measureWorkGap(5 * time.Second)
		engine := c.nodes[6].engine
		termCount := engine.epoch.maxTermCount
		allowance := time.Duration(fillShare) * engine.timing.getMaxLoadAllowance(termCount)
		expected := BaseGracePeriod + allowance/2 + 2*(minTermTimeout+allowance/time.Duration(2*termCount))
		assert.Greater(t, gap, expected)
		assert.Less(t, gap, expected+2*testBlockInterval)
	}
}

func TestLateProposalDoesNotPostponeTheTimeout(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.startTerm(c.nodes[0])
	const deadline = BaseGracePeriod + minTermTimeout
	c.delayMessages(func(from, to *testNode, message *Message) time.Duration {
		if to.index == 0 && len(message.Votes) > 0 {
			return -1
		} else if from.index == 0 && message.Proposal != nil {
			return deadline - 2*testBlockInterval
		}
		return 0
	})
	view := c.nodes[6].getStatus().View
	assert.True(t, c.RunUntil(deadline+10*time.Millisecond, func() bool { return c.nodes[6].getStatus().View > view }))
}

// The faulty member shows a nullification to node 3 alone, whose timeout would then end before the next leader's term begins.
func TestFaultyMemberCannotKeepOthersOutOfATerm(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1})
	c.startTerm(c.nodes[0])
	c.nodes[0].isStuck = true
	c.RunFor(10 * time.Millisecond)
	node, term := c.nodes[3], c.nodes[3].getTerm()
	node.undeliveredAt = c.getTime().Add(-2*BaseGracePeriod - time.Millisecond) // Due, even with the spare time.
	nullification := buildCertificate(c.nodes[:3], node.getStatus().View, protocol.VoteNullify, protocol.Hash{})
	node.runOnLoop(0, func(time.Time) {
		require.NoError(t, node.receiveMessage(c.nodes[0], &Message{
			Sender: c.nodes[0].engine.getSenderStatus(), Certificates: []*protocol.Certificate{nullification},
		}))
	})
	c.nodes[1].isStuck = true // Its proposal would carry the certificate.
	assert.True(t, c.RunUntil(5*time.Millisecond, func() bool { return min(c.nodes[1].getTerm(), c.nodes[2].getTerm()) > term }))
}

func TestFalseFenceNeitherKeepsAFaultyLeaderNorEndsAnHonestTerm(t *testing.T) {
	c := startTestCluster(t, equalStakes)
	c.establishLeader(c.nodes[0])
	c.nodes[0].isStuck = true
	c.nodes[20].modifyMessage = func(message *Message) { message.Sender.FirstActiveView = 1 << 40 }
	c.RunFor(3 * time.Second)
	c.messageCount = 0
	gap, blockCount := c.measureWorkGap(3 * time.Second)
	assert.Less(t, gap, 2*testBlockInterval)
	assert.Less(t, c.messageCount/blockCount, 9*24)
}

func TestProbesForceFewEmptyBlocksAndReplies(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.hasWork = false
	replyCount := 0
	c.nodes[0].modifyMessage = func(message *Message) {
		if message.ProbeReply != nil {
			replyCount++
		}
	}
	c.repeatEvery(10*time.Millisecond, func() { c.nodes[6].broadcastForged(&Message{ProbeNonce: 1}) })
	c.RunFor(5 * time.Second)
	blockCount := len(c.finalized)
	c.RunFor(10 * time.Second)
	assert.Less(t, len(c.finalized)-blockCount, 20)
	assert.LessOrEqual(t, replyCount, int(15*time.Second/(periodicInterval/2)))
}

func TestCertificateRequestsAreServedAtALimitedRate(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.messageCount = 0
	status := c.nodes[6].engine.getSenderStatus()
	status.FinalizedView = 0
	for range 100 {
		require.NoError(t, c.nodes[0].receiveMessage(c.nodes[6], &Message{Sender: status, RequestView: 1 << 40}))
	}
	assert.Equal(t, 1, c.messageCount)
}

func TestSenderOfAnInvalidCertificateIsIgnoredForAGrowingTime(t *testing.T) {
	c, node := startSingleNode(t)
	forged := buildCertificate(c.nodes[1:], 1, protocol.VoteFinalize, protocol.Hash{1})
	forged.Vote.View = 1 << 30
	checkCount := 0
	c.repeatEvery(10*time.Millisecond, func() {
		if node.receiveMessage(c.nodes[1], &Message{Certificates: []*protocol.Certificate{forged}}) != nil {
			checkCount++
		}
	})
	c.RunFor(10 * time.Second)
	assert.Equal(t, 11, checkCount, "the first message, one after 0.5 s, and then one per maxOffenderPenalty")
	valid := buildCertificate(c.nodes[1:], 1, protocol.VoteNullify, protocol.Hash{})
	require.NoError(t, node.receiveMessage(c.nodes[2], &Message{Certificates: []*protocol.Certificate{valid}}))
	assert.Equal(t, GetFirstView(1), node.getStatus().View)
}

func TestRepairedMemberIsHeardASecondAfterItsLastInvalidMessage(t *testing.T) {
	c, node := startSingleNode(t)
	forged := buildCertificate(c.nodes[1:], 1, protocol.VoteFinalize, protocol.Hash{1})
	forged.Vote.View = 1 << 30
	for refusalCount := 0; refusalCount < 8; c.RunFor(10 * time.Millisecond) {
		if node.receiveMessage(c.nodes[1], &Message{Certificates: []*protocol.Certificate{forged}}) != nil {
			refusalCount++
		}
	}
	c.RunFor(time.Second)
	valid := buildCertificate(c.nodes[1:], 1, protocol.VoteNullify, protocol.Hash{})
	require.NoError(t, node.receiveMessage(c.nodes[1], &Message{Certificates: []*protocol.Certificate{valid}}))
	assert.Equal(t, GetFirstView(1), node.getStatus().View)
}

func TestSenderOfInvalidVotesIsIgnored(t *testing.T) {
	c := startLedCluster(t, []uint64{1, 1, 1, 1})
	c.nodes[2].schedulingDelay = 5 * time.Millisecond // So the invalid vote is among the first three.
	c.nodes[3].modifyMessage = func(message *Message) {
		for index := range message.Votes {
			message.Votes[index].Signature = c.nodes[3].key.Sign(fmt.Append(nil, message.Votes[index].Vote))
		}
	}
	c.requireBlocks(100, 10*time.Second)
	invalidCount := 0
	for _, isValid := range c.signatureValidity {
		if !isValid {
			invalidCount++
		}
	}
	assert.InDelta(t, 10, invalidCount, 9, "without a penalty there are two per block")
}

func TestFalsePongsOfAMinorityDoNotMoveTheTimeouts(t *testing.T) {
	c := startTestCluster(t, equalStakes)
	for _, node := range c.nodes[:faultyCount] {
		node.modifyMessage = func(message *Message) { message.Pong = &Pong{WriteMicroseconds: 1 << 40} }
	}
	c.RunFor(pingInterval)
	assert.Equal(t, minTermTimeout, c.nodes[24].engine.timing.getTermTimeout())
}

// No view ends without the vote of the first member, and the faulty one holds over half of the other stake.
func TestFalsePongsDoNotMoveTheTimeoutsOfAHeavyMember(t *testing.T) {
	c := startTestCluster(t, []uint64{40, 33, 27})
	c.nodes[1].modifyMessage = func(message *Message) { message.Pong = &Pong{WriteMicroseconds: 1 << 40} }
	c.RunFor(pingInterval)
	assert.Equal(t, minTermTimeout, c.nodes[0].engine.timing.getTermTimeout())
}

func TestOneSenderCannotFillTheBufferOfTheNextEpoch(t *testing.T) {
	c, node := startSingleNode(t)
	nextEpoch := SenderStatus{Epoch: 1, View: 1}
	for range 2 * maxEarlyMessagesPerSender {
		require.NoError(t, node.receiveMessage(c.nodes[1], &Message{Sender: nextEpoch, Proposal: &Proposal{Payload: make([]byte, 1<<20)}}))
		require.NoError(t, node.receiveMessage(c.nodes[2], &Message{Sender: nextEpoch}))
	}
	byteCount := 0
	for _, early := range node.engine.earlyMessages.messages {
		byteCount += len(codec.Encode(early.message))
	}
	assert.LessOrEqual(t, byteCount, maxEarlyBytesPerSender)
	assert.Len(t, node.engine.earlyMessages.messages, 1+maxEarlyMessagesPerSender)
}

func TestLeaderMayFillMoreOfTheBufferOfTheNextEpoch(t *testing.T) {
	for payloadBytes, expectedCount := range map[int]int{1: 2 * maxQueuedProposals, 1 << 20: MaxProposalBytes>>20 - 1} {
		c, node := startSingleNode(t)
		node.engine.epoch.view = GetFirstView(1)
		leader := c.nodes[node.engine.epoch.getLeaderIndex(node.engine.epoch.view)]
		for range expectedCount + 5 {
			message := &Message{Sender: SenderStatus{Epoch: 1, View: 1}, Proposal: &Proposal{Payload: make([]byte, payloadBytes)}}
			require.NoError(t, node.receiveMessage(leader, message))
		}
		assert.Len(t, node.engine.earlyMessages.messages, expectedCount)
	}
}

func TestFalseEpochClaimsHideNoHonestOne(t *testing.T) {
	c, node := startSingleNode(t)
	c.RunFor(time.Millisecond)
	for _, claimant := range []*testNode{c.nodes[3], c.nodes[1], c.nodes[3]} {
		require.NoError(t, node.receiveMessage(claimant, &Message{Sender: SenderStatus{Epoch: 2}}))
	}
	c.RunFor(periodicInterval)
	assert.Equal(t, []peer.ID{c.nodes[3].id, c.nodes[1].id}, node.catchUpSources)
}

func TestNewEpochDoesNotGiveFaultyLeadersASecondTerm(t *testing.T) {
	c := startTestCluster(t, equalStakes)
	c.startTerm(c.nodes[0])
	for _, leader := range c.nodes[:faultyCount-1] {
		leader.isStuck = true
	}
	c.nodes[faultyCount-1].isCensoring = true // It closes the epoch.
	c.epochDuration = c.Now() + 1100*time.Millisecond
	gap, _ := c.measureWorkGap(3 * time.Second)
	assert.Less(t, gap, 2*time.Second)
}

func TestIgnoredLeaderIsSkippedAtOnce(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.establishLeader(c.nodes[0])
	for _, node := range c.nodes[1:] {
		require.Error(t, node.engine.Handle(c.getTime(), c.nodes[0].id, peer.TopicConsensus, []byte("malformed")))
	}
	assert.Less(t, c.requireBlocks(4, 2*time.Second), minTermTimeout)
	assert.Equal(t, 1, c.getLeader().index)
}
