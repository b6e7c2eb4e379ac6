package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/protocol"
)

func startDirectStreams(t *testing.T) (_ *harness, proposer *inboundChannel) {
	h := newHarness(t)
	h.hasDirectStreams = true
	h.runFor(time.Second)
	return h, h.getRelay(h.listMembers(destinationShard)[3]).inbound[sourceShard]
}

func TestProposerReceivesASliceWithEveryBlock(t *testing.T) {
	h, _ := startDirectStreams(t)
	h.filterDecoded(func(_ *peertest.Message, decoded *Message) bool { return decoded.Offer == nil })
	for stepCount := range 40 {
		h.sendTransfers(1)
		h.step()
		require.Equal(t, stepCount, h.getCreditedAmount(), "one step for the delivery, and none for an interval")
	}
}

func TestRelayersSupplyAProposerWhoseSourceMemberWithholdsEntries(t *testing.T) {
	h, proposer := startDirectStreams(t)
	h.filterDecoded(func(sent *peertest.Message, decoded *Message) bool {
		if decoded.Delivery != nil && sent.To == proposer.config.Self {
			decoded.Delivery = &Delivery{StreamID: decoded.Delivery.StreamID}
		}
		return true
	})
	h.sendTransfers(5)
	h.runFor(3 * stepDuration)
	require.Equal(t, 5, h.getCreditedAmount())
}

func TestProposerLeavesAHeavyChannelToTheRelayers(t *testing.T) {
	h, proposer := startDirectStreams(t)
	for range 60 {
		h.sendTransfers(heavySliceEntries * 3 / 4) // No single slice is large.
		h.step()
	}
	require.False(t, proposer.sent.IsDirect)
	require.False(t, h.now.Before(proposer.relaysUntil))
	h.runFor(2 * leaseDuration)
	require.True(t, proposer.sent.IsDirect)
	require.Equal(t, 60*heavySliceEntries*3/4, h.getCreditedAmount())
}

func TestRelayersOfferNothingWhileTheProposerIsSupplied(t *testing.T) {
	h, proposer := startDirectStreams(t)
	runLightLoad := func(stepCount int) {
		for range stepCount {
			h.sendTransfers(1)
			h.step()
		}
	}
	runLightLoad(10)
	entryCounts := h.countOfferedEntries()
	runLightLoad(40)
	require.Empty(t, entryCounts)

	h.filterDecoded(func(sent *peertest.Message, decoded *Message) bool {
		return decoded.Delivery == nil || sent.To != proposer.config.Self
	})
	runLightLoad(int(2*deliveryInterval/stepDuration) + 4) // Two steps for rounding, and one each for the offer and the block.
	require.Greater(t, h.getCreditedAmount(), 50, "the relayers offer what the proposer has missed")
}

func TestDirectIntervalFollowsTheViewsAndTheChannels(t *testing.T) {
	computeInterval := func(viewDuration time.Duration, channelCount int) time.Duration {
		h := newHarness(t)
		var pacer slicePacer
		for range 10 * pacingWeight {
			h.step()
			committed := h.chains[destinationShard].State.Committed()
			pacer.recordCommit(committed.Header.Time.Time().Add(2*viewDuration), committed)
		}
		return pacer.computeDirectInterval(channelCount)
	}
	require.InEpsilon(t, 12*time.Millisecond, computeInterval(12*time.Millisecond, directSlicesPerBlock), 0.01)
	require.InEpsilon(t, 60*time.Millisecond, computeInterval(20*time.Millisecond, 3*directSlicesPerBlock), 0.01)
}

func TestSourceSpacesTheSlicesOfADirectStream(t *testing.T) {
	h := newHarness(t)
	exporter, sliceCount := h.getRelay(h.listMembers(sourceShard)[0]), 0
	for range 20 {
		h.now = h.now.Add(stepDuration)
		h.sendTransfers(1)
		request := Subscription{StreamID: 1, IndexLimit: windowEntries, IsDirect: true, IntervalMilliseconds: 100}
		exporter.exporter.renewStream(h.now, h.listMembers(destinationShard)[0], destinationShard, &request)
		exporter.exporter.tick(h.now, h.chains[sourceShard].State.Committed())
		h.executor.RunAll(h.now)
		sliceCount += len(h.mailbox.TakeAll())
	}
	require.Equal(t, 10, sliceCount)
}

func TestSubscriberLeavesTheLeaderOfTheSourceOncePerTerm(t *testing.T) {
	h, proposer := startDirectStreams(t)
	runLightLoad := func() {
		for range 40 {
			h.sendTransfers(1)
			h.step()
		}
	}
	leader, nextMember := proposer.member, proposer.getMember(1, h.chains[destinationShard].State.Head())
	proposer.config.GetLeader = func(*protocol.Committee, uint64) peer.ID { return leader }
	runLightLoad()
	require.Equal(t, nextMember, proposer.member)
	require.GreaterOrEqual(t, h.getCreditedAmount(), 39, "the move delays no entry")

	leader = nextMember
	runLightLoad()
	require.Equal(t, nextMember, proposer.member, "the leader may be the only member that responds")
}
