package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// startSlowCluster returns a cluster whose quorum needs slow, which never finishes an execution. The others hold 65%.
func startSlowCluster(t *testing.T, modifyMajority func(majority *Majority)) (c *testCluster, slow *testNode) {
	c = startTestCluster(t, []uint64{15, 20, 32, 13, 10, 10})
	slow, c.storesProposals = c.nodes[0], true
	c.establishLeader(c.nodes[2])
	c.postponeExecution = func(node *testNode, _ []byte) error {
		if node == slow {
			return ErrInProgress
		}
		return nil
	}
	for _, node := range c.nodes {
		node.modifyMessage = func(message *Message) {
			if message.Majority != nil {
				modifyMajority(message.Majority)
			}
		}
	}
	c.killNodes(c.nodes[1])
	return c, slow
}

func TestNeededMemberStoresAndSignsTheBlockOfAMajority(t *testing.T) {
	c, slow := startSlowCluster(t, func(*Majority) {})
	term, mirrorCount := slow.getTerm(), slow.mirrorCount
	require.Less(t, c.requireBlocks(3, time.Second), BaseGracePeriod)
	require.True(t, slow.getStatus().IsStoring)
	require.Less(t, c.requireBlocks(20, 2*time.Second), testBlockInterval+10*time.Millisecond, "the leader no longer waits for a timeout")
	require.Equal(t, term, slow.getTerm())
	require.GreaterOrEqual(t, slow.storedCount, 20)
	require.GreaterOrEqual(t, slow.mirrorCount-mirrorCount, slow.storedCount-1, "each vote waits for the mirror")

	c.postponeExecution = func(*testNode, []byte) error { return nil }
	c.requireBlocks(3, time.Second)
	require.False(t, slow.getStatus().IsStoring)
}

func TestMembersThatKeepUpReceiveNoMajority(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.dropMessages(func(_, _ *testNode, message *Message) bool {
		require.Nil(t, message.Majority)
		return false
	})
	c.requireBlocks(50, 5*time.Second)
}

func TestMemberDoesNotSignAnInvalidMajority(t *testing.T) {
	keepSigners := func(majority *Majority, indexes ...int) {
		kept := protocol.Certificate{Vote: majority.Votes.Vote}
		for index, signed := range majority.Votes.ListSignatures() {
			if slices.Contains(indexes, index) {
				kept.AddSignature(index, *signed)
			}
		}
		majority.Votes = kept
	}
	for name, modifyMajority := range map[string]func(*Majority){
		"45% of the stake": func(majority *Majority) { keepSigners(majority, 2, 3) },
		"an invalid signature": func(majority *Majority) {
			for _, signed := range majority.Votes.ListSignatures() {
				signed[0] ^= 1
				break
			}
		},
		"a signer beyond the committee": func(majority *Majority) {
			keepSigners(majority, 2, 3, 4, 5)
			majority.Votes.AddSignature(6, protocol.Signature{})
		},
		"another parent view": func(majority *Majority) { majority.Votes.Vote.ParentView-- },
		"another header":      func(majority *Majority) { majority.Result = codec.Encode(&protocol.Header{Height: 1}) },
		"the signatures of another block": func(majority *Majority) {
			header := &protocol.Header{Height: 1}
			majority.Votes.Vote.HeaderHash, majority.Result = protocol.HashValue(header), codec.Encode(header)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, slow := startSlowCluster(t, modifyMajority)
			c.requireStall(3 * time.Second)
			require.Zero(t, slow.storedCount)
		})
	}
}

func TestLockedMemberDoesNotSignAMajority(t *testing.T) {
	c, slow := startSlowCluster(t, func(*Majority) {})
	c.requireBlocks(3, time.Second)
	slow.engine.epoch.lockedView = slow.engine.epoch.view + 1
	term, lockedView := slow.getTerm(), slow.engine.epoch.lockedView
	require.True(t, c.RunUntil(time.Second, func() bool { return slow.getTerm() != term }))
	require.False(t, slices.ContainsFunc(slow.sentVotes, func(vote protocol.Vote) bool {
		return vote.Kind == protocol.VoteNotarize && vote.View >= lockedView && GetTerm(vote.View) == term
	}))
}

func TestOnlyTheLeaderMaySendAMajorityOfNotarizeVotes(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	leader, receiver := c.getLeader(), c.nodes[6]
	sendMajority := func(sender *testNode, kind protocol.VoteKind) error {
		vote := sender.engine.newVote(sender.engine.epoch.view, kind, 1, protocol.Hash{1})
		message := &Message{Majority: &Majority{Votes: protocol.Certificate{Vote: vote}}}
		message.Majority.Votes.AddSignature(0, protocol.Signature{})
		return receiver.engine.Handle(c.getTime(), sender.id, peer.TopicConsensus, sender.engine.encodeMessage(message))
	}
	require.NoError(t, sendMajority(leader, protocol.VoteNotarize))
	require.ErrorIs(t, sendMajority(c.nodes[5], protocol.VoteNotarize), ErrInvalidMessage)
	require.ErrorIs(t, sendMajority(leader, protocol.VoteFinalize), ErrInvalidMessage)
}
