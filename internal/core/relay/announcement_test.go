package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// countOfferedEntries returns a map that counts, by recipient, the entries that are offered from now on.
func (h *harness) countOfferedEntries() map[peer.ID]int {
	entryCounts := map[peer.ID]int{}
	h.filterDecoded(func(sent *peertest.Message, decoded *Message) bool {
		for _, slice := range decoded.Offer {
			entryCounts[sent.To] += len(slice.Entries)
		}
		return true
	})
	return entryCounts
}

func TestWaitingCreditsAreSentOnlyToMembersThatLackThem(t *testing.T) {
	const entryCount = 2000
	members := newHarness(t).listMembers(destinationShard)
	h := startHeavyChannel(t, entryCount, func(sent *peertest.Message, decoded *Message) bool {
		return decoded.Offer == nil || sent.To != members[2]
	})
	entryCounts := h.countOfferedEntries()
	for _, member := range members {
		h.getRelay(member).OfferWaitingCredits(h.now.Add(time.Second), members)
	}
	h.runFor(2 * time.Second)
	require.Equal(t, map[peer.ID]int{members[2]: 2 * entryCount}, entryCounts, "two of four members hold a third of the stake")
	require.EqualValues(t, entryCount, h.getRelay(members[2]).inbound[sourceShard].frontier.Size)
}

func TestShorterAnnouncementsDoNotSuppressARequest(t *testing.T) {
	h := newHarness(t)
	members := h.listMembers(destinationShard)
	for index, endIndex := range []uint64{1 << 40, 1, 2} {
		announcement := &Message{Announcement: []ChannelProgress{{sourceShard, progress{cursor: Position{Index: endIndex}}}}}
		require.NoError(t, h.getRelay(members[3]).Handle(h.now, members[index], codec.Encode(announcement)))
		require.Len(t, h.mailbox.TakeAll(), 1)
	}
}

func TestRequestIsServedOncePerAnnouncement(t *testing.T) {
	h := startHeavyChannel(t, 500, func(*peertest.Message, *Message) bool { return true })
	members := h.listMembers(destinationShard)
	holder, request := h.getRelay(members[2]), codec.Encode(&Message{Request: []ChannelProgress{{Source: sourceShard}}})
	countResponses := func() int {
		h.mailbox.TakeAll()
		require.NoError(t, holder.Handle(h.now, members[0], request))
		return len(h.mailbox.TakeAll())
	}
	require.Zero(t, countResponses())
	holder.OfferWaitingCredits(h.now.Add(time.Second), members[:1])
	require.Equal(t, 1, countResponses())
	require.Zero(t, countResponses())
}

func TestAnnouncementAndRequestOfAnUnknownChannelAreRefused(t *testing.T) {
	unknown := []ChannelProgress{{Source: destinationShard}}
	for _, message := range []*Message{{Announcement: unknown}, {Request: unknown}} {
		h := newHarness(t)
		members := h.listMembers(destinationShard)
		require.ErrorIs(t, h.getRelay(members[0]).Handle(h.now, members[1], codec.Encode(message)), protocol.ErrUnknownShard)
	}
}
