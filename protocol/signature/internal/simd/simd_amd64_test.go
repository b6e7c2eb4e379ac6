//go:build !purego

package simd

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"math/big"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var fieldPrime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

// runWithEachInstructionSet runs test as a subtest for each set of kernels.
func runWithEachInstructionSet(t *testing.T, test func(*testing.T, *verifier)) {
	hasIFMA := UsesIFMA
	defer func() { UsesIFMA = hasIFMA }()
	for _, name := range []string{"avx512", "avx2"} {
		t.Run(name, func(t *testing.T) {
			UsesIFMA = name == "avx512"
			if !IsSupported || (UsesIFMA && !hasIFMA) {
				t.Skip("the processor lacks this instruction set")
			}
			test(t, newVerifier(rand.NewPCG(1, 2)))
		})
	}
}

func signItems(count, keyCount int) (items []Item) {
	for index := range count {
		key := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%032d", index%keyCount))
		message := fmt.Appendf(nil, "%*d", index%300, index)
		items = append(items, Item{PublicKey: (*[32]byte)(key[32:]), Signature: (*[64]byte)(ed25519.Sign(key, message)), Message: message})
	}
	return items
}

func joinLimbs(limbBits uint, limbs ...uint64) *big.Int {
	joined := new(big.Int)
	for index, limb := range limbs {
		joined.Add(joined, new(big.Int).Lsh(new(big.Int).SetUint64(limb), limbBits*uint(index)))
	}
	return joined
}

func (s scalar) convertToInteger() *big.Int { return joinLimbs(64, s.w0, s.w1, s.w2, s.w3) }

func (e *element) convertToInteger(lane int) *big.Int {
	return joinLimbs(51, e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane])
}

func requireCongruent(t *testing.T, expected, actual, modulus *big.Int) {
	t.Helper()
	require.Equal(t, new(big.Int).Mod(expected, modulus).String(), new(big.Int).Mod(actual, modulus).String())
}

// drawWord returns zero, limit, a random value up to limit, or one near a power of two, whose products are ties for rounding.
func (v *verifier) drawWord(limit uint64) uint64 {
	nearPower := uint64(1)<<v.random.IntN(bits.Len64(limit)) + v.random.Uint64N(3) - 1
	return []uint64{0, limit, limit, v.random.Uint64N(limit), nearPower}[v.random.IntN(5)]
}

// A fallback would hide a fast path that wrongly fails, so these tests call each path directly.
func TestEveryWindowPlanAcceptsValidAndRefusesInvalidSums(t *testing.T) {
	runWithEachInstructionSet(t, func(t *testing.T, v *verifier) {
		plans := windowPlans
		defer func() { windowPlans = plans }()
		for _, items := range [][]Item{signItems(101, 101), signItems(maxPippengerItems, 3)} {
			for _, plan := range plans {
				windowPlans = []*windowPlan{plan}
				require.GreaterOrEqual(t, laneCount/2*bits.OnesCount64(plan.nonceMask), 128)
				require.True(t, v.checkSum(items))
				items[len(items)-1].Message[0] ^= 1
				require.False(t, v.checkSum(items))
				items[len(items)-1].Message[0] ^= 1
			}
		}
		windowPlans = plans
		require.True(t, v.checkSum(signItems(maxPippengerItems, maxPippengerItems)))
	})
}

func TestOnlyTheLaneOfAnInvalidItemFails(t *testing.T) {
	runWithEachInstructionSet(t, func(t *testing.T, v *verifier) {
		items := signItems(maxStrausGroups*laneCount, 100)
		for count := 1; count <= len(items); count += 5 {
			require.Zero(t, v.checkLanes(items[:count]))
			index := v.random.IntN(count)
			items[index].Message[0] ^= 1
			require.Equal(t, uint8(1)<<(index%laneCount), v.checkLanes(items[:count]))
			items[index].Message[0] ^= 1
		}
	})
}

// A hint that was always refused would change no result, so this test decodes without the square roots.
func TestHintsDecodeTheirPointsAndNoOthers(t *testing.T) {
	runWithEachInstructionSet(t, func(t *testing.T, v *verifier) {
		items := signItems(70, 25) // With the base point they fill 12 vectors.
		for index := range items {
			items[index].Hint = new([64]byte)
		}
		FillHints(items)
		pointCount := len(items) + v.setPoints(items)
		require.Equal(t, 12*laneCount, pointCount)
		for index := range pointCount / laneCount {
			decodeWithRoots(&v.points[index], &v.encodings[index], &v.roots[index])
			require.True(t, v.points[index].isValid())
			for bit := range 255 {
				roots, lane := v.roots[index], bit%laneCount
				roots[bit/64][lane] ^= 1 << (bit % 64)
				decodeWithRoots(&v.points[index], &v.encodings[index], &roots)
				require.Equal(t, lane, slices.Index(v.points[index].validMask[:], 0))
			}
		}
	})
}

func TestSparseCoefficientsHaveAtLeast128Bits(t *testing.T) {
	v := newVerifier(rand.NewPCG(1, 2))
	require.Greater(t, new(big.Int).Binomial(sparsePositions-sparseWeight+1, sparseWeight).BitLen()+sparseWeight, 128)
	seenPositions := map[int]bool{}
	for range 1000 {
		positions := v.drawPositions()
		for index, position := range positions {
			require.True(t, position < sparsePositions && (index == 0 || position > positions[index-1]+1))
			seenPositions[position] = true
		}
	}
	require.Len(t, seenPositions, sparsePositions)
}

func TestFieldKernelsAtTheLimbBounds(t *testing.T) {
	runWithEachInstructionSet(t, func(t *testing.T, v *verifier) {
		const maxLimb = 1<<51 + 1<<18
		for round := range 1000 {
			var a, b, product, square [2]element
			for _, operand := range []*element{&a[0], &a[1], &b[0], &b[1]} {
				for index := range len(operand) * laneCount {
					limb := uint64(maxLimb) // The first round has the largest products.
					if round > 0 {
						limb = v.drawWord(maxLimb)
					}
					operand[index/laneCount][index%laneCount] = limb
				}
			}
			multiplyPair(&product, &a, &b)
			squarePair(&square, &a)
			for index := range 2 * laneCount {
				half, lane := index/laneCount, index%laneCount
				x, y := a[half].convertToInteger(lane), b[half].convertToInteger(lane)
				requireCongruent(t, y.Mul(x, y), product[half].convertToInteger(lane), fieldPrime)
				requireCongruent(t, x.Mul(x, x), square[half].convertToInteger(lane), fieldPrime)
			}
		}
	})
}

func TestScalarKernelAtTheBounds(t *testing.T) {
	runWithEachInstructionSet(t, func(t *testing.T, v *verifier) {
		const maxWord = 1<<64 - 1
		order := groupOrder.convertToInteger()
		group := &v.scalars
		for range 300 {
			var digests [laneCount]*big.Int
			for lane := range laneCount {
				group.coefficient.setLane(lane, scalar{
					v.drawWord(maxWord), v.drawWord(maxWord), v.drawWord(maxWord), v.drawWord(maxWord >> 2),
				})
				group.response.setLane(lane, scalar{v.drawWord(maxWord), v.drawWord(maxWord), v.drawWord(maxWord), v.drawWord(maxWord)})
				var words []uint64
				for index := range group.digest {
					words = append(words, v.drawWord(maxWord))
					group.digest[index][lane] = bits.ReverseBytes64(words[index])
				}
				digests[lane] = joinLimbs(64, words...)
			}
			weighScalars(group)
			for lane, digest := range digests {
				coefficient := group.coefficient.getLane(lane).convertToInteger()
				keyScalar := group.keyScalar.getLane(lane)
				baseScalar := group.baseScalar.getLane(lane)
				expectedKey := digest.Mul(digest, coefficient)
				expectedBase := new(big.Int).Mul(coefficient, group.response.getLane(lane).convertToInteger())
				for actual, expected := range map[scalar]*big.Int{
					keyScalar:                        expectedKey,
					baseScalar:                       expectedBase,
					keyScalar.addModular(baseScalar): new(big.Int).Add(expectedKey, expectedBase),
				} {
					requireCongruent(t, expected, actual.convertToInteger(), order)
					require.LessOrEqual(t, actual.convertToInteger().BitLen(), 254)
				}
			}
		}
	})
}

func TestHashesOfUnequalLengthsMatchTheStandardLibrary(t *testing.T) {
	runWithEachInstructionSet(t, func(t *testing.T, v *verifier) {
		for items := range slices.Chunk(signItems(300, 2), laneCount-1) {
			v.hashChallenges(&v.scalars.digest, items)
			for lane, item := range items {
				var actual []byte
				for _, word := range v.scalars.digest {
					actual = binary.BigEndian.AppendUint64(actual, word[lane])
				}
				require.Equal(t, sha512.Sum512(slices.Concat(item.Signature[:32], item.PublicKey[:], item.Message)),
					[sha512.Size]byte(actual))
			}
		}
	})
}

func TestInvalidItemsOfTheLargestSumAreLocated(t *testing.T) {
	items := signItems(maxPippengerItems+100, 500)
	expected := []int{0, maxRetriedItems, 9001, len(items) - 1}
	for _, index := range expected {
		items[index].Message[0] ^= 1
	}
	runWithEachInstructionSet(t, func(t *testing.T, _ *verifier) {
		for range 2 { // The second call follows a failure.
			require.Equal(t, expected, FindInvalid(items, func() {}))
		}
	})
}
