package addressorder

import (
	"bytes"
	"math/rand/v2"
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
		initialCount := rapid.IntRange(1, len(addressHashes)).Draw(t, "initialCount")
		var prefixes []uint64
		for index := range initialCount {
			prefixes = append(prefixes, NewEntry(&addressHashes[index], 0).GetPrefix())
		}
		order := NewOrder(SortPrefixes(prefixes, 1), initialCount)
		for index := initialCount; index < len(addressHashes); index++ {
			order.InsertEntry(NewEntry(&addressHashes[index], uint32(index)))
		}
		neighbors := order.ListNeighbors(&sought)
		var neighborHashes []protocol.Hash
		for _, neighbor := range neighbors {
			neighborHashes = append(neighborHashes, addressHashes[neighbor])
		}
		link, index := SelectLink(&sought, neighbors, neighborHashes)

		sorted := slices.SortedFunc(slices.Values(addressHashes), func(first, second protocol.Hash) int {
			return bytes.Compare(first[:], second[:])
		})
		position := slices.Index(sorted, addressHashes[index])
		require.Equal(t, protocol.AccountLink{AddressHash: sorted[position], NextHash: append(sorted, protocol.Hash{})[position+1]}, link)
		require.LessOrEqual(t, link.AddressHash.String(), sought.String())
		require.True(t, link.NextHash == protocol.Hash{} || sought.String() < link.NextHash.String())
	})
}

type readerStorage struct{ *bytes.Reader }

func (readerStorage) ReportFailure(error) {}

func TestRunsOfUnevenPrefixesVisitTheSameEntriesAsATree(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	prefixes := make([]uint64, recordLength+1000)
	for index := range prefixes {
		prefixes[index] = random.Uint64()>>random.IntN(64) ^ -uint64(index%3/2)
	}
	sorted, expected := SliceRun(SortPrefixes(prefixes, 2)), newEntryTree()
	var parts [3]SliceRun
	for _, entry := range sorted {
		expected.Set(entry)
		parts[entry.Index%5%3] = append(parts[entry.Index%5%3], entry)
	}
	stored, runs := new(StoredRun), []FrozenRun{{parts[0], 0}, {parts[1], 0}, {parts[2], 0}}
	var encoded []byte
	for entries := MergeRuns(runs, Entry{}); len(entries) > 0; entries = MergeRuns(runs, entries[len(entries)-1].GetSuccessor()) {
		encoded = append(encoded, stored.AppendEntries(entries, uint64(len(encoded)))...)
	}
	stored.Storage = readerStorage{bytes.NewReader(encoded)}
	listNearest := func(run Run, pivot Entry) (entries []Entry) {
		collectEntry := func(entry Entry) bool {
			entries = append(entries, entry)
			return len(entries)%3 != 0
		}
		run.Descend(pivot, collectEntry)
		run.Ascend(pivot, collectEntry)
		return entries
	}
	for _, entry := range append(sorted, Entry{}) {
		for _, pivot := range []Entry{entry, entry.GetSuccessor()} {
			require.Equal(t, listNearest(expected, pivot), listNearest(sorted, pivot))
			require.Equal(t, listNearest(expected, pivot), listNearest(stored, pivot))
		}
	}
}
