//go:build external

package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/testnet/knownissue"
	"github.com/nalora/nalora/protocol"
)

func TestKnownIssueFaultyGatewayDelaysPhone(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		const stall = 5500 * time.Millisecond
		n.shards[0].setFaults(&gatewayFault{reportInterval: time.Second, isWithholding: true, refusesWatches: true})
		n.shards[0].stallFor(stall)
		time.AfterFunc(stall, n.shards[0].repairIdleGateways)
		_, cost := wallet.settlePayment(0)
		assert.Less(knownissue.ExpectFailure(t), cost.duration-stall, 3*time.Second)
	})
}

func TestKnownIssueFrozenGatewayDelaysIdleFeed(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		const fullInterval = 12500 * time.Millisecond // Of a one-core gateway with as many feeds as it can hold.
		setShardFault(n, gatewayFault{proofInterval: fullInterval})
		payee, entries, _ := startFeed(t, n)
		time.Sleep(3 * time.Second)
		setShardFault(n, gatewayFault{proofInterval: fullInterval, isWithholding: true})
		n.shards[0].repairIdleGateways()
		_, err := n.openHost().Pay(t.Context(), client.Payment{Recipient: payee.GetAddress(), Amount: 1})
		require.NoError(t, err)
		paidAt := time.Now()
		<-entries
		assert.Less(knownissue.ExpectFailure(t), time.Since(paidAt), 4*time.Second)
	})
}

func TestKnownIssueFeeReturnsDuringOutage(t *testing.T) {
	runOnNetwork(t, feeOptions, func(t *testing.T, n *mockNetwork) {
		const feeAtCall = 1
		var isDown atomic.Bool
		host := openAccount(n.newOutageClient(&isDown), n.GetAccount(0, 1))
		requirePayment(t, host, n.newPayment("", 0), client.StatusSettled)
		n.scheduleFee(feeAtCall)
		time.Sleep(feeEpochDuration + time.Second)
		isDown.Store(true)
		n.scheduleFee(feeOptions.Fee)
		time.AfterFunc(feeEpochDuration+5*time.Second, func() { isDown.Store(false) })
		if result, _ := host.Pay(t.Context(), n.newPayment("invoice", 0)); result.Receipt != nil {
			assert.LessOrEqual(knownissue.ExpectFailure(t), result.Receipt.Fee, uint64(feeAtCall))
		}
	})
}

func TestKnownIssueUnknownIDWaitsForFrozenGateway(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		n.shards[0].gateways[0].fault.Store(&gatewayFault{isPaused: true})
		startedAt := time.Now()
		_, err := n.openHost().LookUpID(t.Context(), protocol.Hash{1})
		require.ErrorIs(t, err, client.ErrNotFound)
		assert.Less(knownissue.ExpectFailure(t), time.Since(startedAt), 5*time.Second)
	})
}

func TestKnownIssueExpiredCreditStaysDebited(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		requirePayment(t, n.openHost(), n.newPayment("invoice", 1), client.StatusSettled)
		n.shards[1].setFaults(&gatewayFault{lacksReceipts: true})
		result, err := n.openHost().LookUpKey(t.Context(), "invoice")
		require.NoError(t, err)
		assert.Equal(knownissue.ExpectFailure(t), client.StatusSettled, result.Status)
	})
}

func TestKnownIssueRetiredUnionSignsGatewayList(t *testing.T) {
	runOnNetwork(t, shortEpochs, func(t *testing.T, n *mockNetwork) {
		successor := protocol.Union{Threshold: 1, Keys: []protocol.PublicKey{n.DeriveKey("next union").PublicKey()}}
		n.shards[0].Update(func(chain *ledgertest.Chain) {
			resolution := protocol.NewResolutionOperation(chain.ApproveResolution(protocol.ResolutionContent{Union: &successor}))
			require.Zero(t, chain.AppendTransactions(chain.SignOperation(chain.GetAccount(3), resolution)).Receipts[0].Reason)
		})
		time.Sleep(sleepDuration)
		n.publishList(n.signList(nil, n.addGateways("retired"), nil))
		connected := n.newClient(client.Options{})
		_, err := openAccount(connected, n.GetAccount(0, 1)).GetBalance(t.Context())
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		assert.Equal(knownissue.ExpectFailure(t), n.config.Gateways, connected.ListGateways())
	})
}

func TestKnownIssueFutureBlockLooksCurrentLater(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{EpochDuration: 24 * time.Hour}, func(t *testing.T, n *mockNetwork) {
		blockTime := time.Now().Add(time.Minute)
		n.shards[0].Update(func(chain *ledgertest.Chain) { chain.AppendBlockAt(protocol.NewTimestamp(blockTime), protocol.Body{}) })
		replay := n.captureLag()
		requirePayment(t, n.openHost(), n.newPayment("", 0), client.StatusSettled)
		time.Sleep(time.Until(blockTime))
		n.shards[0].setFaults(replay)
		if balance, err := n.openHost().GetBalance(t.Context()); err == nil {
			assert.EqualValues(knownissue.ExpectFailure(t), initialBalance-10, balance.Account.Balance)
		}
	})
}

func TestKnownIssueEqualPaymentsUnderOneNonceMerge(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		payment := n.newPayment("", 0)
		payment.Nonce = 7
		requirePayment(t, n.openHost(), payment, client.StatusSettled)
		if second, _ := n.openHost().Pay(t.Context(), payment); second.Status == client.StatusSettled {
			assert.Equal(knownissue.ExpectFailure(t), 2*payment.Amount, n.readReceivedAmount(0), "two hosts report a settled payment")
		}
	})
}

func TestKnownIssueCheckoutFailsDuringOutage(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		var isDown atomic.Bool
		openDuringOutage := func(accountIndex int) *client.Account {
			isDown.Store(true)
			time.AfterFunc(time.Second, func() { isDown.Store(false) })
			return openAccount(n.newOutageClient(&isDown), n.GetAccount(0, accountIndex))
		}
		shop := n.openOnNewHost(0, 2)
		request, err := shop.CreateRequest(t.Context(), client.RequestTerms{Amount: 50})
		require.NoError(t, err)
		original := requireSettled(t)(openDuringOutage(1).Pay(t.Context(), client.Payment{Recipient: shop.GetAddress(), Amount: 50}))

		_, requestErr := openDuringOutage(1).PayRequest(t.Context(), request, client.RequestPaymentOptions{})
		_, _, refundErr := openDuringOutage(2).Refund(t.Context(), client.Refund{OriginalID: original.ID, ID: "return"})
		assert.Equal(knownissue.ExpectFailure(t), []error{nil, nil}, []error{requestErr, refundErr})
	})
}

func TestKnownIssueRequestPaymentExpiresInAStall(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		request, err := n.openOnNewHost(1, 2).CreateRequest(t.Context(), client.RequestTerms{Amount: 50, ValidFor: time.Hour})
		require.NoError(t, err)
		n.shards[0].isStalled.Store(true)
		time.AfterFunc(client.DefaultValidity+time.Minute, func() { n.shards[0].isStalled.Store(false) })

		payer := n.openHost()
		first, _ := payer.PayRequest(t.Context(), request, client.RequestPaymentOptions{})
		requireSettled(t)(payer.PayRequest(t.Context(), request, client.RequestPaymentOptions{}))
		assert.Equal(knownissue.ExpectFailure(t), client.StatusSettled, first.Status, "the first call ended with %v", first.Err)
	})
}
