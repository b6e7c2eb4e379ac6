package main

import (
	"math/big"
	"slices"
)

const (
	limbCount     = 5
	fieldLimbBits = 51
	// maxCarriedLimb bounds every limb in memory. Products are left uncarried, and sums of them are carried once.
	maxCarriedLimb = 1<<fieldLimbBits + 1<<18
)

// element is an integer modulo 2^255-19 in radix 2^51.
type element []*value

var (
	fieldPrime   = new(big.Int).Sub(computePowerOfTwo(255), big.NewInt(19))
	curveD       = new(big.Int).Mod(new(big.Int).Mul(big.NewInt(-121665), new(big.Int).ModInverse(big.NewInt(121666), fieldPrime)), fieldPrime)
	twiceCurveD  = new(big.Int).Mod(new(big.Int).Lsh(curveD, 1), fieldPrime)
	sqrtMinusOne = new(big.Int).Exp(big.NewInt(2), new(big.Int).Rsh(fieldPrime, 2), fieldPrime)
)

func computePowerOfTwo(exponent uint) *big.Int { return new(big.Int).Lsh(big.NewInt(1), exponent) }

func extractLimb(integer *big.Int, limbBits, index int) uint64 {
	return new(big.Int).Mod(new(big.Int).Rsh(integer, uint(limbBits*index)), computePowerOfTwo(uint(limbBits))).Uint64()
}

func (k *kernel) loadConstantLimbs(integer *big.Int, limbBits int) (limbs []*value) {
	for index := range limbCount {
		limbs = append(limbs, k.loadConstant(extractLimb(integer, limbBits, index)))
	}
	return limbs
}

func (k *kernel) loadElement(source pointer, index int) element {
	return k.loadVectors(source.advance(limbCount*index), limbCount, maxCarriedLimb)
}

// concatElements returns the limbs of elements, which must be carried, in their order in memory.
func (k *kernel) concatElements(elements ...element) []*value {
	limbs := slices.Concat(elements...)
	for _, limb := range limbs {
		k.requireBound(limb, maxCarriedLimb)
	}
	return limbs
}

func mapLimbs(compute func(index int) *value) (result element) {
	for index := range limbCount {
		result = append(result, compute(index))
	}
	return result
}

func (k *kernel) addElements(a, b element) element {
	return mapLimbs(func(index int) *value { return k.add(a[index], b[index]) })
}

// negateElement subtracts a from the least power of two times the prime that no limb of a exceeds.
func (k *kernel) negateElement(a element) element {
	shift := 0
	for index, limb := range a {
		for extractLimb(fieldPrime, fieldLimbBits, index)<<shift < limb.bound {
			if shift++; fieldLimbBits+shift > 64 {
				panic(k.name + ": a subtrahend is too large")
			}
		}
	}
	return mapLimbs(func(index int) *value {
		multiple := k.loadConstant(extractLimb(fieldPrime, fieldLimbBits, index) << shift)
		return k.apply("VPSUBQ", noImmediate, multiple.bound, multiple, a[index])
	})
}

func (k *kernel) subtractElements(a, b element) element { return k.addElements(a, k.negateElement(b)) }

func (k *kernel) selectElement(mask *value, ifSet, ifClear element) element {
	return mapLimbs(func(index int) *value { return k.selectBits(mask, ifSet[index], ifClear[index]) })
}

// carryElement moves the excess bits of all limbs at once, which suffices for a multiplication's input.
func (k *kernel) carryElement(a element) element {
	return mapLimbs(func(index int) *value {
		low, carry := k.keepLowBits(a[index], fieldLimbBits), k.shiftRight(a[(index+limbCount-1)%limbCount], fieldLimbBits)
		if index == 0 {
			return k.multiplyAdd(low, carry, k.loadConstant(19), false)
		}
		return k.add(low, carry)
	})
}

// productColumns are the sums of partial products by limb position. Nil is zero.
type productColumns [2 * limbCount]*value

// accumulateProducts adds the low or high halves of the products a[i]*b[j] that isIncluded selects.
func (k *kernel) accumulateProducts(columns *productColumns, a, b []*value, isHigh bool, isIncluded func(i, j int) bool) {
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

func (k *kernel) doubleColumns(columns *productColumns) {
	for index, column := range columns {
		columns[index] = k.add(column, column)
	}
}

func (k *kernel) foldColumns(columns *productColumns) element {
	return mapLimbs(func(index int) *value {
		return k.add(columns[index], k.multiplyByConstant(columns[limbCount+index], 19))
	})
}

// multiplyElements returns the uncarried product. A high half has weight 2^52, which is twice the radix.
func (k *kernel) multiplyElements(a, b element) element {
	var columns productColumns
	k.accumulateProducts(&columns, a, b, true, includeAll)
	k.doubleColumns(&columns)
	k.accumulateProducts(&columns, a, b, false, includeAll)
	return k.foldColumns(&columns)
}

// squareElement returns the uncarried square. It adds the partial products of weight 4, 2 and 1 by Horner's rule.
func (k *kernel) squareElement(a element) element {
	var columns productColumns
	isCross, isDiagonal := func(i, j int) bool { return i < j }, func(i, j int) bool { return i == j }
	k.accumulateProducts(&columns, a, a, true, isCross)
	k.doubleColumns(&columns)
	k.accumulateProducts(&columns, a, a, false, isCross)
	k.accumulateProducts(&columns, a, a, true, isDiagonal)
	k.doubleColumns(&columns)
	k.accumulateProducts(&columns, a, a, false, isDiagonal)
	return k.foldColumns(&columns)
}

func (k *kernel) multiplyAndCarry(a, b element) element {
	return k.carryElement(k.multiplyElements(a, b))
}

// reduceElement returns the limbs of the least non-negative residue.
func (k *kernel) reduceElement(a element) element {
	// A carried element is below twice the prime, so it is at least the prime exactly if adding 19 overflows 255 bits.
	a = k.carryElement(a)
	overflow := k.loadConstant(19)
	for _, limb := range a {
		overflow = k.shiftRight(k.add(limb, overflow), fieldLimbBits)
	}
	a[0] = k.multiplyAdd(a[0], overflow, k.loadConstant(19), false)
	return k.normalizeLimbs(a, fieldLimbBits)
}

// maskZeroLanes returns a vector with all bits set in the lanes where a is zero.
func (k *kernel) maskZeroLanes(a element) *value {
	var sum *value
	for _, limb := range k.reduceElement(a) {
		sum = k.add(sum, limb)
	}
	return k.spreadSignBit(k.addWrapping(sum, k.loadConstant(unbounded)))
}
