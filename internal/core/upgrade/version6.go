//go:build version6

package upgrade

import (
	"bytes"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Version 6 adds a field to message, and a second message without content. A build of version 5 decodes neither.
var (
	tagExtendedMessage = codec.Tag{Domain: tagMessage.Domain, Version: 200}
	greeting           = codec.Tag{Domain: tagMessage.Domain, Version: 201}.AppendEncoding(nil)
)

type extendedMessage struct {
	message
	RecipientCount uint64
}

// Code implements codec.Value.
func (m *extendedMessage) Code(c *codec.Codec) {
	c.Tag(tagExtendedMessage)
	m.message.Code(c)
	c.Varint(&m.RecipientCount)
}

func (t *Tracker) sendMessage(sent *message, recipients []peer.ID) {
	variants := []peer.Variant{
		{MinVersion: protocol.Version, Payload: codec.Encode(&extendedMessage{*sent, uint64(len(recipients))})},
		{MinVersion: protocol.FirstRollingVersion, Payload: codec.Encode(sent)},
	}
	for _, recipient := range recipients {
		t.config.Network.SendVariants(recipient, peer.TopicHealth, variants)
		t.config.Network.SendVariants(recipient, peer.TopicHealth, []peer.Variant{{MinVersion: protocol.Version, Payload: greeting}})
	}
}

func (t *Tracker) decodeMessage(payload []byte) (message, error) {
	var received extendedMessage
	var decoded codec.Value = &received.message
	if bytes.Equal(payload, greeting) {
		t.config.Logger.Info("received the message of version 6")
		return message{}, nil
	} else if bytes.HasPrefix(payload, tagExtendedMessage.AppendEncoding(nil)) {
		decoded = &received
	}
	err := codec.Decode(payload, decoded)
	if received.RecipientCount > 0 {
		t.config.Logger.Info("received the field of version 6")
	}
	return received.message, err
}
