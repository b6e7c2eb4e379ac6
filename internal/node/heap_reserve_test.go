package node

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReserveFollowsTheAccountsTheCoresAndTheMemoryLimit(t *testing.T) {
	require.Zero(t, computeReservedBytes(minReservingAccounts-1, 32, 128<<30))
	require.EqualValues(t, minReservingAccounts*reservedBytesPerAccount, computeReservedBytes(minReservingAccounts, 1, 4<<30))
	require.EqualValues(t, 1<<30, computeReservedBytes(12_500_000, 4, 64<<30))
	require.EqualValues(t, minBaseHeadroomBytes, computeReservedBytes(12_500_000, 4, 1<<30))
}

func TestReserveRaisesGOGCOnlyBelowItsGoal(t *testing.T) {
	require.Equal(t, 400, computeReserveGCPercent(64<<20, 320<<20))
	require.Zero(t, computeReserveGCPercent(400<<20, 320<<20))
	require.Zero(t, computeReserveGCPercent(0, 0))
}

func restoreHeapSettings(t *testing.T) {
	percent := debug.SetGCPercent(100)
	t.Cleanup(func() {
		minHeapGoalBytes.Store(0)
		debug.SetGCPercent(percent)
	})
	runtime.GC()
}

func TestReserveIsMappedUntilACollection(t *testing.T) {
	restoreHeapSettings(t)
	const reservedBytes = 64 << 20
	collectionCount := countCollections()
	reserveHeap(t.Context(), reservedBytes, 1<<10, func() bool { return true })
	require.Greater(t, countCollections(), collectionCount)
	require.Greater(t, minHeapGoalBytes.Load(), uint64(reservedBytes))
	require.Greater(t, readRuntimeMetric("/memory/classes/total:bytes"), uint64(reservedBytes/2))
}

func TestReserveIsGivenUpWithoutSpareMemory(t *testing.T) {
	restoreHeapSettings(t)
	reserveHeap(t.Context(), 1<<30, 1, func() bool { return false })
	require.Zero(t, minHeapGoalBytes.Load())
	require.Equal(t, 100, readGCPercent())
}
