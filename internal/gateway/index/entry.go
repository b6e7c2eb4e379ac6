package index

import (
	"math/bits"
	"slices"
)

// Entry maps a key and an ordinal to a value. Several entries may share both.
type Entry struct {
	Key, Ordinal, Value uint64
}

func (e *Entry) isBefore(other *Entry) bool {
	return e.Key < other.Key || (e.Key == other.Key && e.Ordinal < other.Ordinal)
}

func compareEntries(left, right Entry) int {
	if left.isBefore(&right) {
		return -1
	}
	if right.isBefore(&left) {
		return 1
	}
	return 0
}

// sortEntries returns a sorted copy of entries. Keys are hashes, so one pass over their highest bits leaves
// only small buckets to compare, and those of busy keys, which arrive almost in order.
func sortEntries(entries []Entry) []Entry {
	bucketBits := bits.Len(uint(len(entries) / 2))
	shift, offsets := 64-bucketBits, make([]int32, 1<<bucketBits+1)
	for index := range entries {
		offsets[entries[index].Key>>shift+1]++
	}
	for bucket := 1; bucket < len(offsets); bucket++ {
		offsets[bucket] += offsets[bucket-1]
	}
	sorted := make([]Entry, len(entries))
	for _, entry := range entries {
		sorted[offsets[entry.Key>>shift]] = entry
		offsets[entry.Key>>shift]++
	}
	begin := int32(0)
	for _, end := range offsets {
		if end-begin > 1 {
			slices.SortFunc(sorted[begin:end], compareEntries)
		}
		begin = end
	}
	return sorted
}

// mergeEntries returns the sorted union of two sorted lists.
func mergeEntries(left, right []Entry) []Entry {
	merged := make([]Entry, 0, len(left)+len(right))
	for len(left) > 0 && len(right) > 0 {
		if right[0].isBefore(&left[0]) {
			merged = append(merged, right[0])
			right = right[1:]
		} else {
			merged = append(merged, left[0])
			left = left[1:]
		}
	}
	return append(append(merged, left...), right...)
}

// query selects the entries with key whose ordinals are first to last, inclusive.
type query struct {
	key, first, last uint64
	minValue         uint64
	visit            func(Entry) bool
	isStopped        bool // visit has returned false.
}

// scanEntries visits the matches in a sorted list. It reports whether a continuation of the list can hold more.
func (q *query) scanEntries(entries []Entry) (canContinue bool) {
	start, _ := slices.BinarySearchFunc(entries, Entry{Key: q.key, Ordinal: q.first}, compareEntries)
	for _, entry := range entries[start:] {
		if entry.Key != q.key || entry.Ordinal > q.last {
			return false
		}
		q.isStopped = entry.Value >= q.minValue && !q.visit(entry)
		if q.isStopped {
			return false
		}
	}
	return true
}
