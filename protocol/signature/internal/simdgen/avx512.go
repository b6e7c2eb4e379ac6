package main

import "math/bits"

// avx512 implements instructionSet with AVX-512 F, DQ, BW and IFMA.
type avx512 struct{ *kernel }

var avx512Target = target{
	name: "avx512", registerPrefix: "Z", registerCount: 32, registerLanes: laneCount, scalarLimbBits: factorBits,
	newInstructionSet: func(k *kernel) instructionSet { return avx512{k} },
}

// Truth tables of VPTERNLOGQ.
const (
	logicXOR      = 0x96
	logicMajority = 0xe8
	logicSelect   = 0xd8 // The second input where the third is set, and otherwise the first.
)

func (k avx512) selectBits(mask, ifSet, ifClear *value) *value {
	return k.apply("VPTERNLOGQ", logicSelect, findMaxBound(ifSet, ifClear), ifClear, ifSet, mask)
}

func (k avx512) selectMajority(a, b, c *value) *value {
	return k.apply("VPTERNLOGQ", logicMajority, unbounded, c, a, b)
}

func (k avx512) xorThree(a, b, c *value) *value {
	return k.apply("VPTERNLOGQ", logicXOR, unbounded, a, b, c)
}

func (k avx512) rotateRight(a *value, count int) *value {
	return k.apply("VPRORQ", count, unbounded, a)
}

func (k avx512) spreadSignBit(a *value) *value { return k.apply("VPSRAQ", 63, unbounded, a) }

func (k avx512) transpose(rows []*value) (columns []*value) {
	bound := findMaxBound(rows...)
	shuffleBlocks := func(selector int, a, b *value) *value { return k.apply("VSHUFI64X2", selector, bound, a, b) }
	for _, half := range []int{0x44, 0xee} {
		var pairs [4]*value
		for index, row := range []int{0, 4, 1, 5} {
			pairs[index] = shuffleBlocks(half, rows[row], rows[row+2])
		}
		for _, quarter := range []int{0x88, 0xdd} {
			even := shuffleBlocks(quarter, pairs[0], pairs[1])
			odd := shuffleBlocks(quarter, pairs[2], pairs[3])
			columns = append(columns, k.apply("VPUNPCKLQDQ", noImmediate, bound, even, odd),
				k.apply("VPUNPCKHQDQ", noImmediate, bound, even, odd))
		}
	}
	return columns
}

func (k avx512) multiplyByConstant(a *value, factor uint64) *value {
	k.requireBound(a, unbounded/factor)
	return k.apply("VPMULLQ", noImmediate, a.bound*factor, a, k.loadConstant(factor))
}

func (k avx512) multiplyAdd(sum, a, b *value, isHigh bool) *value {
	k.requireBound(a, maxFactor)
	k.requireBound(b, maxFactor)
	if sum == nil {
		sum = k.apply("VPXORQ", noImmediate, 0)
	}
	high, low := bits.Mul64(a.bound, b.bound)
	opcode, bound := "VPMADD52HUQ", high<<(64-factorBits)|low>>factorBits
	if !isHigh {
		opcode = "VPMADD52LUQ"
		if bound > 0 {
			low = maxFactor
		}
		bound = low
	}
	k.requireBound(sum, unbounded-bound)
	return k.apply(opcode, noImmediate, sum.bound+bound, sum, a, b)
}

func (k avx512) doubleColumns(columns productColumns) {
	for index, column := range columns {
		columns[index] = k.add(column, column)
	}
}

func (k avx512) foldColumns(columns productColumns) element {
	return mapLimbs(func(index int) *value {
		return k.add(columns[index], k.multiplyByConstant(columns[limbCount+index], 19))
	})
}

// multiplyElements doubles the high halves first. A high half has weight 2^52, which is twice the radix.
func (k avx512) multiplyElements(a, b element) element {
	columns := make(productColumns, 2*limbCount)
	k.accumulateProducts(columns, a, b, true, includeAll)
	k.doubleColumns(columns)
	k.accumulateProducts(columns, a, b, false, includeAll)
	return k.foldColumns(columns)
}

// squareElement adds the partial products of weight 4, 2 and 1 by Horner's rule.
func (k avx512) squareElement(a element) element {
	columns := make(productColumns, 2*limbCount)
	k.accumulateProducts(columns, a, a, true, includeCrossTerms)
	k.doubleColumns(columns)
	k.accumulateProducts(columns, a, a, false, includeCrossTerms)
	k.accumulateProducts(columns, a, a, true, includeSquares)
	k.doubleColumns(columns)
	k.accumulateProducts(columns, a, a, false, includeSquares)
	return k.foldColumns(columns)
}

func (k avx512) getSumLimbBound() uint64               { return maxCarriedLimb }
func (k avx512) convertToSumLimbs(a element) element   { return a }
func (k avx512) convertFromSumLimbs(a element) element { return a }

func (k avx512) addTerm(p point, q addend, signs *value) point {
	return k.addPoints(p, q, k.spreadSignBit(signs))
}

func (k avx512) addRunningSum(p, q point) point { return k.addPoints(p, k.convertToAddend(q), nil) }
