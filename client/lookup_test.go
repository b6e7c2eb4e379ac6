package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

func TestLookupOfUnusedKeyOrNonceDoesNotWaitForFrozenGateway(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		requirePayment(t, n.openHost(), n.newPayment("paid", 0), client.StatusSettled)
		n.shards[0].gateways[0].fault.Store(&gatewayFault{isPaused: true})
		for _, lookUp := range []func(*client.Account) (client.Result, error){
			func(host *client.Account) (client.Result, error) { return host.LookUpKey(t.Context(), "unused") },
			func(host *client.Account) (client.Result, error) { return host.LookUpNonce(t.Context(), 1) },
		} {
			startedAt := time.Now()
			_, err := lookUp(n.openHost())
			require.ErrorIs(t, err, client.ErrNotFound)
			require.Less(t, time.Since(startedAt), 5*time.Second)
		}
	})
}

func TestRetentionHidesNeitherAnUnusedKeyNorTheRejectionOfAnOrder(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		host, firm := n.openHost(), n.GetAccount(0, 2)
		requirePayment(t, host, n.newPayment("paid", 0), client.StatusSettled)
		n.shards[0].setFaults(&gatewayFault{lacksReceipts: true})
		_, err := host.LookUpKey(t.Context(), "unused")
		require.ErrorIs(t, err, client.ErrNotFound)
		_, err = host.LookUpKey(t.Context(), "paid")
		requireRefusal(t, err, api.RefusalCode_REFUSAL_CODE_HISTORY_INCOMPLETE)

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		order := protocol.Order{OrderContent: protocol.OrderContent{
			Network: n.ID, Account: firm.Address, Nonce: 1, ValidUntil: protocol.NewTimestamp(time.Now().Add(time.Hour)),
			Recipient: host.GetAddress(), Amount: 1,
		}}
		order.Approve(n.DeriveKey("stranger"))
		_, err = host.ExecuteOrder(ctx, order)
		require.ErrorContains(t, err, "the submission is rejected (not_approved)")

		order.Approvals, order.Recipient, order.Amount = nil, protocol.Address{}, 0
		order.ValidUntil = protocol.NewTimestamp(time.Now().Add(-time.Hour))
		order.SetOperation(protocol.NewSetQuorumOperation(protocol.QuorumSettings{
			Quorum: protocol.Union{Threshold: 1, Keys: []protocol.PublicKey{firm.Key.PublicKey()}},
		}))
		order.Approve(firm.Key)
		result, err := host.ExecuteOrder(ctx, order)
		require.NoError(t, err)
		require.Equal(t, protocol.ReasonOrderExpired, result.Receipt.Reason)
	})
}

func TestBalanceAndTariffWaitForFrozenGatewayOnlyOnce(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		n.shards[0].gateways[0].fault.Store(&gatewayFault{isPaused: true})
		for range 60 {
			connected, startedAt := n.newClient(client.Options{}), time.Now()
			_, err := openAccount(connected, n.GetAccount(0, 1)).GetBalance(t.Context())
			require.NoError(t, err)
			_, err = connected.GetTariff(t.Context(), 0)
			require.NoError(t, err)
			require.Less(t, time.Since(startedAt), 3*time.Second)
		}
	})
}
