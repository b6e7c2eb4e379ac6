package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

func TestFalseDatesMoveNeitherATokensNorAPaymentsExpiry(t *testing.T) {
	for _, dateOffset := range []time.Duration{48 * time.Hour, -48 * time.Hour} {
		runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
			for _, gateway := range n.shards[0].gateways {
				gateway.fault.Store(&gatewayFault{dateOffset: dateOffset})
			}
			connected := n.newClient(client.Options{})
			account := openAccount(connected, n.GetAccount(0, 1))
			transaction, err := account.SignPayment(t.Context(), client.Payment{Recipient: n.GetAccount(0, 2).Address, Amount: 1})
			require.NoError(t, err)
			require.Error(t, connected.CheckClock())
			require.WithinDuration(t, time.Now().Add(client.DefaultValidity), transaction.ValidUntil.Time(), time.Minute)
			token, err := account.IssueToken(t.Context(), protocol.ScopeHistory)
			require.NoError(t, err)
			require.WithinDuration(t, time.Now().Add(20*time.Minute), token.ExpiresAt.Time(), time.Minute)
		})
	}
}
