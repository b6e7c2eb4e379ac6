package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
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
