package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

func TestLookUpKeysReturnsEachResultAndExecutesNothing(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		account := n.openHost()
		overdraft, imported, unexecuted := n.newPayment("overdraft", 0), n.newPayment("", 1), n.newPayment("unexecuted", 0)
		overdraft.Amount, imported.Nonce, unexecuted.Nonce = protocol.MaxAmount, 1, 2
		requirePayment(t, account, n.newPayment("local", 0), client.StatusSettled)
		requirePayment(t, account, n.newPayment("remote", 1), client.StatusSettled)
		requirePayment(t, account, overdraft, client.StatusRejected)
		requirePayment(t, account, imported, client.StatusSettled)
		imported.Key = "imported"
		require.NoError(t, account.ImportKey(t.Context(), imported))
		require.NoError(t, account.ImportKey(t.Context(), unexecuted))
		_, err := account.CancelKey(t.Context(), "cancelled")
		require.NoError(t, err)

		keys := []string{"local", "remote", "overdraft", "imported", "unexecuted", "cancelled", "unused"}
		statuses := map[string]client.Status{}
		require.NoError(t, n.openHost().LookUpKeys(t.Context(), keys, func(index int, result client.Result) {
			statuses[keys[index]] = result.Status
		}))
		require.Equal(t, map[string]client.Status{
			"local": client.StatusSettled, "remote": client.StatusSettled, "overdraft": client.StatusRejected,
			"imported": client.StatusSettled, "unexecuted": client.StatusUnknown, "cancelled": client.StatusNotExecuted,
			"unused": client.StatusUnknown,
		}, statuses)
		requirePayment(t, account, n.newPayment("unused", 0), client.StatusSettled)
		require.EqualValues(t, 20, n.readReceivedAmount(0))
	})
}

func TestStoredEntriesAreThoseThatAnyGatewayKeeps(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		account := n.openHost()
		payEachSecond(t, n, account, 20)
		for expiredCount := range uint64(21) {
			for index, gateway := range n.shards[0].gateways {
				gateway.fault.Store(&gatewayFault{expiredCount: expiredCount + 5*uint64(index)})
			}
			var amounts []uint64
			require.NoError(t, account.ReadStoredEntries(t.Context(), 2, 19, func(entry *protocol.Receipt) {
				amounts = append(amounts, entry.Amount)
			}))
			require.ElementsMatch(t, listAmounts(max(2, expiredCount)+1, 19), amounts, "with %d expired entries", expiredCount)
		}
	})
}
