package ledger

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/protocol"
)

func TestSelectLinkTellsApartHashesWithOnePrefix(t *testing.T) {
	hashes := rapid.Custom(func(t *rapid.T) protocol.Hash {
		return protocol.Hash{7: rapid.ByteRange(0, 4).Draw(t, "prefix"), 8: rapid.ByteRange(1, 5).Draw(t, "suffix")}
	})
	rapid.Check(t, func(t *rapid.T) {
		addressHashes := append([]protocol.Hash{{}}, rapid.SliceOfDistinct(hashes, rapid.ID).Draw(t, "addresses")...)
		sought := hashes.Draw(t, "sought")
		neighbors := newAddressOrder(sortAddresses(addressHashes)).listNeighbors(&sought)
		var neighborHashes []protocol.Hash
		for _, neighbor := range neighbors {
			neighborHashes = append(neighborHashes, addressHashes[neighbor])
		}
		link, index := selectLink(&sought, neighbors, neighborHashes)

		sorted := slices.SortedFunc(slices.Values(addressHashes), func(first, second protocol.Hash) int {
			return bytes.Compare(first[:], second[:])
		})
		position := slices.Index(sorted, addressHashes[index])
		require.Equal(t, protocol.AccountLink{AddressHash: sorted[position], NextHash: append(sorted, protocol.Hash{})[position+1]}, link)
		require.LessOrEqual(t, link.AddressHash.String(), sought.String())
		require.True(t, link.NextHash == protocol.Hash{} || sought.String() < link.NextHash.String())
	})
}
