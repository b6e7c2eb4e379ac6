package coldstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestartedNodeFindsArchivedBlocksAboveItsTip(t *testing.T) {
	f, _, _ := newDirectoryFixture(t)
	f.requireRelease()
	lastHeight := f.archive.GetArchivedHeight() - 1
	f.restartNode()
	for height, expected := range map[uint64]bool{0: true, lastHeight - 1: true, lastHeight: false} {
		isAhead, err := f.archive.HasBlockAbove(height)
		require.NoError(t, err)
		require.Equal(t, expected, isAhead, "height %d", height)
	}
}
