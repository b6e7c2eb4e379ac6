package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
)

// refuseAsIncomplete makes the gateways of shard 0 respond to every transaction with HISTORY_INCOMPLETE and retryAfter.
func (n *mockNetwork) refuseAsIncomplete(retryAfter time.Duration) {
	refusal := &api.Refusal{Code: api.RefusalCode_REFUSAL_CODE_HISTORY_INCOMPLETE, RetryAfterMs: uint32(retryAfter.Milliseconds())}
	for _, gateway := range n.shards[0].gateways {
		gateway.fault.Store(&gatewayFault{resultRefusal: refusal})
	}
}

func TestPaymentWithAnExpiredReceiptIsUnknown(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		for _, payment := range []client.Payment{n.newPayment("invoice", 0), {Nonce: 1, Recipient: n.GetAccount(0, 2).Address, Amount: 1}} {
			n.clearFaults()
			requirePayment(t, n.openHost(), payment, client.StatusSettled)
			n.refuseAsIncomplete(0)
			startedAt := time.Now()
			require.ErrorContains(t, requirePayment(t, n.openHost(), payment, client.StatusUnknown).Err, "history_incomplete")
			require.Less(t, time.Since(startedAt), 3*time.Second)
		}
	})
}

func TestRepeatedPaymentWaitsForARepair(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		first := requirePayment(t, n.openHost(), n.newPayment("invoice", 0), client.StatusSettled)
		n.refuseAsIncomplete(2 * time.Second)
		time.AfterFunc(5*time.Second, n.clearFaults)
		require.Equal(t, first.ID, requirePayment(t, n.openHost(), n.newPayment("invoice", 0), client.StatusSettled).ID)
	})
}

func TestPointBeforeTheGatewaysHistoryIsRenewed(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{RecentKeys: fewRecentKeys}, func(t *testing.T, n *mockNetwork) {
		outdated := n.openHost()
		requirePayment(t, outdated, n.newPayment("first", 0), client.StatusSettled)
		time.Sleep(time.Second)
		requirePayment(t, n.openHost(), n.newPayment("second", 0), client.StatusSettled)
		n.forgetKeys()
		for _, gateway := range n.shards[0].gateways {
			gateway.fault.Store(&gatewayFault{lacksOldBlocks: true})
		}
		requirePayment(t, outdated, n.newPayment("third", 0), client.StatusSettled)
		require.EqualValues(t, 30, n.readReceivedAmount(0))
	})
}

func (n *mockNetwork) clearFaults() {
	for _, gateway := range n.shards[0].gateways {
		gateway.fault.Store(&gatewayFault{})
	}
}
