package byzantine

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/mempool"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/replica"
	"github.com/nalora/nalora/protocol/codec"
)

// falseHolderInterval exceeds the time for which members ask a silent source last.
const falseHolderInterval = 1500 * time.Millisecond

// falseHolders is a collusion. The gateway gives each batch to one honest member, which never leads. The validators repeat that
// member's list as their own, serve no batch and withhold their votes, so that the quorum needs that member.
type falseHolders struct {
	source duplicateBatches
	sentAt time.Time
}

func getSoleHolder(n *Node) peer.ID {
	members := n.listHonestMembers()
	return members[len(members)-1]
}

func (b *falseHolders) sendFlood(n *Node) {
	isGateway := !slices.Contains(n.getCommittee().Directory.NodeKeys, n.config.NodeKey.PublicKey())
	if isGateway && n.now.Sub(b.sentAt) >= falseHolderInterval {
		b.sentAt = n.now
		n.sendAfter(0, getSoleHolder(n), peer.TopicBatch, b.source.createBatch(n))
	}
}

func (*falseHolders) filterInbound(n *Node, from peer.ID, topic peer.Topic, payload []byte) bool {
	if topic == peer.TopicNotice && mempool.IsWaitingList(payload) {
		if from == getSoleHolder(n) {
			n.sendToHonestMembers(topic, payload, 1)
		}
		return false
	}
	var request replica.FetchMessage
	return topic != peer.TopicFetch || codec.Decode(payload, &request) != nil || request.Kind != replica.FetchBatchRequest
}

func (*falseHolders) filterOutbound(n *Node, to peer.ID, topic peer.Topic, payload []byte) {
	if message := decodeConsensus(topic, payload); message != nil {
		withholdVotes{}.rewriteConsensus(n, to, message)
		payload = codec.Encode(message)
	}
	if topic != peer.TopicNotice || !mempool.IsWaitingList(payload) {
		n.config.Network.Send(to, topic, payload)
	}
}
