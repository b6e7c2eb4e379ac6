package merkle

import (
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/digest"
)

// Hasher computes protocol.HashValue for many values in batches, and reuses its buffers between calls.
// The zero value is ready to use.
type Hasher struct {
	encoder  codec.Codec
	messages [][]byte
}

// HashValues sets each digests[index] to the hash of what encodeValue writes for that index.
func (h *Hasher) HashValues(digests []protocol.Hash, encodeValue func(index int, c *codec.Codec)) {
	for first := 0; first < len(digests); first += batchSize {
		h.encoder.Reset(h.encoder.Buffer()[:0])
		h.messages = h.messages[:0]
		for index := first; index < min(first+batchSize, len(digests)); index++ {
			start := len(h.encoder.Buffer())
			encodeValue(index, &h.encoder)
			h.messages = append(h.messages, h.encoder.Buffer()[start:])
		}
		digest.SumMessages(digests[first:], h.messages)
	}
}
