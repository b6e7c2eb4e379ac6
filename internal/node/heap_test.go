package node

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyALargeHeapWithoutPointersGetsLessHeadroom(t *testing.T) {
	require.Equal(t, 100, computeGCPercent(0, 0, maxBaseHeadroomBytes, 100))
	require.Equal(t, 100, computeGCPercent(100<<20, 10<<20, maxBaseHeadroomBytes, 100))
	require.Equal(t, 26, computeGCPercent(512<<20, 10<<20, maxBaseHeadroomBytes, 100))
	require.Equal(t, 100, computeGCPercent(512<<20, 512<<20, maxBaseHeadroomBytes, 100))
	require.Equal(t, 10, computeGCPercent(512<<20, 10<<20, maxBaseHeadroomBytes, 10))
}

func TestBaseHeadroomGrowsWithTheLiveHeapWithinItsBounds(t *testing.T) {
	require.Equal(t, 100, computeGCPercent(32<<20, 10<<20, minBaseHeadroomBytes, 100))
	require.Equal(t, 51, computeGCPercent(128<<20, 10<<20, minBaseHeadroomBytes, 100))
	require.Equal(t, 26, computeGCPercent(384<<20, 10<<20, minBaseHeadroomBytes, 100))
	require.Equal(t, 13, computeGCPercent(1<<30, 10<<20, minBaseHeadroomBytes, 100))
}

func TestExtendedHeadroomFollowsTheScannableHeapUpToItsLimit(t *testing.T) {
	require.Equal(t, 40, computeExtendedGCPercent(100<<20, 10<<20, 100))
	require.Equal(t, 300, computeExtendedGCPercent(128<<20, 96<<20, 100))
	require.Equal(t, 37, computeExtendedGCPercent(1<<30, 1<<30, 100))
	require.Equal(t, 25, computeExtendedGCPercent(4<<30, 128<<20, 100))
	require.Equal(t, 6, computeExtendedGCPercent(4<<30, 16<<20, 100))
	require.Equal(t, 30, computeExtendedGCPercent(128<<20, 96<<20, 10))
}

func TestPostponedCollectionDoublesGOGCUnlessItIsOff(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	PostponeCollection()
	require.Negative(t, readGCPercent())
	debug.SetGCPercent(1000)
	PostponeCollection()
	require.Equal(t, 2000, readGCPercent())
}
