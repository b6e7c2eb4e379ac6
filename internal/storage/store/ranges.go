package store

import (
	"slices"
	"sort"

	"github.com/nalora/nalora/protocol/codec"
)

const maxEncodedRanges = 1 << 16

// Range is the integers from Begin to End, exclusive.
type Range struct {
	Begin, End uint64
}

// RangeSet is an immutable list of ascending ranges that are not empty and do not touch.
type RangeSet []Range

// Code implements codec.Value.
func (s *RangeSet) Code(c *codec.Codec) {
	codec.List(c, (*[]Range)(s), maxEncodedRanges, func(element *Range, c *codec.Codec) {
		c.Varint(&element.Begin)
		c.Varint(&element.End)
	})
}

func (s RangeSet) findRangeEndingAfter(value uint64) int {
	return sort.Search(len(s), func(index int) bool { return s[index].End > value })
}

// FindNextRange returns the first consecutive members from minValue on, or an empty range if there is none.
func (s RangeSet) FindNextRange(minValue uint64) Range {
	if index := s.findRangeEndingAfter(minValue); index < len(s) {
		return Range{max(minValue, s[index].Begin), s[index].End}
	}
	return Range{}
}

// FindMissing returns the lowest integer from minValue on that is not in s.
func (s RangeSet) FindMissing(minValue uint64) uint64 {
	if next := s.FindNextRange(minValue); next.Begin == minValue {
		return max(minValue, next.End)
	}
	return minValue
}

// Contains reports whether value is in s.
func (s RangeSet) Contains(value uint64) bool { return s.FindMissing(value) != value }

// CountMembers returns the number of integers in s.
func (s RangeSet) CountMembers() (count uint64) {
	for _, element := range s {
		count += element.End - element.Begin
	}
	return count
}

// AddRange returns s with the integers from begin to end.
func (s RangeSet) AddRange(begin, end uint64) RangeSet {
	if begin >= end {
		return s
	}
	first := sort.Search(len(s), func(index int) bool { return s[index].End >= begin })
	next := sort.Search(len(s), func(index int) bool { return s[index].Begin > end })
	if first < next {
		begin, end = min(begin, s[first].Begin), max(end, s[next-1].End)
	}
	return slices.Concat(s[:first], RangeSet{{begin, end}}, s[next:])
}

// RemoveRange returns s without the integers from begin to end.
func (s RangeSet) RemoveRange(begin, end uint64) RangeSet {
	first := s.findRangeEndingAfter(begin)
	next := sort.Search(len(s), func(index int) bool { return s[index].Begin >= end })
	if first >= next || begin >= end {
		return s
	}
	return slices.Concat(s[:first], RangeSet{}.AddRange(s[first].Begin, begin).AddRange(end, s[next-1].End), s[next:])
}

// RemoveSet returns s without the members of removed.
func (s RangeSet) RemoveSet(removed RangeSet) RangeSet {
	for _, element := range removed {
		s = s.RemoveRange(element.Begin, element.End)
	}
	return s
}
