package genesis

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func TestAllocationsFileIsDecodedInOnePassOrRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), GetAllocationsFileName(0))
	for _, count := range []int{1, 127, 128, 20_000} {
		expected := make(protocol.Allocations, count)
		for index := range expected {
			address := protocol.Address{Shard: 258, KeyHash: [20]byte{0: byte(index), 19: 7}}
			expected[index] = protocol.Allocation{Address: address, Balance: 1<<60 + uint64(index)}
		}
		encoded := codec.Encode(&expected)
		require.Equal(t, expected, decodeValidAllocations(encoded))
		for _, invalid := range [][]byte{encoded[:len(encoded)-1], encoded[:len(encoded)-30], append(encoded, 0), encoded[1:]} {
			require.NoError(t, os.WriteFile(path, invalid, 0o600))
			_, err := LoadAllocations(path)
			require.ErrorIs(t, err, codec.ErrMalformed)
		}
	}
}
