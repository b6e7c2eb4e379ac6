package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/peer/peertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// One source member answers every subscription with an empty slice that is never verified. With two leaders
// both are carriers without interruption, and with three they take turns.
func TestReplacesSourceMemberThatWithholdsEntries(t *testing.T) {
	for _, leaderCount := range []int{2, 3} {
		t.Run(fmt.Sprint(leaderCount, " leaders"), func(t *testing.T) {
			h := newHarness(t)
			h.leaderCount = leaderCount
			faultyMember, areOthersSilent := h.listMembers(sourceShard)[1], true
			emptySlice := new(protocol.Slice)
			emptySlice.Source.Certificate.Vote.Kind = protocol.VoteFinalize
			h.filterMessage = func(sent *peertest.Message) bool {
				var decoded Message
				require.NoError(t, codec.Decode(sent.Payload, &decoded))
				if shard, _ := h.FindShard(sent.From); shard != sourceShard || decoded.Delivery == nil {
					return true
				}
				if sent.From != faultyMember {
					return !areOthersSilent
				}
				sent.Payload = codec.Encode(&Message{Delivery: &Delivery{StreamID: decoded.Delivery.StreamID, Slice: emptySlice}})
				return true
			}
			h.runFor(2 * time.Second)
			areOthersSilent = false
			h.runFor(2 * carrierTerm)
			h.sendTransfers(5)
			h.runFor(3 * carrierTerm)
			require.Equal(t, 5, h.getCreditedAmount())
		})
	}
}
