package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyALargeHeapWithoutPointersGetsLessHeadroom(t *testing.T) {
	require.Equal(t, 100, computeGCPercent(0, 0, 100))
	require.Equal(t, 100, computeGCPercent(100<<20, 10<<20, 100))
	require.Equal(t, 26, computeGCPercent(512<<20, 10<<20, 100))
	require.Equal(t, 100, computeGCPercent(512<<20, 512<<20, 100))
	require.Equal(t, 10, computeGCPercent(512<<20, 10<<20, 10))
}
