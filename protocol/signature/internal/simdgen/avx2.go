package main

// avx2 implements instructionSet with AVX2 and FMA. Its integer multiplier takes factors of 32 bits.
type avx2 struct{ *kernel }

var avx2Target = target{
	name: "avx2", registerPrefix: "Y", registerCount: 16, registerLanes: 4, usesMemoryOperands: true, scalarLimbBits: halfBits,
	mnemonics: map[string]string{
		"VPANDQ": "VPAND", "VPORQ": "VPOR", "VPXORQ": "VPXOR", "VMOVDQU64": "VMOVDQU", "VMOVDQA64": "VMOVDQA",
	},
	newInstructionSet: func(k *kernel) instructionSet { return avx2{k} },
}

// halfBits is the size of the factors of multiplyAdd.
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

// multiplyAdd takes factors whose product has no high half.
func (k avx2) multiplyAdd(sum, a, b *value, isHigh bool) *value {
	k.requireBound(a, 1<<halfBits-1)
	k.requireBound(b, 1<<halfBits-1)
	if isHigh {
		return sum
	}
	return k.add(sum, k.apply("VPMULUDQ", noImmediate, a.bound*b.bound, a, b))
}
