package ceremony

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func TestOrderHasTheLowestVersionThatHoldsItsFields(t *testing.T) {
	for version, content := range map[byte]Content{1: {}, 2: {IsArchiveLost: true}, 3: {Nonce: protocol.Hash{1}}} {
		encoded, decoded := codec.Encode(&content), new(Content)
		require.Equal(t, version, encoded[3])
		require.NoError(t, codec.Decode(encoded, decoded))
		require.Equal(t, encoded, codec.Encode(decoded))
		require.Equal(t, content.Nonce, decoded.Nonce)
	}
	encoded := codec.Encode(&Content{Nonce: protocol.Hash{31: 1}})
	encoded[len(encoded)-1] = 0
	require.ErrorContains(t, codec.Decode(encoded, new(Content)), "has no nonce")
}
