package replica

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/crosscheck"
	"github.com/nalora/nalora/protocol"
)

func TestAbandonedChannelProvesExactlyThePrefixesOfTheOutbox(t *testing.T) {
	const size, keptSize, storedSize = 29, 3, 21
	entries := make([]protocol.OutboxEntry, size)
	for index := range entries {
		entries[index].Nonce = uint64(index)
	}
	stored := protocol.HashEach(entries)
	channel := abandonedChannel{firstIndex: keptSize, frontier: new(protocol.Frontier).Extend(stored[:keptSize]...)}
	require.Error(t, channel.addSlice(&protocol.Slice{FirstIndex: keptSize + 1}, 1, 0))
	require.NoError(t, channel.addSlice(&protocol.Slice{FirstIndex: 1, Entries: entries[1:10]}, 1, 0))
	require.NoError(t, channel.addSlice(&protocol.Slice{FirstIndex: 10, Entries: entries[10:storedSize]}, 2, 0))
	const revertedIndex = 17
	entries[revertedIndex].Amount++
	leaves := protocol.HashEach(entries)
	for firstIndex := range uint64(size + 1) {
		proof := &crosscheck.OutboxProof{Slice: protocol.Slice{
			FirstIndex: firstIndex, Remainder: protocol.ProveRange(firstIndex, size, protocol.NewLeafReader(leaves)),
			Channel: protocol.ChannelProof{Channel: protocol.Channel{Outbox: protocol.NewTree(leaves)}},
		}}
		for begin := range firstIndex + 1 {
			remainder, isProved := channel.proveRemainder(begin, proof)
			require.Equal(t, begin == firstIndex || (begin >= keptSize && firstIndex <= storedSize), isProved)
			if inbox := new(protocol.Frontier).Extend(stored[:begin]...); isProved {
				err := inbox.VerifyPrefix(proof.Channel.Channel.Outbox, remainder)
				assert.Equal(t, firstIndex <= revertedIndex, err == nil, "from %d to %d", begin, firstIndex)
			}
		}
	}
}
