package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/chain"
	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/internal/peer/peertest"
)

// replaceSources makes successorCount nodes the sources. They have joined by snapshot, hold no earlier block,
// and know of no node that does. It returns the former source, which follows them.
func (c *cluster) replaceSources(successorCount int) (former *testNode) {
	former = c.sources[0]
	c.appendEpochs(3)
	c.filterMessage = func(_ *peertest.Message, header Envelope) bool { return header.Kind != KindGetBackfill }
	var successors []*testNode
	for range successorCount {
		successor := c.addNode(Config{MaxCatchUpBytes: snapshotLag})
		c.waitForTip(successor, time.Second)
		successors = append(successors, successor)
	}
	for _, successor := range successors {
		require.False(c.t, successor.IsHistoryComplete())
		successor.backfill.snapshotSource = peer.ID{}
	}
	c.sources = successors
	c.runFor(2 * bulkTimeout)
	return former
}

func TestRetiredNodeWaitsUntilTwoSuccessorsStoreItsBlocks(t *testing.T) {
	c := newCluster(t, 1, 1)
	retired := c.replaceSources(3)
	retired.SetSuccessors(listIDs(c.sources...))
	c.filterMessage = func(message *peertest.Message, header Envelope) bool {
		return header.Kind != KindGetBackfill || message.From == c.sources[0].id
	}
	c.runUntil(time.Minute, c.sources[0].IsHistoryComplete)
	c.runFor(time.Minute)
	require.False(t, retired.IsHistoryReplicated(), "only one successor stores the blocks")

	c.filterMessage = nil
	c.runUntil(time.Minute, retired.IsHistoryReplicated)
	retired.isDown = true
	for _, successor := range c.sources {
		c.runUntil(time.Minute, successor.IsHistoryComplete)
		successor.RequireHistory()
	}
}

func TestSuccessorsThatLagConfirmNothing(t *testing.T) {
	c := newCluster(t, 3, 1)
	retired, successors := c.sources[0], c.sources[1:]
	c.sources = c.sources[:1]
	c.appendBlocks(3)
	retired.SetSuccessors(listIDs(successors...))
	c.filterMessage = func(_ *peertest.Message, header Envelope) bool { return header.Kind != KindData }
	c.runFor(5 * time.Second)
	require.False(t, retired.IsHistoryReplicated())
	c.filterMessage = nil
	c.runUntil(5*time.Second, retired.IsHistoryReplicated)
}

func TestBlocksThatASuccessorHasDeletedAreNotReplicated(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.appendBlocks(3)
	require.True(t, c.sources[0].IsCoveredBy(&chain.Inventory{FirstHeight: 1}))
	require.False(t, c.sources[0].IsCoveredBy(&chain.Inventory{FirstHeight: 2}))
}

func TestMembersBackfillFromTheirFollower(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.replaceSources(2).SetFollowing(true)
	c.filterMessage = nil
	for _, member := range c.sources {
		c.runUntil(time.Minute, member.IsHistoryComplete)
		member.RequireHistory()
	}
}

func TestMembersThatAllLostTheirDataSyncFromTheirFollower(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.appendEpochs(3)
	follower := c.sources[0]
	c.sources = []*testNode{c.addNode(Config{}), c.addNode(Config{MaxCatchUpBytes: snapshotLag})}
	follower.SetFollowing(true)
	for _, member := range c.sources {
		c.waitForTip(member, 5*time.Second)
	}
}

func TestBackfillFindsTheOnlySourceWithTheNextBlock(t *testing.T) {
	c := newCluster(t, 1, 1)
	holder := c.replaceSources(12)
	c.appendBlocks(20) // Every source has some blocks of the joiner's gap.
	joiner := c.addNode(Config{MaxCatchUpBytes: snapshotLag})
	c.waitForTip(joiner, time.Second)
	c.runFor(time.Minute)
	c.sources = append(c.sources, holder)
	c.filterMessage = func(message *peertest.Message, header Envelope) bool {
		return header.Kind != KindGetBackfill || message.From == joiner.id
	}
	c.runUntil(3*backfillInterval<<maxBackfillDoublings+time.Second, joiner.IsHistoryComplete)
}
