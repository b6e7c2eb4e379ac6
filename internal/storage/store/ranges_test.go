package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/internal/storage/store"
)

func TestRangeSetMatchesBitmask(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set store.RangeSet
		var expected uint64
		for range 20 {
			begin, end := rapid.Uint64Range(0, 40).Draw(t, "begin"), rapid.Uint64Range(0, 40).Draw(t, "end")
			mask := (uint64(1)<<end - 1) &^ (uint64(1)<<begin - 1)
			if rapid.Bool().Draw(t, "isAdded") {
				set, expected = set.AddRange(begin, end), expected|mask
			} else {
				set, expected = set.RemoveRange(begin, end), expected&^mask
			}
			for value := range uint64(42) {
				require.Equal(t, expected>>value&1 == 1, set.Contains(value))
				require.False(t, set.Contains(set.FindMissing(value)))
			}
		}
	})
}
