//go:build !purego

package simd

const (
	minPippengerItems = 64
	// maxPippengerItems holds the largest check of a validator. Splitting one in two costs a tenth more per signature.
	maxPippengerItems = 4096
	wordBits          = 256 / laneCount // Of each scalar, per lane.
	// minCoefficientBits is the number of random bits in each lane's word of a coefficient.
	minCoefficientBits = 128 / laneCount
)

// windowPlan splits a 32-bit word into windows, lowest first. Each window is one pass over the points.
type windowPlan struct {
	widths      []uint
	noncePasses int // The passes in which a coefficient has a digit.
	bias        uint32
	nonceMask   uint32
}

func newWindowPlan(widths ...uint) *windowPlan {
	plan, shift := &windowPlan{widths: widths}, uint(0)
	for _, width := range widths {
		if shift < minCoefficientBits {
			plan.noncePasses, plan.nonceMask = plan.noncePasses+1, 1<<(shift+width)-1
		}
		shift += width
		plan.bias |= 1 << (shift - 1)
	}
	return plan
}

var windowPlans = []*windowPlan{
	newWindowPlan(8, 8, 8, 8), newWindowPlan(8, 8, 6, 5, 5), newWindowPlan(7, 7, 6, 6, 6),
	newWindowPlan(6, 5, 5, 6, 5, 5), newWindowPlan(6, 5, 5, 4, 4, 4, 4),
}

// choosePlan returns the plan with the fewest multiplications: 7 per point and pass, and 18 per bucket.
func choosePlan(nonceCount, keyCount int) (best *windowPlan) {
	bestCost := 0
	for _, plan := range windowPlans {
		cost := 7 * (nonceCount*plan.noncePasses + keyCount*len(plan.widths))
		for _, width := range plan.widths {
			cost += 18 << (width - 1)
		}
		if best == nil || cost < bestCost {
			best, bestCost = plan, cost
		}
	}
	return best
}

// checkSum reports whether all items are valid. Items with one key share its decoding and its additions.
func (v *verifier) checkSum(items []Item) bool {
	keyCount := v.setPoints(items)
	plan := choosePlan(len(items), keyCount)
	if !v.weighItems(items, keyCount, plan) || !v.decodePoints(len(items)+keyCount) {
		return false
	}
	v.sumWords(plan, len(items))
	v.combineLanes()
	return findNonzeroLanes(&v.sum) == 0
}

// weighItems draws the coefficients and sets v.recoded. It reports whether every s is canonical.
func (v *verifier) weighItems(items []Item, keyCount int, plan *windowPlan) bool {
	v.keySums = append(v.keySums[:0], make([]scalar, keyCount)...)
	nonceBias := repeatWord(plan.bias & plan.nonceMask)
	mask := repeatWord(plan.nonceMask).w0
	for first := 0; first < len(items); first += laneCount {
		groupItems := items[first:min(len(items), first+laneCount)]
		for lane := range groupItems {
			windows := scalar{
				w0: v.random.Uint64() & mask,
				w1: v.random.Uint64() & mask,
				w2: v.random.Uint64() & mask,
				w3: v.random.Uint64() & mask,
			}
			v.recoded[first+lane].setSum(windows, scalar{})
			v.scalars.coefficient.setLane(lane, buildCoefficient(windows, nonceBias))
		}
		if v.weighGroup(groupItems) != 0 {
			return false
		}
		for lane, keyIndex := range v.itemKeys[first:][:len(groupItems)] {
			v.keySums[0] = v.keySums[0].addModular(v.scalars.baseScalar.getLane(lane))
			v.keySums[keyIndex] = v.keySums[keyIndex].addModular(v.scalars.keyScalar.getLane(lane))
		}
	}
	for index, sum := range v.keySums {
		v.recoded[len(items)+index].setSum(sum, repeatWord(plan.bias))
	}
	return true
}

var identityBucket = entry{0: 1, 5: 1, 10: 1}

// sumWords sets lane j of v.sum to the sum of the points times word j of their scalars.
func (v *verifier) sumWords(plan *windowPlan, nonceCount int) {
	v.sum = identityPoint
	for pass, shift := len(plan.widths)-1, uint(wordBits); pass >= 0; pass-- {
		width := plan.widths[pass]
		shift -= width
		bucketCount := 1 << (width - 1)
		// Bucket 0 receives the points whose digit is zero, and is never read.
		buckets := v.entries[:laneCount*(bucketCount+1)]
		buckets[0] = identityBucket
		for filledCount := 1; filledCount < len(buckets); filledCount *= 2 {
			copy(buckets[filledCount:], buckets[:filledCount])
		}
		firstPoint := nonceCount
		if pass < plan.noncePasses {
			firstPoint = 0
		}
		v.fillBuckets(firstPoint, nonceCount+len(v.keySums), shift, &digitTablesByWidth[width])
		doubleRepeatedly(&v.sum, int(width))
		v.partial = identityPoint
		for magnitude := bucketCount; magnitude > 0; magnitude-- {
			row := v.listLaneEntries(magnitude)
			addBuckets(&v.partial, &row)
			addPoint(&v.sum, &v.partial)
		}
	}
}

func (w *workspace) listLaneEntries(row int) (entries [laneCount]*entry) {
	for lane := range entries {
		entries[lane] = &w.entries[laneCount*row+lane]
	}
	return entries
}

func (v *verifier) fillBuckets(firstPoint, endPoint int, shift uint, digits *digitTable) {
	entries := &v.entries
	var buckets [laneCount]*entry
	selectBucket := func(words *recodedScalar, lane int) (negatedLane uint64) {
		next := digits[uint8(words[lane]>>(shift%wordBits))]
		buckets[lane] = &entries[laneCount*int(next.magnitude)+lane]
		return uint64(next.signBit) << lane
	}
	for index := uint(firstPoint); index < uint(endPoint); index++ {
		words := &v.recoded[index]
		// A loop over the lanes would take twice the instructions.
		negatedLanes := selectBucket(words, 0) | selectBucket(words, 1) | selectBucket(words, 2) | selectBucket(words, 3) |
			selectBucket(words, 4) | selectBucket(words, 5) | selectBucket(words, 6) | selectBucket(words, 7)
		addToBuckets(&buckets, &v.points[index/laneCount].coordinates[0][0][index%laneCount], negatedLanes)
	}
}

// combineLanes sets every lane of w.sum to the sum over j of lane j times 2^(32j).
func (w *workspace) combineLanes() {
	words := w.listLaneEntries(0)
	storeAddends(&words, &w.sum)
	w.sum = identityPoint
	for lane := laneCount - 1; lane >= 0; lane-- {
		word := words[lane]
		addAddends(&w.sum, &[laneCount]*entry{word, word, word, word, word, word, word, word}, 0)
		if lane > 0 {
			doubleRepeatedly(&w.sum, wordBits)
		}
	}
}
