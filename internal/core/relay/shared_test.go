package relay

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/protocol"
)

// startHeavyChannel returns a harness whose stalled destination has just received entryCount entries.
func startHeavyChannel(t *testing.T, entryCount int, filter func(*peertest.Message, *Message) bool) *harness {
	h := newHarness(t)
	h.runFor(time.Second)
	h.isDestinationStalled = true
	h.filterDecoded(filter)
	h.sendTransfers(entryCount)
	h.runFor(renewalInterval * 3 / 5)
	return h
}

func TestProposalOmitsTheEntriesThatOneRelayerHasBroadcast(t *testing.T) {
	const entryCount = 3000
	offeredCounts := map[peer.ID]int{}
	h := startHeavyChannel(t, entryCount, func(sent *peertest.Message, decoded *Message) bool {
		for _, slice := range decoded.Offer {
			offeredCounts[sent.To] += len(slice.Entries)
		}
		return true
	})
	members := h.listMembers(destinationShard)
	proposer := h.getRelay(members[3])
	require.Equal(t, entryCount, offeredCounts[members[3]])
	expected, proposed := proposer.CollectSlices(MaxCreditLimit), proposer.CollectSlices(MaxCreditLimit)
	omitted := proposer.OmitBroadcastEntries(proposed)
	require.Equal(t, []EntryRange{{Source: sourceShard, EndIndex: entryCount}}, omitted)
	require.Empty(t, proposed[0].Entries)
	for _, member := range members {
		restored, err := h.getRelay(member).RestoreEntries(proposed, omitted)
		require.NoError(t, err)
		require.Equal(t, expected, restored)
	}
}

func TestEntriesOfALightChannelGoOnlyToTheProposer(t *testing.T) {
	recipients := map[peer.ID]bool{}
	h := startHeavyChannel(t, heavySliceEntries-1, func(sent *peertest.Message, decoded *Message) bool {
		if decoded.Offer != nil {
			recipients[sent.To] = true
		}
		return true
	})
	proposerID := h.listMembers(destinationShard)[3]
	require.Equal(t, map[peer.ID]bool{proposerID: true}, recipients)
	proposer := h.getRelay(proposerID)
	require.Empty(t, proposer.OmitBroadcastEntries(proposer.CollectSlices(MaxCreditLimit)))
}

func TestMemberThatMissedABroadcastRestoresTheEntriesFromTheProposer(t *testing.T) {
	h := newHarness(t)
	members := h.listMembers(destinationShard)
	h = startHeavyChannel(t, 500, func(sent *peertest.Message, decoded *Message) bool {
		return decoded.Offer == nil || sent.To != members[2]
	})
	proposer, member := h.getRelay(members[3]), h.getRelay(members[2])
	proposed := proposer.CollectSlices(MaxCreditLimit)
	omitted := proposer.OmitBroadcastEntries(proposed)
	_, err := member.RestoreEntries(proposed, omitted)
	missing, isMissing := errors.AsType[*MissingEntriesError](err)
	require.True(t, isMissing)
	offer, err := proposer.EncodeOffer(missing.Ranges)
	require.NoError(t, err)
	require.NoError(t, member.Handle(h.now, members[3], offer))
	restored, err := member.RestoreEntries(proposed, omitted)
	require.NoError(t, err)
	require.Equal(t, proposer.CollectSlices(MaxCreditLimit), restored)
}

func TestSecondRelayerReplacesAFirstThatDoesNotBroadcast(t *testing.T) {
	var firstRelayer *peer.ID
	h := startHeavyChannel(t, 500, func(sent *peertest.Message, decoded *Message) bool {
		if decoded.IsBroadcast && firstRelayer == nil {
			firstRelayer = &sent.From
		}
		return firstRelayer == nil || sent.From != *firstRelayer
	})
	member := h.getRelay(h.listMembers(destinationShard)[2]).inbound[sourceShard]
	require.Zero(t, member.frontier.Size)
	h.runFor(renewalInterval)
	require.EqualValues(t, 500, member.frontier.Size)
}

func TestInvalidRangesAreRefused(t *testing.T) {
	h := startHeavyChannel(t, 500, func(*peertest.Message, *Message) bool { return true })
	member := h.getRelay(h.listMembers(destinationShard)[2])
	for expected, named := range map[string]EntryRange{
		"as the source": {Source: destinationShard, EndIndex: 1},
		"is empty":      {FirstIndex: 2, EndIndex: 1},
		"exceeds":       {EndIndex: protocol.MaxBlockCredits + 1},
		"no slice":      {EndIndex: 1},
	} {
		_, err := member.RestoreEntries(nil, []EntryRange{named})
		require.ErrorContains(t, err, expected)
	}
}

// A range of one entry selects the rest of its segment.
func TestRepeatedRangesDoNotMultiplyAnOffer(t *testing.T) {
	h := startHeavyChannel(t, 500, func(*peertest.Message, *Message) bool { return true })
	member, ranges := h.getRelay(h.listMembers(destinationShard)[2]), []EntryRange{{Source: sourceShard, EndIndex: 1}}
	single, err := member.EncodeOffer(ranges)
	require.NoError(t, err)
	require.NotEmpty(t, single)
	repeated, err := member.EncodeOffer(slices.Repeat(ranges, protocol.MaxBlockSlices))
	require.NoError(t, err)
	require.Equal(t, len(single), len(repeated))
}

func TestManyChannelsAreHeavyFromSmallerSlices(t *testing.T) {
	for entryCount, expected := range map[int]bool{minHeavySliceEntries - 1: false, minHeavySliceEntries: true} {
		relay, _ := newBackloggedRelay(t, map[protocol.ShardID]int{1: entryCount})
		now := time.Unix(1e9, 0)
		relay.inbound[1].recordGrowth(now, Position{})
		require.Equal(t, expected, relay.inbound[1].isHeavy(now))
	}
}

func TestBroadcastEntriesAreOfferedAgainOnlyAfterTheyHaveWaited(t *testing.T) {
	h := startHeavyChannel(t, 500, func(*peertest.Message, *Message) bool { return true })
	members := h.listMembers(destinationShard)
	member := h.getRelay(members[2])
	waitStart := member.UpdateCreditWaits(h.now)
	require.Equal(t, member.inbound[sourceShard].wait.arrivals[0].at.Add(heavyDeliveryInterval), waitStart)
	member.OfferWaitingCredits(waitStart.Add(-time.Millisecond), members[:1])
	require.Empty(t, h.mailbox.TakeAll())
	member.OfferWaitingCredits(waitStart, members[:1])
	require.Len(t, h.mailbox.TakeAll(), 1)
}
