//go:build !purego

package simd

import (
	"math/bits"
	"sync"
)

const (
	maxStrausGroups = 32 // Their tables fit in the L2 cache.
	keyWindowBits   = 4
	keyTableSize    = 1<<(keyWindowBits-1) + 1
	baseWindowBits  = 8
	baseTableSize   = 1<<(baseWindowBits-1) + 1

	// A coefficient is a sum of sparseWeight signed powers of two, at non-adjacent positions below sparsePositions.
	// That gives over 2^131 values that differ modulo the group order, and needs no table of multiples of R.
	sparseWeight    = 24
	sparsePositions = 251
)

var keyBias, baseBias = repeatWord(0x88888888), repeatWord(0x80808080)

// loadBaseTable returns the multiples of the negated base point.
var loadBaseTable = sync.OnceValue(func() *[baseTableSize]entry {
	w, table := new(workspace), new([baseTableSize]entry)
	for lane := range laneCount {
		w.setEncoding(lane, encodedNegatedBase, baseRoot)
	}
	w.decodePoints(laneCount, w.storeVector)
	w.buildTables(table[:], baseTableSize, 0, &w.points[0])
	return table
})

// buildTables stores the multiples 0 to size-1 of each lane of q. The tables of the lanes are laneStride apart.
func (w *workspace) buildTables(tables []entry, size, laneStride int, q *affinePoint) {
	w.partial = identityPoint
	for multiple := range size {
		if multiple > 0 {
			addAffine(&w.partial, q, 0)
		}
		var entries [laneCount]*entry
		for lane := range entries {
			entries[lane] = &tables[lane*laneStride+multiple]
		}
		storeAddends(&entries, &w.partial)
	}
}

// addition adds the R points of one group to the sum.
type addition struct{ group, negatedLanes uint8 }

// additionSchedule lists the additions by bit position.
type additionSchedule [sparsePositions][]addition

// drawCoefficients sets the coefficients of group and schedules their additions. The lanes share the positions,
// which is safe because no two lanes are ever added together. The first group needs no randomness: its error alone
// is not zero, and with any other error the sum is random.
func (v *verifier) drawCoefficients(group int) {
	var positive, negative wordVectors
	schedule := func(position int, negatedLanes uint8) {
		v.additions[position] = append(v.additions[position], addition{uint8(group), negatedLanes})
		for lane := range laneCount {
			signBit := uint64(negatedLanes >> lane & 1)
			positive[position/64][lane] |= (1 - signBit) << (position % 64)
			negative[position/64][lane] |= signBit << (position % 64)
		}
	}
	if group == 0 {
		schedule(0, 0)
	} else {
		for _, position := range v.drawPositions() {
			schedule(position, uint8(v.random.Uint32()))
		}
	}
	for lane := range laneCount {
		v.scalars.coefficient.setLane(lane, buildCoefficient(positive.getLane(lane), negative.getLane(lane)))
	}
}

// drawPositions returns a uniformly random ascending set of non-adjacent positions.
func (v *verifier) drawPositions() (positions [sparseWeight]int) {
	var chosen [4]uint64
	for count := 0; count < sparseWeight; {
		if slot := v.random.IntN(sparsePositions - sparseWeight + 1); chosen[slot/64]>>(slot%64)&1 == 0 {
			chosen[slot/64] |= 1 << (slot % 64)
			count++
		}
	}
	count := 0
	for index, word := range chosen {
		for ; word != 0; word &= word - 1 {
			positions[count] = 64*index + bits.TrailingZeros64(word) + count
			count++
		}
	}
	return positions
}

// checkLanes sums the equations of each lane, where item i is in lane i%8, and returns the lanes that hold an
// invalid item. With at most eight items the result involves no randomness.
func (v *verifier) checkLanes(items []Item) (failedLanes uint8) {
	groupCount := divideUp(len(items), laneCount)
	firstKey := laneCount * groupCount
	for index := range firstKey {
		if index < len(items) {
			v.setNonce(index, &items[index])
			v.setKey(firstKey+index, &items[index])
		} else {
			v.setEncoding(index, encodedIdentity, scalar{})
			v.setEncoding(firstKey+index, encodedIdentity, scalar{})
		}
	}
	v.decodePoints(2*firstKey, v.storeVector)
	for position := range v.additions {
		v.additions[position] = v.additions[position][:0]
	}
	var baseScalars [laneCount]scalar
	for group := range groupCount {
		first := laneCount * group
		groupItems := items[first:min(len(items), first+laneCount)]
		v.drawCoefficients(group)
		v.hashChallenges(&v.scalars.digest, groupItems)
		failedLanes |= v.weighGroup(groupItems)
		for lane := range laneCount {
			v.recoded[first+lane].setSum(v.scalars.keyScalar.getLane(lane), keyBias)
			if lane < len(groupItems) {
				baseScalars[lane] = baseScalars[lane].addModular(v.scalars.baseScalar.getLane(lane))
			}
			if !v.isPointValid(first+lane) || !v.isPointValid(firstKey+first+lane) {
				failedLanes |= 1 << lane
			}
		}
		v.buildTables(v.entries[first*keyTableSize:], keyTableSize, keyTableSize, &v.points[groupCount+group])
	}
	for lane, sum := range baseScalars {
		v.recoded[firstKey+lane].setSum(sum, baseBias)
	}
	v.sumLanes(groupCount)
	return failedLanes | findNonzeroLanes(&v.sum)
}

// sumLanes sets v.sum by Straus's method, in which all terms of a lane share one chain of doublings.
func (v *verifier) sumLanes(groupCount int) {
	const topPosition = 256 - keyWindowBits
	baseTable := loadBaseTable()
	v.sum = identityPoint
	for position, previousPosition := topPosition, topPosition; position >= 0; position-- {
		var additions []addition
		if position < sparsePositions {
			additions = v.additions[position]
		}
		if len(additions) == 0 && position%keyWindowBits != 0 {
			continue
		}
		doubleRepeatedly(&v.sum, previousPosition-position)
		previousPosition = position
		for _, next := range additions {
			addAffine(&v.sum, &v.points[next.group], uint64(next.negatedLanes))
		}
		for group := 0; position%keyWindowBits == 0 && group < groupCount; group++ {
			v.addDigits(group, position, keyWindowBits, v.entries[laneCount*group*keyTableSize:], keyTableSize)
		}
		if position%baseWindowBits == 0 {
			v.addDigits(groupCount, position, baseWindowBits, baseTable[:], 0)
		}
	}
}

// addDigits adds to each lane of v.sum the table entry that the digit at position of its scalar in group selects.
func (v *verifier) addDigits(group, position, width int, tables []entry, laneStride int) {
	var entries [laneCount]*entry
	var negatedLanes uint64
	scalars := (*[laneCount]recodedScalar)(v.recoded[laneCount*group:])
	digits := &digitTablesByWidth[width]
	for lane := laneCount - 1; lane >= 0; lane-- {
		next := digits.getDigit(scalars[lane][uint8(position)/wordBits], uint(position))
		entries[lane] = &tables[lane*laneStride+int(next.magnitude)]
		negatedLanes = 2*negatedLanes + uint64(next.signBit)
	}
	addAddends(&v.sum, &entries, negatedLanes)
}
