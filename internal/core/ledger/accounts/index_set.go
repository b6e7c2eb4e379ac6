package accounts

import (
	"math/bits"

	"github.com/nalora/nalora/internal/core/ledger/recordstore"
)

// IndexSet is a set of record indexes. It has one bit for each account, and so stays in the processor's cache.
type IndexSet []uint64

// GrowSet extends the set to hold the indexes below size.
func (s *IndexSet) GrowSet(size int) { *s = append(*s, make([]uint64, max(0, size/64+1-len(*s)))...) }

// InsertIndex adds index, and reports whether it was absent.
func (s IndexSet) InsertIndex(index uint32) bool {
	word, bit := &s[index/64], uint64(1)<<(index%64)
	wasAbsent := *word&bit == 0
	*word |= bit
	return wasAbsent
}

// ContainsIndex reports whether index is in the set, which need not cover it.
func (s IndexSet) ContainsIndex(index uint32) bool {
	return int(index/64) < len(s) && s[index/64]>>(index%64)&1 != 0
}

// GetPageMask returns the bits of the records in the page at PageIndex.
func (s IndexSet) GetPageMask(pageIndex uint32) uint32 {
	return uint32(s[pageIndex/2] >> (pageIndex % 2 * recordstore.RecordsPerPage))
}

// takeIndexes empties the set, and appends its indexes to output in ascending order. That is faster than sorting them.
func (s IndexSet) takeIndexes(output []uint32) []uint32 {
	for position, word := range s {
		for ; word != 0; word &= word - 1 {
			output = append(output, uint32(64*position+bits.TrailingZeros64(word)))
			s[position] = 0
		}
	}
	return output
}

// FindNextIndex returns the lowest index in the set from begin up to end, exclusive, or else end.
func (s IndexSet) FindNextIndex(begin, end int) int {
	for ; begin < end; begin = (begin | 63) + 1 {
		if word := s[begin/64] >> (begin % 64); word != 0 {
			return min(end, begin+bits.TrailingZeros64(word))
		}
	}
	return end
}
