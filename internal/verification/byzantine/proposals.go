package byzantine

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/replica"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// editProposal does nothing unless message proposes a new block.
func editProposal(message *consensus.Message, edit func(*replica.Proposal)) {
	var proposal replica.Proposal
	if message.Proposal != nil && codec.Decode(message.Proposal.Payload, &proposal) == nil {
		edit(&proposal)
		message.Proposal.Payload = codec.Encode(&proposal)
	}
}

// emptyBlocks proposes on time, and leaves out every transaction and credit.
type emptyBlocks struct{}

func (emptyBlocks) rewriteConsensus(_ *Node, _ peer.ID, message *consensus.Message) time.Duration {
	editProposal(message, func(proposal *replica.Proposal) { proposal.Body = protocol.Body{} })
	return 0
}

// invalidBlocks proposes a block that is older than its parent, or bytes that are no block.
type invalidBlocks struct{}

func (invalidBlocks) rewriteConsensus(n *Node, _ peer.ID, message *consensus.Message) time.Duration {
	editProposal(message, func(proposal *replica.Proposal) { proposal.Time = 1 })
	if message.Proposal != nil && n.config.Random.IntN(2) == 0 {
		message.Proposal.Payload = []byte("invalid")
	}
	return 0
}

// version1Blocks proposes blocks of protocol version 1, in which no transfer with a fee limit executes.
type version1Blocks struct{}

func (version1Blocks) rewriteConsensus(_ *Node, _ peer.ID, message *consensus.Message) time.Duration {
	editProposal(message, func(proposal *replica.Proposal) { proposal.Body.Version = protocol.Version1 })
	return 0
}

// futureBlocks proposes block times a minute ahead.
type futureBlocks struct{}

func (futureBlocks) rewriteConsensus(_ *Node, _ peer.ID, message *consensus.Message) time.Duration {
	editProposal(message, func(proposal *replica.Proposal) { proposal.Time = proposal.Time.Add(time.Minute) })
	return 0
}

// equivocate proposes one of two blocks to each member.
type equivocate struct{}

func (equivocate) rewriteConsensus(n *Node, _ peer.ID, message *consensus.Message) time.Duration {
	editProposal(message, func(proposal *replica.Proposal) { proposal.Time += protocol.Timestamp(n.config.Random.IntN(2)) })
	return 0
}

// missingBatches fills its proposals with the IDs of batches that do not exist.
type missingBatches struct{}

func (missingBatches) rewriteConsensus(_ *Node, _ peer.ID, message *consensus.Message) time.Duration {
	editProposal(message, func(proposal *replica.Proposal) {
		for index := len(proposal.Body.BatchIDs); index < protocol.MaxBlockBatches; index++ {
			proposal.Body.BatchIDs = append(proposal.Body.BatchIDs, sha256.Sum256(fmt.Append(nil, message.Sender.View, index)))
		}
	})
	return 0
}

// siblingBlocks proposes a sibling of each block that it has had notarized, without a nullification. The proposal goes with the
// notarization, so that it arrives before the finalization.
type siblingBlocks struct{ lastPayload []byte }

func (b *siblingBlocks) rewriteConsensus(n *Node, _ peer.ID, message *consensus.Message) time.Duration {
	if message.Proposal != nil {
		b.lastPayload = message.Proposal.Payload
	}
	for _, certificate := range message.Certificates {
		vote := &certificate.Vote
		isOwnBlock := n.getLeader(vote.View) == n.config.NodeKey.PublicKey()
		if isOwnBlock && vote.Kind == protocol.VoteNotarize && vote.View+1 == message.Sender.View {
			message.Proposal = &consensus.Proposal{ParentView: vote.ParentView, Payload: b.lastPayload}
			editProposal(message, func(proposal *replica.Proposal) { proposal.Time++ })
		}
	}
	return 0
}

// forgedSlices proposes a slice that must credit nothing. It is the same within a view, so that the members agree.
type forgedSlices struct {
	view  uint64
	slice *protocol.Slice
}

func (b *forgedSlices) rewriteConsensus(n *Node, _ peer.ID, message *consensus.Message) time.Duration {
	editProposal(message, func(proposal *replica.Proposal) {
		if b.view != message.Sender.View {
			b.view, b.slice = message.Sender.View, &protocol.Slice{Entries: []protocol.OutboxEntry{{Amount: 1}}}
			if n.config.ForgeSlice != nil {
				b.slice = n.config.ForgeSlice()
			}
		}
		if b.slice != nil {
			proposal.Body.Slices = slices.Insert(proposal.Body.Slices, 0, *b.slice)
		}
	})
	return 0
}
