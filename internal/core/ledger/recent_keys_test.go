package ledger

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

func TestRecentKeysMatchAMapAndStopGrowing(t *testing.T) {
	for _, hasher := range []keyHasher{newKeyHasher(), {}} { // Without seeds, all keys of this test have one hash.
		random, keys := rand.New(rand.NewPCG(1, 2)), newRecentKeys(&protocol.Genesis{RecentKeys: 300}, nil)
		keys.hasher, keys.firstSequence = hasher, math.MaxUint32-1000
		var changes []keyChange
		for range 600 {
			if last := len(changes) - 1; last >= 0 && random.IntN(3) == 0 {
				keys.revertBlock(&changes[last])
				changes = changes[:last]
				continue
			}
			expected, expectedCounts := map[recentKey]bool{}, map[uint32]uint64{}
			for _, segment := range keys.queue {
				for _, recent := range segment.keys {
					expected[recent] = true
					expectedCounts[recent.accountIndex]++
				}
			}
			for range []int{0, 1, 50, 600}[random.IntN(4)] {
				// One key in many accounts, and many keys in one account.
				recent := recentKey{protocol.PaymentKey{15: byte(random.IntN(40))}, 1 + random.Uint32N(40)}
				if keys.containsKey(&recent) != expected[recent] ||
					keys.countKeys(recent.accountIndex) != expectedCounts[recent.accountIndex] {
					require.FailNow(t, "the recent keys differ from the map", "%v", recent)
				}
				if !expected[recent] {
					keys.addKey(recent)
					expected[recent] = true
					expectedCounts[recent.accountIndex]++
				}
			}
			changes = append(changes, keys.finishBlock())
		}
		require.Less(t, keys.firstSequence, uint32(1<<31), "the sequence numbers must have wrapped around")
		require.LessOrEqual(t, len(keys.set.slots), 2048)
	}
}
