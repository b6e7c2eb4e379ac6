package byzantine

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol/codec"
)

// forcedStoring is censor, and lets only as many honest members execute as a majority needs. The others receive each proposal
// together with its majority.
type forcedStoring struct {
	censor
	source        duplicateBatches
	heldProposals map[peer.ID]*consensus.Message
}

// isNeededForMajority reports whether id is one of the first honest members with which the colluding ones hold over half of the stake.
func (n *Node) isNeededForMajority(id peer.ID) bool {
	committee := n.getCommittee()
	getStake := func(member peer.ID) uint64 {
		return committee.Document.Members[slices.Index(committee.Directory.NodeKeys, member)].Stake
	}
	honestMembers, stake := n.listHonestMembers(), committee.Document.SumStake()
	for _, member := range slices.Backward(honestMembers) {
		if stake -= getStake(member); stake <= committee.Document.SumStake()/2 {
			break
		} else if member == id {
			return false
		}
	}
	return true
}

//nolint:unparam // It implements the interface of the behaviors that delay messages.
func (b *forcedStoring) rewriteConsensus(n *Node, to peer.ID, message *consensus.Message) time.Duration {
	if n.isNeededForMajority(to) {
		return 0
	}
	if held := b.heldProposals[to]; held != nil && message.Result != nil {
		held.Result = message.Result
		n.sendAfter(0, to, peer.TopicConsensus, codec.Encode(held))
		delete(b.heldProposals, to)
	}
	if message.Proposal != nil && !consensus.IsFirstView(message.Sender.View) {
		if b.heldProposals == nil {
			b.heldProposals = map[peer.ID]*consensus.Message{}
		}
		b.heldProposals[to], message.Proposal = &consensus.Message{Sender: message.Sender, Proposal: message.Proposal}, nil
	}
	return 0
}

// sendFlood is the colluding gateway's part. With its batches, the censored gateway is not most of those that the members see.
func (b *forcedStoring) sendFlood(n *Node) {
	if members := n.getCommittee().Directory.NodeKeys; !slices.Contains(members, n.config.NodeKey.PublicKey()) {
		payload := b.source.createBatch(n)
		for _, member := range members {
			n.sendAfter(0, member, peer.TopicBatch, payload)
		}
	}
}
