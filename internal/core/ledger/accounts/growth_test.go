package accounts

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

func newNumberedAddress(number int) (address protocol.Address) {
	binary.LittleEndian.PutUint64(address.KeyHash[:], uint64(number))
	return address
}

func newEmptyTable(t require.TestingT) *Table {
	table, err := NewGenesisTable(0, protocol.Allocations{}, protocol.LayoutSplit, 1)
	require.NoError(t, err)
	return table
}

// openAccounts executes a block that creates count accounts. Each has the address that is numbered like its record.
func openAccounts(table *Table, count int) {
	runBlock(table, protocol.LayoutSplit, func() {
		for range count {
			table.FindOrCreateAccount(new(newNumberedAddress(table.Size)))
		}
	})
}

func listPartitionSizes(table *Table) (slotCounts []int) {
	for partition := range table.index.partitions {
		slotCounts = append(slotCounts, table.index.partitions[partition].CountSlots())
	}
	return slotCounts
}

func TestGrowthMovesFewSlotsPerBlockAndCanBeReverted(t *testing.T) {
	const initialCount, blockSize = 40_000, 500
	table := newEmptyTable(t)
	openAccounts(table, initialCount)
	initialTree := table.ComputeTree()
	for table.Size < 2*initialCount {
		before := listPartitionSizes(table)
		openAccounts(table, blockSize)
		grownCount := 0
		for partition, slotCount := range listPartitionSizes(table) {
			if slotCount != before[partition] {
				grownCount++
			}
		}
		require.Less(t, grownCount, indexPartitionCount/8)
	}
	for len(table.speculative) > 1 {
		table.Rollback(1)
	}
	require.Equal(t, initialTree, table.ComputeTree())
	for number := 1; number <= 2*initialCount; number++ {
		index, isFound := table.FindAccount(new(newNumberedAddress(number)))
		if isFound != (number <= initialCount) || (isFound && int(index) != number) {
			t.Fatalf("address %d has the index %d, isFound=%t", number, index, isFound)
		}
	}
}

// BenchmarkGrowth reports the median and the slowest block while a state grows to 27 million accounts. It needs 8 GB of memory.
func BenchmarkGrowth(b *testing.B) {
	const accountCount, blockSize = 27_000_000, 2000
	var durations []time.Duration
	for b.Loop() {
		for table := newEmptyTable(b); table.Size < accountCount; {
			start := time.Now()
			openAccounts(table, blockSize)
			durations = append(durations, time.Since(start))
			table.Commit()
		}
	}
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(durations[len(durations)-1].Seconds()*1000, "max-ms")
}
