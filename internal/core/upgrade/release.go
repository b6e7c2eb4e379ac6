//go:build !version6

package upgrade

import (
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// The build tag version6 replaces this file by the messages of a protocol version that exists only to test upgrades.

func (t *Tracker) sendMessage(sent *message, recipients []peer.ID) {
	variants := []peer.Variant{{MinVersion: protocol.FirstRollingVersion, Payload: codec.Encode(sent)}}
	for _, recipient := range recipients {
		t.config.Network.SendVariants(recipient, peer.TopicHealth, variants)
	}
}

func (*Tracker) decodeMessage(payload []byte) (received message, err error) {
	err = codec.Decode(payload, &received)
	return received, err
}
