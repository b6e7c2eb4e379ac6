package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateResultsShrinkAWindowToItsFloorAndTimelyOnesRestoreIt(t *testing.T) {
	now, selected := time.Unix(1000, 0), &route{window: maxRouteWindow}
	finishTransfers := func(count int, latency time.Duration) {
		selected.recordProgress(now, now.Add(-latency))
		for index := range count {
			selected.adjustWindow(index == 0)
			selected.inFlightCount--
		}
	}
	finishWindows := func(count int, latency time.Duration) {
		for range count {
			selected.inFlightCount = int(selected.window)
			finishTransfers(selected.inFlightCount, latency)
		}
	}
	finishWindows(1, 2*maxQueueingDelay)
	require.Equal(t, maxRouteWindow/2, selected.computeCapacity())
	finishWindows(10, 2*maxQueueingDelay)
	require.Equal(t, minRouteWindow, selected.computeCapacity())
	finishWindows(8, maxQueueingDelay/4)
	require.Equal(t, maxRouteWindow, selected.computeCapacity())
	selected.inFlightCount = 1100
	finishTransfers(100, 2*maxQueueingDelay)
	require.Equal(t, 50, selected.computeCapacity(), "a window that is not used up shrinks from what is in flight")
	finishWindows(36, maxQueueingDelay)
	require.Equal(t, maxRouteWindow, selected.computeCapacity())
	finishWindows(2, 2*maxQueueingDelay)
	finishWindows(3, maxQueueingDelay/3)
	require.Equal(t, maxRouteWindow, selected.computeCapacity(), "a shard with a latency of 500 ms regains the window in 1.5 s")
}

func TestUnansweredRequestsRaiseTheMinimumBatchSize(t *testing.T) {
	for unansweredCount, expected := range map[int]int{0: 0, 1: 1, 2: 8, 3: 27, 7: probeSize, Submissions.maxRouteAttempts: probeSize} {
		selected := &route{unansweredCount: unansweredCount, sentAt: time.Unix(1000, 0)}
		require.Equal(t, expected, selected.computeMinBatchSize(selected.sentAt))
		require.Zero(t, selected.computeMinBatchSize(selected.sentAt.Add(maxBatchDelay)))
	}
}
