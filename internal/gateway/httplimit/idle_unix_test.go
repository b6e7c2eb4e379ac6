//go:build unix

package httplimit

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The order depends on no clock and on no other process, so the load of the host cannot throttle an idle gateway.
func TestProbeReturnsAfterTheRunnableGoroutinesOfItsOwnProcess(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	probe, err := newIdleProbe()
	require.NoError(t, err)
	const trialCount, goroutineCount = 100, 50
	completeCount := 0
	for range trialCount {
		var finishedCount atomic.Int64
		for range goroutineCount {
			go finishedCount.Add(1)
		}
		if probe.waitForIdleProcessor(time.Hour); finishedCount.Load() == goroutineCount {
			completeCount++
		}
	}
	require.Greater(t, completeCount, trialCount/2) // The runtime also polls every 10 ms, which can end a trial early.
	require.NoError(t, probe.Close())
	probe.waitForIdleProcessor(time.Hour)
}
