package statesync

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/protocol"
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
		successor.backfill.offers = nil
	}
	c.sources = successors
	c.runFor(10 * time.Second)
	return former
}

func TestRetiredNodeWaitsUntilTwoSuccessorsStoreItsBlocks(t *testing.T) {
	c := newCluster(t, 1, 1)
	retired := c.replaceSources(3)
	retired.SetSuccessors(buildCommittee(listIDs(c.sources...)))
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

func TestRetiredNodeLearnsOfARefusalThatFollowsTheReplication(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.appendBlocks(3)
	retired, successors := c.sources[0], c.sources[1:]
	retired.SetSuccessors(buildCommittee(listIDs(successors...)))
	c.runUntil(5*time.Second, retired.IsHistoryReplicated)
	require.False(t, retired.IsRefusedBySuccessors())
	for _, successor := range successors {
		successor.config.MayServe = func(id peer.ID) bool { return id != retired.id }
		successor.config.IsFormerMember = func(id peer.ID) bool { return id == retired.id }
	}
	c.runUntil(5*time.Second, retired.IsRefusedBySuccessors)
}

func TestSuccessorsThatLagConfirmNothing(t *testing.T) {
	c := newCluster(t, 3, 1)
	retired, successors := c.sources[0], c.sources[1:]
	c.sources = c.sources[:1]
	c.appendBlocks(3)
	retired.SetSuccessors(buildCommittee(listIDs(successors...)))
	c.filterMessage = func(_ *peertest.Message, header Envelope) bool { return header.Kind != KindData }
	c.runFor(5 * time.Second)
	require.False(t, retired.IsHistoryReplicated())
	c.filterMessage = nil
	c.runUntil(5*time.Second, retired.IsHistoryReplicated)
}

func TestBlocksThatASuccessorHasDeletedAreNotReplicated(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.appendBlocks(3)
	require.True(t, c.sources[0].IsCoveredBy(&blockstore.Inventory{FirstHeight: 1}))
	require.False(t, c.sources[0].IsCoveredBy(&blockstore.Inventory{FirstHeight: 2}))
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

func TestOnlyMemberBackfillsFromItsFollower(t *testing.T) {
	c := newCluster(t, 1, 1)
	follower := c.replaceSources(1)
	member := c.sources[0]
	member.backfill.isFailing, member.config.ListSources = false, func() []peer.ID { return nil }
	follower.SetFollowing(true)
	c.filterMessage = nil
	c.runUntil(time.Minute, member.IsHistoryComplete)
	member.RequireHistory()
}

// completeArchive has released every height, so a node backfills only the header hashes of a gap.
type completeArchive struct{ chain.Archive }

func (completeArchive) GetReleasedHeight() uint64 { return math.MaxUint64 }
func (completeArchive) GetArchivedHeight() uint64 { return math.MaxUint64 }

// Without the hashes no node can verify the archive, or prove that the tip extends a wallet's checkpoint.
func TestMembersWithAnArchiveGetTheHeaderHashesFromTheirFollower(t *testing.T) {
	c := newCluster(t, 1, 1)
	holder := c.sources[0]
	c.appendEpochs(3)
	c.archive = completeArchive{}
	c.filterMessage = func(_ *peertest.Message, header Envelope) bool { return header.Kind != KindGetHashes }
	members := []*testNode{c.addNode(Config{MaxCatchUpBytes: snapshotLag}), c.addNode(Config{MaxCatchUpBytes: snapshotLag})}
	for _, member := range members {
		c.waitForTip(member, time.Second)
	}
	c.sources = members
	c.runFor(10 * time.Second)
	gap := members[0].ListGaps()[0]
	require.True(t, gap.NextHash < gap.End && gap.NextBlock >= gap.End, "expected only missing hashes in %+v", gap)
	require.False(t, members[1].CanFillGap(members[0].GetInventory()))

	holder.SetFollowing(true)
	c.filterMessage = nil
	for _, member := range members {
		c.runUntil(time.Minute, member.IsHistoryComplete)
	}
}

func TestHeaderHashesOfDeletedBlocksMustBeReplicatedToo(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.appendEpochs(3)
	c.archive = completeArchive{}
	retired := c.addNode(Config{MaxCatchUpBytes: snapshotLag})
	c.waitForTip(retired, time.Second)
	c.runUntil(time.Minute, func() bool { return retired.IsHistoryComplete() && retired.GetFirstHeight() > 10 })
	require.True(t, retired.IsCoveredBy(&blockstore.Inventory{FirstHeight: 10}))
	require.False(t, retired.IsCoveredBy(&blockstore.Inventory{
		FirstHeight: 10, Gaps: []blockstore.Gap{{NextHash: 1, NextBlock: 10, End: 10}},
	}))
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
	c.runUntil(5800*time.Millisecond, joiner.IsHistoryComplete)
}

// buildCommittee gives each of ids the same stake.
func buildCommittee(ids []peer.ID) *protocol.Committee {
	committee := &protocol.Committee{Directory: protocol.Directory{NodeKeys: ids}}
	for range ids {
		committee.Document.Members = append(committee.Document.Members, protocol.Member{Stake: 10})
	}
	return committee
}

func TestRetiredNodeBelievesOnlyRequestedReportsOfOverAThirdOfTheStake(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.appendBlocks(20)
	retired := c.sources[0]
	var successors []peer.ID
	for index := range 9 {
		successors = append(successors, peer.ID{byte(100 + index)})
	}
	retired.SetSuccessors(buildCommittee(successors))
	requireAfterReports := func(isExpected bool, requestID uint64, reporters ...peer.ID) {
		header := Envelope{Kind: KindInventory, RequestID: requestID, Height: 1 << 40}
		report := header.EncodeMessage(&InventoryReport{Inventory: blockstore.Inventory{FirstHeight: 1}})
		for _, reporter := range reporters {
			require.NoError(t, retired.Handle(c.now, reporter, peer.TopicFeed, report))
		}
		require.Equal(t, isExpected, retired.IsHistoryReplicated())
		require.Equal(t, isExpected, retired.IsRefusedBySuccessors())
	}
	requireAfterReports(false, 0, successors...)
	requireAfterReports(false, retired.handover.requestID, successors[0], successors[1], successors[2], successors[2], peer.ID{99})
	requireAfterReports(true, retired.handover.requestID, successors[3])
}
