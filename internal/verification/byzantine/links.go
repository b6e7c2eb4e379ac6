package byzantine

import (
	"slices"

	"github.com/nalora/nalora/internal/core/peer"
)

const maxRememberedMessages = 64

// silentConnections opens connections to the honest members' peer ports, and sends nothing on them.
type silentConnections struct{}

func (silentConnections) sendFlood(n *Node) {
	for _, member := range n.listHonestMembers() {
		n.counts[n.name]++
		n.config.HoldConnections(member)
	}
}

// corruptMessages flips bits in messages of every topic, and replays old ones.
type corruptMessages struct{ sent [peer.TopicCount][][]byte }

func (b *corruptMessages) filterOutbound(n *Node, to peer.ID, topic peer.Topic, payload []byte) {
	random, sent := n.config.Random, &b.sent[topic]
	if len(*sent) < maxRememberedMessages {
		*sent = append(*sent, payload)
	}
	switch random.IntN(4) {
	case 0:
		corrupted := slices.Clone(payload)
		corrupted[random.IntN(len(corrupted))] ^= 1 << random.IntN(8)
		n.sendAfter(0, to, topic, corrupted)
		return
	case 1:
		n.sendAfter(0, to, topic, (*sent)[random.IntN(len(*sent))])
	}
	n.config.Network.Send(to, topic, payload)
}
