package main

import (
	"fmt"
	"math"
	"math/big"
	"os"
	"slices"
	"strings"
)

// The sums of Pippenger's method stay in floating point on AVX2. Limb i of a balanced element is a float64 that holds a signed integer
// times 2^(51i), and the bound of its value is that integer's largest magnitude. The kernels rely on rounding to nearest, which the
// Go ABI guarantees.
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
	// maxChainLength keeps the sum of a chain's products within about one binade.
	maxChainLength = 4
	// roundingOffset has a unit in the last place of 2^51, and keeps that after adding or subtracting any exact integer.
	roundingOffset = 0x3p102
	// wrapFactor moves a limb down by five positions, because 2^255 is 19.
	wrapFactor = 19 * 0x1p-255
)

var variant = os.Getenv("VARIANT")

func scaleToLimb(constant float64, position int) float64 {
	return math.Ldexp(constant, fieldLimbBits*position)
}

// applyExactly is apply for a floating-point operation that must not round.
func (k avx2) applyExactly(opcode string, bound uint64, inputs ...*value) *value {
	output := k.apply(opcode, noImmediate, bound, inputs...)
	k.requireBound(output, maxExactInteger)
	return output
}

// addFloats accepts nil for zero.
func (k avx2) addFloats(a, b *value) *value {
	if a == nil {
		return b
	} else if b == nil {
		return a
	}
	return k.applyExactly("VADDPD", a.bound+b.bound, a, b)
}

// addOnMultiplier is addFloats on the multipliers, which would otherwise have far less to do than the adders.
func (k avx2) addOnMultiplier(a, b *value) *value {
	if a == nil || strings.Contains(variant, "a") {
		return k.addFloats(a, b)
	}
	return k.applyExactly("VFMADD231PD", a.bound+b.bound, a, b, k.loadFloat(1))
}

// productChain is a part of one column of a product.
type productChain struct {
	offset, high *value
	// margin is what offset exceeds 2^103 by, and sum bounds the products so far. Both are without the column's scale.
	margin, sum *big.Int
}

func (c *productChain) getHighBound() uint64 { return new(big.Int).Rsh(c.sum, fieldLimbBits).Uint64() }

// startChain returns a chain for position whose high part stays above 2^103 for length products of carried limbs.
func (k avx2) startChain(position, length int) *productChain {
	const marginUnitBits = 90 // The offset is a float64 with few digits.
	margin := big.NewInt(maxBalancedLimb)
	margin.Mul(margin, margin).Mul(margin, big.NewInt(int64(length)))
	margin.Rsh(margin, marginUnitBits).Add(margin, big.NewInt(1)).Lsh(margin, marginUnitBits)
	offset, _ := new(big.Int).Add(margin, computePowerOfTwo(103)).Float64()
	loaded := k.loadFloat(scaleToLimb(offset, position))
	return &productChain{offset: loaded, high: loaded, margin: margin, sum: new(big.Int)}
}

// extendChain adds the product of a and b to chain, and returns its low part.
func (k avx2) extendChain(chain *productChain, a, b *value) (low *value) {
	k.requireBound(a, maxBalancedLimb)
	k.requireBound(b, maxBalancedLimb)
	product := new(big.Int).Mul(new(big.Int).SetUint64(a.bound), new(big.Int).SetUint64(b.bound))
	chain.sum.Add(chain.sum, product).Add(chain.sum, computePowerOfTwo(fieldLimbBits)) // With the rounding.
	highest := new(big.Int).Add(computePowerOfTwo(103), new(big.Int).Add(chain.margin, chain.sum))
	if chain.sum.Cmp(chain.margin) > 0 || highest.BitLen() > 105 {
		panic(fmt.Sprintf("%s: a chain of products can reach %#x, expected at most %#x", k.functionName, chain.sum, chain.margin))
	}
	previous := chain.high
	chain.high = k.apply("VFMADD231PD", noImmediate, unbounded, previous, a, b)
	rounded := k.applyExactly("VSUBPD", chain.getHighBound(), chain.high, previous)
	return k.applyExactly("VFMSUB231PD", 1<<(highest.BitLen()-54), rounded, a, b) // Half a unit in the last place.
}

// finishChain returns the high part of chain, which belongs to the next column.
func (k avx2) finishChain(chain *productChain) *value {
	return k.applyExactly("VSUBPD", chain.getHighBound(), chain.high, chain.offset)
}

// multiplyColumns returns the ten columns of the product of two carried elements. It goes by rows, so that consecutive instructions
// belong to different chains.
func (k avx2) multiplyColumns(a, b element) (columns []*value) {
	columns = make([]*value, 2*limbCount)
	var chains [2*limbCount - 1]*productChain
	for step := range limbCount * limbCount {
		i, j := step/limbCount, step%limbCount
		if strings.Contains(variant, "c") {
			pairs := [][2]int{}
			for position := range 9 {
				for i := max(0, position-4); i <= min(4, position); i++ {
					pairs = append(pairs, [2]int{i, position - i})
				}
			}
			i, j = pairs[step][0], pairs[step][1]
		}
		position := i + j
		// remainingCount includes this product.
		remainingCount := min(limbCount-i, j+1)
		if chains[position] == nil {
			chains[position] = k.startChain(position, min(remainingCount, maxChainLength-remainingCount/limbCount))
		}
		columns[position] = k.addOnMultiplier(columns[position], k.extendChain(chains[position], a[i], b[j]))
		if remainingCount == 1 || (position == limbCount-1 && i == maxChainLength-2) {
			columns[position+1], chains[position] = k.addFloats(columns[position+1], k.finishChain(chains[position])), nil
		}
	}
	return columns
}

// roundToNextLimb returns the multiple of 2^51 that is nearest to each of limbs, from firstPosition on, as a limb of the next position.
func (k avx2) roundToNextLimb(firstPosition int, limbs ...*value) (carries []*value) {
	getOffset := func(index int) *value { return k.loadFloat(scaleToLimb(roundingOffset, firstPosition+index)) }
	for index, limb := range limbs {
		carries = append(carries, k.apply("VADDPD", noImmediate, unbounded, limb, getOffset(index)))
	}
	for index, limb := range limbs {
		carries[index] = k.applyExactly("VSUBPD", limb.bound>>fieldLimbBits+1, carries[index], getOffset(index))
	}
	return carries
}

// addCarries returns the carried element whose limbs are remainders plus the carries of the previous positions.
func (k avx2) addCarries(remainders element, carries []*value) element {
	return mapLimbs(func(index int) (limb *value) {
		if remainder := remainders[index]; index > 0 {
			limb = k.addFloats(remainder, carries[index-1])
		} else {
			carry := carries[limbCount-1]
			limb = k.applyExactly("VFMADD231PD", remainder.bound+19*carry.bound, remainder, carry, k.loadFloat(wrapFactor))
		}
		k.requireBound(limb, maxBalancedLimb)
		return limb
	})
}

func (k avx2) carryBalanced(a element) element {
	carries := k.roundToNextLimb(0, a...)
	return k.addCarries(mapLimbs(func(index int) *value {
		return k.applyExactly("VSUBPD", 1<<(fieldLimbBits-1), a[index], carries[index])
	}), carries)
}

// foldColumns returns the carried element of a product. A limb with its wrapped column exceeds 2^53, so the carry is that of an
// approximation, and is subtracted before the limb's own column is added.
func (k avx2) foldColumns(columns []*value) element {
	const last, maxApproximation, maxRemainder = limbCount - 1, 1 << 58, 1<<(fieldLimbBits-1) + 1<<4
	columns = slices.Clone(columns)
	carry := k.roundToNextLimb(last, columns[last])[0] // This column would leave no room for maxRemainder.
	columns[last] = k.applyExactly("VSUBPD", 1<<(fieldLimbBits-1), columns[last], carry)
	columns[last+1] = k.addFloats(columns[last+1], carry)
	lower, upper, factor := columns[:limbCount], columns[limbCount:], k.loadFloat(wrapFactor)
	carries := k.roundToNextLimb(0, mapLimbs(func(index int) *value {
		approximation := k.apply("VFMADD231PD", noImmediate, lower[index].bound+19*upper[index].bound+1<<4, lower[index], upper[index], factor)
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
		offset := k.loadFloat(scaleToLimb(integerOffset, index))
		return k.applyExactly("VSUBPD", a[index].bound, k.or(a[index], offset), offset)
	}))
}

func (k avx2) convertFromSumLimbs(a element) element {
	return k.carryElement(mapLimbs(func(index int) *value {
		offset, multiple := scaleToLimb(lowOffset, index), extractLimb(fieldPrime, fieldLimbBits, index)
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
		home := k.loadFloat(scaleToLimb(float64(limbs[index]), index)).home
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
	return k.addBalanced(p, addend{sum: selectLimbs(q.sum, q.difference), difference: selectLimbs(q.difference, q.sum), scaledT: scaledT}, p.z)
}

func (k avx2) addRunningSum(p, q point) point {
	scaledT := k.multiplyBalanced(q.t, k.loadBalancedConstant(twiceCurveD))
	return k.addBalanced(p, addend{sum: q.sum, difference: q.difference, scaledT: scaledT}, k.multiplyBalanced(p.z, q.z))
}

// addBalanced is kernel.addPoints, given the product of both Z. Independent work follows each step with long dependency chains.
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
