package protocol

import (
	"slices"
	"sync"

	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/digest"
)

// hashBatchSize is the number of encodings per call to package digest. One batch fits the level 1 cache.
const hashBatchSize = 64

// encoderPool holds encoders whose buffers are reused for the messages of hashes.
var encoderPool = sync.Pool{New: func() any { return new(codec.Codec) }}

// HashMessages sets each digests[index] to the hash of what appendMessage appends to output for that index. For many
// messages it is several times faster than hashing each by itself.
func HashMessages(digests []Hash, appendMessage func(output []byte, index int) []byte) {
	encoder := encoderPool.Get().(*codec.Codec)
	output := encoder.Buffer()
	var messages [hashBatchSize][]byte
	for first := 0; first < len(digests); first += hashBatchSize {
		batch := messages[:min(hashBatchSize, len(digests)-first)]
		output = output[:0]
		for offset := range batch {
			start := len(output)
			output = appendMessage(output, first+offset)
			batch[offset] = output[start:]
		}
		digest.SumMessages(digests[first:], batch)
	}
	encoder.Reset(output)
	encoderPool.Put(encoder)
}

// HashValues is HashMessages for the messages that encodeValue writes.
func HashValues(digests []Hash, encodeValue func(index int, c *codec.Codec)) {
	var encoder codec.Codec
	HashMessages(digests, func(output []byte, index int) []byte {
		encoder.Reset(output)
		encodeValue(index, &encoder)
		return encoder.Buffer()
	})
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

// nodePool holds the inner nodes of Extend.
var nodePool = sync.Pool{New: func() any { return new([]Hash) }}

// Extend returns f with leaves appended, and modifies neither. For many leaves it is several times
// faster than AppendLeaf.
func (f *Frontier) Extend(leaves ...Hash) Frontier {
	extended, pooled := f.Clone(), nodePool.Get().(*[]Hash)
	defer nodePool.Put(pooled)
	*pooled = slices.Grow((*pooled)[:0], len(leaves)/2)
	scratch := *pooled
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
