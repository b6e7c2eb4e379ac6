package httplimit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerBoundsTheCPUShareWhateverAConnectionCosts(t *testing.T) {
	const coreCount, connectionCount = 4, 100_000
	for _, test := range []struct {
		name         string
		realCost     time.Duration
		otherCores   float64
		expectedRate float64
	}{
		{"cheap", 50 * time.Microsecond, 0, maxRate * coreCount / connectionCost.Seconds()},
		{"cheap, at the target", 100 * time.Microsecond, 0, 28_000},
		{"expensive", 2 * time.Millisecond, 0, 1400},
		{"beside transfers", time.Millisecond, 1, 1800},
		{"saturated by transfers", time.Millisecond, 3, minRate * coreCount / connectionCost.Seconds()},
	} {
		startedAt := time.Unix(1000, 0)
		now, sampledAt, cpuTime := startedAt, startedAt, time.Duration(0)
		pacer := newPacer(now, coreCount, func(now time.Time) utilization {
			busyCores := test.otherCores + cpuTime.Seconds()/now.Sub(sampledAt).Seconds()
			sampledAt, cpuTime = now, 0
			if now.Sub(startedAt) > time.Second {
				require.Less(t, busyCores, 0.9*coreCount, test.name)
			}
			return utilization{machine: busyCores / coreCount}
		})
		for range connectionCount {
			now = now.Add(pacer.reserveTurn(now, turn{cost: connectionCost, isConnection: true}))
			cpuTime += test.realCost
		}
		require.InEpsilon(t, test.expectedRate, connectionCount/now.Sub(startedAt).Seconds(), 0.1, test.name)
	}
}

func TestOtherProcessesDoNotSlowRequests(t *testing.T) {
	now := time.Unix(1000, 0)
	pacer := newPacer(now, 1, func(time.Time) utilization { return utilization{machine: 1} })
	for range 100_000 {
		now = now.Add(pacer.reserveTurn(now, turn{cost: requestCost}))
	}
	require.InEpsilon(t, pacer.computeTokenRate(maxRate), float64(pacer.limiter.Limit()), 0.01)
}
