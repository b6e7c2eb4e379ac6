package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer/peertest"
)

func TestHeavyIntervalFollowsTheBlockTimesAndTheChannels(t *testing.T) {
	h := newHarness(t)
	var pacer slicePacer
	for range 10 * pacingWeight {
		h.step()
		h.step() // One commit can hold several blocks.
		pacer.recordCommit(h.now.Add(time.Hour), h.chains[destinationShard].State.Committed())
	}
	require.Equal(t, deliveryInterval, pacer.computeHeavyInterval(1))
	require.InEpsilon(t, 3*stepDuration, pacer.computeHeavyInterval(3*heavySlicesPerBlock), 0.01)
	require.Equal(t, heavyDeliveryInterval, pacer.computeHeavyInterval(100))
}

func TestHeavyChannelOfASlowShardHasFewerSlices(t *testing.T) {
	countSlices := func(blockInterval time.Duration) (sliceCount int) {
		h := newHarness(t)
		h.runFor(time.Second)
		h.filterDecoded(func(_ *peertest.Message, decoded *Message) bool {
			if decoded.Delivery != nil && decoded.Delivery.Slice != nil && len(decoded.Delivery.Slice.Entries) > 0 {
				sliceCount++
			}
			return true
		})
		for range 60 {
			for _, id := range h.listMembers(destinationShard) {
				h.getRelay(id).pacer.blockInterval = blockInterval
			}
			h.sendTransfers(heavySliceEntries / 2)
			h.step()
		}
		return sliceCount
	}
	require.Less(t, countSlices(time.Second), countSlices(stepDuration)*3/4)
}

func TestTickMeasuresTheBlockInterval(t *testing.T) {
	h := newHarness(t)
	h.runFor(10 * pacingWeight * stepDuration)
	for _, id := range h.listMembers(destinationShard) {
		require.InEpsilon(t, stepDuration, h.getRelay(id).pacer.blockInterval, 0.01)
	}
}
