package relay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Both slices are valid, but together they exceed protocol.MaxBlockCredits.
func TestOversizedOfferDoesNotInvalidateProposals(t *testing.T) {
	h := newHarness(t)
	h.sendTransfers(protocol.MaxBlockCredits)
	h.sendTransfers(1)
	source, members := h.chains[sourceShard], h.listMembers(destinationShard)
	proposer := h.getRelay(members[3])
	offer := []protocol.Slice{
		source.BuildSlice(destinationShard, 0, 0, 1),
		source.BuildSlice(destinationShard, 0, 1, protocol.MaxBlockCredits),
	}
	require.NoError(t, proposer.Handle(h.now, members[2], codec.Encode(&Message{Offer: offer})))
	h.appendBlock(h.chains[destinationShard], protocol.Body{Slices: proposer.CollectSlices(MaxCreditLimit / 6)})
	h.runFor(30 * stepDuration)
	require.Equal(t, protocol.MaxBlockCredits+1, h.getCreditedAmount())
}
