//go:build !purego

package simd

const (
	maxWindowBits = 11
	maxMagnitude  = 1 << (maxWindowBits - 1)
	// blockSteps is the number of additions between two searches for completed buckets. Their sums fit in the L1 cache.
	blockSteps = 8
	// termCapacity is maxPoints, rounded up to whole cache lines of terms.
	termCapacity = (maxPoints + 31) &^ 31
)

// term is twice the index of a point, plus 1 if its digit is not negative.
type term uint16

const _ = term(2*maxPoints - 1)

// bucketWorkspace holds the memory of one pass of Pippenger's method. Each lane sorts the points by the descending
// magnitude of their digits, and adds them in that order to one running sum. A point of magnitude m is then part of
// the running sums at the ends of the buckets m to 1, so the sum of those contains it m times.
type bucketWorkspace struct {
	points      [maxPoints]affineEntry
	runningSums [blockSteps + 1]point
	// Row r holds the running sums at the ends of bucket r, which has the r-th largest magnitude.
	bucketSums [maxMagnitude]point
	bucketEnds [laneCount][maxMagnitude]uint16 // Indexes of terms.
	terms      [laneCount][termCapacity]term
	windows    [termCapacity]uint16
	positions  [1 << maxWindowBits]uint16 // By window: the number of its terms, and then the index of the next.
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

// addWindow adds to lane j of sum each point from firstPoint on, times its digit of width bits at shift in word j of its scalar.
func (b *bucketWorkspace) addWindow(sum *point, scalars []recodedScalar, firstPoint int, shift, width uint) {
	bucketCount, stepCount := 1<<(width-1), 0
	for lane := range laneCount {
		b.sortTerms(lane, scalars, firstPoint, shift, width)
		stepCount = max(stepCount, int(b.bucketEnds[lane][bucketCount-1]))
	}
	// A lane with fewer nonzero digits goes on to add terms whose digit is zero, after its last bucket has ended.
	var nextBuckets [laneCount]int
	b.runningSums[0] = identityPoint
	for firstStep, addedCount := 0, 0; addedCount < bucketCount; firstStep += blockSteps {
		endStep := min(stepCount, firstStep+blockSteps)
		b.addTerms(firstStep, endStep)
		completedCount := bucketCount
		for lane, bucket := range nextBuckets {
			for ends := b.bucketEnds[lane][:bucketCount]; bucket < len(ends) && int(ends[bucket]) <= endStep; bucket++ {
				copyLane(&b.bucketSums[bucket], &b.runningSums[int(ends[bucket])-firstStep], lane)
			}
			nextBuckets[lane], completedCount = bucket, min(completedCount, bucket)
		}
		for ; addedCount < completedCount; addedCount++ {
			addPoint(sum, &b.bucketSums[addedCount])
		}
		b.runningSums[0] = b.runningSums[blockSteps]
	}
}

// sortTerms sets the terms and bucketEnds of lane by a counting sort. Terms whose digit is zero come last.
func (b *bucketWorkspace) sortTerms(lane int, scalars []recodedScalar, firstPoint int, shift, width uint) {
	const windowCount = uint16(len(b.positions))
	scalars = scalars[firstPoint:]
	windows, positions, terms := b.windows[:len(scalars)], &b.positions, &b.terms[lane]
	clear(positions[:1<<width])
	mask, zeroWindow := uint16(1<<width-1)%windowCount, 1<<(width-1)
	for index := range scalars {
		window := uint16(scalars[index][lane&(laneCount-1)]>>(shift%wordBits)) & mask
		windows[index] = window
		positions[window%windowCount]++
	}
	position := uint16(0)
	for bucket := range zeroWindow { // Its digits are bucket - zeroWindow and, except in bucket 0, the negation of that.
		positions[bucket], position = position, position+positions[bucket]
		if positive := 2*zeroWindow - bucket; bucket > 0 {
			positions[positive], position = position, position+positions[positive]
		}
		b.bucketEnds[lane][bucket] = position
	}
	positions[zeroWindow] = position
	for index, window := range windows {
		next := &positions[window%windowCount]
		terms[*next] = term(2*(firstPoint+index)) | term(window>>((width-1)%16))
		*next++
	}
}

// addTerms sets runningSums[i+1] to runningSums[i] plus term firstStep+i of each lane, up to endStep.
func (b *bucketWorkspace) addTerms(firstStep, endStep int) {
	var entries [laneCount]*affineEntry
	for step := firstStep; step < endStep; step++ {
		selectPoint := func(lane int) (positiveLane uint64) {
			next := b.terms[lane][step]
			entries[lane] = &b.points[next/2]
			return uint64(next%2) << lane
		}
		// A loop over the lanes would take twice the instructions.
		positiveLanes := selectPoint(0) | selectPoint(1) | selectPoint(2) | selectPoint(3) |
			selectPoint(4) | selectPoint(5) | selectPoint(6) | selectPoint(7)
		addAffineEntries(&b.runningSums[step-firstStep+1], &b.runningSums[step-firstStep], &entries, ^positiveLanes)
	}
}

func copyLane(destination, source *point, lane int) {
	lane &= laneCount - 1
	for index := range destination {
		to, from := &destination[index], &source[index]
		to[0][lane], to[1][lane], to[2][lane], to[3][lane], to[4][lane] = from[0][lane], from[1][lane], from[2][lane], from[3][lane], from[4][lane]
	}
}
