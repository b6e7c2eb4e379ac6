package pacing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/pacing"
)

func TestWindowFollowsTheRateOfItsSteps(t *testing.T) {
	var window pacing.Window
	now := time.Unix(1, 0)
	runSteps := func(stepCount, bytesPerSecond, maxBytes int) (sizes []int) {
		for range stepCount {
			byteCount := window.Advance(now, pacing.StepInterval, maxBytes)
			sizes, now = append(sizes, byteCount>>20), now.Add(time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond))
		}
		return sizes
	}
	require.Equal(t, []int{1, 2, 4, 8, 16, 16}, runSteps(6, 1<<30, 1<<30))
	require.Equal(t, []int{16, 4, 4}, runSteps(3, 40<<20, 1<<30))
	require.Equal(t, []int{3, 3}, runSteps(2, 1<<30, 3<<20))
	require.Equal(t, []int{6, 1, 1}, runSteps(3, 1<<20, 1<<30))
}
