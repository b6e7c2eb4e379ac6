package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateResultsShrinkAWindowToItsFloorAndTimelyOnesRestoreIt(t *testing.T) {
	now, selected := time.Unix(1000, 0), &route{window: maxRouteWindow}
	finishWindows := func(count int, latency time.Duration) {
		for range count {
			selected.recordProgress(now, now.Add(-latency))
			selected.adjustWindow(selected.window)
		}
	}
	finishWindows(1, 2*maxQueueingDelay)
	require.Equal(t, maxRouteWindow/2, selected.computeCapacity(now))
	finishWindows(10, 2*maxQueueingDelay)
	require.Equal(t, minRouteWindow, selected.computeCapacity(now))
	finishWindows(8, maxUnqueuedLatency)
	require.Equal(t, maxRouteWindow, selected.computeCapacity(now))
	selected.inFlightCount = 1000
	selected.recordProgress(now, now.Add(-2*maxQueueingDelay))
	selected.adjustWindow(100)
	require.Equal(t, 50, selected.computeCapacity(now), "a window that is not used up shrinks from what is in flight")
	selected.inFlightCount = 0
	finishWindows(36, maxQueueingDelay)
	require.Equal(t, maxRouteWindow, selected.computeCapacity(now))
}

func TestUnansweredRequestsRaiseTheMinimumBatchSize(t *testing.T) {
	for unansweredCount, expected := range map[int]int{0: 0, 1: 1, 2: 8, 3: 27, 7: probeSize, maxLaneAttempts: probeSize} {
		selected := &route{unansweredCount: unansweredCount, sentAt: time.Unix(1000, 0)}
		require.Equal(t, expected, selected.computeMinBatchSize(selected.sentAt))
		require.Zero(t, selected.computeMinBatchSize(selected.sentAt.Add(maxBatchDelay)))
	}
}
