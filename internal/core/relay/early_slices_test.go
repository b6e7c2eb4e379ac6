package relay

import (
	"math"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// The slices never connect, so they stay unverified. The small one aliases the payload that holds the padded one.
func TestEarlySlicesRetainLittleMemory(t *testing.T) {
	h := newHarness(t)
	h.sendTransfers(1)
	members := h.listMembers(destinationShard)
	proposer := h.getRelay(members[3])
	small := h.chains[sourceShard].BuildSlice(destinationShard, 0, 0, 1)
	small.Source.Header.Epoch = math.MaxUint64
	initialBytes := measureHeapBytes()
	for range 4 {
		padded := small
		padded.Remainder = make(protocol.Proof, 1_000_000)
		require.NoError(t, proposer.Handle(h.now, members[2], codec.Encode(&Message{Offer: []protocol.Slice{small, padded}})))
	}
	require.Less(t, measureHeapBytes()-initialBytes, int64(16<<20))
	runtime.KeepAlive(h)
}

func TestEarlyOfferSurvivesAFloodFromAnotherSender(t *testing.T) {
	h := newHarness(t)
	h.sendTransfers(3)
	source, members := h.chains[sourceShard], h.listMembers(destinationShard)
	proposer := h.getRelay(members[3])
	sendOffer := func(sender peer.ID, firstIndex uint64) {
		offer := []protocol.Slice{source.BuildSlice(destinationShard, 0, firstIndex, 1)}
		require.NoError(t, proposer.Handle(h.now, sender, codec.Encode(&Message{Offer: offer})))
	}
	sendOffer(members[0], 1)
	for range 2 * maxEarlySlices {
		sendOffer(members[1], 2)
	}
	require.Len(t, proposer.earlyOffers, 1+maxEarlySlices)
	h.appendBlock(h.chains[destinationShard], protocol.Body{Slices: []protocol.Slice{source.BuildSlice(destinationShard, 0, 0, 1)}})
	require.Equal(t, 2, countPendingCredits(proposer))
}
