package ledger

import "math/bits"

// indexSet is a set of record indexes. It has one bit for each account, and so stays in the processor's cache.
type indexSet []uint64

// growSet extends the set to hold the indexes below size.
func (s *indexSet) growSet(size int) { *s = append(*s, make([]uint64, max(0, size/64+1-len(*s)))...) }

// insertIndex adds index, and reports whether it was absent.
func (s indexSet) insertIndex(index uint32) bool {
	word, bit := &s[index/64], uint64(1)<<(index%64)
	wasAbsent := *word&bit == 0
	*word |= bit
	return wasAbsent
}

func (s indexSet) containsIndex(index uint32) bool {
	return int(index/64) < len(s) && s[index/64]>>(index%64)&1 != 0
}

// getPageMask returns the bits of the records in the page at pageIndex.
func (s indexSet) getPageMask(pageIndex uint32) uint32 {
	return uint32(s[pageIndex/2] >> (pageIndex % 2 * recordsPerPage))
}

// takeIndexes empties the set, and appends its indexes to output in ascending order. That is faster than sorting them.
func (s indexSet) takeIndexes(output []uint32) []uint32 {
	for position, word := range s {
		for ; word != 0; word &= word - 1 {
			output = append(output, uint32(64*position+bits.TrailingZeros64(word)))
			s[position] = 0
		}
	}
	return output
}

// findNextIndex returns the lowest index in the set from begin up to end, exclusive, or else end.
func (s indexSet) findNextIndex(begin, end int) int {
	for ; begin < end; begin = (begin | 63) + 1 {
		if word := s[begin/64] >> (begin % 64); word != 0 {
			return min(end, begin+bits.TrailingZeros64(word))
		}
	}
	return end
}
