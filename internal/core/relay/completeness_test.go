package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/protocol"
)

// runTwoWayLoad sends one transfer in each direction per step.
func (h *harness) runTwoWayLoad(duration time.Duration) {
	for range duration / stepDuration {
		h.sendTransfers(1)
		chaintest.AppendTransfers(h.chains[destinationShard], sourceShard, 1)
		h.step()
	}
}

func TestChannelThatIsProvedCompleteHasNoStandbySubscription(t *testing.T) {
	h := newHarness(t)
	h.leaderCount = 3
	h.runTwoWayLoad(2 * time.Second)
	h.filterDecoded(func(_ *peertest.Message, decoded *Message) bool {
		require.True(t, decoded.Subscription == nil || !decoded.Subscription.IsStandby)
		return true
	})
	h.runTwoWayLoad(5 * time.Second)
}

// The faulty relayers keep the channel advancing with current headers and acknowledgements, but with few of the entries.
func TestPartialSlicesDoNotProveAChannelComplete(t *testing.T) {
	h := newHarness(t)
	h.leaderCount = 3
	h.runTwoWayLoad(2 * time.Second)
	relayers := h.listRelayers()
	h.filterMessage = func(sent *peertest.Message) bool {
		return sent.From != relayers[0].config.Self && sent.From != relayers[1].config.Self
	}
	source, destination := h.chains[sourceShard], h.chains[destinationShard]
	h.sendTransfers(100)
	withheldEnd := source.State.Head().Channels[destinationShard].Outbox.Size
	getCreditedCount := func() uint64 { return destination.State.Head().Channels[sourceShard].Inbox.Size }
	for range (leaseDuration+renewalInterval)/stepDuration + 3 { // One step each for the delivery, the offer and the block.
		h.runTwoWayLoad(stepDuration)
		if getCreditedCount() < withheldEnd {
			partial := source.BuildSlice(destinationShard, 0, getCreditedCount(), 1)
			h.appendBlock(destination, protocol.Body{Slices: []protocol.Slice{partial}})
		}
	}
	require.GreaterOrEqual(t, getCreditedCount(), withheldEnd)
}
