package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/protocol/codec"
)

// joinWithGap returns a node that has installed a snapshot. Backfill of blocks stays blocked.
func (c *cluster) joinWithGap() *testNode {
	c.filterMessage = func(_ *peertest.Message, header Envelope) bool { return header.Kind != KindGetBackfill }
	joiner := c.addNode(Config{MaxCatchUpBytes: snapshotLag})
	c.waitForTip(joiner, time.Second)
	return joiner
}

func TestBackfillLeavesASourceThatSendsOneBlockAtATime(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.appendCertifiedBlocks(100)
	f := &faultySources{cluster: c, target: c.joinWithGap(), count: 1, delay: 50 * time.Millisecond}
	f.respond = f.sendOneBlock
	c.runFor(10 * time.Second)
	f.target.backfill.requester = newRequester(c.random, 1) // It forgets the timeouts, so that the first offer decides.
	f.target.backfill.offers, f.target.tickAt = []peer.ID{c.sources[0].id}, c.now
	f.runUntil(time.Second, f.target.IsHistoryComplete)
	require.Positive(t, f.requestCount)
}

func TestUnfillableGapDoesNotBlockALaterOne(t *testing.T) {
	c := newCluster(t, 2, 1)
	c.appendBlocks(20)
	joiner := c.joinWithGap()
	c.appendBlocks(100)
	c.waitForTip(joiner, 5*time.Second)
	require.Len(t, joiner.ListGaps(), 2)
	c.filterMessage = func(message *peertest.Message, header Envelope) bool {
		var query RangeRequest
		return header.Kind != KindGetBackfill || codec.Decode(message.Payload[envelopeBytes:], &query) != nil || query.FirstHeight > 20
	}
	c.runUntil(5*time.Second, func() bool { return len(joiner.ListGaps()) == 1 })
}

func TestBackfillPausesForLongerThanItStores(t *testing.T) {
	const storingDuration = 100 * time.Millisecond
	c := newCluster(t, 1, 1)
	c.appendBlocks(20)
	joiner := c.joinWithGap()
	c.runUntil(time.Second, func() bool { return c.sentCounts[joiner.id][KindGetHashes] == 1 })
	joiner.areJobsPaused = true
	c.runFor(storingDuration)
	joiner.areJobsPaused, joiner.tickAt = false, c.now
	c.runFor(2 * storingDuration)
	require.Zero(t, c.sentCounts[joiner.id][KindGetBackfill])
	c.runFor(2 * storingDuration)
	require.Equal(t, 1, c.sentCounts[joiner.id][KindGetBackfill])
}

func TestBackfillOfBlocksWaitsForRoomInTheDiskBudget(t *testing.T) {
	c, budget := newCluster(t, 2, 1), new(storetest.Budget)
	c.appendBlocks(20)
	c.budget = budget
	budget.MaxBytes.Store(targetRunBytes - 1)
	joiner := c.addNode(Config{MaxCatchUpBytes: snapshotLag})
	c.waitForTip(joiner, time.Second)
	budget.RecordedBytes.Store(0) // Those of the snapshot.
	c.runFor(10 * time.Second)
	gap := joiner.ListGaps()[0]
	require.Equal(t, gap.End, gap.NextHash, "the header hashes must not wait")
	require.Zero(t, c.sentCounts[joiner.id][KindGetBackfill])

	budget.MaxBytes.Store(targetRunBytes)
	c.runUntil(time.Second, joiner.IsHistoryComplete)
	joiner.RequireHistory()
	blockBytes := 0
	for _, result := range c.reference.Results[1:gap.End] {
		blockBytes += len(codec.Encode(result.Block))
	}
	require.Greater(t, int(budget.RecordedBytes.Load()), blockBytes)
}

func TestBackfillWaitsForANewerSnapshot(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.appendBlocks(20)
	joiner := c.joinWithGap()
	c.appendEpochs(20)
	c.runUntil(5*time.Second, func() bool { return joiner.snapshot.hasVerifiedParts })
	c.sources[0].isDown = true
	c.advanceStep()
	clear(c.sentCounts[joiner.id])
	c.runFor(2 * time.Second)
	require.Zero(t, c.sentCounts[joiner.id][KindGetBackfill])
}
