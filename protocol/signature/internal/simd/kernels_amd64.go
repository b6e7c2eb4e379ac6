//go:build !purego

package simd

const laneCount = 8

// vector holds one word per lane.
type vector [laneCount]uint64

// wordVectors holds one little-endian 256-bit integer per lane.
type wordVectors [4]vector

// element holds one integer modulo 2^255-19 per lane, in five limbs of at most 2^51 + 2^18.
type element [5]vector

// point holds the extended coordinates Y+X, Y-X, Z and T.
type point [4]element

// affinePoint is a decoded point.
type affinePoint struct {
	_         [3]element // y+x, y-x and 2dxy. Only kernels access them.
	validMask vector     // Zero in the lanes that were not decoded.
}

// entry is a single point in three cache lines: Y+X, Y-X, 2dT and 2Z.
type entry [24]uint64

// runningSum is a point whose limbs have the form that the instruction set adds fastest: with AVX2, signed floating-point numbers.
type runningSum point

// affineEntry is the coordinates of one lane of an affinePoint, in two cache lines. Its limbs have the form of a runningSum's.
type affineEntry [16]uint64

// scalarGroup holds the inputs and outputs of weighScalars.
type scalarGroup struct {
	coefficient, response wordVectors // z and s.
	digest                [8]vector   // The final SHA-512 state.
	keyScalar, baseScalar wordVectors // zk and zs modulo the group order, below 2^254.
}

// hashBlocks updates the SHA-512 state of each lane whose bit is set in activeLanes.
//
//go:noescape
func hashBlocks(state *[8]vector, blocks *[laneCount]*[blockBytes]byte, activeLanes uint64)

//go:noescape
func weighScalars(group *scalarGroup)

// startRoots computes the product uv of the curve equation x^2 = u/v.
//
//go:noescape
func startRoots(product *element, encoded *wordVectors)

// The functions on pairs keep the multipliers busier than two calls would. result may alias an input.
//
//go:noescape
func squarePair(result, a *[2]element)

//go:noescape
func multiplyPair(result, a, b *[2]element)

// finishRoots takes power = (uv)^((p-5)/8), and returns x or -x in the lanes whose encoding is on the curve.
//
//go:noescape
func finishRoots(roots, encoded *wordVectors, power *element)

// decodeWithRoots accepts any roots. A lane is valid if the low 255 bits of its root are congruent to x or -x.
//
//go:noescape
func decodeWithRoots(result *affinePoint, encoded, roots *wordVectors)

//go:noescape
func doublePoint(p *point)

// doublePointWithoutT leaves T stale, so only another doubling or maskZeroX may follow.
//
//go:noescape
func doublePointWithoutT(p *point)

//go:noescape
func addAffine(p *point, q *affinePoint, negatedLanes uint64)

//go:noescape
func storeAddends(entries *[laneCount]*entry, p *point)

//go:noescape
func addAddends(p *point, entries *[laneCount]*entry, negatedLanes uint64)

//go:noescape
func storeAffineEntries(entries *[laneCount]*affineEntry, q *affinePoint)

// addTerms adds terms to p. It replaces them by the one at nextTerm, in the first termList of an array, and those at that position
// in the other lanes. It prefetches the points of later terms, and checks no bounds.
//
//go:noescape
func addTerms(p *runningSum, firstPoint *affineEntry, terms *vector, nextTerm *term)

//go:noescape
func addRunningSums(p, q *runningSum)

//go:noescape
func addTotal(p *point, q *runningSum)

// maskZeroX sets mask to zero in the lanes where x is not zero.
//
//go:noescape
func maskZeroX(mask *vector, p *point)
