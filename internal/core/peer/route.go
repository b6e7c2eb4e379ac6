package peer

import (
	"fmt"

	"github.com/nalora/nalora/protocol"
)

// TopicCount is one more than the highest topic, so that a Topic can index an array.
const TopicCount = int(TopicSync) + 1

// MaxDirectoryPayloadBytes bounds a message of TopicDirectory, and so any message from an unknown peer.
const MaxDirectoryPayloadBytes = 64 << 10

// MaxRemotePayloadBytes bounds a message from a member of another shard. It is twice the largest slice.
const MaxRemotePayloadBytes = 1 << 20

var topicNames = [TopicCount]string{"", "consensus", "directory", "batch", "notice", "health", "fetch", "relay", "feed", "sync"}

// IsValid reports whether t is one of the defined topics.
func (t Topic) IsValid() bool { return t >= TopicConsensus && int(t) < TopicCount }

func (t Topic) String() string {
	if !t.IsValid() {
		return fmt.Sprintf("topic %d", uint8(t))
	}
	return topicNames[t]
}

// Route is what the directory tells the transport about one peer.
type Route struct {
	// Addresses are dialed in order. Without any, the peer is reachable only over a connection that it opened.
	Addresses []string
	// IsKnown admits the peer beyond TopicDirectory. Each component still checks the sender's role.
	IsKnown bool
	// IsRelayOnly limits a known peer to TopicRelay, so that another shard cannot fill the queue of votes.
	IsRelayOnly bool
	// KeepControlOpen and KeepBulkOpen open a connection before the first message and exempt it from the idle timeout.
	KeepControlOpen, KeepBulkOpen bool
}

// Permits reports whether the peer is known and may send a message of topic with payloadBytes.
func (r Route) Permits(topic Topic, payloadBytes int) bool {
	isRelayMessage := topic == TopicRelay && payloadBytes <= MaxRemotePayloadBytes
	return r.IsKnown && (!r.IsRelayOnly || topic == TopicDirectory || isRelayMessage)
}

// Routes is an immutable table of routes by node key.
type Routes map[protocol.PublicKey]Route
