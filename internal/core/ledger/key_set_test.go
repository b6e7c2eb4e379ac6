package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

func TestKeySetMatchesAMapAndStopsGrowing(t *testing.T) {
	random, set, expected := rand.New(rand.NewPCG(1, 2)), newKeySet(), map[recentKey]bool{}
	for range 200_000 {
		// One key in many accounts, and many keys in one account.
		recent := recentKey{protocol.PaymentKey{15: byte(random.IntN(24))}, 1 + random.Uint32N(24)}
		require.Equal(t, expected[recent], set.contains(recent))
		if expected[recent] = !expected[recent]; expected[recent] {
			set.insertKey(&recent)
		} else {
			set.deleteKey(&recent)
		}
	}
	require.LessOrEqual(t, len(set.slots), 1024)
	require.LessOrEqual(t, len(set.entries), 1+24*24)
}
