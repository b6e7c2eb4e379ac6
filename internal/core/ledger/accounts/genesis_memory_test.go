// Under the race detector, sync.Pool discards buffers at random, which adds allocations that no other build makes.
//go:build !race

package accounts

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// A start from the genesis spends its time on hashes and on the page faults of new memory.
func TestGenesisAllocatesLittleBeyondItsState(t *testing.T) {
	const accountCount, maxBytesPerAccount = 200_000, 380
	allocations := generateAllocations(accountCount)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	table, err := AllocateAccounts(3, allocations, 1)
	require.NoError(t, err)
	table.PrepareMigration()
	runtime.ReadMemStats(&after)
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc)/accountCount, maxBytesPerAccount)
}
