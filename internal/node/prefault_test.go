package node

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefaultingEndsWithACollection(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(10))
	runtime.GC()
	const maxBytes = 1 << 30
	require.Less(t, prefaultHeap(maxBytes), maxBytes)
}

func TestPrefaultingIsBoundedWithoutCollections(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	require.LessOrEqual(t, prefaultHeap(4*prefaultedChunkBytes), 4*prefaultedChunkBytes)
}
