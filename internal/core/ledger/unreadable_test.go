package ledger_test

import (
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
)

// lateFailingStorage fails the reads that link new accounts. That is in the last step of a block, which any core can run.
type lateFailingStorage struct{ *memoryStorage }

func (s lateFailingStorage) ReadAt(buffer []byte, position int64) (int, error) {
	callers := make([]uintptr, 32)
	for _, caller := range callers[:runtime.Callers(0, callers)] {
		if strings.Contains(runtime.FuncForPC(caller).Name(), ".linkAccounts") {
			return 0, io.ErrUnexpectedEOF
		}
	}
	return s.memoryStorage.ReadAt(buffer, position)
}

func TestFailedReadOnAnotherCorePanicsInTheCaller(t *testing.T) {
	w := newWorkload(workloadOptions{accountCount: 100, blockSize: 512})
	builder, _ := buildCheckpoint(t, w, 0)
	body := w.makeGrowingBody(t)
	for range 200 { // The scheduler decides which goroutine runs that step.
		state, err := builder.openStorage(w.network.Genesis, lateFailingStorage{builder.storage}, false)
		require.NoError(t, err)
		state.SetCoreCount(8)
		require.ErrorIs(t, ledger.CatchUnreadableState(func() error {
			_, err := state.Execute(state.Head().Header.Time+1, body)
			return err
		}), ledger.ErrUnreadableState)
	}
}
