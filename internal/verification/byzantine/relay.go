package byzantine

import (
	"time"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/relay"
	"github.com/nalora/nalora/internal/core/replica"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const falseEntryIndex = 1 << 40

// falseBroadcasts broadcasts unsigned slices that claim a position far beyond each source's outbox.
type falseBroadcasts struct{}

func (falseBroadcasts) sendFlood(n *Node) {
	committed, message := n.config.GetCommitted(), &relay.Message{IsBroadcast: true}
	for index, channel := range committed.Channels {
		if source := protocol.ShardID(index); source != committed.Header.Shard {
			slice := protocol.Slice{FirstIndex: falseEntryIndex}
			slice.Source.Header.Shard, slice.Source.Header.Epoch = source, channel.PeerEpoch
			slice.Source.Certificate.Vote.Kind = protocol.VoteFinalize
			message.Offer = append(message.Offer, slice)
		}
	}
	if len(message.Offer) > 0 {
		n.sendToHonestMembers(peer.TopicRelay, codec.Encode(message), 1)
	}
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
