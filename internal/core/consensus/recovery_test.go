package consensus

import (
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
	"github.com/nalora/nalora/protocol/codec"
)

// backUpDisk returns a function that restores the current content of the node's disk.
func (n *testNode) backUpDisk() (restore func()) {
	records, headers, tip := slices.Clone(n.records), maps.Clone(n.headers), n.tip
	return func() { n.records, n.headers, n.tip = records, headers, tip }
}

// requireConsistentVotes checks all votes that the node's processes have ever sent.
func (n *testNode) requireConsistentVotes(t *testing.T) {
	t.Helper()
	notarized := map[[2]uint64]protocol.Hash{}
	for _, vote := range n.sentVotes {
		if key := [2]uint64{vote.Epoch, vote.View}; vote.Kind == protocol.VoteNotarize {
			if hash, isKnown := notarized[key]; isKnown {
				require.Equal(t, hash, vote.HeaderHash, "view %d", vote.View)
			}
			notarized[key] = vote.HeaderHash
		}
	}
}

func TestStalledShardResumesWithAnyDisk(t *testing.T) {
	for _, disk := range []string{"current", "old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			c := startTestCluster(t, stallStakes)
			restores := []func(){c.nodes[0].backUpDisk(), c.nodes[1].backUpDisk()}
			c.requireBlocks(10, time.Second)
			c.killNodes(c.nodes[:2]...)
			c.requireStall(20 * time.Second)
			for index, node := range c.nodes[:2] {
				switch disk {
				case "old":
					restores[index]()
				case "empty":
					node.wipeDisk()
				}
			}
			c.startNodes(c.nodes[:2]...)
			t.Logf("first block after %s", c.requireBlocks(1, time.Second))
			c.requireRecovery(time.Second, c.nodes...)
			assert.True(t, c.nodes[0].getStatus().IsLogComplete)
		})
	}
}

func TestWholeCommitteeSurvivesPowerLossAtEveryStep(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1})
	c.epochDuration = 700 * time.Millisecond
	for offset := time.Duration(0); offset < 60*time.Millisecond; offset += time.Millisecond {
		c.RunFor(offset)
		c.killNodes(c.nodes...)
		c.startNodes(c.nodes...)
		c.requireBlocks(2, 3*time.Second)
	}
	for _, node := range c.nodes {
		node.requireConsistentVotes(t)
	}
	assert.Empty(t, c.evidence)
}

func TestRestartedValidatorOnlyNullifiesUpToItsFence(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	node := c.nodes[3]
	for range 10 {
		c.RunFor(time.Duration(c.random.IntN(100)) * time.Millisecond)
		highestSignedView := node.sentVotes[len(node.sentVotes)-1].View
		node.wipeDisk()
		node.sentVotes = nil
		node.start(false)
		c.requireRecovery(2*time.Second, node)
		c.requireBlocks(3, time.Second)
		require.GreaterOrEqual(t, node.engine.recovery.fence, highestSignedView)
		for _, vote := range node.sentVotes {
			require.True(t, vote.View > node.engine.recovery.fence || vote.Kind == protocol.VoteNullify, "%+v", vote)
		}
	}
}

func TestIdleShardProducesBlocksForARestartedValidator(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.hasWork = false
	c.requireBlocks(5, 6*time.Second)
	c.startNodes(c.nodes[6])
	c.requireRecovery(300*time.Millisecond, c.nodes[6])
}

func TestNoProbeSucceedsWithoutAThirdOfCompleteLogs(t *testing.T) {
	for name, startNode := range map[string]func(node *testNode){
		"empty":    func(node *testNode) { node.wipeDisk(); node.start(false) },
		"restored": func(node *testNode) { node.start(true); node.start(false) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, stallStakes)
			c.killNodes(c.nodes...)
			for _, node := range c.nodes[:5] {
				startNode(node)
			}
			c.startNodes(c.nodes[5:]...)
			c.requireStall(10 * time.Second)
			for _, node := range c.nodes {
				assert.Equal(t, PhaseProbing, node.getStatus().Phase)
			}
		})
	}
}

func TestProbeOfAStoppedShardWaitsForActiveResponders(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.killNodes(c.nodes[:5]...)
	c.RunFor(time.Second)
	c.startNodes(c.nodes[:3]...) // 48% restarted and 26% active.
	c.RunFor(activeReplyTimeout - 50*time.Millisecond)
	assert.Equal(t, PhaseProbing, c.nodes[0].getStatus().Phase)
	c.requireBlocks(1, time.Second)
}

// stopShardBehindLaggingMember leaves a shard whose quorum needs node 0, which cannot leave epoch 0 yet, and node 1.
func stopShardBehindLaggingMember(t *testing.T) *testCluster {
	c := newTestCluster(t, []uint64{1, 1, 1, 1})
	c.epochDuration = 2 * time.Second
	c.startNodes(c.nodes...)
	c.RunFor(3 * time.Second)
	c.killNodes(c.nodes[0], c.nodes[1], c.nodes[3])
	c.RunFor(time.Second)
	c.nodes[0].wipeDisk()
	c.nodes[0].isFetching = true
	c.startNodes(c.nodes[:2]...)
	return c
}

func TestWaitForActiveRespondersOverlapsCatchingUp(t *testing.T) {
	c := stopShardBehindLaggingMember(t)
	c.requireStall(2 * activeReplyTimeout)
	c.nodes[0].isFetching = false
	c.requireBlocks(1, activeReplyTimeout/2)
}

func TestSilenceDuringAPartitionDoesNotShortenTheWaitForActiveResponders(t *testing.T) {
	c := stopShardBehindLaggingMember(t)
	c.requireStall(2 * activeReplyTimeout)
	c.dropMessages(func(_, _ *testNode, _ *Message) bool { return true })
	c.requireStall(activeReplyTimeout)
	c.nodes[0].isFetching, c.getDelay = false, fixDelay(time.Millisecond)
	c.RunFor(activeReplyTimeout - 50*time.Millisecond)
	assert.Equal(t, PhaseProbing, c.nodes[0].getStatus().Phase)
	assert.Equal(t, PhaseProbing, c.nodes[1].getStatus().Phase)
	c.requireBlocks(1, time.Second)
}

func TestResponderThatWithholdsItsVotesCannotMakeTheShardLookRunning(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.nodes[0].withholdsVotes = true
	c.startNodes(c.nodes[2:]...) // Node 1 is active with 15%, and node 0 claims another 20%.
	c.requireStall(time.Second)
	c.requireBlocks(1, 4*time.Second)
}

// The restart follows the notarization of the closing block, so the members must recover again in the next epoch.
func TestResponderThatWithholdsItsVotesDelaysARecoveryOnlyOnce(t *testing.T) {
	c := startLedCluster(t, stallStakes)
	c.epochDuration = time.Second
	c.dropVotes(func(vote *protocol.Vote) bool {
		header := c.nodes[0].headers[vote.HeaderHash]
		return vote.Kind == protocol.VoteFinalize && header != nil && header.IsClosing()
	})
	epoch := c.nodes[6].engine.epoch
	require.True(t, c.RunUntil(2*time.Second, func() bool { return epoch.views[epoch.notarizedView].isClosing }))
	c.RunFor(10 * time.Millisecond)
	c.nodes[0].withholdsVotes = true
	c.startNodes(c.nodes[2:]...)
	c.RunFor(10 * time.Millisecond)
	c.dropVotes(func(*protocol.Vote) bool { return false })
	c.requireBlocks(1, 2*activeReplyTimeout)
	require.True(t, c.finalized[len(c.finalized)-1].Header.IsClosing())
	c.requireBlocks(1, activeReplyTimeout)
}

func TestPeersExposeAnOldVoteLog(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	node := c.nodes[4]
	restore := node.backUpDisk()
	c.requireBlocks(5, time.Second)
	c.killNodes(c.nodes[0], c.nodes[1], node)
	restore()
	node.start(false)
	assert.True(t, node.getStatus().IsLogComplete)
	c.RunFor(100 * time.Millisecond)
	node.start(false)
	assert.False(t, node.getStatus().IsLogComplete)
}

func TestFullDiskStopsVotesUntilWritesSucceed(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	node := c.nodes[0]
	node.diskErr, node.sentVotes = syscall.ENOSPC, nil
	assert.Less(t, c.requireBlocks(20, 3*time.Second), time.Second)
	require.ErrorIs(t, node.getStatus().Err, syscall.ENOSPC)
	c.killNodes(c.nodes[1])
	node.sentVotes = nil
	c.requireStall(5 * time.Second)
	assert.Empty(t, node.sentVotes)
	node.diskErr = nil
	c.requireBlocks(1, 3*time.Second)
	assert.NoError(t, node.getStatus().Err)
}

func TestVoteLogStaysBounded(t *testing.T) {
	c := startTestCluster(t, []uint64{1})
	c.requireBlocks(maxLogBytes/250, time.Hour)
	assert.Less(t, len(slices.Concat(c.nodes[0].records...)), maxLogBytes+4096)
	assert.Less(t, len(c.nodes[0].engine.epoch.views), 2*viewWindow)
	c.startNodes(c.nodes...)
	c.requireBlocks(1, time.Second)
}

func TestStalledShardPassesTheFenceWithoutATimeout(t *testing.T) {
	for name, restartedIndexes := range map[string][]int{"other members": {3, 4, 5}, "leaders": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, stallStakes)
			c.startTerm(c.nodes[0])
			var restarted []*testNode
			for _, index := range restartedIndexes {
				restarted = append(restarted, c.nodes[index])
			}
			c.killNodes(restarted...)
			c.requireStall(10 * time.Second)
			c.startNodes(restarted...)
			c.requireBlocks(1, minTermTimeout/4)
		})
	}
}

func TestFencedMemberFetchesTheNextParent(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1})
	c.dropVotes(func(vote *protocol.Vote) bool { return vote.Kind == protocol.VoteFinalize })
	c.RunFor(200 * time.Millisecond)
	node, epoch := c.nodes[3], c.nodes[0].engine.epoch
	c.killNodes(node)
	c.dropMessages(func(_, _ *testNode, message *Message) bool { return message.Proposal != nil }) // It would fetch its parent too.
	c.RunFor(20 * time.Millisecond)
	parentHash, _ := epoch.getBlockHash(epoch.notarizedView)
	delete(node.headers, parentHash)
	node.start(false)
	require.True(t, c.RunUntil(BaseGracePeriod/2, func() bool { return node.headers[parentHash] != nil }), "before a block is due")
	assert.Equal(t, PhaseFenced, node.getStatus().Phase)
}

func TestSilentWitnessDelaysAStoppedShardOnce(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.hasSilentWitness = true
	c.killNodes(c.nodes...)
	c.startNodes(c.nodes...)
	c.requireStall(activeReplyTimeout - 150*time.Millisecond)
	c.requireBlocks(1, 500*time.Millisecond)
}

func TestSilentWitnessDoesNotDelayARestartIntoARunningShard(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	c.hasSilentWitness = true
	c.startNodes(c.nodes[6])
	c.requireRecovery(activeReplyTimeout/2, c.nodes[6])
}

func TestCertificateShownToOneMemberStopsARolledBackCommittee(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	var restores []func()
	for _, node := range c.nodes {
		restores = append(restores, node.backUpDisk())
	}
	c.requireBlocks(10, time.Second)
	c.killNodes(c.nodes...)
	for index, node := range c.nodes {
		restores[index]()
		node.sentVotes = nil
	}
	c.hasSilentWitness = true
	c.startNodes(c.nodes...)
	c.RunFor(activeReplyTimeout / 4)
	c.nodes[6].engine.AddWitnessedFinalization(c.getTime(), &c.finalized[len(c.finalized)-1].Certificate, peer.ID{1})
	c.requireStall(10 * time.Second)
	for _, node := range c.nodes {
		assert.Empty(t, node.sentVotes)
		assert.True(t, node.getStatus().LacksCertifiedBlock)
		assert.True(t, node.getStatus().LacksCompleteLogs)
	}
}

func TestBlockLogIsSyncedOncePerVote(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1})
	c.requireBlocks(3, time.Second)
	node := c.nodes[3]
	node.blockSyncCount, node.mirrorCount = 0, 0
	c.requireBlocks(20, 3*time.Second)
	assert.Equal(t, node.mirrorCount, node.blockSyncCount)
	assert.InDelta(t, 40, node.mirrorCount, 2, "notarize and finalize votes")
}

func TestAbandonedViewsAddNothingAfterARestart(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1})
	c.killNodes(c.nodes...)
	for _, node := range c.nodes {
		node.start(true)
	}
	c.requireStall(time.Second)
	status := c.nodes[0].getStatus()
	order := &Restart{View: GetFirstView(1 << 30), BlockView: status.NotarizedView, BlockHash: status.NotarizedHash}
	for _, node := range c.nodes {
		node.restart = order
	}
	c.startNodes(c.nodes...)
	engine := c.nodes[0].engine
	require.True(t, c.RunUntil(time.Second, func() bool { return engine.epoch.view > order.View }))
	late := &protocol.Certificate{Vote: protocol.Vote{Network: testNetworkID, View: order.BlockView + 1, Kind: protocol.VoteFinalize}}
	for index, node := range c.nodes {
		late.AddSignature(index, node.key.Sign(codec.Encode(&late.Vote)))
	}
	engine.AddWitnessedFinalization(c.getTime(), late, peer.ID{1})
	require.NoError(t, engine.verifyAndAddCertificate(c.getTime(), late, peer.ID{1}))
	require.LessOrEqual(t, engine.epoch.finalizedView, order.BlockView)
	c.requireRecovery(time.Second, c.nodes...)
}

func TestReplayedRestartOrderDoesNotCompleteAnOldLog(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1})
	c.killNodes(c.nodes...)
	for _, node := range c.nodes {
		node.start(true)
	}
	c.requireStall(time.Second)
	status := c.nodes[0].getStatus()
	var restores []func()
	for _, node := range c.nodes {
		node.restart = &Restart{View: GetFirstView(1 << 30), BlockView: status.NotarizedView, BlockHash: status.NotarizedHash}
		restores = append(restores, node.backUpDisk())
	}
	c.startNodes(c.nodes...)
	c.requireBlocks(10, 3*time.Second)
	c.killNodes(c.nodes...)
	for _, restore := range restores {
		restore()
	}
	c.nodes[2].restart, c.nodes[3].restart = nil, nil
	c.startNodes(c.nodes...)
	c.signWithoutQuorum(c.nodes[:2]...)
	for _, node := range c.nodes[:2] {
		require.True(t, node.engine.restart.hasVoted)
		node.engine.AddWitnessedFinalization(c.getTime(), &c.finalized[len(c.finalized)-1].Certificate, peer.ID{1})
	}
	c.RunFor(time.Second)
	for _, node := range c.nodes {
		assert.False(t, node.getStatus().IsLogComplete)
	}
}

func TestOnlyARestartOrderLooksLikeARestart(t *testing.T) {
	counter := ceremony.Counter(0).SelectNext(testStart)
	first, second := counter.GetView(), counter.SelectNext(time.Time{}).GetView()
	assert.Equal(t, GetFirstView(uint64(testStart.UnixMilli())), first, "the view of an order of version 4")
	assert.True(t, ceremony.IsRestartBetween(1, ceremony.Counter(0).SelectNext(time.Time{}).GetView()))
	assert.True(t, ceremony.IsRestartBetween(GetFirstView(1_000_000), first))
	assert.True(t, ceremony.IsRestartBetween(first+1000*TermLength, second))
	assert.False(t, ceremony.IsRestartBetween(1, GetFirstView(100_000_000)))
	assert.False(t, ceremony.IsRestartBetween(first, first+60_000*TermLength))
}

// signWithoutQuorum lets signers sign their order, as if the other members had consented and then stopped.
func (c *testCluster) signWithoutQuorum(signers ...*testNode) {
	for _, node := range signers {
		for index := range node.engine.epoch.members {
			node.engine.epoch.members[index].consentedAt = c.getTime()
		}
	}
	c.requireStall(time.Second)
}

func TestSignersOfAnUncertifiedOrderAskForAnotherAndSignIt(t *testing.T) {
	c := startTestCluster(t, []uint64{1, 1, 1, 1})
	c.killNodes(c.nodes...)
	for index, node := range c.nodes[:3] {
		node.start(index < 2)
	}
	c.requireStall(time.Second)
	startWithOrder := func(term uint64, nodes ...*testNode) {
		status := c.nodes[0].getStatus()
		for _, node := range nodes {
			node.restart = &Restart{View: GetFirstView(term), BlockView: status.NotarizedView, BlockHash: status.NotarizedHash}
		}
		c.startNodes(nodes...)
	}
	startWithOrder(1<<30, c.nodes[:2]...)
	c.signWithoutQuorum(c.nodes[:2]...)
	c.nodes[0].restart, c.nodes[1].restart = nil, nil
	c.startNodes(c.nodes...)
	c.RunFor(2 * restartTimeout)
	require.True(t, c.nodes[0].getStatus().LacksCompleteLogs)
	startWithOrder(1<<31, c.nodes...)
	c.requireBlocks(10, 3*time.Second)
}
