package relay

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

func TestCreditsAndAcknowledges(t *testing.T) {
	h := newHarness(t)
	h.runFor(time.Second)
	h.sendTransfers(5)
	h.runFor(3 * stepDuration)
	require.Equal(t, 5, h.getCreditedAmount())
	h.runFor(time.Second)
	require.Equal(t, 5, h.getAcknowledgedCount())
	require.Empty(t, h.handleErrors)
}

func TestRecoversFromLostMessages(t *testing.T) {
	h, random := newHarness(t), rand.New(rand.NewPCG(1, 2))
	h.filterMessage = func(*peertest.Message) bool { return random.IntN(2) == 0 }
	for range 40 {
		h.sendTransfers(3)
		h.step()
	}
	h.filterMessage = func(*peertest.Message) bool { return true }
	h.runFor(3 * time.Second)
	require.Equal(t, 120, h.getCreditedAmount())
	require.Equal(t, 120, h.getAcknowledgedCount())
}

func TestReplacesSilentSourceMembers(t *testing.T) {
	h := newHarness(t)
	h.runFor(time.Second)
	var silentIDs []peer.ID
	for _, relayer := range h.listMembers(destinationShard)[:2] {
		silentIDs = append(silentIDs, h.getRelay(relayer).inbound[sourceShard].member)
	}
	h.filterMessage = func(sent *peertest.Message) bool { return !slices.Contains(silentIDs, sent.From) }
	h.sendTransfers(5)
	h.runFor(renewalInterval / 2)
	require.Zero(t, h.getCreditedAmount())
	h.runFor(renewalInterval)
	require.Equal(t, 5, h.getCreditedAmount())
}

func TestRefusesAlteredEntries(t *testing.T) {
	h := newHarness(t)
	h.filterMessage = func(sent *peertest.Message) bool {
		var decoded Message
		require.NoError(t, codec.Decode(sent.Payload, &decoded))
		if received := decoded.Delivery; received != nil && received.Slice != nil && len(received.Slice.Entries) > 0 {
			received.Slice.Entries[0].Amount++
			sent.Payload = codec.Encode(&decoded)
		}
		return true
	}
	h.sendTransfers(2)
	h.runFor(time.Second)
	require.Zero(t, h.getCreditedAmount())
	require.ErrorIs(t, h.handleErrors[0], protocol.ErrInvalidProof)
	h.filterMessage = func(*peertest.Message) bool { return true }
	h.runFor(time.Second)
	require.Equal(t, 2, h.getCreditedAmount())
}

func TestBuffersOneWindowOfABacklog(t *testing.T) {
	const backlog = 2 * windowEntries
	const windowDuration = windowEntries / segmentEntries * stepDuration * 15 / 8 // The harness delivers one segment per step.
	h := newHarness(t)
	h.isDestinationStalled = true
	h.sendTransfers(backlog / 2)
	h.sendTransfers(backlog / 2)
	h.runFor(windowDuration)
	relayer := h.getRelay(h.listMembers(destinationShard)[0]).inbound[sourceShard]
	require.EqualValues(t, windowEntries, relayer.frontier.Size)
	h.isDestinationStalled = false
	h.runFor(windowDuration)
	require.Equal(t, backlog, h.getCreditedAmount())
	for _, result := range h.chains[destinationShard].Results[1:] {
		require.Less(t, len(result.Receipts), MaxCreditLimit+segmentEntries)
	}
}

func TestOffersEachEntryOnceDuringAStall(t *testing.T) {
	h := newHarness(t)
	h.runFor(time.Second)
	h.isDestinationStalled = true
	offeredCount := 0
	h.filterMessage = func(sent *peertest.Message) bool {
		var decoded Message
		require.NoError(t, codec.Decode(sent.Payload, &decoded))
		for _, slice := range decoded.Offer {
			offeredCount += len(slice.Entries)
		}
		return true
	}
	for range 100 {
		h.sendTransfers(10)
		h.step()
	}
	h.runFor(time.Second)
	require.Equal(t, relayerCount*1000, offeredCount)
	h.isDestinationStalled = false
	h.step()
	require.Equal(t, 1000, h.getCreditedAmount())
}

// Every first delivery is lost, and every member that certified the transfers has stopped.
func TestCreditsAcrossReplacedCommittees(t *testing.T) {
	h := newHarness(t)
	h.filterMessage = func(*peertest.Message) bool { return false }
	for range 3 {
		h.sendTransfers(4)
		h.step()
		h.chains[sourceShard].ReplaceMembers(0, 1, 2, 3)
		h.now = h.chains[sourceShard].State.Head().Header.Time.Time()
	}
	h.sendTransfers(1)
	h.filterMessage = func(*peertest.Message) bool { return true }
	h.runFor(3 * time.Second)
	require.Equal(t, 13, h.getCreditedAmount())
	require.EqualValues(t, 3, h.chains[destinationShard].State.Head().Channels[sourceShard].PeerEpoch)
}

func TestRefusesSlicesOfARetiredQuorum(t *testing.T) {
	h, fork := newHarness(t), newHarness(t)
	fork.sendTransfers(3)
	forged := fork.chains[sourceShard].BuildSlice(destinationShard, 0, 0, 3)
	h.chains[sourceShard].ReplaceMembers(0, 1, 2, 3)
	h.chains[destinationShard].ReceiveFrom(h.chains[sourceShard])
	members := h.listMembers(destinationShard)
	proposer := h.getRelay(members[3])
	require.NoError(t, proposer.Handle(h.now, members[0], codec.Encode(&Message{Offer: []protocol.Slice{forged}})))
	require.Empty(t, proposer.CollectSlices(MaxCreditLimit))
}

func TestRefusesMessagesFromTheWrongRole(t *testing.T) {
	h := newHarness(t)
	h.sendTransfers(1)
	members := h.listMembers(destinationShard)
	receiver := h.getRelay(members[0])
	request := codec.Encode(&Message{Subscription: &Subscription{StreamID: 1}})
	offer := codec.Encode(&Message{Offer: []protocol.Slice{h.chains[sourceShard].BuildSlice(destinationShard, 0, 0, 1)}})
	require.ErrorContains(t, receiver.Handle(h.now, peer.ID{9}, request), "no known committee")
	require.ErrorContains(t, receiver.Handle(h.now, members[1], request), "wrong kind")
	require.ErrorContains(t, receiver.Handle(h.now, h.listMembers(sourceShard)[0], offer), "wrong kind")
	require.ErrorIs(t, receiver.Handle(h.now, members[1], offer[1:]), codec.ErrMalformed)
}

func FuzzMessage(f *testing.F) {
	slice := protocol.Slice{Entries: []protocol.OutboxEntry{{Amount: 1}}}
	slice.Source.Certificate.Vote.Kind = protocol.VoteFinalize
	codectest.Fuzz(f, &Message{Subscription: &Subscription{StreamID: 1}},
		&Message{Delivery: &Delivery{Slice: &slice}}, &Message{Offer: []protocol.Slice{slice}},
		&Message{Announcement: []ChannelProgress{{Source: 1}}}, &Message{Request: []ChannelProgress{{Source: 1}}})
}

func TestRelayersKeepTheirMembersOnAnIdleChannel(t *testing.T) {
	h := newHarness(t)
	h.runFor(time.Second)
	relayer := h.listRelayers()[0]
	member := relayer.member
	for range 4 * leaseDuration / stepDuration {
		h.step()
		require.Equal(t, member, relayer.member)
	}
}

func TestWindowAdvancesBeforeTheNextRenewal(t *testing.T) {
	h := newHarness(t)
	h.runFor(time.Second)
	relayer := h.listRelayers()[0]
	h.sendTransfers(windowEntries)
	for h.getCreditedAmount() < windowEntries {
		h.step()
		require.Greater(t, int(relayer.sent.IndexLimit)-h.getCreditedAmount(), windowEntries/2)
	}
}

func TestEveryLeaderCarriesTheChannelInTurn(t *testing.T) {
	h := newHarness(t)
	h.leaderCount = 3
	relayerIDs := map[peer.ID]bool{}
	for range 2 {
		h.runFor(relayerTerm / relayerCount)
		for _, relayer := range h.listRelayers() {
			relayerIDs[relayer.config.Self] = true
		}
	}
	require.Len(t, relayerIDs, 3)
}

func TestFormerRelayerRelaysUntilItsSuccessorsStart(t *testing.T) {
	h := newHarness(t)
	h.runFor(time.Second)
	h.leaderCount = 0
	h.runFor(leaseDuration / 2)
	h.sendTransfers(5)
	h.runFor(4 * stepDuration)
	require.Equal(t, 5, h.getCreditedAmount())
}

func TestStalledShardGetsOneSegmentPerStandbySubscription(t *testing.T) {
	h := newHarness(t)
	h.leaderCount, h.isDestinationStalled = 3, true
	standbyEntryCounts := map[[2]peer.ID]int{}
	h.filterDecoded(func(sent *peertest.Message, decoded *Message) bool {
		if received := decoded.Delivery; received != nil && received.StreamID == 0 {
			standbyEntryCounts[[2]peer.ID{sent.From, sent.To}] += len(received.Slice.Entries)
		}
		return !decoded.IsBroadcast // A leader that has the entries needs no standby delivery.
	})
	h.sendTransfers(2 * segmentEntries)
	h.runFor(5 * time.Second)
	require.Len(t, standbyEntryCounts, 2, "the leader that is no relayer has two standby members")
	for _, entryCount := range standbyEntryCounts {
		require.Equal(t, segmentEntries, entryCount)
	}
}
