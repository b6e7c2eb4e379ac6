package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureDialDelay returns the time from a phone's first attempt to the first dial that succeeds. The network blocks UDP, and the
// routes at deadIndexes never respond.
func measureDialDelay(gatewayCount, ticketCount int, deadIndexes []int, roundTrip time.Duration) time.Duration {
	f, first := startPhone(gatewayCount, ticketCount, 0)
	for ; f.now.Sub(first.startedAt) < time.Minute; f.now = f.now.Add(10 * time.Millisecond) {
		f.Tick(f.now)
		for _, dial := range f.open {
			isDead := slices.Contains(deadIndexes, slices.Index(f.routes, dial.route))
			if dial.isDialing() && !isDead && f.now.Sub(dial.startedAt) >= roundTrip {
				return dial.startedAt.Sub(first.startedAt)
			}
		}
	}
	return time.Minute
}

func TestPhoneWithBlockedUDPDialsPastDeadGateways(t *testing.T) {
	for gatewayCount := 2; gatewayCount <= 4; gatewayCount++ {
		for first := range gatewayCount {
			require.Less(t, measureDialDelay(gatewayCount, gatewayCount, []int{first}, 0), 1200*time.Millisecond)
			for second := 0; second < first && gatewayCount > 2; second++ {
				require.Less(t, measureDialDelay(gatewayCount, gatewayCount, []int{first, second}, 0), 3100*time.Millisecond)
			}
		}
	}
}

func TestDeadGatewayDoesNotEndTheOtherDialsOfASlowLink(t *testing.T) {
	for gatewayCount := 2; gatewayCount <= 4; gatewayCount++ {
		for _, roundTrip := range []time.Duration{700 * time.Millisecond, 1900 * time.Millisecond} {
			require.Equal(t, Phone.stageTimeouts[StageConnecting], measureDialDelay(gatewayCount, 0, []int{0}, roundTrip))
		}
	}
}
