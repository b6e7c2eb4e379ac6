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
