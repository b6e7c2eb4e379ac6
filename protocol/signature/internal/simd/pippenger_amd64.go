//go:build !purego

package simd

import "math/bits"

const (
	minPippengerItems = 64
	// maxPippengerItems is the largest number whose terms have 16 bits. Twice as many would cost 6% less per signature.
	maxPippengerItems = 16384 - laneCount
	wordBits          = 256 / laneCount // Of each scalar, per lane.
	// minCoefficientBits is the number of random bits in each lane's word of a coefficient.
	minCoefficientBits = 128 / laneCount
)

// windowPlan splits a 32-bit word into windows, lowest first. Each window is one pass over the points.
type windowPlan struct {
	widths []uint
	bias   uint32
	// nonceMask selects the random windows in two adjacent words of a coefficient. Its digits in the others are zero.
	nonceMask        uint64
	nonceWindowCount int // In nonceMask.
}

func newWindowPlan(widths ...uint) *windowPlan {
	plan, shift := &windowPlan{widths: widths}, uint(0)
	for _, width := range widths {
		for word := range uint(2) {
			if bits.OnesCount64(plan.nonceMask) < 2*minCoefficientBits {
				plan.nonceMask |= (1<<width - 1) << (wordBits*word + shift)
				plan.nonceWindowCount++
			}
		}
		shift += width
		plan.bias |= 1 << (shift - 1)
	}
	return plan
}

var windowPlans = []*windowPlan{
	newWindowPlan(11, 11, 10), newWindowPlan(8, 8, 8, 8), newWindowPlan(7, 7, 6, 6, 6),
	newWindowPlan(6, 5, 5, 6, 5, 5), newWindowPlan(6, 5, 5, 4, 4, 4, 4),
}

// choosePlan returns the plan with the lowest cost, in multiplications: 7 per point and window, and 12 per bucket.
func choosePlan(nonceCount, keyCount int) (best *windowPlan) {
	bestCost := 0
	for _, plan := range windowPlans {
		cost := 7 * (nonceCount*plan.nonceWindowCount/2 + keyCount*len(plan.widths))
		for _, width := range plan.widths {
			cost += 12 << (width - 1)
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
	if !v.weighItems(items, keyCount, plan) || !v.decodePoints(len(items)+keyCount, v.buckets.storePoints) {
		return false
	}
	v.sumWords(plan, len(items))
	v.combineLanes()
	return findNonzeroLanes(&v.sum) == 0
}

// weighItems draws the coefficients and sets the scalars of v.buckets. It reports whether every s is canonical.
func (v *verifier) weighItems(items []Item, keyCount int, plan *windowPlan) bool {
	v.keySums = append(v.keySums[:0], make([]scalar, keyCount)...)
	bias := repeatWord(plan.bias)
	for first := 0; first < len(items); first += laneCount {
		if first%hashedItemCount == 0 {
			v.pause()
			v.hashGroups(items[first:min(len(items), first+hashedItemCount)])
		}
		v.scalars.digest = v.digests[first%hashedItemCount/laneCount]
		groupItems := items[first:min(len(items), first+laneCount)]
		for lane := range groupItems {
			// Exchanging the words in every second item gives all lanes equally many digits.
			mask := bits.RotateLeft64(plan.nonceMask, wordBits*lane)
			drawWords := func() uint64 { return v.source.Uint64()&mask | bias.w0&^mask }
			windows := scalar{w0: drawWords(), w1: drawWords(), w2: drawWords(), w3: drawWords()}
			v.buckets.setScalar(first+lane, windows)
			v.scalars.coefficient.setLane(lane, buildCoefficient(windows, bias))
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
		v.buckets.setScalar(len(items)+index, sum.add(bias))
	}
	return true
}

// sumWords sets lane j of v.sum to the sum of the points times word j of their scalars.
func (v *verifier) sumWords(plan *windowPlan, nonceCount int) {
	pointCount := nonceCount + len(v.keySums)
	v.sum = identityPoint
	for pass, shift := len(plan.widths)-1, uint(wordBits); pass >= 0; pass-- {
		width := plan.widths[pass]
		shift -= width
		firstPoint := nonceCount
		if 2*pass < plan.nonceWindowCount {
			firstPoint = 0
		}
		doubleRepeatedly(&v.sum, int(width))
		for lane := range laneCount {
			v.buckets.fillBuckets(lane, firstPoint, pointCount, shift, width)
		}
		v.buckets.addBuckets(&v.sum, 1<<(width-1), v.pause)
	}
}

func (w *workspace) listLaneEntries(row int) (entries [laneCount]*entry) {
	for lane := range entries {
		entries[lane] = &w.entries[laneCount*row+lane]
	}
	return entries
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
