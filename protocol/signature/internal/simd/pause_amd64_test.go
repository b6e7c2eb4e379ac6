//go:build !purego

package simd

import (
	"crypto/ed25519"
	"flag"
	"math/bits"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var pauseRoundCount = flag.Int("pause-rounds", 12, "batches of TestOtherChecksDuringAPauseChangeNoResult")

// flipBit returns a copy of item with one other bit in its key, its signature or its message.
func (v *verifier) flipBit(item Item) Item {
	item = Item{PublicKey: new(*item.PublicKey), Signature: new(*item.Signature), Message: slices.Clone(item.Message)}
	field := [][]byte{item.PublicKey[:], item.Signature[:], item.Message}[v.random.IntN(3)]
	field[v.random.IntN(len(field))] ^= 1 << v.random.IntN(8)
	return item
}

func TestOtherChecksDuringAPauseChangeNoResult(t *testing.T) {
	valid := slices.Concat(signItems(maxPippengerItems/2, maxPippengerItems), signItems(maxPippengerItems/2, 7))
	runWithEachInstructionSet(t, func(t *testing.T, v *verifier) {
		pauseCount := 0
		v.pause = func() {
			if pauseCount++; bits.OnesCount(uint(pauseCount)) <= 2 {
				other := append(slices.Clone(valid[:maxRetriedItems]), v.flipBit(valid[0]))
				require.Equal(t, []int{maxRetriedItems}, FindInvalid(other, func() {}))
				runtime.GC()
			}
		}
		for round := range *pauseRoundCount {
			count := 1 + v.random.IntN(len(valid)>>(round%6))
			items := slices.Clone(valid[v.random.IntN(len(valid)-count+1):][:count])
			require.True(t, v.checkSum(items), "%d valid items", count)
			index := []int{0, count - 1, v.random.IntN(count), v.random.IntN(count)}[v.random.IntN(4)]
			changed := v.flipBit(items[index])
			require.False(t, ed25519.Verify(changed.PublicKey[:], changed.Message, changed.Signature[:]))
			items[index] = changed
			require.False(t, v.checkSum(items), "item %d of %d", index, count)
		}
		require.Greater(t, pauseCount, *pauseRoundCount)
	})
}
