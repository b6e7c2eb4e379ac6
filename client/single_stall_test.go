package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

var (
	reportsStalls    = gatewayFault{reportInterval: single.StallReportInterval}
	releasesRequests = gatewayFault{reportInterval: single.StallReportInterval, releasesRequests: true}
	claimsStall      = gatewayFault{reportInterval: time.Second, claimsStall: true, isWithholding: true}
)

// runWithPhone runs test with a phone that has paid once, and with gateways that report stalls.
func runWithPhone(t *testing.T, test func(*testing.T, *mockNetwork, *phone)) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		wallet := n.newPhone()
		wallet.settlePayment(0)
		for _, shard := range n.shards {
			shard.setFaults(&reportsStalls)
		}
		test(t, n, wallet)
	})
}

func (s *mockShard) stallFor(duration time.Duration) {
	s.isStalled.Store(true)
	time.AfterFunc(duration, func() { s.isStalled.Store(false) })
}

func (n *mockNetwork) countOpenRequestsAfter(delay time.Duration) <-chan int64 {
	counts := make(chan int64, 1)
	time.AfterFunc(delay, func() {
		var count int64
		for _, gateway := range slices.Concat(n.shards[0].gateways, n.shards[1].gateways) {
			count += gateway.openRequestCount.Load()
		}
		counts <- count
	})
	return counts
}

func TestProvenStallCostsOneRequestPerShardOneWatchAndNoDelay(t *testing.T) {
	const stall = 9 * time.Minute
	for destination, expectedCount := range []int64{1, 2} {
		runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
			n.shards[destination].stallFor(stall)
			openCounts := n.countOpenRequestsAfter(stall - time.Second)
			_, cost := wallet.settlePayment(protocol.ShardID(destination))
			require.Equal(t, []int64{expectedCount + 1, expectedCount, 1}, []int64{cost.dialCount, cost.requestCount, <-openCounts})
			require.Less(t, cost.duration, stall+time.Second)
		})
	}
}

func TestPhoneVerifiesTheStallOfAShardThatItKnowsOnlyFromTheGenesis(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{EpochDuration: time.Minute}, func(t *testing.T, n *mockNetwork) {
		time.Sleep(3*time.Minute + 30*time.Second)
		wallet := n.newPhone()
		wallet.settlePayment(0) // It catches up with its own shard only.
		previousCount := n.countHTTPRequests()
		n.shards[1].setFaults(&reportsStalls)
		n.shards[1].stallFor(90 * time.Second) // It lasts past the end of the epoch.
		requestCounts := make(chan int64, 1)
		time.AfterFunc(89*time.Second, func() { requestCounts <- n.countHTTPRequests() })
		wallet.settlePayment(1)
		require.EqualValues(t, 2, <-requestCounts-previousCount)
	})
}

func TestPhoneHedgesUntilTheFirstProofAndThenKeepsOneRequest(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		n.shards[0].setFaults(&gatewayFault{reportInterval: time.Second, lacksStallProof: true})
		time.AfterFunc(2500*time.Millisecond, func() { n.shards[0].setFaults(&reportsStalls) })
		n.shards[0].stallFor(time.Minute)
		openCounts := n.countOpenRequestsAfter(3500 * time.Millisecond)
		_, cost := wallet.settlePayment(0)
		require.Equal(t, []int64{3, 1}, []int64{cost.requestCount, <-openCounts})
	})
}

func TestInvalidStallProofsOfAllOperatorsPostponeNoAttempt(t *testing.T) {
	measureCost := func(fault gatewayFault) (cost paymentCost) {
		runWithPhone(t, func(_ *testing.T, n *mockNetwork, wallet *phone) {
			n.config.PinGateways = true
			n.shards[0].setFaults(&fault)
			n.shards[0].stallFor(10 * time.Second)
			_, cost = wallet.settlePayment(0)
		})
		return cost
	}
	expectedCount := measureCost(gatewayFault{}).requestCount
	require.Greater(t, expectedCount, int64(gatewaysPerShard))
	for name, fault := range map[string]gatewayFault{
		"forged":       {reportInterval: time.Second, claimsStall: true},
		"stale":        {reportInterval: time.Second, stallProofAge: protocol.StallProofLifetime},
		"future-dated": {reportInterval: time.Second, stallProofAge: -time.Minute},
	} {
		cost := measureCost(fault)
		require.Equal(t, expectedCount, cost.requestCount, name)
		require.Less(t, cost.duration, 11*time.Second, name)
	}
}

func TestReleaseOrRefusalPostponesNoAttemptBeyondTheProof(t *testing.T) {
	for maxDuration, fault := range map[time.Duration]gatewayFault{
		4 * time.Second: {
			reportInterval: time.Hour, releasesRequests: true, isWithholding: true,
			stallProofAge: protocol.StallProofLifetime - 3*time.Second,
		},
		2 * time.Second: {reportInterval: time.Hour, releasesRequests: true, isWithholding: true, refusesAfterRelease: true},
	} {
		runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
			for range 5 {
				n.shards[0].setFaults(&fault)
				n.shards[0].stallFor(time.Second / 2)
				time.AfterFunc(time.Second/2, func() { n.shards[0].repairIdleGateways() })
				_, cost := wallet.settlePayment(0)
				require.Less(t, cost.duration, maxDuration)
			}
		})
	}
}

// repairIdleGateways removes the faults of the gateways that have no open request.
func (s *mockShard) repairIdleGateways() {
	for _, gateway := range s.gateways {
		if gateway.openRequestCount.Load() == 0 {
			gateway.fault.Store(nil)
		}
	}
}

func TestFalseStallReportsOfOneOperatorDelayNoMoreThanSilence(t *testing.T) {
	for name, test := range map[string]struct {
		fault        gatewayFault
		gatewayCount int
	}{
		"holding":      {claimsStall, 1},
		"releasing":    {gatewayFault{reportInterval: time.Second, claimsStall: true, isWithholding: true, releasesRequests: true}, 1},
		"two gateways": {claimsStall, 2},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
				for index, gateway := range n.shards[0].gateways[:test.gatewayCount] {
					gateway.fault.Store(&test.fault)
					n.config.Gateways[index].Operator = "faulty"
				}
				for range 30 {
					_, cost := wallet.settlePayment(0)
					require.Less(t, cost.duration, time.Duration(test.gatewayCount)*time.Second+200*time.Millisecond)
				}
			})
		})
	}
}

func TestFalseStallReportsOfTwoOperatorsDelayNoMoreThanSilence(t *testing.T) {
	for _, isReleasing := range []bool{false, true} {
		runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
			fault := claimsStall
			fault.releasesRequests = isReleasing
			for _, gateway := range n.shards[0].gateways[:2] {
				gateway.fault.Store(&fault)
			}
			for range 30 {
				_, cost := wallet.settlePayment(0)
				require.Less(t, cost.duration, 2200*time.Millisecond)
			}
		})
	}
}

func TestReleasedPhoneLearnsItsResultSoonAfterALongStall(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		const stall = 90 * time.Second
		n.shards[0].setFaults(&releasesRequests)
		for range 5 {
			n.shards[0].stallFor(stall)
			_, cost := wallet.settlePayment(0)
			require.Less(t, cost.duration, stall+15*time.Second)
		}
	})
}

func TestPhoneWithAHeldRequestDoesNotRetryFailingGateways(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		n.config.PinGateways = true
		for _, gateway := range n.shards[0].gateways[1:] {
			gateway.fault.Store(&gatewayFault{submitBody: []byte("no response")})
		}
		n.shards[0].stallFor(25 * time.Second)
		_, cost := wallet.settlePayment(0)
		require.LessOrEqual(t, cost.requestCount, int64(3))
	})
}

func TestPhoneKeepsAReportingGatewayInsteadOfASilentOne(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		const stall = 25 * time.Second
		n.shards[0].gateways[0].fault.Store(&gatewayFault{isWithholding: true})
		for range 12 {
			n.shards[0].stallFor(stall)
			_, cost := wallet.settlePayment(0)
			require.LessOrEqual(t, cost.requestCount, int64(2))
			require.Less(t, cost.duration, stall+time.Second)
		}
	})
}

func TestPhoneDoesNotRepeatARequestThatAGatewayHolds(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		holding := n.shards[0].gateways[0]
		for _, gateway := range n.shards[0].gateways[1:] {
			gateway.fault.Store(&gatewayFault{refusal: api.NewRefusal(api.RefusalCode_REFUSAL_CODE_OVERLOADED, "")})
		}
		n.shards[0].stallFor(time.Minute)
		previousCount := holding.streamCount.Load()
		wallet.settlePayment(0)
		require.EqualValues(t, 1, holding.streamCount.Load()-previousCount)
	})
}

func TestGatewayThatWithholdsAfterAnUnwatchedStallCostsOneProofLifetime(t *testing.T) {
	for _, isReplaying := range []bool{false, true} {
		runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
			const stall = 5500 * time.Millisecond
			n.shards[0].setFaults(&gatewayFault{
				reportInterval: time.Second, isWithholding: true, replaysStallProof: isReplaying, refusesWatches: true,
			})
			n.shards[0].stallFor(stall)
			time.AfterFunc(stall, func() { n.shards[0].repairIdleGateways() })
			_, cost := wallet.settlePayment(0)
			require.EqualValues(t, 2, cost.requestCount)
			require.Less(t, cost.duration, stall+protocol.StallProofLifetime)
		})
	}
}

func TestReleasedPhonePollsRarelyAndPaysOnce(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		const stall, paymentCount = 8 * time.Second, 10
		n.shards[0].setFaults(&releasesRequests)
		for range paymentCount {
			n.shards[0].stallFor(stall)
			_, cost := wallet.settlePayment(0)
			require.EqualValues(t, 1+1, cost.requestCount)
			require.Less(t, cost.duration, 16*time.Second) // The release at 1 s, and the longest delay of 14 s.
		}
		require.Zero(t, n.countListRequests())
		require.EqualValues(t, 10*(1+paymentCount), n.readReceivedAmount(0))
	})
}

func TestFloodOfStallReportsEndsTheAttempt(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, _ *phone) {
		flooding := n.shards[0].gateways[0]
		flooding.fault.Store(&gatewayFault{reportInterval: time.Millisecond, claimsStall: true, isWithholding: true})
		var durations []time.Duration
		for nonce := range uint64(30) {
			startedAt := time.Now()
			result := executeTransaction(t, n.newClient(client.Options{}), n.signTransfer(0, nonce+100))
			require.Equal(t, client.StatusSettled, result.Status)
			durations = append(durations, time.Since(startedAt))
		}
		require.Less(t, slices.Max(durations), 500*time.Millisecond)
	})
}

func TestOverloadInAProvenStallStartsNoSearch(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		n.shards[0].setFaults(&releasesRequests)
		n.shards[0].stallFor(30 * time.Second)
		overloaded := &gatewayFault{refusal: api.NewRefusal(api.RefusalCode_REFUSAL_CODE_OVERLOADED, "")}
		time.AfterFunc(5*time.Second, func() { n.shards[0].setFaults(overloaded) })
		time.AfterFunc(30*time.Second, func() { n.shards[0].setFaults(nil) })
		wallet.settlePayment(0)
		require.Zero(t, n.countListRequests())
	})
}

func TestStallProofOfTheSourceDoesNotPostponeTheRequestForTheCredit(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		n.shards[0].setFaults(&gatewayFault{reportInterval: single.StallReportInterval, lacksRelay: true})
		for range 5 {
			n.shards[0].stallFor(time.Second)
			_, cost := wallet.settlePayment(1)
			require.Less(t, cost.duration, 1500*time.Millisecond)
		}
	})
}

func TestPhoneRarelyRetriesFailingGatewaysInAProvenStall(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		const stall = 19 * time.Second
		n.shards[0].setFaults(&releasesRequests)
		n.shards[0].stallFor(stall)
		time.AfterFunc(2*time.Second, func() { n.shards[0].setFaults(&gatewayFault{submitBody: []byte("no response")}) })
		time.AfterFunc(stall, func() { n.shards[0].setFaults(nil) })
		_, cost := wallet.settlePayment(0)
		require.LessOrEqual(t, cost.requestCount, int64(1+5+1)) // The failures are at the earliest at about 8, 8, 8.5, 10.5 and 15.5 s.
	})
}
