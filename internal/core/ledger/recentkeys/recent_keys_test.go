package recentkeys

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/hashtable"
	"github.com/nalora/nalora/protocol"
)

func TestRecentKeysMatchAMapAndStopGrowing(t *testing.T) {
	for _, hasher := range []hashtable.Hasher{hashtable.NewHasher(), {}} { // Without seeds, all keys of this test have one hash.
		random, keys := rand.New(rand.NewPCG(1, 2)), NewIndex(&protocol.Genesis{RecentKeys: 300}, nil)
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
			changes = append(changes, keys.FinishBlock())
		}
		require.Less(t, keys.firstSequence, uint32(1<<31), "the sequence numbers must have wrapped around")
		require.LessOrEqual(t, len(keys.set.Slots), 2048)
	}
}
