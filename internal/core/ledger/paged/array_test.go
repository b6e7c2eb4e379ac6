package paged_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/internal/core/ledger/paged"
)

func TestResizeKeepsElementsAndMovesNoFullPage(t *testing.T) {
	lengths := rapid.Custom(func(t *rapid.T) int {
		return max(0, rapid.IntRange(0, 3).Draw(t, "pageCount")*paged.PageLength+rapid.IntRange(-3, 3).Draw(t, "offset"))
	})
	rapid.Check(t, func(t *rapid.T) {
		initial := make([]int, lengths.Draw(t, "initialLength"))
		for index := range initial {
			initial[index] = index
		}
		array := paged.NewArray(initial)
		for _, length := range rapid.SliceOfN(lengths, 1, 4).Draw(t, "lengths") {
			previousLength := array.Len()
			array.Resize(length)
			require.Equal(t, length, array.Len())
			for index := previousLength; index < length; index++ {
				*array.GetElement(uint32(index)) = index
			}
			for index := range length / 2 {
				if pair := *array.GetPair(uint32(index)); pair != [2]int{2 * index, 2*index + 1} {
					t.Fatalf("pair %d is %v", index, pair)
				}
			}
			if len(initial) >= paged.PageLength && length > 0 {
				require.Same(t, &initial[0], array.GetElement(0))
			}
		}
	})
}
