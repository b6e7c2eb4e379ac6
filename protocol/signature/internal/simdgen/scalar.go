package main

import "math/big"

// Scalars are multiplied in the radix of the target, with Montgomery reduction by R = 2^260.
const montgomeryBits = limbCount * factorBits

var groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

// productColumns are the sums of partial products by limb position. Nil is zero.
type productColumns []*value

// accumulateProducts adds the low or high halves of the products a[i]*b[j] that isIncluded selects.
func (k *kernel) accumulateProducts(columns productColumns, a, b []*value, isHigh bool, isIncluded func(i, j int) bool) {
	for i := range a {
		for j := range b {
			column := i + j
			if isHigh {
				column++
			}
			if isIncluded(i, j) && a[i].bound > 0 && b[j].bound > 0 {
				columns[column] = k.multiplyAdd(columns[column], a[i], b[j], isHigh)
			}
		}
	}
}

func includeAll(int, int) bool { return true }

func includeCrossTerms(i, j int) bool { return i < j }

func includeSquares(i, j int) bool { return i == j }

// sumScalarProducts takes pairs of factors, and returns the sum of their products divided by R. The result is
// below that sum over R, plus the group order.
func (k *kernel) sumScalarProducts(factors ...[]*value) []*value {
	limbBits := k.scalarLimbBits
	scalarLimbCount := montgomeryBits / limbBits
	columns := make(productColumns, 2*scalarLimbCount)
	accumulate := func(a, b []*value) {
		k.accumulateProducts(columns, a, b, false, includeAll)
		k.accumulateProducts(columns, a, b, true, includeAll)
	}
	for index := 0; index < len(factors); index += 2 {
		accumulate(factors[index], factors[index+1])
	}
	negatedInverse := new(big.Int).ModInverse(new(big.Int).Neg(groupOrder), computePowerOfTwo(uint(limbBits))).Uint64()
	for index := range scalarLimbCount {
		multiplier := k.loadConstantLimbs(new(big.Int), limbBits)
		multiplier[index] = k.multiplyAdd(nil, k.keepLowBits(columns[index], limbBits), k.loadConstant(negatedInverse), false)
		if multiplier[index].bound >= 1<<limbBits {
			multiplier[index] = k.keepLowBits(multiplier[index], limbBits)
		}
		accumulate(multiplier, k.loadConstantLimbs(groupOrder, limbBits))
		columns[index+1] = k.add(columns[index+1], k.shiftRight(columns[index], limbBits))
	}
	return k.normalizeLimbs(columns[scalarLimbCount:], limbBits)
}

// buildWeighScalars computes z*H and z*s for z below 2^254 and a SHA-512 state H. Both results are below 2^254.
func buildWeighScalars(k *kernel) {
	group, limbBits := k.declarePointer("group"), k.scalarLimbBits
	scalarLimbCount := montgomeryBits / limbBits
	loadScalar := func(index int) []*value {
		return k.convertRadix(k.loadVectors(group.advance(4*index), 4, unbounded), 64, limbBits, scalarLimbCount)
	}
	loadPowerOfR := func(exponent uint) []*value {
		return k.loadConstantLimbs(new(big.Int).Mod(computePowerOfTwo(exponent*montgomeryBits), groupOrder), limbBits)
	}
	digestWords := k.loadVectors(group.advance(8), 8, unbounded)
	for index, word := range digestWords {
		digestWords[index] = k.swapBytes(word)
	}
	coefficient := loadScalar(0)
	digest := k.convertRadix(digestWords, 64, limbBits, 2*scalarLimbCount)
	timesR := k.sumScalarProducts(coefficient, loadPowerOfR(2))
	timesRSquared := k.sumScalarProducts(coefficient, loadPowerOfR(3))
	k.storeVectors(group.advance(16),
		k.convertRadix(k.sumScalarProducts(timesR, digest[:scalarLimbCount], timesRSquared, digest[scalarLimbCount:]), limbBits, 64, 4)...)
	k.storeVectors(group.advance(20), k.convertRadix(k.sumScalarProducts(timesR, loadScalar(1)), limbBits, 64, 4)...)
}
