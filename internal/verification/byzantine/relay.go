package byzantine

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/relay"
	"github.com/nalora/nalora/internal/core/replica"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	falseEntryIndex = 1 << 40
	// maxPaddingEntries fill 0.9 MiB.
	maxPaddingEntries = 6500
)

// falseBroadcasts broadcasts unsigned slices that claim a position far beyond each source's outbox. It also announces that position,
// which it cannot serve, and requests every channel from its beginning.
type falseBroadcasts struct{}

func (falseBroadcasts) sendFlood(n *Node) {
	committed, message := n.config.GetCommitted(), &relay.Message{IsBroadcast: true}
	var announcement, request []relay.ChannelProgress
	for index, channel := range committed.Channels {
		if source := protocol.ShardID(index); source != committed.Header.Shard {
			falseEnd := relay.Position{Epoch: channel.PeerEpoch, Index: falseEntryIndex}
			announcement = append(announcement, relay.NewChannelProgress(source, falseEnd))
			request = append(request, relay.ChannelProgress{Source: source})
			slice := protocol.Slice{FirstIndex: falseEntryIndex}
			slice.Source.Header.Shard, slice.Source.Header.Epoch = source, channel.PeerEpoch
			slice.Source.Certificate.Vote.Kind = protocol.VoteFinalize
			message.Offer = append(message.Offer, slice)
		}
	}
	if len(message.Offer) > 0 {
		n.sendToHonestMembers(peer.TopicRelay, codec.Encode(message), 1)
		n.sendToHonestMembers(peer.TopicRelay, codec.Encode(&relay.Message{Announcement: announcement}), 1)
		n.sendToHonestMembers(peer.TopicRelay, codec.Encode(&relay.Message{Request: request}), 1)
	}
}

// paddedSlices precedes the entries of each delivery by false ones of the largest size, which a recipient that is further on trims.
type paddedSlices struct{}

func (paddedSlices) filterOutbound(n *Node, to peer.ID, topic peer.Topic, payload []byte) {
	var message relay.Message
	if topic != peer.TopicRelay || codec.Decode(payload, &message) != nil || message.Delivery == nil || message.Delivery.Slice == nil {
		n.config.Network.Send(to, topic, payload)
		return
	}
	slice := message.Delivery.Slice
	paddingCount := min(slice.FirstIndex, maxPaddingEntries)
	padding := slices.Repeat([]protocol.OutboxEntry{{Reference: make([]byte, protocol.MaxReferenceBytes)}}, int(paddingCount))
	slice.FirstIndex, slice.Entries = slice.FirstIndex-paddingCount, slices.Concat(padding, slice.Entries)
	n.sendAfter(0, to, topic, codec.Encode(&message))
}

// splitRanges omits the entries of its proposals' first slice, and names each in a range of its own, in descending order.
type splitRanges struct{}

func (splitRanges) rewriteConsensus(_ *Node, _ peer.ID, message *consensus.Message) time.Duration {
	editProposal(message, func(proposal *replica.Proposal) {
		if len(proposal.Body.Slices) == 0 || len(proposal.OmittedEntries) > 0 {
			return
		}
		slice := &proposal.Body.Slices[0]
		entryCount := uint64(min(len(slice.Entries), protocol.MaxBlockSlices))
		for endIndex := slice.FirstIndex + entryCount; endIndex > slice.FirstIndex; endIndex-- {
			proposal.OmittedEntries = append(proposal.OmittedEntries,
				relay.EntryRange{Source: slice.Source.Header.Shard, FirstIndex: endIndex - 1, EndIndex: endIndex})
		}
		slice.FirstIndex, slice.Entries = slice.FirstIndex+entryCount, slice.Entries[entryCount:]
	})
	return 0
}
