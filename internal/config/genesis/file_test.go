package genesis

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func TestAllocationsFileIsReadInPartsOrRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), GetAllocationsFileName(0))
	for _, count := range []int{1, 127, 128, 20_000} {
		expected := make(protocol.Allocations, count)
		for index := range expected {
			address := protocol.Address{Shard: 258, KeyHash: [20]byte{0: byte(index), 19: 7}}
			expected[index] = protocol.Allocation{Address: address, Balance: 1<<60 + uint64(index)}
		}
		encoded := codec.Encode(&expected)
		require.NoError(t, WriteAllocations(path, expected))
		written, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, encoded, written)
		reader, err := OpenAllocations(path)
		require.NoError(t, err)
		decoded := make(protocol.Allocations, reader.CountAllocations())
		require.NoError(t, errors.Join(reader.ReadAllocations(decoded[:1], 0), reader.ReadAllocations(decoded[1:], 1)))
		require.Equal(t, expected, decoded)
		shard, err := BuildShard(protocol.Address{}, nil, expected[:1])
		require.NoError(t, err)
		require.Equal(t, protocol.HashValue(new(expected[:1])), shard.AllocationsHash)
		for _, invalid := range [][]byte{encoded[:len(encoded)-1], encoded[:len(encoded)-30], append(encoded, 0), encoded[1:]} {
			require.NoError(t, os.WriteFile(path, invalid, 0o600))
			_, err := OpenAllocations(path)
			require.ErrorIs(t, err, codec.ErrMalformed)
		}
	}
}

// The genesis state is built in other passes over the file than the one that verifies its hash.
func TestAllocationsFileThatChangesWhileItIsReadIsRefused(t *testing.T) {
	path, replacement := filepath.Join(t.TempDir(), GetAllocationsFileName(0)), protocol.Allocations{{Balance: 2}}
	for name, changeFile := range map[string]func() error{
		"replaced": func() error { return WriteAllocations(path, replacement) },
		"overwritten": func() error {
			return errors.Join(os.WriteFile(path, codec.Encode(&replacement), 0o600), os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
		},
	} {
		require.NoError(t, WriteAllocations(path, protocol.Allocations{{Balance: 1}}))
		reader, err := OpenAllocations(path)
		require.NoError(t, err)
		require.NoError(t, changeFile())
		require.ErrorContains(t, reader.ReadAllocations(make(protocol.Allocations, 1), 0), "has changed", name)
	}
}
