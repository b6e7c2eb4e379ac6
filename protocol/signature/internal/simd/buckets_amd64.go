//go:build !purego

package simd

import "math/bits"

// term is twice the index of a point, plus 1 if its digit is negative.
type term uint16

// termList holds the terms of one lane in the order of their additions. addTerms reads a few beyond the last. The size is one cache
// line above a power of two, so the lanes use different cache sets.
type termList [1<<15 + 32]term

// bucketWorkspace holds the memory of one pass of Pippenger's method. A bucket is the terms whose digits have one magnitude. Each lane
// adds its buckets to one running sum, largest magnitude first. A point of magnitude m is then part of the running sums at the
// ends of the buckets m to 1, so the total of those sums contains it m times.
type bucketWorkspace struct {
	points     [maxPoints]affineEntry
	nextTerms  vector
	runningSum point
	// bucketSums holds the running sums at the ends of the buckets, by magnitude.
	bucketSums [maxMagnitude + 1]point

	terms [laneCount]termList
	// bucketEnds holds positions in terms, by magnitude. A length that is a power of two saves a bounds check.
	bucketEnds [2 * maxMagnitude][laneCount]uint16
	// endedLanes holds, by position in terms, a bit for each lane in which a bucket ends there. It is zero between passes.
	endedLanes [len(termList{}) + 32]uint8
}

func (b *bucketWorkspace) storePoints(vectorIndex int, decoded *affinePoint) {
	var entries [laneCount]*affineEntry
	for lane := range entries {
		entries[lane] = &b.points[laneCount*vectorIndex+lane]
	}
	storeAffineEntries(&entries, decoded)
}

// fillBuckets sorts the points from firstPoint on in each lane, by the digit of width bits at shift in that lane's word. Unlike
// linked buckets, the result lets addTerms prefetch far enough ahead for a table of points that exceeds the level 2 cache.
func (b *bucketWorkspace) fillBuckets(scalars []recodedScalar, firstPoint int, shift, width uint) {
	digits, positions := &digitTablesByWidth[width], b.bucketEnds[:1<<(width-1)+1]
	getPosition := func(next digit, lane int) *uint16 { return &b.bucketEnds[next.magnitude%(2*maxMagnitude)][lane] }
	clear(positions)
	// A loop over the lanes would take twice the instructions.
	for index := firstPoint; index < len(scalars); index++ {
		words := &scalars[index]
		countTerm := func(lane int) { *getPosition(digits.getDigit(words[lane], shift), lane)++ }
		countTerm(0)
		countTerm(1)
		countTerm(2)
		countTerm(3)
		countTerm(4)
		countTerm(5)
		countTerm(6)
		countTerm(7)
	}
	for lane := range laneCount {
		var start uint16
		for magnitude := len(positions) - 1; magnitude >= 0; magnitude-- {
			positions[magnitude][lane], start = start, start+positions[magnitude][lane]
		}
	}
	for index := firstPoint; index < len(scalars); index++ {
		words, positiveTerm := &scalars[index], term(2*index)
		storeTerm := func(lane int) {
			next := digits.getDigit(words[lane], shift)
			position := getPosition(next, lane)
			b.terms[lane][*position%(1<<15)] = positiveTerm + term(next.signBit)
			*position++
		}
		storeTerm(0)
		storeTerm(1)
		storeTerm(2)
		storeTerm(3)
		storeTerm(4)
		storeTerm(5)
		storeTerm(6)
		storeTerm(7)
	}
}

// addBuckets adds to each lane of sum the terms of its buckets 1 to bucketCount, times their magnitudes. A lane that has left its
// last bucket goes on with the terms whose digit is zero, which reach no sum of a bucket.
func (b *bucketWorkspace) addBuckets(sum *point, bucketCount int) {
	var magnitudes [laneCount]int
	lastEnd := 0
	for lane := range laneCount {
		magnitudes[lane], lastEnd = bucketCount, max(lastEnd, int(b.bucketEnds[1][lane]))
		b.nextTerms[lane] = uint64(b.terms[lane][0])
		for magnitude := 1; magnitude <= bucketCount; magnitude++ {
			b.endedLanes[b.bucketEnds[magnitude][lane]] |= 1 << lane
		}
	}
	b.runningSum = identityPoint
	for position := 0; ; position++ {
		for lanes := &b.endedLanes[position]; *lanes != 0; *lanes &= *lanes - 1 {
			lane := bits.TrailingZeros8(*lanes)
			for magnitude := &magnitudes[lane]; *magnitude > 0 && int(b.bucketEnds[*magnitude][lane]) == position; *magnitude-- {
				copyLane(&b.bucketSums[*magnitude], &b.runningSum, uint16(lane))
			}
		}
		if position == lastEnd {
			break
		}
		addTerms(&b.runningSum, &b.points[0], &b.nextTerms, &b.terms[0][position+1])
	}
	for magnitude := 1; magnitude <= bucketCount; magnitude++ {
		addPoint(sum, &b.bucketSums[magnitude])
	}
}

func copyLane(destination, source *point, lane uint16) {
	lane %= laneCount
	for index := range destination {
		to, from := &destination[index], &source[index]
		to[0][lane] = from[0][lane]
		to[1][lane] = from[1][lane]
		to[2][lane] = from[2][lane]
		to[3][lane] = from[3][lane]
		to[4][lane] = from[4][lane]
	}
}
