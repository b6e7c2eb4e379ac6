//go:build !purego

package simd

// decodingPairs is the number of pairs of vectors that are decoded together, so that consecutive kernel calls
// are independent.
const decodingPairs = 4

// Encodings of the identity, which fills unused lanes, and of the negated base point.
var (
	encodedIdentity    = scalar{w0: 1}
	encodedNegatedBase = scalar{w0: 0x6666666666666658, w1: 0x6666666666666666, w2: 0x6666666666666666, w3: 0xe666666666666666}
)

type elementPairs [decodingPairs][2]element

func (w *workspace) setEncoding(index int, encoded scalar) {
	w.encodings[index/laneCount].setLane(index%laneCount, encoded)
}

func (w *workspace) isPointValid(index int) bool {
	return w.points[index/laneCount].validMask[index%laneCount] != 0
}

// decodePoints decodes the first count encodings into points.
func (w *workspace) decodePoints(count int) {
	for ; count%(2*laneCount) != 0; count++ {
		w.setEncoding(count, encodedIdentity)
	}
	for first := 0; first < count/laneCount; first += 2 * decodingPairs {
		vectorCount := min(2*decodingPairs, count/laneCount-first)
		for index := range vectorCount {
			startDecoding(&w.powers[0][index/2][index%2], &w.encodings[first+index])
		}
		power := w.computeRootPowers(vectorCount / 2)
		for index := range vectorCount {
			finishDecoding(&w.points[first+index], &w.encodings[first+index], &power[index/2][index%2])
		}
	}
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
