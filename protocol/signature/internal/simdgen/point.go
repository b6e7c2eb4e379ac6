package main

import (
	"math/big"
	"slices"
)

// point is a point of the twisted Edwards curve in extended coordinates, with Y+X and Y-X in place of X and Y.
type point struct{ sum, difference, z, t element }

// addend is the second operand of an addition: Y+X, Y-X, 2dT and 2Z. twiceZ is nil if Z is 1.
type addend struct{ sum, difference, scaledT, twiceZ element }

func splitPoint(limbs []*value) point {
	return point{
		sum:        limbs[:limbCount],
		difference: limbs[limbCount : 2*limbCount],
		z:          limbs[2*limbCount : 3*limbCount],
		t:          limbs[3*limbCount:],
	}
}

func splitAffinePoint(limbs []*value) addend {
	return addend{sum: limbs[:limbCount], difference: limbs[limbCount : 2*limbCount], scaledT: limbs[2*limbCount:], twiceZ: nil}
}

func (k *kernel) loadPoint(source pointer) point {
	return splitPoint(k.loadVectors(source, 4*limbCount, maxCarriedLimb))
}

func (k *kernel) gatherPoint(lanes []pointer) point {
	return splitPoint(k.gatherWords(lanes, 4*limbCount, maxCarriedLimb))
}

func (k *kernel) concatPoint(p point) []*value {
	return k.concatElements(p.sum, p.difference, p.z, p.t)
}

func (k *kernel) loadRunningSum(source pointer) point {
	return splitPoint(k.loadVectors(source, 4*limbCount, k.getSumLimbBound()))
}

func (k *kernel) storeRunningSum(destination pointer, p point) {
	limbs := slices.Concat(p.sum, p.difference, p.z, p.t)
	for _, limb := range limbs {
		k.requireBound(limb, k.getSumLimbBound())
	}
	k.storeVectors(destination, limbs...)
}

// convertElements applies convert to each element of limbs.
func convertElements(limbs []*value, convert func(element) element) (converted []*value) {
	for next := range slices.Chunk(limbs, limbCount) {
		converted = append(converted, convert(next)...)
	}
	return converted
}

func (k *kernel) convertToAddend(p point) addend {
	return addend{
		sum:        p.sum,
		difference: p.difference,
		scaledT:    k.multiplyAndCarry(p.t, k.loadConstantLimbs(twiceCurveD, fieldLimbBits)),
		twiceZ:     k.carryElement(k.addElements(p.z, p.z)),
	}
}

// addPoints returns p+q, or p-q in the lanes where negatedMask, which may be nil, is set. It uses the complete formulas of
// Hisil, Wong, Carter and Dawson, so no input is a special case. Negating q exchanges its Y+X with Y-X, and f with g.
func (k *kernel) addPoints(p point, q addend, negatedMask *value) point {
	q.sum, q.difference = k.exchangeElements(negatedMask, q.sum, q.difference)
	a := k.multiplyElements(p.difference, q.difference)
	b := k.multiplyElements(p.sum, q.sum)
	c := k.multiplyElements(p.t, q.scaledT)
	e := k.carryElement(k.subtractElements(b, a))
	h := k.carryElement(k.addElements(b, a))
	var d element
	if q.twiceZ == nil {
		d = k.addElements(p.z, p.z)
	} else {
		d = k.multiplyElements(p.z, q.twiceZ)
	}
	f, g := k.exchangeElements(negatedMask, k.subtractElements(d, c), k.addElements(d, c))
	return k.completePoint(e, f, g, h)
}

func (k *kernel) doublePoint(p point) point {
	sumSquared := k.squareElement(p.sum)
	differenceSquared := k.squareElement(p.difference)
	halfG, zSquared := k.multiplyElements(p.sum, p.difference), k.squareElement(p.z)
	e := k.carryElement(k.subtractElements(sumSquared, differenceSquared))
	h := k.carryElement(k.addElements(sumSquared, differenceSquared))
	halfF := k.subtractElements(k.addElements(zSquared, zSquared), halfG)
	return k.completePoint(e, k.addElements(halfF, halfF), k.addElements(halfG, halfG), h)
}

// completePoint returns (X, Y, Z, T) = (ef, gh, fg, eh). e and h are carried; f and g are not.
func (k *kernel) completePoint(e, f, g, h element) point {
	f, g = k.carryElement(f), k.carryElement(g)
	t := k.multiplyElements(e, h)
	x, y := k.multiplyElements(e, f), k.multiplyElements(g, h)
	t = k.carryElement(t)
	z := k.multiplyElements(f, g)
	return point{sum: k.carryElement(k.addElements(y, x)), difference: k.carryElement(k.subtractElements(y, x)), z: k.carryElement(z), t: t}
}

// encodedPoint holds the terms of the curve equation x^2 = u/v, and the sign bit of x as a mask.
type encodedPoint struct {
	y, u, v  element
	signMask *value
}

func (k *kernel) loadEncodedPoint(source pointer) encodedPoint {
	words := k.loadVectors(source, 4, unbounded)
	one := k.loadConstantLimbs(big.NewInt(1), fieldLimbBits)
	y := k.convertRadix(words, 64, fieldLimbBits, limbCount)
	ySquared := k.carryElement(k.squareElement(y))
	v := k.carryElement(k.addElements(k.multiplyElements(ySquared, k.loadConstantLimbs(curveD, fieldLimbBits)), one))
	return encodedPoint{y: y, u: k.carryElement(k.subtractElements(ySquared, one)), v: v, signMask: k.spreadSignBit(words[3])}
}

// computeRoot returns a square root of u/v if there is any. It takes power = (uv)^((p-5)/8), so that u*power is then a
// square root of u/v or of -u/v.
func (k *kernel) computeRoot(encoded encodedPoint, power element) element {
	x := k.multiplyAndCarry(encoded.u, power)
	isRoot := k.maskZeroLanes(k.subtractElements(k.multiplyElements(k.carryElement(k.squareElement(x)), encoded.v), encoded.u))
	return k.reduceElement(k.selectElement(isRoot, x, k.multiplyElements(x, k.loadConstantLimbs(sqrtMinusOne, fieldLimbBits))))
}

// decodePoint returns the point of encoded in the lanes where root and y satisfy the curve equation y^2 - x^2 = 1 + d(xy)^2.
// The sign of x comes from the encoding, so both square roots give the same point. As ZIP-215 requires, it accepts an
// unreduced y, and a sign bit on x = 0.
func (k *kernel) decodePoint(encoded encodedPoint, root element) (decoded addend, validMask *value) {
	x := k.reduceElement(root)
	hasWrongSign := k.xor(k.spreadSignBit(k.shiftLeft(x[0], 63)), encoded.signMask)
	x = k.carryElement(k.selectElement(hasWrongSign, k.negateElement(x), x))
	t := k.multiplyAndCarry(x, encoded.y)
	decoded = addend{
		sum: k.carryElement(k.addElements(encoded.y, x)), difference: k.carryElement(k.subtractElements(encoded.y, x)),
		scaledT: k.multiplyAndCarry(t, k.loadConstantLimbs(twiceCurveD, fieldLimbBits)),
	}
	left := k.multiplyAndCarry(decoded.sum, decoded.difference)
	twiceRight := k.addElements(k.multiplyElements(t, decoded.scaledT), k.loadConstantLimbs(big.NewInt(2), fieldLimbBits))
	return decoded, k.maskZeroLanes(k.subtractElements(twiceRight, k.addElements(left, left)))
}
