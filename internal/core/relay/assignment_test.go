package relay

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/protocol"
)

// countBroadcastEntries returns a map that counts, by sender, the entries that are broadcast to the proposer from now on.
// All messages of silentMembers are dropped.
func (h *harness) countBroadcastEntries(silentMembers ...peer.ID) map[peer.ID]int {
	entryCounts := map[peer.ID]int{}
	h.filterDecoded(func(sent *peertest.Message, decoded *Message) bool {
		if slices.Contains(silentMembers, sent.From) {
			return false
		}
		for _, slice := range decoded.Offer {
			if decoded.IsBroadcast && sent.To == h.listMembers(destinationShard)[3] {
				entryCounts[sent.From] += len(slice.Entries)
			}
		}
		return true
	})
	return entryCounts
}

func (h *harness) runHeavyLoad(duration time.Duration) (entryCount int) {
	for range duration / stepDuration {
		h.sendTransfers(heavySliceEntries)
		h.step()
		entryCount += heavySliceEntries
	}
	return entryCount
}

func TestOnlyANonLeaderBroadcastsAlthoughBlocksAreLate(t *testing.T) {
	h := newHarness(t)
	h.nonLeaders = h.listMembers(destinationShard)[2:3]
	h.runFor(time.Second)
	h.isDestinationStalled = true
	entryCounts := h.countBroadcastEntries()
	entryCount := h.runHeavyLoad(2 * time.Second)
	h.runFor(renewalInterval)
	require.Equal(t, map[peer.ID]int{h.nonLeaders[0]: entryCount}, entryCounts)
}

func TestLeaderBroadcastsForASilentNonLeader(t *testing.T) {
	h := newHarness(t)
	h.nonLeaders = h.listMembers(destinationShard)[2:3]
	h.runFor(time.Second)
	entryCounts := h.countBroadcastEntries(h.nonLeaders[0])
	entryCount := h.runHeavyLoad(time.Second)
	h.runHeavyLoad(renewalInterval + heavyDeliveryInterval + 3*stepDuration)
	require.NotEmpty(t, entryCounts)
	require.GreaterOrEqual(t, h.getCreditedAmount(), entryCount)
}

func TestFormerFirstRelayerBroadcastsUntilItsSuccessorDoes(t *testing.T) {
	h := newHarness(t)
	former, successor := h.listMembers(destinationShard)[1], h.listMembers(destinationShard)[2]
	h.leaderCount, h.nonLeaders = 1, []peer.ID{former}
	h.runHeavyLoad(time.Second)
	h.nonLeaders = []peer.ID{successor}
	entryCounts := h.countBroadcastEntries(successor)
	h.runHeavyLoad(renewalInterval - stepDuration)
	require.Equal(t, []peer.ID{former}, slices.Collect(maps.Keys(entryCounts)))
}

func TestFailureOfANonLeaderMovesOnlyItsChannel(t *testing.T) {
	var leaders Leaders
	for index := range byte(15) {
		leaders.NonLeaders = append(leaders.NonLeaders, peer.ID{index + 1})
	}
	now, sources := time.Unix(1e9, 0), map[peer.ID]protocol.ShardID{}
	for source := range protocol.ShardID(15) {
		sources[leaders.findNonLeaderRelayer(now, source)] = source
	}
	require.Len(t, sources, 15)
	failed := leaders.NonLeaders[4]
	leaders.NonLeaders[4] = peer.ID{}
	for expected, source := range sources {
		if expected == failed {
			expected = leaders.NonLeaders[5]
		}
		require.Equal(t, expected, leaders.findNonLeaderRelayer(now, source))
	}
}
