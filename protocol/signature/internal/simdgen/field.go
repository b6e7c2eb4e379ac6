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
	fieldPrime = new(big.Int).Sub(computePowerOfTwo(255), big.NewInt(19))
	curveD     = new(big.Int).Mod(new(big.Int).Mul(big.NewInt(-121665), new(big.Int).ModInverse(big.NewInt(121666), fieldPrime)),
		fieldPrime)
	twiceCurveD  = new(big.Int).Mod(new(big.Int).Lsh(curveD, 1), fieldPrime)
	sqrtMinusOne = new(big.Int).Exp(big.NewInt(2), new(big.Int).Rsh(fieldPrime, 2), fieldPrime)
)

func computePowerOfTwo(exponent uint) *big.Int { return new(big.Int).Lsh(big.NewInt(1), exponent) }

func extractLimb(integer *big.Int, limbBits, index int) uint64 {
	return new(big.Int).Mod(new(big.Int).Rsh(integer, uint(limbBits*index)), computePowerOfTwo(uint(limbBits))).Uint64()
}

func (k *kernel) loadConstantLimbs(integer *big.Int, limbBits int) (limbs []*value) {
	for index := range montgomeryBits / limbBits {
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
			shift++
			if fieldLimbBits+shift > 64 {
				panic(k.functionName + ": a subtrahend is too large")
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

// exchangeElements returns b and a in the lanes where mask is set, and a and b elsewhere or if mask is nil.
func (k *kernel) exchangeElements(mask *value, a, b element) (first, second element) {
	if mask == nil {
		return a, b
	}
	for index := range limbCount {
		first, second = append(first, k.selectBits(mask, b[index], a[index])), append(second, k.selectBits(mask, a[index], b[index]))
	}
	return first, second
}

// carryElement moves the excess bits of all limbs at once, which suffices for a multiplication's input.
func (k *kernel) carryElement(a element) element {
	return mapLimbs(func(index int) *value {
		low := k.keepLowBits(a[index], fieldLimbBits)
		carry := k.shiftRight(a[(index+limbCount-1)%limbCount], fieldLimbBits)
		if index == 0 {
			return k.multiplyAdd(low, carry, k.loadConstant(19), false)
		}
		return k.add(low, carry)
	})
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
