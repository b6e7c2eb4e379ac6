//go:build !purego

package simd

import (
	"math"
	"math/bits"
)

// stepsPerPause is a number of kernel calls that take about 0.1 to 0.5 ms.
const stepsPerPause = 1024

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
	runningSum runningSum
	// bucketSums holds the running sums at the ends of the buckets, by magnitude.
	bucketSums [maxMagnitude + 1]runningSum

	// words holds each lane's word of the points' recoded scalars. Its padding has the purpose of that in termList.
	words [laneCount][maxPoints + 24]uint32
	terms [laneCount]termList
	// bucketEnds holds positions in terms, by magnitude.
	bucketEnds [laneCount][maxMagnitude + 1]uint16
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

func (b *bucketWorkspace) setScalar(index int, recoded scalar) {
	for pair, word := range [...]uint64{recoded.w0, recoded.w1, recoded.w2, recoded.w3} {
		b.words[2*pair][index], b.words[2*pair+1][index] = uint32(word), uint32(word>>wordBits)
	}
}

// fillBuckets sorts the points from firstPoint to before endPoint in lane, by the digit of width bits at shift in that lane's word.
// Unlike linked buckets, the result lets addTerms prefetch far enough ahead for a table of points that exceeds the level 2 cache.
func (b *bucketWorkspace) fillBuckets(lane, firstPoint, endPoint int, shift, width uint) {
	const windowCount = 1 << maxWindowBits
	var positions [windowCount]uint16 // By the value of the window, which is the digit plus zeroWindow.
	words, terms, zeroWindow := b.words[lane][firstPoint:endPoint], &b.terms[lane], uint32(1)<<(width-1)
	mask := (2*zeroWindow - 1) % windowCount
	for _, word := range words {
		positions[word>>(shift%wordBits)&mask]++
	}
	start := positions[0]
	positions[0], b.bucketEnds[lane][zeroWindow] = 0, start
	for magnitude := zeroWindow - 1; magnitude > 0; magnitude-- {
		negative, positive := &positions[(zeroWindow-magnitude)%windowCount], &positions[(zeroWindow+magnitude)%windowCount]
		*negative, *positive, start = start, start+*negative, start+*negative+*positive
		b.bucketEnds[lane][magnitude] = start
	}
	positions[zeroWindow] = start
	positiveTerm := uint32(2 * firstPoint)
	for _, word := range words {
		window := word >> (shift % wordBits) & mask
		position := positions[window]
		positions[window], terms[position%(1<<15)] = position+1, term(positiveTerm+(window-zeroWindow)>>31)
		positiveTerm += 2
	}
}

// addBuckets adds to each lane of sum the terms of its buckets 1 to bucketCount, times their magnitudes. A lane that has left its
// last bucket goes on with the terms whose digit is zero, which reach no sum of a bucket.
func (b *bucketWorkspace) addBuckets(sum *point, bucketCount int, pause func()) {
	var magnitudes [laneCount]int
	lastEnd := 0
	for lane := range laneCount {
		magnitudes[lane], lastEnd = bucketCount, max(lastEnd, int(b.bucketEnds[lane][1]))
		b.nextTerms[lane] = uint64(b.terms[lane][0])
		for _, end := range b.bucketEnds[lane][1 : bucketCount+1] {
			b.endedLanes[end] |= 1 << lane
		}
	}
	b.runningSum.setIdentity()
	for position := 0; ; position++ {
		for lanes := &b.endedLanes[position]; *lanes != 0; *lanes &= *lanes - 1 {
			lane := bits.TrailingZeros8(*lanes) % laneCount
			for magnitude := &magnitudes[lane]; *magnitude > 0 && int(b.bucketEnds[lane][*magnitude]) == position; *magnitude-- {
				copyLane(&b.bucketSums[*magnitude], &b.runningSum, uint16(lane))
			}
		}
		if position == lastEnd {
			break
		} else if position%stepsPerPause == 0 {
			pause()
		}
		addTerms(&b.runningSum, &b.points[0], &b.nextTerms, &b.terms[0][position+1])
	}
	for magnitude := 2; magnitude <= bucketCount; magnitude++ {
		addRunningSums(&b.bucketSums[1], &b.bucketSums[magnitude])
	}
	addTotal(sum, &b.bucketSums[1])
}

func (s *runningSum) setIdentity() {
	one := fillVector(math.Float64bits(1))
	if UsesIFMA {
		one = fillVector(1)
	}
	*s = runningSum{{one}, {one}, {one}}
}

func copyLane(destination, source *runningSum, lane uint16) {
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
