package recordstore

import (
	"iter"
	"math/bits"
)

// IndexSet is a set of record indexes. It has one bit for each.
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

// RemoveIndex removes index, which the set must cover.
func (s IndexSet) RemoveIndex(index uint32) { s[index/64] &^= 1 << (index % 64) }

// ContainsIndex reports whether index is in the set, which need not cover it.
func (s IndexSet) ContainsIndex(index uint32) bool {
	return int(index/64) < len(s) && s[index/64]>>(index%64)&1 != 0
}

// GetPageMask returns the bits of the records in the page at pageIndex.
func (s IndexSet) GetPageMask(pageIndex uint32) uint32 {
	return uint32(s[pageIndex/2] >> (pageIndex % 2 * RecordsPerPage))
}

// ListIndexes yields the indexes in ascending order.
func (s IndexSet) ListIndexes() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for position, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(64*position + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// TakeIndexes empties the set, and appends its indexes to output in ascending order.
func (s IndexSet) TakeIndexes(output []uint32) []uint32 {
	for position, word := range s {
		for ; word != 0; word &= word - 1 {
			output = append(output, uint32(64*position+bits.TrailingZeros64(word)))
			s[position] = 0
		}
	}
	return output
}

// InsertPageMask adds the records in recordMask of the page at pageIndex.
func (s IndexSet) InsertPageMask(pageIndex, recordMask uint32) {
	s[pageIndex/2] |= uint64(recordMask) << (pageIndex % 2 * RecordsPerPage)
}
