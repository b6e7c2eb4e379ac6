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

func (s *mockShard) countOpenRequests() (count int64) {
	for _, gateway := range s.gateways {
		count += gateway.openRequestCount.Load()
	}
	return count
}

func TestPhoneAsksThreeOperatorsOnceInAReportedStall(t *testing.T) {
	const stall = 29 * time.Second
	for destination, expectedCount := range []int64{3, 4} { // The fourth is that of the debit.
		runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
			stalled := n.shards[destination]
			stalled.stallFor(stall)
			_, cost := wallet.settlePayment(protocol.ShardID(destination))
			require.Equal(t, []int64{expectedCount, expectedCount}, []int64{cost.dialCount, cost.requestCount})
			require.Less(t, cost.duration, stall+time.Second)
			var spareCount int64
			for _, gateway := range stalled.gateways {
				spareCount += gateway.spareRequestCount.Load()
			}
			require.EqualValues(t, 2, spareCount)
		})
	}
}

func TestTwoGatewaysConfirmAStallIfOneOperatorRunsAll(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		for index := range n.shards[0].gateways {
			n.config.Gateways[index].Operator = "only"
		}
		n.shards[0].stallFor(29 * time.Second)
		_, cost := wallet.settlePayment(0)
		require.EqualValues(t, 2, cost.requestCount)
	})
}

func TestLongReportedStallCostsAPhoneFewRequestsAndNoDelay(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		const stall = 9 * time.Minute
		n.shards[0].stallFor(stall)
		openCounts := make(chan int64, 1)
		time.AfterFunc(stall-time.Second, func() { openCounts <- n.shards[0].countOpenRequests() })
		_, cost := wallet.settlePayment(0)
		// The shortest delays put hedges at 30, 75, 142, 243, 363 and 483 s, and the longest put the second at 315 s.
		require.LessOrEqual(t, cost.requestCount, int64(2+6))
		require.Positive(t, n.countListRequests())
		require.Less(t, cost.duration, stall+time.Second)
		require.EqualValues(t, 2, <-openCounts)
	})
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

func TestPhoneWithAHeldRequestRarelyRetriesFailingGateways(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		n.config.PinGateways = true
		for _, gateway := range n.shards[0].gateways[1:] {
			gateway.fault.Store(&gatewayFault{submitBody: []byte("no response")})
		}
		n.shards[0].stallFor(25 * time.Second)
		_, cost := wallet.settlePayment(0)
		require.LessOrEqual(t, cost.requestCount, int64(3+5)) // After the first three, at 1, 1, 1.5, 3.5 and 11.5 s.
	})
}

func TestPhoneKeepsTwoReportingGatewaysBesideASilentOne(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		const stall = 25 * time.Second
		n.shards[0].gateways[0].fault.Store(&gatewayFault{isWithholding: true})
		for range 12 {
			n.shards[0].stallFor(stall)
			_, cost := wallet.settlePayment(0)
			require.LessOrEqual(t, cost.requestCount, int64(3))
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

func TestStallReportExpiresOnASilentConnection(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		for range 12 {
			n.shards[0].setFaults(&gatewayFault{reportInterval: time.Hour, isWithholding: true})
			n.shards[0].stallFor(2 * time.Second)
			time.AfterFunc(2*time.Second, func() { n.shards[0].setFaults(nil) })
			_, cost := wallet.settlePayment(0)
			require.Less(t, cost.duration, 2*single.StallReportInterval+time.Second)
		}
	})
}

func TestReleasedPhonePollsRarelyAndPaysOnce(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		const stall, paymentCount = 8 * time.Second, 10
		n.shards[0].setFaults(&releasesRequests)
		for range paymentCount {
			n.shards[0].stallFor(stall)
			_, cost := wallet.settlePayment(0)
			require.EqualValues(t, 3+1, cost.requestCount)
			require.Less(t, cost.duration, 18*time.Second) // The third release at 3 s, and the longest delay of 14 s.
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

func TestOverloadInAConfirmedStallStartsNoSearch(t *testing.T) {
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
