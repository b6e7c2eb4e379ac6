package offsite

import (
	"bytes"
	"time"

	"github.com/nalora/nalora/protocol/codec"
)

const (
	queryInterval = 500 * time.Millisecond
	// queryLifetime tolerates two lost queries.
	queryLifetime = 3*queryInterval + queryInterval/2
)

var (
	tagMessage    = codec.Tag{Domain: "OS", Version: 5}
	messagePrefix = tagMessage.AppendEncoding(nil)
)

// IsMessage reports whether a payload of peer.TopicDirectory belongs to this package.
func IsMessage(payload []byte) bool { return bytes.HasPrefix(payload, messagePrefix) }

// message is a validator's query or a gateway's report.
type message struct {
	needsEachSync bool   // In a query: the validator serves slices.
	durableHeight uint64 // In a report.
}

// Code implements codec.Value.
func (m *message) Code(c *codec.Codec) {
	c.Tag(tagMessage)
	c.Bool(&m.needsEachSync)
	c.Varint(&m.durableHeight)
}
