//go:build !race

package node

import (
	"runtime"
	"sync"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestThreadsTakeLittleOfTheDataLimit(t *testing.T) {
	const threadCount = 128
	readDataBytes := func() uint64 {
		process, err := procfs.Self()
		require.NoError(t, err)
		status, err := process.NewStatus()
		require.NoError(t, err)
		return status.VmData
	}
	initialBytes := readDataBytes()
	var started sync.WaitGroup
	for range threadCount {
		started.Add(1)
		go func() {
			runtime.LockOSThread()
			started.Done()
			<-t.Context().Done()
		}()
	}
	started.Wait()
	require.Less(t, readDataBytes(), initialBytes+threadCount*2<<20)
}
