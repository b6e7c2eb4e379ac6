package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/internal/core/retry"
)

func (c *cluster) reportHeight(from, to *testNode) {
	from.sendMessage(to.id, KindStatus, 0, nil)
	c.advanceStep()
}

func (c *cluster) finalizeByConsensus(member *testNode) {
	member.Now = c.now
	member.AdvanceToTip()
}

func TestBlocksInFlightAreNotRequested(t *testing.T) {
	c := newCluster(t, 1, 1)
	member := c.startMember()
	clear(c.sentCounts[member.id])
	c.appendBlocks(1)
	c.reportHeight(c.sources[0], member)
	c.runFor(claimGracePeriod / 2)
	c.finalizeByConsensus(member)
	c.runFor(claimGracePeriod)
	require.Zero(t, c.sentCounts[member.id][KindGetBlocks])
}

func TestRepeatedClaimsDoNotPostponeTheRequest(t *testing.T) {
	c := newCluster(t, 1, 1)
	member := c.startMember()
	c.appendBlocks(1)
	for range 2 * claimGracePeriod / stepDuration {
		c.reportHeight(c.sources[0], member)
	}
	require.Equal(t, c.getTipHeight(), member.GetHeight())
}

func TestNodeWithoutProgressAsksAPenalizedClaimant(t *testing.T) {
	c := newCluster(t, 1, 1)
	member := c.startMember()
	c.runFor(pollInterval)
	member.download.AddPenalty(c.now, c.sources[0].id)
	c.appendBlocks(1)
	c.reportHeight(c.sources[0], member)
	c.waitForTip(member, 2*claimGracePeriod)
}

// startStreaming returns a member that has applied the first of the three responses that it needs.
func (c *cluster) startStreaming() *testNode {
	member := c.startMember()
	for range 2*maxMessageRuns + 1 {
		c.reference.CloseEpoch()
	}
	c.appendBlocks(1)
	c.reportHeight(c.sources[0], member)
	c.runUntil(time.Second, member.IsStreaming)
	return member
}

func TestStreamingGoesOnWithoutPauseDespiteAPenalty(t *testing.T) {
	c := newCluster(t, 1, 1)
	member := c.startStreaming()
	member.download.AddPenalty(c.now, c.sources[0].id) // As on a link that is slower than the timeout.
	c.waitForTip(member, 6*stepDuration)
}

func TestStreamingEndsWhenOnlyClaimsContinue(t *testing.T) {
	c := newCluster(t, 2, 1)
	member := c.startStreaming()
	c.filterMessage = dropData
	for range retry.MaxTimeout/stepDuration + 1 {
		c.reportHeight(c.sources[1], member)
	}
	require.False(t, member.IsStreaming())
}

func TestStreamingEndsWhenConsensusCommits(t *testing.T) {
	c := newCluster(t, 1, 1)
	member := c.startStreaming()
	c.finalizeByConsensus(member)
	require.False(t, member.IsStreaming())
}

func TestStreamingNodeFindsAFasterSource(t *testing.T) {
	c := newCluster(t, 2, 1)
	f := &faultySources{cluster: c, target: c.startMember(), count: 1, delay: 50 * time.Millisecond}
	f.respond = f.sendOneBlock
	c.appendCertifiedBlocks(40)
	f.target.config.ListSources = func() []peer.ID { return listIDs(c.sources[1]) } // So that every poll reaches it.
	f.target.CatchUp(c.now, c.sources[0].id)
	f.target.tickAt = c.now
	f.runUntil(3*pollInterval, f.isAtTip)
}

func TestEmptyNodeTakesTheFirstOfferOfASnapshot(t *testing.T) {
	c := newCluster(t, 4, 1)
	c.appendBlocks(20)
	joiner := c.addNode(Config{MaxCatchUpBytes: snapshotLag})
	c.runUntil(time.Second, func() bool { return joiner.snapshot.state != snapshotIdle })
	require.Equal(t, 1, c.sentCounts[joiner.id][KindGetBlocks])
}

func TestNodeTakesBlocksWhenEverySnapshotFails(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.appendBlocks(20)
	joiner := c.addNode(Config{MaxCatchUpBytes: snapshotLag})
	c.filterMessage = func(_ *peertest.Message, header Envelope) bool { return header.Kind != KindGetParts }
	c.waitForTip(joiner, 5*time.Second)
}

func TestSnapshotLeavesADeadSourceAsQuicklyAfterManyParts(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.appendEpochs(30)
	joiner := c.addNode(Config{MaxCatchUpBytes: 1})
	c.runUntil(time.Second, func() bool { return c.sentCounts[joiner.id][KindGetParts] == 25 })
	c.findNode(joiner.snapshot.source).isDown = true
	c.waitForTip(joiner, 2*time.Second)
}

func TestSnapshotFinishesOnASlowLink(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.appendEpochs(10)
	joiner := c.addNode(Config{MaxCatchUpBytes: 1})
	c.getDelay = func(_ *peertest.Message, header Envelope) time.Duration {
		if header.Kind == KindData {
			return 500 * time.Millisecond
		}
		return 0
	}
	c.waitForTip(joiner, 15*time.Second)
}
