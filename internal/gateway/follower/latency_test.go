package follower

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatencyQuantilesCoverEveryTransactionOfThePeriod(t *testing.T) {
	var window latencyWindow
	start := time.Unix(1000, 0)
	require.Zero(t, window.computeQuantile(start, 0.5))
	window.addLatency(start, 3*time.Second)
	require.InEpsilon(t, 3*time.Second, window.computeQuantile(start, 0.5), 0.016, "one transaction suffices")

	for range 2000 {
		window.addLatency(start, 3*time.Second)
	}
	later := start.Add(9 * time.Second)
	for range 100_000 {
		window.addLatency(later, 80*time.Millisecond)
	}
	require.InEpsilon(t, 80*time.Millisecond, window.computeQuantile(later, 0.5), 0.016)
	require.InEpsilon(t, 3*time.Second, window.computeQuantile(later, 0.99), 0.016, "newer transactions evict none")
	require.InEpsilon(t, 80*time.Millisecond, window.computeQuantile(start.Add(StatisticsPeriod), 0.99), 0.016)

	expired := later.Add(StatisticsPeriod)
	require.Zero(t, window.computeQuantile(expired, 0.99))
	window.addLatency(expired, -time.Second)
	window.addLatency(expired, 24*time.Hour)
	require.Less(t, window.computeQuantile(expired, 0.25), 2*time.Microsecond)
	require.Greater(t, window.computeQuantile(expired, 0.75), time.Hour)
}

func BenchmarkAddLatency(b *testing.B) {
	var window latencyWindow
	now := time.Now()
	for b.Loop() {
		window.addLatency(now, 80*time.Millisecond)
	}
}
