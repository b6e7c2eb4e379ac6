package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
)

// keepFaultOfHolder repairs each gateway of the shard except the first that gets a request.
func (s *mockShard) keepFaultOfHolder() {
	time.AfterFunc(100*time.Millisecond, func() {
		for _, gateway := range s.gateways {
			if gateway.openRequestCount.Load() == 0 {
				gateway.fault.Store(&reportsStalls)
			}
		}
	})
}

func (s *mockShard) countWatches() (count int64) {
	for _, gateway := range s.gateways {
		count += gateway.watchCount.Load()
	}
	return count
}

func TestFaultyGatewayDelaysAPhoneByUnderThreeSecondsAfterAStall(t *testing.T) {
	for name, fault := range map[string]gatewayFault{
		"withholding": {reportInterval: time.Second, isWithholding: true},
		"replaying":   {reportInterval: time.Second, isWithholding: true, replaysStallProof: true},
		"releasing":   {reportInterval: time.Second, isWithholding: true, releasesRequests: true},
	} {
		t.Run(name, func(t *testing.T) {
			for _, stall := range []time.Duration{1500 * time.Millisecond, 5500 * time.Millisecond, 90 * time.Second} {
				runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
					n.shards[0].setFaults(&fault)
					n.shards[0].stallFor(stall)
					n.shards[0].keepFaultOfHolder()
					_, cost := wallet.settlePayment(0)
					require.Less(t, cost.duration-stall, 3*time.Second)
				})
			}
		})
	}
}

func TestFaultyGatewayCannotPostponeTheWitnessesAfterAStall(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{EpochDuration: time.Minute}, func(t *testing.T, n *mockNetwork) {
		const stall = 70 * time.Second
		wallet := n.newPhone()
		wallet.settlePayment(0)
		time.Sleep(55 * time.Second)
		n.shards[0].setFaults(&gatewayFault{reportInterval: time.Second, witnessDelay: time.Hour})
		n.shards[0].stallFor(stall)
		n.shards[0].keepFaultOfHolder()
		_, cost := wallet.settlePayment(0)
		require.Less(t, cost.duration-stall, 3*time.Second)
	})
}

func TestFalseReportOfAResumptionCostsOneRequest(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		const stall = 5 * time.Minute
		fault := reportsStalls
		fault.claimsResumption = true
		n.shards[0].setFaults(&fault)
		n.shards[0].stallFor(stall)
		_, cost := wallet.settlePayment(0)
		require.Equal(t, []int64{2, 1}, []int64{cost.requestCount, n.shards[0].countWatches()})
		require.Less(t, cost.duration, stall+time.Second)
	})
}

func TestFullGatewaysGetAtMostTwoWatchesFromAPhone(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		fault := releasesRequests
		fault.refusesWatches = true
		n.shards[0].setFaults(&fault)
		n.shards[0].stallFor(5 * time.Minute)
		wallet.settlePayment(0)
		require.EqualValues(t, 2, n.shards[0].countWatches())
	})
}

func TestReleasedPhoneWithoutAWatchMovesToAGatewayWithCapacity(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		const stall = 4 * time.Second
		fault := releasesRequests
		fault.refusesWatches = true
		n.shards[0].setFaults(&fault)
		n.shards[0].stallFor(stall)
		n.shards[0].keepFaultOfHolder()
		_, cost := wallet.settlePayment(0)
		require.Less(t, cost.duration, stall+time.Second)
	})
}

func TestPhoneMovesEarlyOnlyOnceIfAllGatewaysAreFull(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		fault := releasesRequests
		fault.refusesWatches = true
		n.shards[0].setFaults(&fault)
		n.shards[0].stallFor(8 * time.Second)
		_, cost := wallet.settlePayment(0)
		require.EqualValues(t, 1+1+1, cost.requestCount) // The second release is followed by at least 7 s.
	})
}

func TestReplayedStallProofDoesNotCloseTheRequestThatFollowsTheWatch(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		const stall, resultDelay = 5500 * time.Millisecond, 1500 * time.Millisecond
		n.shards[0].setFaults(&gatewayFault{
			reportInterval: time.Second, isWithholding: true, replaysStallProof: true, resultDelay: resultDelay,
		})
		n.shards[0].stallFor(stall)
		time.AfterFunc(100*time.Millisecond, func() {
			for _, gateway := range n.shards[0].gateways {
				if gateway.openRequestCount.Load() == 0 {
					gateway.fault.Store(&gatewayFault{resultDelay: resultDelay})
				}
			}
		})
		_, cost := wallet.settlePayment(0)
		require.Less(t, cost.duration-stall, 2*time.Second+2*resultDelay) // The watch and the request each take resultDelay.
	})
}
