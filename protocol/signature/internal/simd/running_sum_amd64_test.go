//go:build !purego

package simd

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const maxBalancedLimb = 1<<50 + 1<<9 // As in the generator.

// drawBalancedSum returns floating-point limbs that are mostly at their bounds. The lanes differ in how often their signs agree.
func drawBalancedSum(random *rand.Rand) (drawn runningSum) {
	for coordinate := range drawn {
		for lane := range laneCount {
			sign := int64(1 - 2*random.IntN(2))
			for limb := range drawn[coordinate] {
				if random.IntN(laneCount) < lane {
					sign = -sign
				}
				magnitudes := []int64{maxBalancedLimb, maxBalancedLimb - random.Int64N(1<<20), random.Int64N(maxBalancedLimb), 0}
				drawn[coordinate][limb][lane] = math.Float64bits(float64(sign * magnitudes[random.IntN(1+random.IntN(len(magnitudes)))]))
			}
		}
	}
	return drawn
}

func convertBalancedSum(t *testing.T, sum *runningSum, lane int) (coordinates [4]*big.Int) {
	for coordinate := range sum {
		coordinates[coordinate] = new(big.Int)
		for index, limbs := range sum[coordinate] {
			limb := math.Float64frombits(limbs[lane])
			require.True(t, limb == math.Trunc(limb) && math.Abs(limb) <= maxBalancedLimb, "limb %v", limb)
			coordinates[coordinate].Add(coordinates[coordinate], new(big.Int).Lsh(big.NewInt(int64(limb)), uint(51*index)))
		}
		coordinates[coordinate].Mod(coordinates[coordinate], fieldPrime)
	}
	return coordinates
}

// The formulas are polynomials, so the inputs need not be points.
func TestFloatingPointSumsAreExactAtTheBoundsOfTheirLimbs(t *testing.T) {
	if !IsSupported {
		t.Skip("the processor lacks AVX2 or FMA")
	}
	defer func(previous bool) { UsesIFMA = previous }(UsesIFMA)
	UsesIFMA = false
	multiply := func(a, b *big.Int) *big.Int { return new(big.Int).Mod(new(big.Int).Mul(a, b), fieldPrime) }
	combine := func(a, b *big.Int) (sum, difference *big.Int) {
		return new(big.Int).Mod(new(big.Int).Add(a, b), fieldPrime), new(big.Int).Mod(new(big.Int).Sub(a, b), fieldPrime)
	}
	twiceD := multiply(big.NewInt(-2*121665), new(big.Int).ModInverse(big.NewInt(121666), fieldPrime))
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		first, second := drawBalancedSum(random), drawBalancedSum(random)
		total := first
		addRunningSums(&total, &second)
		for lane := range laneCount {
			p, q := convertBalancedSum(t, &first, lane), convertBalancedSum(t, &second, lane)
			h, e := combine(multiply(p[0], q[0]), multiply(p[1], q[1]))
			g, f := combine(multiply(big.NewInt(2), multiply(p[2], q[2])), multiply(twiceD, multiply(p[3], q[3])))
			sum, difference := combine(multiply(g, h), multiply(e, f))
			actual := convertBalancedSum(t, &total, lane)
			for index, expected := range [...]*big.Int{sum, difference, multiply(f, g), multiply(e, h)} {
				require.Zero(t, expected.Cmp(actual[index]), "coordinate %d of lane %d", index, lane)
			}
		}
	}
}
