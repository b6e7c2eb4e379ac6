package pool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/mempool"
	"github.com/nalora/nalora/internal/core/peer"
)

var wholeCommittee = []peer.ID{firstMember, {2}}

func newFixtureWithLeader(t *testing.T) *fixture {
	f := newFixture(t)
	f.config.GetLeader = func() peer.ID { return firstMember }
	return f
}

// sendBatch returns the recipients of a batch with transactionCount transactions of sender.
func (f *fixture) sendBatch(sender, transactionCount int) []peer.ID {
	f.submitVerified(sender, 1, transactionCount)
	f.ObserveFeed(f.now)
	f.advanceTime(0)
	return listRecipients(f.messages)
}

func TestInlineBatchGoesToAllMembersOnlyIfItIsOverdue(t *testing.T) {
	f := newFixtureWithLeader(t)
	require.Equal(t, []peer.ID{firstMember}, f.sendBatch(1, 1))
	require.True(t, f.received[0].IsInline)
	f.advanceTime(mempool.ListingDelay - time.Millisecond)
	require.Empty(t, f.messages)
	require.Equal(t, f.now.Add(time.Millisecond), f.Tick(f.now))
	f.advanceTime(time.Millisecond)
	require.Equal(t, wholeCommittee, listRecipients(f.messages))
	require.False(t, f.IsLeaderPreferred(f.now))
	require.Equal(t, wholeCommittee, f.sendBatch(2, 1))
	require.False(t, f.received[1].IsInline)
	f.commitBlock(2)
	f.advanceTime(broadcastPeriod)
	require.Equal(t, []peer.ID{firstMember}, f.sendBatch(3, 1))
}

func TestOutstandingInlineBatchesStayWithinTheirLimit(t *testing.T) {
	f := newFixtureWithLeader(t)
	for sender := range 20 {
		f.sendBatch(sender, 50)
		f.FinishCommit(f.now, nil)
	}
	inlineSize := 0
	for _, received := range f.received {
		if received.IsInline {
			inlineSize += received.ComputeSize()
		}
	}
	require.LessOrEqual(t, inlineSize, mempool.MaxInlineBytes)
	require.Greater(t, inlineSize, mempool.MaxInlineBytes/2)
	require.Len(t, f.received, 20)
}

func TestGatewayOfABusyShardBroadcastsItsBatches(t *testing.T) {
	for _, rate := range []int{maxInlineRate * 3 / 4, maxInlineRate * 3 / 2, maxLeaderFeedRate * 3 / 4, maxLeaderFeedRate * 3 / 2} {
		f := newFixtureWithLeader(t)
		for sender := range 30 {
			f.sendBatch(sender, rate/10)
			f.advanceTime(100 * time.Millisecond)
			f.commitBlock(rate)
		}
		require.Equal(t, rate < maxInlineRate, f.canSendInline(f.now, 1), "%d transactions per second", rate)
		require.Equal(t, rate < maxLeaderFeedRate, f.IsLeaderPreferred(f.now), "%d transactions per second", rate)
	}
}
