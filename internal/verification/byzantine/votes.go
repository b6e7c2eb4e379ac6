package byzantine

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// falseLead is the number of views or blocks by which a behavior overstates its progress.
const falseLead = 1000

// withholdVotes looks online, and votes only towards the colluding nodes.
type withholdVotes struct{}

func (withholdVotes) rewriteConsensus(n *Node, to peer.ID, message *consensus.Message) time.Duration {
	if n.isHonest(to) {
		message.Votes = nil
	}
	return 0
}

// doubleVotes adds a conflicting vote to each vote.
type doubleVotes struct{}

func (doubleVotes) rewriteConsensus(n *Node, to peer.ID, message *consensus.Message) time.Duration {
	if len(message.Votes) > 1 { // A message holds two votes at most.
		n.sendAfter(0, to, peer.TopicConsensus, codec.Encode(message))
		message.Votes = message.Votes[1:]
	}
	if len(message.Votes) == 1 {
		vote := message.Votes[0].Vote
		if vote.Kind == protocol.VoteNotarize {
			vote.HeaderHash[0]++
		} else {
			vote.Kind, vote.ParentView, vote.HeaderHash = protocol.VoteNullify, 0, protocol.Hash{}
		}
		message.Votes = append(message.Votes, n.signVote(vote))
	}
	return 0
}

// invalidCertificates floods the members with certificates for a future view. They have either this node's signature
// alone, or well-formed signatures of other votes for everybody, which take longest to refute.
type invalidCertificates struct{}

func (invalidCertificates) sendFlood(n *Node) {
	forged := &protocol.Certificate{Vote: n.newVote(n.status.View+uint64(n.config.Random.IntN(2))*falseLead, protocol.VoteNullify)}
	signed, isPadded := n.signVote(forged.Vote), n.config.Random.IntN(4) > 0
	for index, member := range n.getCommittee().Directory.NodeKeys {
		if isPadded || member == n.config.NodeKey.PublicKey() {
			forged.AddSignature(index, signed.Signature)
		}
	}
	message := &consensus.Message{Sender: n.status, Certificates: []*protocol.Certificate{forged}}
	n.sendToHonestMembers(peer.TopicConsensus, codec.Encode(message), n.config.Flood.MessageCount)
}

// falseStatus understates its view to a recovering member, and otherwise overstates its view and epoch.
type falseStatus struct{}

func (falseStatus) rewriteConsensus(n *Node, _ peer.ID, message *consensus.Message) time.Duration {
	switch sender := &message.Sender; {
	case message.ProbeReply != nil:
		*sender = consensus.SenderStatus{Epoch: sender.Epoch, View: 1, FirstActiveView: 1, Instance: sender.Instance}
		message.Certificates, message.Votes, message.ProbeReply.IsLogComplete = nil, nil, true
	case message.Proposal == nil && len(message.Votes) == 0 && len(message.Certificates) == 0:
		sender.Epoch += uint64(n.config.Random.IntN(3))
		sender.View, sender.FinalizedView = sender.View+falseLead, sender.FinalizedView+falseLead
	}
	return 0
}

// falseFence has every second colluding node claim to be recovering, which would excuse the late blocks of the others.
type falseFence struct{ lateBlocks }

func (b *falseFence) rewriteConsensus(n *Node, to peer.ID, message *consensus.Message) time.Duration {
	colludingNodes := slices.DeleteFunc(slices.Clone(n.getCommittee().Directory.NodeKeys), n.isHonest)
	if slices.Index(colludingNodes, n.config.NodeKey.PublicKey())%2 == 0 {
		message.Sender.FirstActiveView = message.Sender.View + 2
		return 0
	}
	return b.lateBlocks.rewriteConsensus(n, to, message)
}

// probeFlood probes like a restarted validator, and requests old certificates, all the time.
type probeFlood struct{}

func (probeFlood) sendFlood(n *Node) {
	message := &consensus.Message{Sender: n.status, ProbeNonce: n.config.Random.Uint64() | 1, RequestView: n.status.View}
	message.Sender.FinalizedView = 0
	n.sendToHonestMembers(peer.TopicConsensus, codec.Encode(message), n.config.Flood.MessageCount)
}

// falseComplaints complains about every honest leader, and never about a colluding node, to which it grants the reserve.
type falseComplaints struct{}

func (falseComplaints) rewriteConsensus(n *Node, _ peer.ID, message *consensus.Message) time.Duration {
	message.Sender.IsComplaining = n.isHonest(n.getLeader(message.Sender.View))
	message.Sender.IsGranting = !message.Sender.IsComplaining
	return 0
}
