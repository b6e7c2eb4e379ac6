package relay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

const selectionShardCount = 16

// newBackloggedRelay returns a relay of shard 0 that buffers entryCounts[source] entries of each source.
func newBackloggedRelay(t *testing.T, entryCounts map[protocol.ShardID]int) (*Relay, *ledgertest.Chain) {
	chain := ledgertest.NewNetwork(ledgertest.Options{ShardCount: selectionShardCount}).NewChain(t, 0)
	relay := New(Config{Chain: testChain{chain}})
	relay.alignInboxes()
	for source, entryCount := range entryCounts {
		channel := relay.inbound[source]
		for firstIndex := 0; firstIndex < entryCount; firstIndex += segmentEntries {
			segment := protocol.Slice{
				FirstIndex: uint64(firstIndex),
				Entries:    make([]protocol.OutboxEntry, min(segmentEntries, entryCount-firstIndex)),
			}
			segment.Source.Header.Shard = source
			channel.segments = append(channel.segments, segment)
		}
		channel.frontier.Size = uint64(entryCount)
	}
	return relay, chain
}

func countCreditsBySource(collected []protocol.Slice) (bySource map[protocol.ShardID]int, total int) {
	bySource = map[protocol.ShardID]int{}
	for _, slice := range collected {
		bySource[slice.Source.Header.Shard] += len(slice.Entries)
		total += len(slice.Entries)
	}
	return bySource, total
}

func TestBacklogsOfAllSourcesShareTheCreditLimit(t *testing.T) {
	entryCounts := map[protocol.ShardID]int{}
	for source := protocol.ShardID(1); source < selectionShardCount; source++ {
		entryCounts[source] = 5000
	}
	relay, chain := newBackloggedRelay(t, entryCounts)
	require.True(t, relay.HasPendingSlices())
	require.Equal(t, 75000, countPendingCredits(relay))
	servedSources := map[protocol.ShardID]bool{}
	for range selectionShardCount {
		for _, limit := range []int{MaxCreditLimit / 6, MaxCreditLimit} {
			bySource, total := countCreditsBySource(relay.CollectSlices(limit))
			require.GreaterOrEqual(t, total, limit)
			require.Less(t, total, limit+segmentEntries)
			for source := range bySource {
				servedSources[source] = true
			}
		}
		chain.AppendBlock(protocol.Body{})
	}
	require.Len(t, servedSources, len(entryCounts))
}

func TestBacklogsDoNotDelayASmallChannel(t *testing.T) {
	relay, _ := newBackloggedRelay(t, map[protocol.ShardID]int{1: windowEntries, 2: windowEntries, 15: 40})
	bySource, _ := countCreditsBySource(relay.CollectSlices(MaxCreditLimit / 6))
	require.Equal(t, map[protocol.ShardID]int{1: segmentEntries, 15: 40}, bySource)
}
