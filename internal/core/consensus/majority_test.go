package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/signature"
)

// startSlowCluster returns a cluster whose quorum needs slow, which never finishes an execution. The others hold 65%.
func startSlowCluster(t *testing.T, modifyMajority func(result *Result)) (c *testCluster, slow *testNode) {
	c = startTestCluster(t, []uint64{15, 20, 32, 13, 10, 10})
	slow, c.storesProposals = c.nodes[0], true
	c.establishLeader(c.nodes[2])
	c.postponeExecution = func(node *testNode, _ []byte) error {
		if node == slow {
			node.engine.ReportOverrun(c.getTime())
			return ErrInProgress
		}
		return nil
	}
	for _, node := range c.nodes {
		node.modifyMessage = func(message *Message) {
			if message.Result != nil && message.Result.Majority != nil {
				modifyMajority(message.Result)
			}
		}
	}
	c.killNodes(c.nodes[1])
	return c, slow
}

func TestNeededMemberStoresAndSignsTheBlockOfAMajority(t *testing.T) {
	c, slow := startSlowCluster(t, func(*Result) {})
	term, mirrorCount := slow.getTerm(), slow.mirrorCount
	require.Less(t, c.requireBlocks(3, time.Second), leaderHeartbeatInterval+testBlockInterval+10*time.Millisecond)
	require.True(t, slow.getStatus().IsShortOfCPU)
	require.Less(t, c.requireBlocks(15, time.Second), testBlockInterval+10*time.Millisecond, "the leader no longer waits for its heartbeat")
	c.requireBlocks(40, 3*time.Second) // The member tries to execute once per paceWindow.
	require.Equal(t, term, slow.getTerm())
	require.GreaterOrEqual(t, slow.storedCount, 20)
	require.GreaterOrEqual(t, slow.mirrorCount-mirrorCount, slow.storedCount-1, "each vote waits for the mirror")

	c.postponeExecution = func(*testNode, []byte) error { return nil }
	c.RunFor(2 * paceWindow)
	require.False(t, slow.getStatus().IsShortOfCPU)
}

func TestMembersThatKeepUpReceiveNoResult(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.requireBlocks(3, time.Second)
	c.dropMessages(func(_, _ *testNode, message *Message) bool {
		require.Nil(t, message.Result)
		return false
	})
	c.requireBlocks(50, 5*time.Second)
}

// startUnneededSlowCluster returns a cluster whose quorum does not need slow, whose execution lags.
func startUnneededSlowCluster(t *testing.T) (c *testCluster, slow *testNode) {
	c = startTestCluster(t, []uint64{15, 20, 32, 13, 10, 10})
	slow, c.storesProposals = c.nodes[0], true
	c.establishLeader(c.nodes[2])
	c.postponeExecution = func(node *testNode, _ []byte) error {
		if node == slow {
			return ErrNotReady
		}
		return nil
	}
	slow.tip.IsExecutionLagging = true
	c.RunFor(time.Second)
	return c, slow
}

func TestUnneededSlowMemberStoresRunsOfBlocksAndVerifiesTwoCertificatesPerRun(t *testing.T) {
	c, slow := startUnneededSlowCluster(t)
	checkCount, findInvalid := 0, slow.engine.config.FindInvalidSignatures
	slow.engine.config.FindInvalidSignatures = func(items []signature.Item) []int {
		checkCount++
		return findInvalid(items)
	}
	storedCount, votedCount, finalizedCount := slow.storedCount, slow.storedForVoteCount, len(c.finalized)
	const duration = 4 * time.Second
	c.RunFor(duration)
	blockCount := len(c.finalized) - finalizedCount
	require.InDelta(t, blockCount, slow.storedCount-storedCount, 4)
	require.Equal(t, votedCount, slow.storedForVoteCount)
	require.Less(t, checkCount, blockCount*3/2, "%d blocks have twice as many certificates", blockCount)
	require.False(t, slow.engine.getSenderStatus().CanPropose)

	term := slow.getTerm()
	c.killNodes(c.nodes[1])
	require.Less(t, c.requireBlocks(20, 3*time.Second), leaderHeartbeatInterval+2*testBlockInterval)
	require.Equal(t, term, slow.getTerm())
}

// Certificates of other members overtake the leader's messages, also those of a term that has ended.
func TestSlowMemberStoresTheBlocksOfALongBacklogOfProposals(t *testing.T) {
	c, slow := startUnneededSlowCluster(t)
	leader, resumedAt := c.getLeader(), c.Now()+2*maxHeldMessages*testBlockInterval
	slow.isFetching = true
	c.delayMessages(func(from, to *testNode, _ *Message) time.Duration {
		if from == leader && to == slow {
			return max(0, resumedAt-c.Now())
		}
		return 0
	})
	c.RunFor(resumedAt - c.Now() - time.Second)
	height := c.finalized[len(c.finalized)-1].Header.Height
	require.Greater(t, height, slow.tip.Certified.Header.Height+maxHeldMessages)
	c.establishLeader(c.nodes[1])
	c.RunFor(resumedAt - c.Now() + 2*periodicInterval)
	require.Greater(t, slow.headers[c.finalizedHashes[height]].Height, uint64(maxHeldMessages))
}

func TestSlowMemberDoesNotVoteOnAResultWithoutAMajority(t *testing.T) {
	c, slow := startSlowCluster(t, func(result *Result) { result.Majority = nil })
	c.requireStall(3 * time.Second)
	require.Zero(t, slow.storedCount)
}

func TestMemberDoesNotSignAnInvalidMajority(t *testing.T) {
	keepSigners := func(result *Result, indexes ...int) {
		kept := &protocol.Certificate{Vote: result.Majority.Vote}
		for index, signed := range result.Majority.ListSignatures() {
			if slices.Contains(indexes, index) {
				kept.AddSignature(index, *signed)
			}
		}
		result.Majority = kept
	}
	for name, modifyMajority := range map[string]func(*Result){
		"45% of the stake": func(result *Result) { keepSigners(result, 2, 3) },
		"an invalid signature": func(result *Result) {
			for _, signed := range result.Majority.ListSignatures() {
				signed[0] ^= 1
				break
			}
		},
		"a signer beyond the committee": func(result *Result) {
			keepSigners(result, 2, 3, 4, 5)
			result.Majority.AddSignature(6, protocol.Signature{})
		},
		"another parent view": func(result *Result) { result.Majority.Vote.ParentView-- },
		"finalize votes":      func(result *Result) { result.Majority.Vote.Kind = protocol.VoteFinalize },
		"another header":      func(result *Result) { result.Header.Time += 2 },
		"the signatures of another block": func(result *Result) {
			result.Header.Time += 2
			result.Majority.Vote.HeaderHash = protocol.HashValue(&result.Header)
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
	c, slow := startSlowCluster(t, func(*Result) {})
	c.requireBlocks(3, time.Second)
	slow.engine.epoch.lockedView = slow.engine.epoch.view + 1
	term, lockedView := slow.getTerm(), slow.engine.epoch.lockedView
	require.True(t, c.RunUntil(time.Second, func() bool { return slow.getTerm() != term }))
	require.False(t, slices.ContainsFunc(slow.sentVotes, func(vote protocol.Vote) bool {
		return vote.Kind == protocol.VoteNotarize && vote.View >= lockedView && GetTerm(vote.View) == term
	}))
}

func TestOnlyTheLeaderMaySendAResult(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	leader, receiver := c.getLeader(), c.nodes[6]
	sendResult := func(sender *testNode, view uint64) error {
		payload := sender.engine.encodeMessage(&Message{Result: &Result{View: view}})
		return receiver.engine.Handle(c.getTime(), sender.id, peer.TopicConsensus, payload)
	}
	require.NoError(t, sendResult(leader, leader.engine.epoch.view))
	require.ErrorIs(t, sendResult(c.nodes[5], leader.engine.epoch.view), ErrInvalidMessage)
	require.ErrorIs(t, sendResult(leader, 0), ErrInvalidMessage)
}

func TestStoredBlocksCountAsLoad(t *testing.T) {
	c, slow := startSlowCluster(t, func(*Result) {})
	c.fillShare = 1
	c.requireBlocks(3, time.Second)
	require.Equal(t, slow.engine.timing.getMaxLoadAllowance(slow.engine.epoch.maxTermCount), slow.getStatus().LoadAllowance)
}

func TestSlowMemberStoresNoResultThatNoCertificateProves(t *testing.T) {
	c, slow := startUnneededSlowCluster(t)
	c.getLeader().modifyMessage = func(message *Message) {
		if message.Result != nil {
			message.Result.Header.Time += 2
		}
	}
	c.RunFor(2 * periodicInterval)
	storedCount := slow.storedCount
	c.requireBlocks(40, 3*time.Second)
	require.Equal(t, storedCount, slow.storedCount)
}

func TestMembersOfAnOverloadedShardKeepExecutingAndKeepTheirLeader(t *testing.T) {
	c := startLedCluster(t, stallStakes)
	term := c.getLeader().getTerm()
	c.postponeExecution = func(node *testNode, _ []byte) error {
		node.engine.ReportOverrun(c.getTime())
		node.engine.overrun.count++
		return nil
	}
	c.requireBlocks(2, time.Second)
	require.Less(t, c.requireBlocks(40, 4*time.Second), testBlockInterval+10*time.Millisecond)
	for _, node := range c.nodes {
		require.False(t, node.getStatus().IsShortOfCPU)
		require.True(t, node.engine.getSenderStatus().IsShortOfCPU)
	}
	require.Equal(t, term, c.getLeader().getTerm())
}
