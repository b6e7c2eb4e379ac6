package main

import (
	"math"
	"math/bits"
)

// AVX2 multiplies limbs as float64 values. A fused multiply-add rounds once, so two of them split a product ab below
// 2^103 exactly into high*2^51 + low, with |low| < 2^51 in every rounding mode:
//
//	highSum = round(ab + highOffset)                    = highOffset + high*2^51, because its unit in the last place is 2^51.
//	lowSum  = ab - (highSum - (highOffset + lowOffset)) = lowOffset + low, an integer between 2^52 and 2^53.
//
// The subtraction of two multiples of 2^51 below 2^104 is exact. Each sum has a fixed exponent, so its bit pattern
// is that of its offset plus high or low, and integer additions accumulate the columns.
const (
	highOffset = 0x1p103
	lowOffset  = 0x3p51
	// integerOffset has a unit in the last place of 1, so its mantissa holds an integer below 2^52.
	integerOffset = 0x1p52
)

// offsetSum is an integer between -maxNegative and maxPositive, held as that integer plus offset modulo 2^64.
// Its zero value is the integer zero.
type offsetSum struct {
	bits                             *value
	offset, maxNegative, maxPositive uint64
}

func (k avx2) addSums(a, b offsetSum) offsetSum {
	if a.bits == nil {
		return b
	} else if b.bits == nil {
		return a
	}
	k.requireSumBounds(a)
	k.requireSumBounds(b)
	return offsetSum{k.addWrapping(a.bits, b.bits), a.offset + b.offset, a.maxNegative + b.maxNegative, a.maxPositive + b.maxPositive}
}

// requireSumBounds keeps the bounds of a sum far from an overflow of their own.
func (k avx2) requireSumBounds(a offsetSum) {
	k.requireBound(&value{bound: max(a.maxNegative, a.maxPositive)}, 1<<59)
}

func (k avx2) multiplySumByNineteen(a offsetSum) offsetSum {
	k.requireSumBounds(a)
	timesSixteen := offsetSum{k.shiftLeft(a.bits, 4), a.offset << 4, a.maxNegative << 4, a.maxPositive << 4}
	return k.addSums(k.addSums(timesSixteen, a), k.addSums(a, a))
}

func (k avx2) loadFloat(constant float64) *value { return k.loadConstant(math.Float64bits(constant)) }

func (k avx2) convertToFloat(limb *value) *value {
	k.requireBound(limb, maxFactor)
	if limb.isConstant {
		return k.loadFloat(float64(limb.bound))
	}
	return k.apply("VSUBPD", noImmediate, unbounded, k.or(limb, k.loadFloat(integerOffset)), k.loadFloat(integerOffset))
}

// splitProduct returns low and high, for which ab = high*2^51 + low.
func (k avx2) splitProduct(a, b *value) (low, high offsetSum) {
	upperWord, lowerWord := bits.Mul64(a.bound, b.bound)
	maxHigh := (upperWord<<(64-fieldLimbBits) | lowerWord>>fieldLimbBits) + 1
	k.requireBound(&value{bound: maxHigh}, maxFactor) // highSum stays below 2^104.
	a, b = k.convertToFloat(a), k.convertToFloat(b)
	highSum := k.apply("VFMADD231PD", noImmediate, unbounded, k.loadFloat(highOffset), a, b)
	rounded := k.apply("VSUBPD", noImmediate, unbounded, highSum, k.loadFloat(highOffset+lowOffset))
	lowSum := k.apply("VFMSUB231PD", noImmediate, unbounded, rounded, a, b)
	return offsetSum{lowSum, math.Float64bits(lowOffset), 1 << fieldLimbBits, 1 << fieldLimbBits},
		offsetSum{highSum, math.Float64bits(highOffset), 0, maxHigh}
}

// sumDiagonal returns the halves of the sum of the products a[i]*b[j] with i+j = position that isIncluded selects.
func (k avx2) sumDiagonal(a, b element, position int, isIncluded func(i, j int) bool) (low, high offsetSum) {
	for i := max(0, position-limbCount+1); i <= min(position, limbCount-1); i++ {
		if j := position - i; isIncluded(i, j) {
			productLow, productHigh := k.splitProduct(a[i], b[j])
			low, high = k.addSums(low, productLow), k.addSums(high, productHigh)
		}
	}
	return low, high
}

// foldDiagonals returns the element whose nine diagonals computeDiagonal returns, where 2^255 is 19. It adds a multiple of
// the prime that exceeds every negative column.
func (k avx2) foldDiagonals(computeDiagonal func(position int) (low, high offsetSum)) element {
	const primeShift = 7
	var columns [2 * limbCount]offsetSum
	for position := range len(columns) - 1 {
		low, high := computeDiagonal(position)
		columns[position], columns[position+1] = k.addSums(columns[position], low), high
	}
	return mapLimbs(func(index int) *value {
		sum := k.addSums(columns[index], k.multiplySumByNineteen(columns[limbCount+index]))
		multiple := extractLimb(fieldPrime, fieldLimbBits, index) << primeShift
		k.requireBound(&value{bound: sum.maxNegative}, multiple)
		return k.apply("VPADDQ", noImmediate, sum.maxPositive+multiple, sum.bits, k.loadConstant(multiple-sum.offset))
	})
}

func (k avx2) multiplyElements(a, b element) element {
	return k.foldDiagonals(func(position int) (low, high offsetSum) { return k.sumDiagonal(a, b, position, includeAll) })
}

func (k avx2) squareElement(a element) element {
	return k.foldDiagonals(func(position int) (low, high offsetSum) {
		crossLow, crossHigh := k.sumDiagonal(a, a, position, includeCrossTerms)
		low, high = k.sumDiagonal(a, a, position, includeSquares)
		return k.addSums(low, k.addSums(crossLow, crossLow)), k.addSums(high, k.addSums(crossHigh, crossHigh))
	})
}
