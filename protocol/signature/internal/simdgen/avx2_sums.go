package main

import (
	"fmt"
	"math"
	"math/big"
	"slices"
)

// The sums of Pippenger's method stay in floating point on AVX2. A limb of a balanced element is a float64 that holds a signed integer, and
// the bound of its value is the largest magnitude. The kernels rely on rounding to nearest, which the Go ABI guarantees.
//
// A column of a product is a chain of fused multiply-adds from an offset of over 2^103, so each rounds to a multiple of 2^51:
//
//	high[j] = round(a*b + high[j-1])
//	low[j]  = a*b - (high[j] - high[j-1]), which is that rounding's error, and so is exact.
//
// The column is the sum of the low[j], plus the last high[j] without the offset. That takes four instructions per pair of limbs.
const (
	// maxBalancedLimb bounds a carried limb.
	maxBalancedLimb = 1<<(fieldLimbBits-1) + 1<<9
	// maxExactInteger is the bound up to which a float64 holds every integer.
	maxExactInteger = 1 << 53
	// chainOffset starts a chain. It exceeds 2^103 by more than maxChainLength products of carried limbs.
	chainOffset, maxChainLength = 0x1p103 + 0x1p102 + 0x1p90, 4
	// roundingOffset has a unit in the last place of 2^51, and keeps that after adding any value below 2^102.
	roundingOffset = 0x3p102
)

// applyExactly is apply for a floating-point operation that must not round.
func (k avx2) applyExactly(opcode string, bound uint64, inputs ...*value) *value {
	output := k.apply(opcode, noImmediate, bound, inputs...)
	k.requireBound(output, maxExactInteger)
	return output
}

// addFloats accepts nil for a zero a.
func (k avx2) addFloats(a, b *value) *value {
	if a == nil {
		return b
	}
	return k.applyExactly("VADDPD", a.bound+b.bound, a, b)
}

// addCarry returns a, which may be nil, plus factor times carry / 2^51. carry is a multiple of 2^51, and its bound is that of the quotient.
func (k avx2) addCarry(a, carry *value, factor uint64) *value {
	scale := k.loadFloat(float64(factor) / (1 << fieldLimbBits))
	if a == nil {
		return k.applyExactly("VMULPD", factor*carry.bound, carry, scale)
	}
	return k.applyExactly("VFMADD231PD", a.bound+factor*carry.bound, a, carry, scale)
}

// productChain is a part of one column of a product.
type productChain struct {
	high *value
	sum  *big.Int // Bounds the magnitude of high without chainOffset.
}

func (c *productChain) getHighBound() uint64 { return new(big.Int).Rsh(c.sum, fieldLimbBits).Uint64() }

// extendChain adds the product of a and b to chain, and returns its low part.
func (k avx2) extendChain(chain *productChain, a, b *value) (low *value) {
	k.requireBound(a, maxBalancedLimb)
	k.requireBound(b, maxBalancedLimb)
	product := new(big.Int).Mul(new(big.Int).SetUint64(a.bound), new(big.Int).SetUint64(b.bound))
	chain.sum.Add(chain.sum, product).Add(chain.sum, computePowerOfTwo(fieldLimbBits)) // With the rounding.
	offset, _ := big.NewFloat(chainOffset).Int(nil)
	lowest, highest := new(big.Int).Sub(offset, chain.sum), new(big.Int).Add(offset, chain.sum)
	if lowest.BitLen() < 104 || highest.BitLen() > 105 {
		panic(fmt.Sprintf("%s: a chain can reach %#x and %#x, expected 2^103 to 2^105", k.functionName, lowest, highest))
	}
	previous := chain.high
	chain.high = k.apply("VFMADD231PD", noImmediate, unbounded, previous, a, b)
	rounded := k.applyExactly("VSUBPD", chain.getHighBound(), chain.high, previous)
	return k.applyExactly("VFMSUB231PD", 1<<(highest.BitLen()-54), rounded, a, b) // Half a unit in the last place.
}

// multiplyColumns returns the ten columns of the product of two carried elements.
func (k avx2) multiplyColumns(a, b element) (columns []*value) {
	columns = make([]*value, 2*limbCount)
	offset := k.loadFloat(chainOffset)
	var carries []*value
	for position := range columns {
		var indexes []int
		for index := max(0, position-limbCount+1); index <= min(position, limbCount-1); index++ {
			indexes = append(indexes, index)
		}
		previousCarries := carries
		carries = nil
		// The last low part of a full chain can be twice as large, for which the longest column has no room.
		for part := range slices.Chunk(indexes, maxChainLength-len(indexes)/limbCount) {
			chain := &productChain{high: offset, sum: new(big.Int)}
			for _, index := range part {
				columns[position] = k.addFloats(columns[position], k.extendChain(chain, a[index], b[position-index]))
			}
			carries = append(carries, k.applyExactly("VSUBPD", chain.getHighBound(), chain.high, offset))
		}
		for _, carry := range previousCarries {
			columns[position] = k.addCarry(columns[position], carry, 1)
		}
	}
	return columns
}

// roundToCarries returns the multiple of 2^51 that is nearest to each of limbs, as addCarry takes it.
func (k avx2) roundToCarries(limbs ...*value) (carries []*value) {
	offset := k.loadFloat(roundingOffset)
	for _, limb := range limbs {
		carries = append(carries, k.apply("VADDPD", noImmediate, unbounded, limb, offset))
	}
	for index, limb := range limbs {
		carries[index] = k.applyExactly("VSUBPD", limb.bound>>fieldLimbBits+1, carries[index], offset)
	}
	return carries
}

// addCarries returns the carried element whose limbs are remainders plus the carries of the previous positions.
func (k avx2) addCarries(remainders element, carries []*value) element {
	return mapLimbs(func(index int) (limb *value) {
		if index > 0 {
			limb = k.addCarry(remainders[index], carries[index-1], 1)
		} else {
			limb = k.addCarry(remainders[0], carries[limbCount-1], 19) // 2^255 is 19.
		}
		k.requireBound(limb, maxBalancedLimb)
		return limb
	})
}

func (k avx2) carryBalanced(a element) element {
	carries := k.roundToCarries(a...)
	return k.addCarries(mapLimbs(func(index int) *value {
		return k.applyExactly("VSUBPD", 1<<(fieldLimbBits-1), a[index], carries[index])
	}), carries)
}

// foldColumns returns the carried element of a product. A limb with its wrapped column exceeds 2^53, so the carry is that of an
// approximation, and is subtracted before the limb's own column is added.
func (k avx2) foldColumns(columns []*value) element {
	const last, maxApproximation, maxRemainder = limbCount - 1, 1 << 58, 1<<(fieldLimbBits-1) + 1<<4
	columns = slices.Clone(columns)
	carry := k.roundToCarries(columns[last])[0] // This column would leave no room for maxRemainder.
	columns[last] = k.applyExactly("VSUBPD", 1<<(fieldLimbBits-1), columns[last], carry)
	columns[last+1] = k.addCarry(columns[last+1], carry, 1)
	lower, upper, factor := columns[:limbCount], columns[limbCount:], k.loadFloat(19)
	carries := k.roundToCarries(mapLimbs(func(index int) *value {
		bound := lower[index].bound + 19*upper[index].bound + 1<<4
		approximation := k.apply("VFMADD231PD", noImmediate, bound, lower[index], upper[index], factor)
		k.requireBound(approximation, maxApproximation) // Its error is at most 2^4.
		return approximation
	})...)
	differences := mapLimbs(func(index int) *value {
		return k.applyExactly("VFMSUB132PD", lower[index].bound+maxRemainder, upper[index], carries[index], factor)
	})
	return k.addCarries(mapLimbs(func(index int) *value {
		return k.applyExactly("VADDPD", maxRemainder, differences[index], lower[index])
	}), carries)
}

func (k avx2) multiplyBalanced(a, b element) element { return k.foldColumns(k.multiplyColumns(a, b)) }

// combineBalanced returns a+b and a-b, carried.
func (k avx2) combineBalanced(a, b element) (sum, difference element) {
	sum = k.carryBalanced(mapLimbs(func(index int) *value { return k.addFloats(a[index], b[index]) }))
	return sum, k.carryBalanced(mapLimbs(func(index int) *value {
		return k.applyExactly("VSUBPD", a[index].bound+b[index].bound, a[index], b[index])
	}))
}

func (k avx2) getSumLimbBound() uint64 { return maxBalancedLimb }

func (k avx2) convertToSumLimbs(a element) element {
	return k.carryBalanced(mapLimbs(func(index int) *value {
		k.requireBound(a[index], maxFactor)
		offset := k.loadFloat(integerOffset)
		return k.applyExactly("VSUBPD", a[index].bound, k.or(a[index], offset), offset)
	}))
}

func (k avx2) convertFromSumLimbs(a element) element {
	return k.carryElement(mapLimbs(func(index int) *value {
		offset, multiple := float64(lowOffset), extractLimb(fieldPrime, fieldLimbBits, index)
		k.requireBound(a[index], multiple)
		shifted := k.apply("VADDPD", noImmediate, unbounded, a[index], k.loadFloat(offset))
		return k.apply("VPADDQ", noImmediate, a[index].bound+multiple, shifted, k.loadConstant(multiple-math.Float64bits(offset)))
	}))
}

// loadBalancedConstant returns a carried element with the value of integer, which must be below the prime.
func (k avx2) loadBalancedConstant(integer *big.Int) element {
	limbs := make([]int64, limbCount+1)
	for index := range limbCount {
		if limbs[index] += int64(extractLimb(integer, fieldLimbBits, index)); limbs[index] > 1<<(fieldLimbBits-1) {
			limbs[index], limbs[index+1] = limbs[index]-1<<fieldLimbBits, 1
		}
	}
	limbs[0] += 19 * limbs[limbCount]
	return mapLimbs(func(index int) *value {
		home := k.loadFloat(float64(limbs[index])).home
		return &value{bound: uint64(max(limbs[index], -limbs[index])), home: home}
	})
}

func (k avx2) addTerm(p point, q addend, signs *value) point {
	signBits := k.and(signs, k.loadConstant(1<<63))
	selectLimbs := func(ifClear, ifSet element) element {
		return mapLimbs(func(index int) *value {
			return k.apply(blendOpcode, noImmediate, maxBalancedLimb, ifClear[index], ifSet[index], signBits)
		})
	}
	scaledT := mapLimbs(func(index int) *value {
		return k.apply("VPXORQ", noImmediate, maxBalancedLimb, q.scaledT[index], signBits)
	})
	signed := addend{sum: selectLimbs(q.sum, q.difference), difference: selectLimbs(q.difference, q.sum), scaledT: scaledT}
	return k.addBalanced(p, signed, p.z)
}

func (k avx2) addRunningSum(p, q point) point {
	scaledT := k.multiplyBalanced(q.t, k.loadBalancedConstant(twiceCurveD))
	return k.addBalanced(p, addend{sum: q.sum, difference: q.difference, scaledT: scaledT}, k.multiplyBalanced(p.z, q.z))
}

// addBalanced is kernel.addPoints, given the product of both Z.
func (k avx2) addBalanced(p point, q addend, zProduct element) point {
	a := k.multiplyBalanced(p.difference, q.difference)
	b := k.multiplyBalanced(p.sum, q.sum)
	c := k.multiplyBalanced(p.t, q.scaledT)
	h, e := k.combineBalanced(b, a)
	combineWithTwiceZ := func(opcode string) element {
		return k.carryBalanced(mapLimbs(func(index int) *value {
			return k.applyExactly(opcode, 2*zProduct[index].bound+c[index].bound, c[index], zProduct[index], k.loadFloat(2))
		}))
	}
	f, g := combineWithTwiceZ("VFMSUB231PD"), combineWithTwiceZ("VFMADD231PD")
	x, y := k.multiplyBalanced(e, f), k.multiplyBalanced(g, h)
	t := k.multiplyBalanced(e, h)
	sum, difference := k.combineBalanced(y, x)
	return point{sum: sum, difference: difference, z: k.multiplyBalanced(f, g), t: t}
}
