package main

import "math"

// avx2 implements instructionSet with AVX2, whose multiplier takes factors of 32 bits.
type avx2 struct{ *kernel }

var avx2Target = target{
	name: "avx2", registerPrefix: "Y", registerCount: 16, registerLanes: 4, usesMemoryOperands: true,
	mnemonics:         map[string]string{"VPANDQ": "VPAND", "VPORQ": "VPOR", "VPXORQ": "VPXOR", "VMOVDQU64": "VMOVDQU"},
	newInstructionSet: func(k *kernel) instructionSet { return avx2{k} },
}

// halfBits is the position at which a limb is split into two factors.
const halfBits = factorBits / 2

func (k avx2) and(a, b *value) *value { return k.apply("VPANDQ", noImmediate, unbounded, a, b) }

func (k avx2) selectBits(mask, ifSet, ifClear *value) *value {
	return k.apply("VPXORQ", noImmediate, findMaxBound(ifSet, ifClear), k.and(k.xor(ifSet, ifClear), mask), ifClear)
}

func (k avx2) selectMajority(a, b, c *value) *value { return k.xor(k.and(k.xor(a, b), k.xor(b, c)), b) }

func (k avx2) xorThree(a, b, c *value) *value { return k.xor(k.xor(a, b), c) }

func (k avx2) rotateRight(a *value, count int) *value {
	return k.or(k.shiftRight(a, count), k.shiftLeft(a, 64-count))
}

func (k avx2) spreadSignBit(a *value) *value {
	return k.apply("VPCMPGTQ", noImmediate, unbounded, k.loadConstant(0), a)
}

func (k avx2) transpose(rows []*value) (columns []*value) {
	bound := findMaxBound(rows...)
	for _, half := range []int{0x20, 0x31} {
		even := k.apply("VPERM2I128", half, bound, rows[0], rows[2])
		odd := k.apply("VPERM2I128", half, bound, rows[1], rows[3])
		columns = append(columns, k.apply("VPUNPCKLQDQ", noImmediate, bound, even, odd),
			k.apply("VPUNPCKHQDQ", noImmediate, bound, even, odd))
	}
	return columns
}

func (k avx2) multiply(a, b *value) *value {
	k.requireBound(a, math.MaxUint32)
	k.requireBound(b, math.MaxUint32)
	return k.apply("VPMULUDQ", noImmediate, a.bound*b.bound, a, b)
}

// splitLimb returns the low 26 bits of limb, and the remaining ones.
func (k avx2) splitLimb(limb *value) (low, high *value) {
	k.requireBound(limb, maxFactor)
	if limb.isConstant {
		return k.loadConstant(limb.bound & (1<<halfBits - 1)), k.loadConstant(limb.bound >> halfBits)
	}
	return k.keepLowBits(limb, halfBits), k.shiftRight(limb, halfBits)
}

func (k avx2) multiplyAdd(sum, a, b *value, isHigh bool) *value {
	if !isHigh && max(a.bound, b.bound) < 1<<halfBits {
		return k.add(sum, k.multiply(a, b))
	}
	aLow, aHigh := k.splitLimb(a)
	bLow, bHigh := k.splitLimb(b)
	middle := k.add(k.multiply(aLow, bHigh), k.multiply(aHigh, bLow))
	low := k.add(k.multiply(aLow, bLow), k.shiftLeft(k.keepLowBits(middle, halfBits), halfBits))
	if !isHigh {
		return k.add(sum, k.keepLowBits(low, factorBits))
	}
	return k.add(sum, k.add(k.add(k.multiply(aHigh, bHigh), k.shiftRight(middle, halfBits)), k.shiftRight(low, factorBits)))
}

// splitElement returns the polynomials in 2^51 for which a is low + 2^26 high.
func (k avx2) splitElement(a element) (low, high element) {
	for _, limb := range a {
		lowLimb, highLimb := k.splitLimb(limb)
		low = append(low, lowLimb)
		high = append(high, highLimb)
	}
	return low, high
}

// accumulateProduct adds a times b to the limb of sum at position, where 2^255 is 19.
func (k avx2) accumulateProduct(sum element, a, b *value, position int) {
	if position >= limbCount {
		b = k.multiply(b, k.loadConstant(19))
	}
	sum[position%limbCount] = k.add(sum[position%limbCount], k.multiply(a, b))
}

// multiplyHalves returns the product of two polynomials with limbs below 2^27.
func (k avx2) multiplyHalves(a, b element) element {
	sum := make(element, limbCount)
	for i := range a {
		for j := range b {
			k.accumulateProduct(sum, a[i], b[j], i+j)
		}
	}
	return sum
}

func (k avx2) multiplyByNineteen(a *value) *value {
	if a.bound <= math.MaxUint32 {
		return k.multiply(a, k.loadConstant(19))
	}
	return k.add(k.add(k.shiftLeft(a, 4), a), k.add(a, a))
}

// joinHalves returns low + 2^26 middle + 2^51 upper. upper may have nil limbs.
func (k avx2) joinHalves(low, middle, upper element) element {
	const remainingBits = fieldLimbBits - halfBits
	return mapLimbs(func(index int) *value {
		previous := (index + limbCount - 1) % limbCount
		carry := k.add(k.shiftRight(middle[previous], remainingBits), upper[previous])
		if index == 0 {
			carry = k.multiplyByNineteen(carry)
		}
		return k.add(k.add(low[index], k.shiftLeft(k.keepLowBits(middle[index], remainingBits), halfBits)), carry)
	})
}

// multiplyElements uses one level of Karatsuba's method: three products of halves instead of four.
func (k avx2) multiplyElements(a, b element) element {
	aLow, aHigh := k.splitElement(a)
	bLow, bHigh := k.splitElement(b)
	aSum, bSum := k.addElements(aLow, aHigh), k.addElements(bLow, bHigh)
	total := k.multiplyHalves(aSum, bSum)
	low := k.multiplyHalves(aLow, bLow)
	high := k.multiplyHalves(aHigh, bHigh)
	middle := mapLimbs(func(index int) *value {
		// Each limb of total contains the terms of low and high, so the difference is not negative.
		return k.apply("VPSUBQ", noImmediate, total[index].bound, total[index], k.add(low[index], high[index]))
	})
	return k.joinHalves(low, middle, k.addElements(high, high))
}

// squareElement multiplies each pair of distinct halves once. The product of two high halves has the weight 2^52.
func (k avx2) squareElement(a element) element {
	low, high := k.splitElement(a)
	outer, twiceHigh := make(element, limbCount), k.addElements(high, high)
	for i := range limbCount {
		k.accumulateProduct(outer, twiceHigh[i], high[i], 2*i+1)
		for j := i + 1; j < limbCount; j++ {
			k.accumulateProduct(outer, k.add(twiceHigh[i], twiceHigh[i]), high[j], i+j+1)
		}
	}
	for i := range limbCount {
		k.accumulateProduct(outer, low[i], low[i], 2*i)
		for j := i + 1; j < limbCount; j++ {
			k.accumulateProduct(outer, k.add(low[i], low[i]), low[j], i+j)
		}
	}
	middle := k.multiplyHalves(k.addElements(low, low), high)
	return k.joinHalves(outer, middle, make(element, limbCount))
}
