package accounts

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/internal/core/ledger/nonceset"
	"github.com/nalora/nalora/protocol"
)

// drawNonce prefers the ends of unused ranges, of groups and of the window.
func drawNonce(t *rapid.T, nonces *protocol.Nonces) uint64 {
	anchors := []uint64{
		nonces.Highest, nonces.Highest + 3, nonces.Highest | 1023, nonces.Highest | (16*1024 - 1), nonces.Highest + 5000,
		nonces.Highest + protocol.NonceWindow,
	}
	if len(nonces.Unused) > 0 {
		unused := rapid.SampledFrom(nonces.Unused).Draw(t, "range")
		anchors = append(anchors, unused.First, unused.Last, unused.First|1023,
			(unused.First+unused.Last)/2, unused.Last+protocol.NonceWindow)
	}
	return rapid.SampledFrom(anchors).Draw(t, "anchor") + uint64(rapid.IntRange(-2, 2).Draw(t, "offset"))
}

func listGroupHashes(set *nonceset.Set) (hashes []byte) {
	for _, page := range set.Pages {
		hashes = append(hashes, page.Hashes...)
	}
	return hashes
}

func TestGroupedNoncesMatchTheFlatListAndKeepOlderCopies(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const index = 1
		table, err := NewGenesisTable(0, make(protocol.Allocations, 1), protocol.LayoutSplit, 1)
		require.NoError(t, err)
		var expected protocol.Nonces
		for range 12 {
			previous := table.ReadExtension(index)
			previousRanges := previous.UnusedNonces.ListRanges()
			previousHashes := listGroupHashes(&previous.UnusedNonces)
			runBlock(table, protocol.LayoutSplit, func() {
				for range 8 {
					nonce := drawNonce(t, &expected)
					require.Equal(t, expected.Unused.Contains(nonce), table.ReadExtension(index).UnusedNonces.Contains(nonce))
					if expected.CanUse(nonce) {
						require.Equal(t, expected.Use(nonce), table.UseNonce(index, nonce))
					}
				}
			})
			require.Equal(t, append(protocol.NonceRanges(nil), expected.Unused...), table.CopyAccount(index).Nonces.Unused)
			require.Equal(t, expected.Unused.ComputeHash(), table.ReadExtension(index).UnusedNonces.Hash)
			require.Equal(t, previousRanges, previous.UnusedNonces.ListRanges())
			require.Equal(t, previousHashes, listGroupHashes(&previous.UnusedNonces))
		}
	})
}
