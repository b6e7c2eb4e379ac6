package nonceset

import (
	"math/bits"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/digest"
)

const (
	hashBytes = len(protocol.Hash{})
	// nonceSetBatchSize is the number of sets that are hashed together. The message of one has up to 8 kB.
	nonceSetBatchSize = 16
)

// HashSets is hashNonceSets for any number of sets, on at most coreCount cores. It reorders sets.
func HashSets(sets []*Set, coreCount int) {
	// A batch takes as long as its longest message.
	slices.SortFunc(sets, func(first, second *Set) int { return len(first.Pages) - len(second.Pages) })
	batches := slices.Collect(slices.Chunk(sets, nonceSetBatchSize))
	parallel.RunIndexes(coreCount, len(batches), func(index int) { hashNonceSets(batches[index]) })
}

// hashNonceSets hashes at most nonceSetBatchSize sets that are not empty, which makes their pages and groups immutable.
func hashNonceSets(sets []*Set) {
	hashModifiedGroups(sets)
	prefetchHashes(sets[0])
	var hashes [nonceSetBatchSize]protocol.Hash
	protocol.HashMessages(hashes[:len(sets)], func(output []byte, position int) []byte {
		if position+1 < len(sets) {
			prefetchHashes(sets[position+1])
		}
		pages, groupCount := sets[position].Pages, 0
		for index := range pages {
			groupCount += len(pages[index].Groups)
		}
		output = protocol.AppendNonceGroupsPrefix(output, groupCount)
		for index := range pages {
			output = append(output, pages[index].Hashes...)
		}
		return output
	})
	for position, set := range sets {
		set.Hash = hashes[position]
	}
}

func prefetchHashes(set *Set) {
	for index := range set.Pages {
		prefetch.Slice(set.Pages[index].Hashes)
	}
}

func hashModifiedGroups(sets []*Set) {
	type groupLocation struct {
		page  *noncePage
		index int
	}
	locations := make([]groupLocation, 0, digest.BatchSize)
	for _, set := range sets {
		for pageIndex := range set.Pages {
			modified := &set.Pages[pageIndex]
			for mask := modified.modifiedMask & modified.presentMask; mask != 0; mask &= mask - 1 {
				_, index := modified.locateGroup(uint64(bits.TrailingZeros16(mask)))
				locations = append(locations, groupLocation{modified, index})
			}
			modified.modifiedMask = 0
		}
	}
	var hashes [digest.BatchSize]protocol.Hash
	for batch := range slices.Chunk(locations, digest.BatchSize) {
		protocol.HashMessages(hashes[:len(batch)], func(output []byte, position int) []byte {
			return protocol.AppendNonceGroupInput(output, batch[position].page.Groups[batch[position].index])
		})
		for position, location := range batch {
			copy(location.page.Hashes[location.index*hashBytes:], hashes[position][:])
		}
	}
}
