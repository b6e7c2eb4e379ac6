package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer/peertest"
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
