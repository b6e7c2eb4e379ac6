package recentkeys

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/hashtable"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

func TestRecentKeysMatchAMapAndStopGrowing(t *testing.T) {
	for _, hasher := range []hashtable.Hasher{hashtable.NewHasher(), {}} { // Without seeds, all keys of this test have one hash.
		random, keys := rand.New(rand.NewPCG(1, 2)), NewIndex(&protocol.Genesis{RecentKeys: 300}, nil, 1)
		keys.hasher, keys.firstSequence = hasher, math.MaxUint32-1000
		var changes []Change
		for range 600 {
			if last := len(changes) - 1; last >= 0 && random.IntN(3) == 0 {
				keys.RevertBlock(&changes[last])
				changes = changes[:last]
				continue
			}
			expected, expectedCounts := map[Key]bool{}, map[uint32]uint64{}
			for _, segment := range keys.Queue {
				for _, recent := range segment.keys {
					expected[recent] = true
					expectedCounts[recent.AccountIndex]++
				}
			}
			for range []int{0, 1, 50, 600}[random.IntN(4)] {
				// One key in many accounts, and many keys in one account.
				recent := Key{protocol.PaymentKey{15: byte(random.IntN(40))}, 1 + random.Uint32N(40)}
				if keys.ContainsKey(&recent) != expected[recent] ||
					keys.CountKeys(recent.AccountIndex) != expectedCounts[recent.AccountIndex] {
					require.FailNow(t, "the recent keys differ from the map", "%v", recent)
				}
				if !expected[recent] {
					keys.AddKey(recent)
					expected[recent] = true
					expectedCounts[recent.AccountIndex]++
				}
			}
			changes = append(changes, keys.FinishBlock(1, time.Second))
		}
		require.Less(t, keys.firstSequence, uint32(1<<31), "the sequence numbers must have wrapped around")
		require.LessOrEqual(t, keys.set.CountSlots(), 2048)
	}
}

func TestKeysBeyondTheBaseCapacityStayForTheirLifetime(t *testing.T) {
	const lifetime, blockKeyCount = 20 * time.Second, 8 * maxSegmentKeys
	keys, blockTime, addedCount := NewIndex(new(protocol.Genesis), nil, 1), protocol.Timestamp(1), uint32(0)
	makeKey := func(number uint32) Key { return Key{protocol.PaymentKey{1, byte(number)}, 1 + number>>8} }
	executeBlocks := func(count, keyCount int, interval time.Duration) {
		for range count {
			for range keyCount {
				keys.AddKey(makeKey(addedCount))
				addedCount++
			}
			blockTime = blockTime.Add(interval)
			keys.FinishBlock(blockTime, lifetime)
		}
	}
	executeBlocks(30, blockKeyCount, time.Second)
	require.Equal(t, 20*blockKeyCount, keys.set.CountKeys())
	require.True(t, keys.ContainsKey(new(makeKey(10*blockKeyCount))))
	require.False(t, keys.ContainsKey(new(makeKey(10*blockKeyCount-1))))
	require.Equal(t, protocol.HashValue(&keys.Queue), protocol.HashValue(codectest.CloneValue(&keys.Queue)))

	executeBlocks(1, 0, time.Hour)
	require.Equal(t, 20*blockKeyCount-maxExpiredSegments*maxSegmentKeys, keys.set.CountKeys(), "one block does bounded work")
	executeBlocks(100, 0, time.Millisecond)
	require.Equal(t, protocol.MaxRecentKeys, keys.set.CountKeys())
	if !testing.Short() {
		executeBlocks(protocol.MaxRetainedKeys/blockKeyCount+1, blockKeyCount, time.Millisecond)
		require.Equal(t, protocol.MaxRetainedKeys, keys.set.CountKeys())
	}
}
