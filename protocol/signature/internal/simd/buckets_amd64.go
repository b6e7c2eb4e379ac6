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
	points     [maxPoints + 1]affineEntry // The last is that of paddingTerm.
	terms      [2]vector                  // Of two consecutive additions.
	runningSum point
	// bucketSums holds the running sums at the ends of the buckets, by magnitude. Every lane starts in an empty bucket above the largest.
	bucketSums [maxMagnitude + 2]point

	firstTerms   [2 * maxMagnitude][laneCount]term // By magnitude. A length that is a power of two saves a bounds check.
	links        [maxPoints + 1][laneCount]term    // By point: the term that follows its own.
	magnitudes   [laneCount]uint16                 // Of the bucket that each lane is in.
	endedBuckets [laneCount * (maxMagnitude + 1)]bucketID
}

func repeatTerm(t term) [laneCount]term { return [laneCount]term{t, t, t, t, t, t, t, t} }

// bucketID names one bucket.
type bucketID struct{ magnitude, lane uint16 }

func (b *bucketWorkspace) storePoints(vectorIndex int, decoded *affinePoint) {
	var entries [laneCount]*affineEntry
	for lane := range entries {
		entries[lane] = &b.points[laneCount*vectorIndex+lane]
	}
	storeAffineEntries(&entries, decoded)
}

// fillBuckets links each point from firstPoint on into one bucket per lane, by the digit of width bits at shift in that lane's word.
func (b *bucketWorkspace) fillBuckets(scalars []recodedScalar, firstPoint int, shift, width uint) {
	emptyBuckets := repeatTerm(endOfBucket)
	for magnitude := range 1<<(width-1) + 1 {
		b.firstTerms[magnitude] = emptyBuckets
	}
	digits := &digitTablesByWidth[width]
	for index := firstPoint; index < len(scalars); index++ {
		words, links, positiveTerm := &scalars[index], &b.links[index], term(2*index)
		linkTerm := func(lane int) {
			next := digits.getDigit(words[lane], shift)
			firstTerm := &b.firstTerms[next.magnitude%uint16(len(b.firstTerms))][lane]
			links[lane], *firstTerm = *firstTerm, positiveTerm+term(next.signBit)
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
	padding := repeatTerm(paddingTerm)
	b.firstTerms[0], b.links[paddingTerm/2] = padding, padding // This drops the terms whose digit is zero.
	b.points[paddingTerm/2] = affineEntry{0: 1, 5: 1}          // The identity.
}

// addBuckets adds to each lane of sum the terms of its buckets 1 to bucketCount, times their magnitudes.
func (b *bucketWorkspace) addBuckets(sum *point, bucketCount int) {
	terms, nextTerms := &b.terms[0], &b.terms[1]
	*terms = fillVector(uint64(endOfBucket))
	for lane := range b.magnitudes {
		b.magnitudes[lane] = uint16(bucketCount + 1)
	}
	b.runningSum = identityPoint
	remainingCount := laneCount*(bucketCount+1) - b.storeBucketSums(b.enterBuckets(terms))
	for lane, first := range terms {
		nextTerms[lane] = uint64(b.links[first/2][lane])
	}
	for ; remainingCount > 0; terms, nextTerms = nextTerms, terms {
		endedBuckets := b.enterBuckets(nextTerms) // Their last terms are in terms.
		addTerms(&b.runningSum, &b.points[0], terms, nextTerms, &b.links[0])
		remainingCount -= b.storeBucketSums(endedBuckets)
	}
	for magnitude := 1; magnitude <= bucketCount; magnitude++ {
		addPoint(sum, &b.bucketSums[magnitude])
	}
}

// enterBuckets replaces each endOfBucket in terms by the first term of the lane's following buckets, and returns the buckets that end.
func (b *bucketWorkspace) enterBuckets(terms *vector) []bucketID {
	maskEnd := func(lane int) uint64 { return (terms[lane] + 1) >> 16 << lane }
	endedLanes := maskEnd(0) | maskEnd(1) | maskEnd(2) | maskEnd(3) | maskEnd(4) | maskEnd(5) | maskEnd(6) | maskEnd(7)
	count := 0
	for ; endedLanes != 0; count++ {
		lane := uint(bits.TrailingZeros64(endedLanes)) % laneCount
		b.endedBuckets[count] = bucketID{b.magnitudes[lane], uint16(lane)}
		b.magnitudes[lane]--
		if terms[lane] = uint64(b.firstTerms[b.magnitudes[lane]][lane]); terms[lane] != uint64(endOfBucket) {
			endedLanes &= endedLanes - 1
		}
	}
	return b.endedBuckets[:count]
}

func (b *bucketWorkspace) storeBucketSums(endedBuckets []bucketID) (count int) {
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
