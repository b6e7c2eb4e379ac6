//go:build !purego

package simd

import (
	"math/bits"
	"slices"
)

// decodingPairs is the number of pairs of vectors whose roots are computed together, so that consecutive kernel calls
// are independent.
const decodingPairs = 4

// Encodings of the identity, which fills unused lanes, and of the negated base point, and the x of the base point.
var (
	encodedIdentity    = scalar{w0: 1}
	encodedNegatedBase = scalar{w0: 0x6666666666666658, w1: 0x6666666666666666, w2: 0x6666666666666666, w3: 0xe666666666666666}
	baseRoot           = scalar{w0: 0xc9562d608f25d51a, w1: 0x692cc7609525a7b2, w2: 0xc0a4e231fdd6dc5c, w3: 0x216936d3cd6e53fe}
)

type elementPairs [decodingPairs][2]element

var zeroHint [64]byte

func getHint(item *Item) *[64]byte {
	if item.Hint == nil {
		return &zeroHint
	}
	return item.Hint
}

// setEncoding sets the inputs of decodePoints. root need not be correct.
func (w *workspace) setEncoding(index int, encoded, root scalar) {
	vectorIndex, lane := uint(index)/laneCount, int(uint(index)%laneCount)
	w.encodings[vectorIndex].setLane(lane, encoded)
	w.roots[vectorIndex].setLane(lane, root)
}

func (w *workspace) setNonce(index int, item *Item) {
	w.setEncoding(index, parseScalar(item.Signature[:32]), parseScalar(getHint(item)[:32]))
}

func (w *workspace) setKey(index int, item *Item) {
	w.setEncoding(index, parseScalar(item.PublicKey[:]), parseScalar(getHint(item)[32:]))
}

func (w *workspace) isPointValid(index int) bool {
	return w.points[index/laneCount].validMask[index%laneCount] != 0
}

func (p *affinePoint) isValid() bool { return !slices.Contains(p.validMask[:], 0) }

// pointConsumer receives a vector of decoded points, which is valid only during the call.
type pointConsumer func(vectorIndex int, decoded *affinePoint)

func (w *workspace) storeVector(vectorIndex int, decoded *affinePoint) {
	w.points[vectorIndex] = *decoded
}

// decodePoints passes each vector of the first count encodings to consume once, and reports whether all are on the curve. It
// computes the roots of each vector in which one is wrong, so the points do not depend on the roots that the caller has set.
func (w *workspace) decodePoints(count int, consume pointConsumer) (areValid bool) {
	for ; count%laneCount != 0; count++ {
		w.setEncoding(count, encodedIdentity, scalar{})
	}
	failedVectors := make([]int, 0, 2*decodingPairs)
	areValid = true
	for index := range count / laneCount {
		if decodeWithRoots(&w.decoded, &w.encodings[index], &w.roots[index]); w.decoded.isValid() {
			consume(index, &w.decoded)
		} else {
			failedVectors = append(failedVectors, index)
		}
		if len(failedVectors) == cap(failedVectors) || (len(failedVectors) > 0 && index == count/laneCount-1) {
			areValid = w.decodeVectors(failedVectors, consume) && areValid
			failedVectors = failedVectors[:0]
		}
	}
	return areValid
}

// decodeVectors computes the roots and points of at most 2*decodingPairs vectors, and reports whether all are on the curve.
func (w *workspace) decodeVectors(indexes []int, consume pointConsumer) (areValid bool) {
	for slot, index := range indexes {
		startRoots(&w.powers[0][slot/2][slot%2], &w.encodings[index])
	}
	power := w.computeRootPowers(divideUp(len(indexes), 2))
	areValid = true
	for slot, index := range indexes {
		finishRoots(&w.roots[index], &w.encodings[index], &power[slot/2][slot%2])
		decodeWithRoots(&w.decoded, &w.encodings[index], &w.roots[index])
		consume(index, &w.decoded)
		areValid = areValid && w.decoded.isValid()
	}
	return areValid
}

// setPoints sets the encodings of the items' R, of the base point and of the distinct keys, in this order, and v.itemKeys.
// It returns the number of keys, of which the base point is the first.
func (v *verifier) setPoints(items []Item) (keyCount int) {
	v.keySlots = append(v.keySlots[:0], make([]keySlot, 2<<bits.Len(uint(len(items))))...)
	v.itemKeys = v.itemKeys[:0]
	v.setEncoding(len(items), encodedNegatedBase, baseRoot)
	keyCount = 1
	for index := range items {
		item := &items[index]
		v.setNonce(index, item)
		slot := v.findKeySlot(len(items), parseScalar(item.PublicKey[:]))
		if slot.keyIndex == 0 {
			slot.keyIndex = uint16(keyCount)
			v.setKey(len(items)+keyCount, item)
			keyCount++
		}
		v.itemKeys = append(v.itemKeys, int(slot.keyIndex))
	}
	return keyCount
}

// keySlot is empty if keyIndex is 0. Its hash spares a search the reads of other keys.
type keySlot struct{ keyIndex, hash uint16 }

func mixWords(first, second uint64) uint64 {
	high, low := bits.Mul64(first, second)
	return high ^ low
}

// findKeySlot returns the element of v.keySlots that holds the index of key among the encodings from firstKey on, or else an empty
// one with its hash. The hash has secret seeds, so a sender cannot choose keys that collide.
func (v *verifier) findKeySlot(firstKey int, key scalar) *keySlot {
	seeds := &v.keySeeds
	hash := mixWords(mixWords(key.w0^seeds[0], key.w1^seeds[1])^seeds[4], mixWords(key.w2^seeds[2], key.w3^seeds[3]))
	for position := hash >> 16; ; position++ {
		slot := &v.keySlots[position&uint64(len(v.keySlots)-1)]
		if slot.keyIndex == 0 {
			slot.hash = uint16(hash)
			return slot
		}
		index := uint(firstKey) + uint(slot.keyIndex)
		if slot.hash == uint16(hash) && v.encodings[index/laneCount].getLane(int(index%laneCount)) == key {
			return slot
		}
	}
}

// FillHints overwrites the Hint of each item, which must not be nil. It requires IsSupported, and is safe for concurrent use.
func FillHints(items []Item) {
	v := takeVerifier()
	defer releaseVerifier(v)
	visitChunks(items, maxPippengerItems, func(_ int, chunk []Item) {
		v.decodePoints(len(chunk)+v.setPoints(chunk), func(int, *affinePoint) {})
		for index, item := range chunk {
			for half, pointIndex := range [...]int{index, len(chunk) + v.itemKeys[index]} {
				v.roots[pointIndex/laneCount].getLane(pointIndex % laneCount).putBytes(item.Hint[32*half:])
			}
		}
	})
}

// computeRootPowers raises the first pairCount pairs of powers[0] to (p-5)/8 = 2^252-3.
func (w *workspace) computeRootPowers(pairCount int) *elementPairs {
	x := &w.powers[0]
	a := &w.powers[1]
	b := &w.powers[2]
	c := &w.powers[3]
	square := &w.powers[4]
	// shiftAndMultiply sets result to base^(2^squaringCount) * factor.
	shiftAndMultiply := func(result, base *elementPairs, squaringCount int, factor *elementPairs) {
		for range squaringCount {
			for pair := range pairCount {
				squarePair(&square[pair], &base[pair])
			}
			base = square
		}
		for pair := range pairCount {
			multiplyPair(&result[pair], &base[pair], &factor[pair])
		}
	}
	// Each comment is the number of ones in the binary exponent of the result.
	shiftAndMultiply(a, x, 1, x)   // 2
	shiftAndMultiply(a, a, 2, a)   // 4
	shiftAndMultiply(b, a, 1, x)   // 5
	shiftAndMultiply(a, b, 5, b)   // 10
	shiftAndMultiply(c, a, 10, a)  // 20
	shiftAndMultiply(a, c, 5, b)   // 25
	shiftAndMultiply(b, a, 25, a)  // 50
	shiftAndMultiply(c, b, 50, b)  // 100
	shiftAndMultiply(c, c, 100, c) // 200
	shiftAndMultiply(a, c, 50, b)  // 250
	shiftAndMultiply(a, a, 2, x)
	return a
}
