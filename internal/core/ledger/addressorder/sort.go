package addressorder

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/paged"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
)

const (
	// bucketLength is about the number of entries that are sorted within the level 2 cache.
	bucketLength = 1 << 14
	// bucketsPerTask is the number of buckets that share one buffer.
	bucketsPerTask = 8
)

// SortPrefixes returns an entry for each of prefixes, in the order of Entry.isBefore. It uses at most coreCount cores.
func SortPrefixes(prefixes []uint64, coreCount int) []Entry {
	return SortPrefixesFrom(0, prefixes, coreCount)
}

// SortPrefixesFrom is SortPrefixes for the records from firstIndex on. Hashes are evenly distributed, so two counting sorts by their
// first bits leave only short runs to the comparison sort.
func SortPrefixesFrom(firstIndex int, prefixes []uint64, coreCount int) []Entry {
	bucketBits := bits.Len(uint(len(prefixes) / bucketLength))
	rangeLength := 1 + len(prefixes)/max(1, coreCount)
	// positions holds, for each range of prefixes, the count and then the next position of its entries in each bucket.
	positions := make([][]uint32, (len(prefixes)+rangeLength-1)/rangeLength)
	parallel.RunRanges(coreCount, len(prefixes), rangeLength, func(begin, end int) {
		counts := make([]uint32, 1<<bucketBits)
		for _, prefix := range prefixes[begin:end] {
			counts[prefix>>(64-bucketBits)]++
		}
		positions[begin/rangeLength] = counts
	})
	bounds := make([]uint32, 1<<bucketBits+1)
	for bucket := range 1 << bucketBits {
		end := bounds[bucket]
		for _, counts := range positions {
			counts[bucket], end = end, end+counts[bucket]
		}
		bounds[bucket+1] = end
	}
	entries := paged.MakeSlice[Entry](len(prefixes))
	parallel.RunRanges(coreCount, len(prefixes), rangeLength, func(begin, end int) {
		next := positions[begin/rangeLength]
		for offset, prefix := range prefixes[begin:end] {
			position := &next[prefix>>(64-bucketBits)]
			entries[*position] = Entry{uint32(prefix >> 32), uint32(prefix), uint32(firstIndex + begin + offset)}
			*position++
		}
	})
	parallel.RunRanges(coreCount, 1<<bucketBits, bucketsPerTask, func(begin, end int) {
		var sorter bucketSorter
		for bucket := begin; bucket < end; bucket++ {
			sorter.sortBucket(entries[bounds[bucket]:bounds[bucket+1]], bucketBits)
		}
	})
	return entries
}

// bucketSorter holds the buffers of sortBucket.
type bucketSorter struct {
	unsorted []Entry
	ends     []uint32
}

// sortBucket sorts entries stably. Their prefixes share the first bucketBits.
func (s *bucketSorter) sortBucket(entries []Entry, bucketBits int) {
	runBits := bits.Len(uint(len(entries)))
	getRun := func(entry Entry) uint64 { return entry.GetPrefix() << bucketBits >> (64 - runBits) }
	s.unsorted, s.ends = append(s.unsorted[:0], entries...), append(s.ends[:0], make([]uint32, 1<<runBits+1)...)
	ends := s.ends // Until the entries are placed, ends[run] is the start of run.
	for _, entry := range entries {
		ends[getRun(entry)+1]++
	}
	for run := 1; run < len(ends); run++ {
		ends[run] += ends[run-1]
	}
	for _, entry := range s.unsorted {
		entries[ends[getRun(entry)]] = entry
		ends[getRun(entry)]++
	}
	var begin uint32
	for _, end := range ends {
		if end-begin > 1 {
			slices.SortStableFunc(entries[begin:end], func(first, second Entry) int {
				return cmp.Compare(first.GetPrefix(), second.GetPrefix())
			})
		}
		begin = end
	}
}
