package relay

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

// Blocks and selections keep the entries of segments while later slices fill the same arrays.
func TestRangesOfBufferedEntriesNeverChange(t *testing.T) {
	random, buffer := rand.New(rand.NewPCG(1, 2)), new(inbox)
	ranges, copyCount := map[EntryRange][]protocol.OutboxEntry{}, 0
	for end := uint64(0); end < 30_000; {
		slice := protocol.Slice{FirstIndex: end, Entries: make([]protocol.OutboxEntry, random.IntN(1<<random.IntN(10)))}
		for index := range slice.Entries {
			slice.Entries[index].Amount, end = end, end+1
		}
		if last := len(buffer.segments) - 1; last >= 0 && random.IntN(4) > 0 {
			copied := buffer.copySlice(slice, &buffer.segments[last])
			if !areAdjacent(buffer.segments[last].Entries, copied.Entries) {
				copyCount++
			}
			buffer.segments[last] = joinSlices(buffer.segments[last], copied)
		} else {
			buffer.segments = append(buffer.segments, buffer.copySlice(slice, nil))
		}
		clear(slice.Entries)
		named := EntryRange{FirstIndex: end - random.Uint64N(min(end, 2000)+1), EndIndex: end}
		ranges[named] = buffer.getRange(named)
	}
	require.Zero(t, copyCount)
	for named, entries := range ranges {
		require.Len(t, entries, int(named.EndIndex-named.FirstIndex))
		for index := range entries {
			require.True(t, entries[index].Amount == named.FirstIndex+uint64(index), "entry %d of %v", index, named)
		}
	}
}
