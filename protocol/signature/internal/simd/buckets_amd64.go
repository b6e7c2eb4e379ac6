//go:build !purego

package simd

import (
	"math"
	"math/bits"
)

// term is twice the index of a point, plus 1 if its digit is negative.
type term uint16

const (
	// paddingTerm follows the last bucket of a lane and itself, so the lane can go on while others have terms left.
	paddingTerm term = 2 * maxPoints
	endOfBucket term = math.MaxUint16
)

// bucketWorkspace holds the memory of one pass of Pippenger's method. A bucket is a linked list of the terms whose digits have
// one magnitude. Each lane adds its buckets to one running sum, largest magnitude first. A point of magnitude m is then part of
// the running sums at the ends of the buckets m to 1, so the total of those sums contains it m times.
type bucketWorkspace struct {
	points       [maxPoints + laneCount]affineEntry
	runningSum   point
	bucketSums   [maxMagnitude + 2]point // By magnitude: the running sums at the ends of the buckets.
	firstTerms   [2 * maxMagnitude][laneCount]term
	nextTerms    [maxPoints + laneCount][laneCount]term // By point.
	endedBuckets [laneCount * (maxMagnitude + 16)]bucketID
}

// bucketID names one bucket.
type bucketID struct{ magnitude, lane uint16 }

// bucketCursor holds the next term of each lane, and the magnitude of its bucket.
type bucketCursor struct {
	terms      [laneCount]term
	magnitudes [laneCount]uint16
}

// termSelection is one term per lane.
type termSelection struct {
	terms      vector
	endedLanes uint64 // Those whose term is the last of its bucket.
}

func (b *bucketWorkspace) setPoints(points []affinePoint) {
	for index := range points {
		var entries [laneCount]*affineEntry
		for lane := range entries {
			entries[lane] = &b.points[laneCount*index+lane]
		}
		storeAffineEntries(&entries, &points[index])
	}
}

// fillBuckets links each point from firstPoint on into one bucket per lane, by the digit of width bits at shift in that lane's word.
func (b *bucketWorkspace) fillBuckets(scalars []recodedScalar, firstPoint int, shift, width uint) {
	emptyBuckets := [laneCount]term{endOfBucket, endOfBucket, endOfBucket, endOfBucket, endOfBucket, endOfBucket, endOfBucket, endOfBucket}
	for magnitude := range 1<<(width-1) + 1 {
		b.firstTerms[magnitude] = emptyBuckets
	}
	digits := &digitTablesByWidth[width]
	for index := firstPoint; index < len(scalars); index++ {
		words, nextTerms, positiveTerm := &scalars[index], &b.nextTerms[index], term(2*index)
		linkTerm := func(lane int) {
			next := digits.getDigit(words[lane], shift)
			firstTerm := &b.firstTerms[next.magnitude%uint16(len(b.firstTerms))][lane]
			nextTerms[lane], *firstTerm = *firstTerm, positiveTerm+term(next.signBit)
		}
		// A loop over the lanes would take twice the instructions.
		linkTerm(0)
		linkTerm(1)
		linkTerm(2)
		linkTerm(3)
		linkTerm(4)
		linkTerm(5)
		linkTerm(6)
		linkTerm(7)
	}
	padding := [laneCount]term{paddingTerm, paddingTerm, paddingTerm, paddingTerm, paddingTerm, paddingTerm, paddingTerm, paddingTerm}
	b.firstTerms[0], b.nextTerms[paddingTerm/2] = padding, padding // This drops the terms whose digit is zero.
}

// addBuckets adds to each lane of sum the terms of its buckets 1 to bucketCount, times their magnitudes.
func (b *bucketWorkspace) addBuckets(sum *point, bucketCount int) {
	var cursor bucketCursor
	for lane := range laneCount {
		cursor.magnitudes[lane] = uint16(bucketCount + 1)
	}
	b.runningSum = identityPoint
	remainingCount := laneCount * (bucketCount + 1)
	remainingCount -= b.storeBucketSums(b.enterBuckets(&cursor, 1<<laneCount-1))
	// Each step selects the terms of the next one, so that their points are in the cache by then.
	var selections [2]termSelection
	b.selectTerms(&selections[0], &cursor)
	for step := uint(0); remainingCount > 0; step++ {
		current, next := &selections[step%2], &selections[(step+1)%2]
		endedBuckets := b.enterBuckets(&cursor, current.endedLanes)
		b.selectTerms(next, &cursor)
		addTerms(&b.runningSum, &b.points[0], &current.terms, &next.terms)
		remainingCount -= b.storeBucketSums(endedBuckets)
	}
	for magnitude := 1; magnitude <= bucketCount; magnitude++ {
		addPoint(sum, &b.bucketSums[magnitude])
	}
}

// selectTerms sets selection to the terms of cursor, none of which may be endOfBucket, and advances cursor.
func (b *bucketWorkspace) selectTerms(selection *termSelection, cursor *bucketCursor) {
	var endedLanes uint64
	selectTerm := func(lane int) {
		selected := uint64(cursor.terms[lane])
		next := b.nextTerms[selected/2][lane]
		selection.terms[lane], cursor.terms[lane] = selected, next
		endedLanes = 2*endedLanes + (uint64(next)+1)>>16
	}
	selectTerm(7)
	selectTerm(6)
	selectTerm(5)
	selectTerm(4)
	selectTerm(3)
	selectTerm(2)
	selectTerm(1)
	selectTerm(0)
	selection.endedLanes = endedLanes
}

// enterBuckets moves endedLanes of cursor to their next buckets that are not empty, and returns the buckets that they leave.
func (b *bucketWorkspace) enterBuckets(cursor *bucketCursor, endedLanes uint64) []bucketID {
	count := 0
	for ; endedLanes != 0; count++ {
		lane := bits.TrailingZeros64(endedLanes) % laneCount
		b.endedBuckets[count] = bucketID{cursor.magnitudes[lane], uint16(lane)}
		cursor.magnitudes[lane]--
		if cursor.terms[lane] = b.firstTerms[cursor.magnitudes[lane]][lane]; cursor.terms[lane] != endOfBucket {
			endedLanes &= endedLanes - 1
		}
	}
	return b.endedBuckets[:count]
}

func (b *bucketWorkspace) storeBucketSums(endedBuckets []bucketID) int {
	for _, bucket := range endedBuckets {
		copyLane(&b.bucketSums[bucket.magnitude], &b.runningSum, bucket.lane)
	}
	return len(endedBuckets)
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
