package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// The relayers buffer 500 entries of epoch 0 and 500 of epoch 1. Index 700 is below the buffer's end, but not in epoch 0.
func TestBroadcastOfAnUnverifiedPositionIsIgnored(t *testing.T) {
	for _, falseIndex := range []uint64{700, 1 << 40} {
		h := newHarness(t)
		h.runFor(time.Second)
		source, members := h.chains[sourceShard], h.listMembers(destinationShard)
		h.sendTransfers(500)
		source.CloseEpoch()
		h.now = source.State.Head().Header.Time.Time()
		h.sendTransfers(500)
		unsigned := protocol.Slice{FirstIndex: falseIndex}
		unsigned.Source.Certificate.Vote.Kind = protocol.VoteFinalize
		for _, member := range members[:relayerCount] {
			relayer := h.getRelay(member)
			for epoch := range uint64(2) {
				delivery := &Delivery{Slice: new(source.BuildSlice(destinationShard, epoch, 500*epoch, 500))}
				require.NoError(t, relayer.Handle(h.now, h.listMembers(sourceShard)[0], codec.Encode(&Message{Delivery: delivery})))
			}
			require.NoError(t, relayer.Handle(h.now, members[2],
				codec.Encode(&Message{Offer: []protocol.Slice{unsigned}, IsBroadcast: true})))
			require.NotPanics(t, func() { relayer.Tick(h.now, Leaders{Online: members[:relayerCount], Proposer: members[3]}) })
			require.NotEqual(t, falseIndex, relayer.broadcast[sourceShard].cursor.Index)
		}
		h.runFor(time.Second)
		require.Equal(t, 1000, h.getCreditedAmount())
	}
}

func TestSeveralOmittedRangesForOneSliceAreRefused(t *testing.T) {
	h := startHeavyChannel(t, 500, func(*peertest.Message, *Message) bool { return true })
	member := h.getRelay(h.listMembers(destinationShard)[2])
	_, err := member.RestoreEntries([]protocol.Slice{{FirstIndex: 2}}, []EntryRange{{FirstIndex: 1, EndIndex: 2}, {EndIndex: 1}})
	require.ErrorContains(t, err, "no slice")
}

func TestBufferedSliceDoesNotRetainItsMessage(t *testing.T) {
	h := newHarness(t)
	source := h.chains[sourceShard]
	chaintest.AppendTransfers(source, destinationShard, 3)
	receiver := h.getRelay(h.listMembers(destinationShard)[0])
	slice := source.BuildSlice(destinationShard, 0, 0, 3)
	payload := codec.Encode(&Message{Delivery: &Delivery{Slice: &slice}})
	require.NoError(t, receiver.Handle(h.now, h.listMembers(sourceShard)[0], payload))
	clear(payload)
	require.Equal(t, codec.Encode(&slice), codec.Encode(&receiver.inbound[sourceShard].segments[0]))
}
