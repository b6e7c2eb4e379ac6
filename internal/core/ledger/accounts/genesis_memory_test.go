// Under the race detector, sync.Pool discards buffers at random, which adds allocations that no other build makes.
//go:build !race

package accounts

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

// A start from the genesis spends its time on hashes and on the page faults of new memory.
func TestGenesisAllocatesLittleBeyondItsState(t *testing.T) {
	const accountCount, maxBytesPerAccount = 200_000, 340
	allocations := generateAllocations(accountCount)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	table, err := NewGenesisTable(3, allocations, protocol.LayoutSplit, 1)
	require.NoError(t, err)
	table.PrepareMigration(protocol.LayoutSplit, 1)
	runtime.ReadMemStats(&after)
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc)/accountCount, maxBytesPerAccount)
}

func TestResidentAccountTakesAtMost256Bytes(t *testing.T) {
	const accountCount = 500_000
	measureLiveHeap := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // It frees the contents of pools.
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	writer := new(memoryWriter)
	table, err := WriteGenesisTable(3, generateAllocations(accountCount), protocol.LayoutSplit, 1, writer)
	require.NoError(t, err)
	runBlock(table, protocol.LayoutSplit, func() {})
	table.Commit()
	absentBytes := measureLiveHeap()
	for table.SetResidentLimit(accountCount); table.NeedsPreload(); {
		preload := table.BeginPreload(2)
		preload.Read()
		preload.Install()
	}
	require.Equal(t, accountCount, table.CountResidents())
	residentBytes := measureLiveHeap()
	runtime.KeepAlive(table)
	baseBytes := measureLiveHeap()
	runtime.KeepAlive(writer)
	t.Log((absentBytes-baseBytes)/accountCount, "bytes per absent account, and per resident one", (residentBytes-baseBytes)/accountCount)
	require.LessOrEqual(t, absentBytes-baseBytes, 14*accountCount)
	require.LessOrEqual(t, residentBytes-baseBytes, 256*accountCount)
}
