package httplimit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerBoundsTheCPUShareWhateverAConnectionCosts(t *testing.T) {
	const coreCount, connectionCount = 4, 100_000
	for _, test := range []struct {
		name           string
		connectionCost time.Duration
		otherCores     float64
		expectedRate   float64
	}{
		{"cheap", 100 * time.Microsecond, 0, connectionRates.maxRate * coreCount},
		{"expensive", 2 * time.Millisecond, 0, 1400},
		{"beside transfers", time.Millisecond, 1, 1800},
		{"saturated by transfers", time.Millisecond, 3, connectionRates.minRate * coreCount},
	} {
		startedAt := time.Unix(1000, 0)
		now, sampledAt, cpuTime := startedAt, startedAt, time.Duration(0)
		pacer := newPacer(now, connectionRates, coreCount, func(now time.Time) float64 {
			busyCores := test.otherCores + cpuTime.Seconds()/now.Sub(sampledAt).Seconds()
			sampledAt, cpuTime = now, 0
			if now.Sub(startedAt) > time.Second {
				require.Less(t, busyCores, 0.9*coreCount, test.name)
			}
			return busyCores / coreCount
		})
		for range connectionCount {
			now = now.Add(pacer.reserveTurn(now))
			cpuTime += test.connectionCost
		}
		require.InEpsilon(t, test.expectedRate, connectionCount/now.Sub(startedAt).Seconds(), 0.1, test.name)
	}
}
