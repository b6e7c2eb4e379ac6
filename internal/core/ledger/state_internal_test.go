package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUndoBuffersOfCommittedBlocksAreReusedOnce(t *testing.T) {
	var state State
	for capacity := range maxSpareUndoBuffers + 1 {
		state.speculative = append(state.speculative, speculativeBlock{undo: undoLog{entries: make([]undoEntry, capacity+1)}})
		state.Commit()
	}
	for expected := maxSpareUndoBuffers; expected >= 0; expected-- {
		require.Len(t, state.takeUndoBuffer(), expected)
	}
}
