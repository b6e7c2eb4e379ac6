package protocol_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// BenchmarkSliceEncoding encodes and decodes the largest slice that a relayer receives.
func BenchmarkSliceEncoding(b *testing.B) {
	entry := protocol.OutboxEntry{Nonce: 1000, Amount: 100_000, Reference: make([]byte, 16)}
	slice := &protocol.Slice{Entries: slices.Repeat([]protocol.OutboxEntry{entry}, 2048)}
	slice.Source.Certificate.Vote.Kind = protocol.VoteFinalize
	encoded := codec.Encode(slice)
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			codec.Encode(slice)
		}
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, codec.Decode(encoded, new(protocol.Slice)))
		}
	})
}
