package addressorder

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefixesOfSeveralBucketsAreSortedOnAnyNumberOfCores(t *testing.T) {
	const firstIndex = 7
	random := rand.New(rand.NewPCG(1, 2))
	for _, length := range []int{0, 1, 5, 5*bucketLength + 3} {
		prefixes := make([]uint64, length)
		for index := range prefixes {
			if prefixes[index] = random.Uint64(); index%10 == 9 {
				prefixes[index] = prefixes[random.IntN(index)] + random.Uint64N(2)
			}
		}
		for _, coreCount := range []int{0, 1, 3, 8} {
			entries := SortPrefixesFrom(firstIndex, prefixes, coreCount)
			require.Len(t, entries, length)
			for position, entry := range entries {
				if entry.GetPrefix() != prefixes[entry.Index-firstIndex] || (position > 0 && !entries[position-1].isBefore(entry)) {
					t.Fatalf("entry %d of %d is %v on %d cores", position, length, entry, coreCount)
				}
			}
		}
	}
}
