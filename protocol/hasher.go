package protocol

import (
	"sync"

	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/digest"
)

// hashBatchSize is the number of encodings per call to package digest. One batch fits the level 1 cache.
const hashBatchSize = 64

type hashBuffers struct {
	encoder  codec.Codec
	messages [hashBatchSize][]byte
}

var hashBufferPool = sync.Pool{New: func() any { return new(hashBuffers) }}

// HashValues sets each digests[index] to the hash of what encodeValue writes for that index. For many
// values it is several times faster than HashValue.
func HashValues(digests []Hash, encodeValue func(index int, c *codec.Codec)) {
	buffers := hashBufferPool.Get().(*hashBuffers)
	encoder := &buffers.encoder
	for first := 0; first < len(digests); first += hashBatchSize {
		encoder.Reset(encoder.Buffer()[:0])
		messages := buffers.messages[:min(hashBatchSize, len(digests)-first)]
		for offset := range messages {
			start := len(encoder.Buffer())
			encodeValue(first+offset, encoder)
			messages[offset] = encoder.Buffer()[start:]
		}
		digest.SumMessages(digests[first:], messages)
	}
	hashBufferPool.Put(buffers)
}

// HashEach returns the HashValue of each of values, by HashValues.
func HashEach[Value any, Pointer interface {
	*Value
	codec.Value
}](values []Value) []Hash {
	digests := make([]Hash, len(values))
	HashValues(digests, func(index int, c *codec.Codec) { Pointer(&values[index]).Code(c) })
	return digests
}

// Extend returns f with leaves appended, and modifies neither. For many leaves it is several times
// faster than AppendLeaf.
func (f *Frontier) Extend(leaves ...Hash) Frontier {
	extended, scratch := f.Clone(), make([]Hash, len(leaves)/2)
	for level := range CoverRange(f.Size, f.Size+uint64(len(leaves))) {
		nodes := leaves[:1<<level]
		leaves = leaves[1<<level:]
		for len(nodes) > 1 {
			parents := scratch[:len(nodes)/2]
			digest.SumPairs(parents, nodes)
			nodes = parents
		}
		extended.AppendSubtree(level, nodes[0], nil)
	}
	return extended
}
