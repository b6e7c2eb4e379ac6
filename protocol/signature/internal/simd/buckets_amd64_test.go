//go:build !purego

package simd

import (
	"fmt"
	"math/big"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
)

// drawWindows returns a recoded word with a digit of the given pattern in each window of plan.
func drawWindows(random *rand.Rand, plan *windowPlan, pattern uint8) (word uint32) {
	shift := uint(0)
	for _, width := range plan.widths {
		zero := uint32(1) << (width - 1)
		windows := []uint32{zero, 0, 2*zero - 1, zero + 1, zero - 1, random.Uint32N(2 * zero)}
		index := int(pattern) % (len(windows) + 1)
		if index == len(windows) {
			index = random.IntN(len(windows))
		}
		word, shift = word|windows[index]<<shift, shift+width
	}
	return word
}

// requireCorrectSum compares the sum of pointCount multiples of the base point with a library's. The digits of lane j follow
// byte j of patterns, so lanes differ in their numbers of terms and of empty buckets. Points repeat, and cancel each other.
func requireCorrectSum(t *testing.T, v *verifier, plan *windowPlan, pointCount int, patterns uint64) {
	t.Helper()
	multiples := []*edwards25519.Point{edwards25519.NewIdentityPoint()}
	for range 20 {
		multiples = append(multiples, new(edwards25519.Point).Add(multiples[len(multiples)-1], edwards25519.NewGeneratorPoint()))
	}
	total, bias := new(big.Int), repeatWord(plan.bias).convertToInteger()
	for index := range pointCount {
		factor, words := v.random.IntN(len(multiples)), make([]uint64, laneCount)
		v.setEncoding(index, parseScalar(multiples[factor].Bytes()), scalar{})
		for lane := range words {
			v.buckets.words[lane][index] = drawWindows(v.random, plan, uint8(patterns>>(8*lane)))
			words[lane] = uint64(v.buckets.words[lane][index])
		}
		signed := new(big.Int).Sub(joinLimbs(wordBits, words...), bias)
		total.Add(total, signed.Mul(signed, big.NewInt(int64(factor))))
	}
	require.True(t, v.decodePoints(pointCount, v.buckets.storePoints))
	v.keySums = make([]scalar, pointCount)
	v.sumWords(plan, 0)
	v.combineLanes()

	encoded := total.Mod(total, groupOrder.convertToInteger()).FillBytes(make([]byte, 32))
	slices.Reverse(encoded)
	factor, err := new(edwards25519.Scalar).SetCanonicalBytes(encoded)
	require.NoError(t, err)
	v.setEncoding(0, parseScalar(new(edwards25519.Point).ScalarBaseMult(factor).Bytes()), scalar{})
	require.True(t, v.decodePoints(1, v.storeVector))
	addAffine(&v.sum, &v.points[0], 1)
	// A sum whose coordinates are all zero would also pass findNonzeroLanes.
	require.NotZero(t, new(big.Int).Mod(v.sum[2].convertToInteger(0), fieldPrime).Sign())
	require.Zero(t, findNonzeroLanes(&v.sum)&1)
}

func TestBucketSumsMatchALibrary(t *testing.T) {
	runWithEachInstructionSet(t, func(t *testing.T, v *verifier) {
		for _, plan := range windowPlans {
			for pattern := range uint64(7) {
				requireCorrectSum(t, v, plan, 1+v.random.IntN(20), pattern*0x0101010101010101)
			}
			for _, pointCount := range []int{1, 2, 3, 200} {
				requireCorrectSum(t, v, plan, pointCount, v.random.Uint64())
			}
		}
		requireCorrectSum(t, v, windowPlans[0], maxPoints, 0x0605040302010005)
	})
}

func FuzzBucketSums(f *testing.F) {
	f.Add(uint8(0), uint8(100), uint64(0x0001020304050605))
	f.Fuzz(func(t *testing.T, planIndex, lastIndex uint8, patterns uint64) {
		runWithEachInstructionSet(t, func(t *testing.T, v *verifier) {
			requireCorrectSum(t, v, windowPlans[int(planIndex)%len(windowPlans)], int(lastIndex)+1, patterns)
		})
	})
}

// Coefficients below half the group order in magnitude differ modulo it whenever their digits do.
func TestDenseCoefficientsHaveAtLeast128Bits(t *testing.T) {
	runWithEachInstructionSet(t, func(t *testing.T, v *verifier) {
		items := signItems(laneCount, laneCount)
		keyCount := v.setPoints(items)
		for _, plan := range windowPlans {
			var anySet, anyClear [laneCount]recodedScalar
			for range 64 {
				require.True(t, v.weighItems(items, keyCount, plan))
				for index := range items {
					coefficient := v.scalars.coefficient.getLane(index).convertToInteger()
					require.Less(t, coefficient.Sub(coefficient, groupOrder.convertToInteger()).BitLen(), 251)
					for lane := range laneCount {
						word := v.buckets.words[lane][index]
						anySet[index][lane] |= word
						anyClear[index][lane] |= ^word
					}
				}
			}
			for index := range items {
				randomBitCount := 0
				for lane := range laneCount {
					randomBitCount += bits.OnesCount32(anySet[index][lane] & anyClear[index][lane])
				}
				require.GreaterOrEqual(t, randomBitCount, 128, fmt.Sprint(plan.widths))
			}
		}
	})
}
