package archive

import (
	"slices"
	"sort"

	"github.com/nalora/nalora/protocol/codec"
)

const maxHeightRanges = 1 << 16

// heightRange is the heights from begin to end, exclusive.
type heightRange struct {
	begin, end uint64
}

// heightSet is a list of ascending ranges that do not touch.
type heightSet []heightRange

// Code implements codec.Value.
func (s *heightSet) Code(c *codec.Codec) {
	codec.List(c, (*[]heightRange)(s), maxHeightRanges, func(element *heightRange, c *codec.Codec) {
		c.Varint(&element.begin)
		c.Varint(&element.end)
	})
}

func (s heightSet) findRangeEndingAfter(height uint64) int {
	return sort.Search(len(s), func(index int) bool { return s[index].end > height })
}

// findMissing returns the lowest height at or above height that is not in the set.
func (s heightSet) findMissing(height uint64) uint64 {
	if index := s.findRangeEndingAfter(height); index < len(s) && s[index].begin <= height {
		return s[index].end
	}
	return height
}

// removeBelow returns a copy of s without the heights below first.
func (s heightSet) removeBelow(first uint64) heightSet {
	kept := slices.Clone(s[s.findRangeEndingAfter(first):])
	if len(kept) > 0 {
		kept[0].begin = max(kept[0].begin, first)
	}
	return kept
}

// addHeight returns a copy of s with height, which must be missing.
func (s heightSet) addHeight(height uint64) heightSet {
	next := s.findRangeEndingAfter(height)
	before, added, after := s[:next], heightRange{height, height + 1}, s[next:]
	if len(before) > 0 && before[next-1].end == added.begin {
		before, added.begin = before[:next-1], before[next-1].begin
	}
	if len(after) > 0 && after[0].begin == added.end {
		after, added.end = after[1:], after[0].end
	}
	return slices.Concat(before, heightSet{added}, after)
}
