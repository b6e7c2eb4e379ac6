package upgrade

import (
	"bytes"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var (
	tagStatement = codec.Tag{Domain: "VS", Version: 1}
	tagMessage   = codec.Tag{Domain: "VM", Version: 1}
)

// statement is what a gateway says about itself.
type statement struct {
	Network       protocol.NetworkID
	NodeKey       peer.ID
	Name, Release string
	Version       uint64
	CreatedAt     protocol.Timestamp
}

// Code implements codec.Value. The encoding is the signed message.
func (s *statement) Code(c *codec.Codec) {
	c.Tag(tagStatement)
	s.Network.Code(c)
	s.NodeKey.Code(c)
	health.CodeText(&s.Name, c)
	health.CodeText(&s.Release, c)
	c.Varint(&s.Version)
	s.CreatedAt.Code(c)
}

// signedStatement has the signature of NodeKey, so that an upstream can forward it and cannot forge it.
type signedStatement struct {
	statement
	Signature protocol.Signature
}

func (s *signedStatement) code(c *codec.Codec) {
	s.Code(c)
	s.Signature.Code(c)
}

// message is a payload of peer.TopicHealth: the statements of a gateway and of those behind it.
type message struct{ Statements []signedStatement }

// Code implements codec.Value.
func (m *message) Code(c *codec.Codec) {
	c.Tag(tagMessage)
	codec.List(c, &m.Statements, maxStatements, (*signedStatement).code)
}

// IsMessage reports whether a payload of peer.TopicHealth is for the Tracker.
func IsMessage(payload []byte) bool {
	return bytes.HasPrefix(payload, []byte("N"+tagMessage.Domain))
}
