package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/lightclient"
)

func TestPhoneInABacklogRarelyHedgesAfterItsProofHasExpired(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		const stall, backlog = 5 * time.Second, 40 * time.Second
		n.shards[0].setFaults(&gatewayFault{reportInterval: single.StallReportInterval, resultDelay: backlog})
		n.shards[0].stallFor(stall)
		time.AfterFunc(stall, func() {
			for _, gateway := range n.shards[0].gateways {
				if gateway.openRequestCount.Load() == 0 {
					gateway.fault.Store(&gatewayFault{refusal: api.NewRefusal(api.RefusalCode_REFUSAL_CODE_OVERLOADED, "")})
				}
			}
		})
		_, cost := wallet.settlePayment(0)
		require.LessOrEqual(t, cost.requestCount, int64(1+4)) // The hedges are at the earliest at 20, 27, 34 and 41 s.
		require.Less(t, cost.duration, stall+backlog+time.Second)
	})
}

func TestResultAfterAStallPastTheEndOfAnEpochCausesNoRequest(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{EpochDuration: time.Minute}, func(t *testing.T, n *mockNetwork) {
		const stall = 70 * time.Second
		wallet := n.newPhone()
		wallet.settlePayment(0)
		time.Sleep(55 * time.Second)
		n.shards[0].setFaults(&gatewayFault{reportInterval: single.StallReportInterval, witnessDelay: 25 * time.Second})
		n.shards[0].stallFor(stall)
		_, cost := wallet.settlePayment(0)
		require.Equal(t, []int64{1 + 2, 1}, []int64{cost.dialCount, cost.requestCount}) // Two dials are the watches.
		require.Less(t, cost.duration, stall+4*blockInterval)
	})
}

func TestUnwatchedStallPastTheEndOfAnEpochCostsOnlyTheWitnessesInTheirTurn(t *testing.T) {
	for name, test := range map[string]struct{ stall, requestedDelay, expectedDelay time.Duration }{
		"requested delay":              {70 * time.Second, 25 * time.Second, 25 * time.Second},
		"longer than any gateway's":    {70 * time.Second, time.Hour, 45 * time.Second},
		"longer than the phone's wait": {10 * time.Second, time.Hour, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, ledgertest.Options{EpochDuration: time.Minute}, func(t *testing.T, n *mockNetwork) {
				wallet := n.newPhone()
				wallet.settlePayment(0)
				time.Sleep(55 * time.Second)
				n.shards[0].setFaults(&gatewayFault{
					reportInterval: single.StallReportInterval, witnessDelay: test.requestedDelay, refusesWatches: true,
				})
				n.shards[0].stallFor(test.stall)
				_, cost := wallet.settlePayment(0)
				require.EqualValues(t, 1+2, cost.requestCount)
				require.LessOrEqual(t, cost.dialCount, int64(1+2+2)) // Two dials are the watches.
				require.InDelta(t, test.stall+test.expectedDelay, cost.duration, float64(time.Second))
			})
		})
	}
}

func TestPhoneThatPaysInAnOverdueEpochAsksOneGatewayForTheFee(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{EpochDuration: time.Minute, Fee: 2}, func(t *testing.T, n *mockNetwork) {
		wallet := n.newPhone()
		wallet.settlePayment(0)
		n.shards[0].setFaults(&reportsStalls)
		n.shards[0].stallFor(100 * time.Second)
		time.Sleep(80 * time.Second)
		previousCount, requestCounts := n.countHTTPRequests(), make(chan int64, 1)
		time.AfterFunc(10*time.Second, func() { requestCounts <- n.countHTTPRequests() })
		wallet.settlePayment(0)
		require.EqualValues(t, 1+2+1, <-requestCounts-previousCount) // The fee, its witnesses and the transfer.
	})
}

func TestStoredFeeOfAnOverdueEpochIsTheLimitIfItsReadOutlastsTheStall(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{EpochDuration: time.Minute, Fee: 2}, func(_ *testing.T, n *mockNetwork) {
		wallet := n.newPhone()
		wallet.settlePayment(0)
		n.scheduleFee(1) // An unchanged fee would be the limit in any epoch.
		n.shards[0].stallFor(100 * time.Second)
		time.Sleep(80 * time.Second)
		n.shards[0].setFaults(&gatewayFault{isPaused: true})
		time.AfterFunc(21*time.Second, func() { n.shards[0].setFaults(nil) })
		wallet.settlePayment(0)
	})
}

func TestFirstContactWhoseWitnessesOutlastTheStallPaysUpToTheFeeOfTheOverdueEpoch(t *testing.T) {
	for nextFee, expected := range map[uint64]client.Status{1: client.StatusSettled, 2: client.StatusSettled, 3: client.StatusRefused} {
		runOnNetwork(t, ledgertest.Options{EpochDuration: 2 * time.Minute, Fee: 2}, func(t *testing.T, n *mockNetwork) {
			n.scheduleFee(nextFee)
			n.shards[0].stallFor(165 * time.Second)
			time.Sleep(150 * time.Second)
			n.shards[0].gateways[2].fault.Store(&gatewayFault{isPaused: true})
			for _, gateway := range n.shards[1].gateways {
				gateway.fault.Store(&gatewayFault{isPaused: true})
			}
			time.AfterFunc(22*time.Second, func() { n.shards[0].setFaults(nil) })
			account := openAccount(n.newClient(client.Options{}), n.GetAccount(0, 1))
			result, _ := account.Pay(t.Context(), client.Payment{Recipient: n.GetAccount(0, 2).Address, Amount: 1})
			require.Equal(t, expected, result.Status, result.Err)
		})
	}
}

func TestPeerCommitteeThatArrivesWithTheCreditSparesTheRequestsToTheDestination(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{EpochDuration: time.Minute}, func(t *testing.T, n *mockNetwork) {
		time.Sleep(3*time.Minute + 30*time.Second)
		wallet := n.newPhone()
		wallet.settlePayment(0) // It catches up with its own shard only.
		n.shards[0].setFaults(&gatewayFault{hasLateCommittee: true})
		_, cost := wallet.settlePayment(1)
		require.Equal(t, []int64{1, 1}, []int64{cost.dialCount, cost.requestCount})
	})
}

func TestConnectionForTheCreditStartsNoSearchAfterAStall(t *testing.T) {
	for offset := time.Duration(0); offset < lightclient.SearchDelay; offset += 500 * time.Millisecond {
		runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
			wallet.link.Delay = 300 * time.Millisecond
			n.shards[0].setFaults(&gatewayFault{reportInterval: single.StallReportInterval, lacksRelay: true})
			n.shards[0].stallFor(30*time.Second + offset)
			previousCount := n.countListRequests()
			wallet.settlePayment(1)
			require.Equal(t, previousCount, n.countListRequests())
		})
	}
}
