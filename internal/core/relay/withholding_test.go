package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// One source member responds to every subscription with an empty slice that is never verified. With two leaders
// both are relayers without interruption, and with three they take turns.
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
			h.runFor(2 * relayerTerm)
			h.sendTransfers(5)
			h.runFor(3 * relayerTerm)
			require.Equal(t, 5, h.getCreditedAmount())
		})
	}
}

// filterDecoded sets filterMessage to a filter of decoded messages, which may alter them.
func (h *harness) filterDecoded(filter func(sent *peertest.Message, decoded *Message) bool) {
	h.filterMessage = func(sent *peertest.Message) bool {
		var decoded Message
		require.NoError(h.t, codec.Decode(sent.Payload, &decoded))
		isKept := filter(sent, &decoded)
		sent.Payload = codec.Encode(&decoded)
		return isKept
	}
}

func (h *harness) listRelayers() (relayers []*inboundChannel) {
	for _, id := range h.listMembers(destinationShard) {
		if channel := h.getRelay(id).inbound[sourceShard]; h.now.Before(channel.relaysUntil) {
			relayers = append(relayers, channel)
		}
	}
	return relayers
}

// withholdEntries makes members send only keep-alives.
func (h *harness) withholdEntries(members ...peer.ID) {
	h.filterDecoded(func(sent *peertest.Message, decoded *Message) bool {
		if decoded.Delivery != nil && slices.Contains(members, sent.From) {
			decoded.Delivery = &Delivery{StreamID: decoded.Delivery.StreamID}
		}
		return true
	})
}

func TestRelayersLeaveMembersThatSendOnlyKeepAlives(t *testing.T) {
	h := newHarness(t)
	h.runFor(time.Second)
	relayers := h.listRelayers()
	h.withholdEntries(relayers[0].member, relayers[1].member)
	h.sendTransfers(5)
	h.runFor(2 * time.Second)
	require.Equal(t, 5, h.getCreditedAmount())
	h.runFor(2 * leaseDuration)
	h.sendTransfers(5)
	h.runFor(4 * stepDuration)
	require.Equal(t, 10, h.getCreditedAmount(), "a relayer has moved to an honest member")
}

func TestRelayerLeavesAPairOfWithholdingMembersWithinATerm(t *testing.T) {
	h := newHarness(t)
	h.leaderCount = 1
	h.runFor(time.Second)
	relayer := h.listRelayers()[0]
	h.withholdEntries(relayer.member, relayer.getMember(1, h.chains[destinationShard].State.Head()))
	h.sendTransfers(5)
	h.runFor(relayerTerm + time.Second)
	require.Equal(t, 5, h.getCreditedAmount())
}

func TestOtherLeadersRelayWhatBothRelayersWithhold(t *testing.T) {
	h := newHarness(t)
	h.leaderCount = 3
	h.runFor(time.Second)
	relayers := h.listRelayers()
	require.Len(t, relayers, relayerCount)
	h.filterMessage = func(sent *peertest.Message) bool {
		return sent.From != relayers[0].config.Self && sent.From != relayers[1].config.Self
	}
	h.sendTransfers(5)
	h.runFor(2 * time.Second)
	require.Equal(t, 5, h.getCreditedAmount())
}

func TestQuietChannelDelaysAWithheldEntryByOneRenewalInterval(t *testing.T) {
	for phase := time.Duration(0); phase < renewalInterval; phase += stepDuration {
		h := newHarness(t)
		h.leaderCount = 3
		h.runFor(2*time.Second + phase)
		relayers := h.listRelayers()
		h.filterMessage = func(sent *peertest.Message) bool {
			return sent.From != relayers[0].config.Self && sent.From != relayers[1].config.Self
		}
		h.sendTransfers(5)
		h.runFor(renewalInterval + 3*stepDuration) // One step each for the delivery, the offer and the block.
		require.Equal(t, 5, h.getCreditedAmount(), "phase %s", phase)
	}
}

func TestQuietStandbySubscriptionsDeliverNothingWithoutFaults(t *testing.T) {
	h := newHarness(t)
	h.leaderCount = 3
	h.filterDecoded(func(_ *peertest.Message, decoded *Message) bool {
		require.True(t, decoded.Delivery == nil || decoded.Delivery.StreamID != 0)
		return true
	})
	for phase := range 20 {
		h.runFor(renewalInterval + time.Duration(phase)*stepDuration)
		h.sendTransfers(1)
	}
	h.runFor(time.Second)
	require.Equal(t, 20, h.getCreditedAmount())
}

func TestStandbySubscriptionsDeliverNothingWithoutFaults(t *testing.T) {
	h := newHarness(t)
	h.leaderCount = 3
	h.filterDecoded(func(_ *peertest.Message, decoded *Message) bool {
		require.True(t, decoded.Delivery == nil || decoded.Delivery.StreamID != 0)
		return true
	})
	for range 100 {
		h.sendTransfers(3)
		h.step()
	}
	h.sendTransfers(8 * MaxCreditLimit / 2)
	h.sendTransfers(8 * MaxCreditLimit / 2)
	h.runFor(3 * time.Second)
	require.Equal(t, 300+8*MaxCreditLimit, h.getCreditedAmount())
}

func TestAbandonedBlockLosesNeitherBufferedCreditsNorTheirWait(t *testing.T) {
	h := newHarness(t)
	h.sendTransfers(2)
	members, source, destination := h.listMembers(destinationShard), h.chains[sourceShard], h.chains[destinationShard]
	member, offeredAt := h.getRelay(members[3]), h.now
	offer := codec.Encode(&Message{Offer: []protocol.Slice{source.BuildSlice(destinationShard, 0, 0, 1)}})
	require.NoError(t, member.Handle(offeredAt, members[0], offer))
	require.Equal(t, offeredAt, member.UpdateCreditWaits(offeredAt))

	executeBlock := func(included ...protocol.Slice) {
		h.now = h.now.Add(time.Second)
		_, err := destination.State.Execute(protocol.NewTimestamp(h.now), &protocol.Body{Slices: included})
		require.NoError(t, err)
		require.Equal(t, offeredAt, member.UpdateCreditWaits(h.now))
	}
	executeBlock(source.BuildSlice(destinationShard, 0, 0, 2))
	destination.State.Rollback()
	executeBlock()
	require.Equal(t, 1, countPendingCredits(member))
}

func TestSenderOfAnInvalidSliceIsIgnored(t *testing.T) {
	h := newHarness(t)
	h.sendTransfers(1)
	members := h.listMembers(destinationShard)
	altered := h.chains[sourceShard].BuildSlice(destinationShard, 0, 0, 1)
	altered.Entries = []protocol.OutboxEntry{{Amount: 2}}
	offer := codec.Encode(&Message{Offer: []protocol.Slice{altered}})
	require.ErrorIs(t, h.getRelay(members[3]).Handle(h.now, members[0], offer), protocol.ErrInvalidProof)
	require.NoError(t, h.getRelay(members[3]).Handle(h.now, members[0], offer), "it is not verified again")
}

func TestOnlyHonestLeaderRelaysAlthoughOneOfItsSourceMembersWithholds(t *testing.T) {
	for offset := range 2 {
		h := newHarness(t)
		h.leaderCount = 3
		h.runFor(2 * time.Second)
		var faulty []peer.ID
		for _, id := range h.listMembers(destinationShard)[:h.leaderCount] {
			if channel := h.getRelay(id).inbound[sourceShard]; h.now.Before(channel.relaysUntil) {
				faulty = append(faulty, id)
			} else {
				faulty = append(faulty, channel.getMember(offset, h.chains[destinationShard].State.Head()))
			}
		}
		h.filterMessage = func(sent *peertest.Message) bool { return !slices.Contains(faulty, sent.From) }
		h.sendTransfers(5)
		h.runFor(renewalInterval + 3*stepDuration)
		require.Equal(t, 5, h.getCreditedAmount(), "offset %d", offset)
	}
}
