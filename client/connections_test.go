package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
)

func TestOneTransferOpensOneConnectionUnlessTheClientIsPrepared(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		var dialCount atomic.Int64
		connected, err := client.New(n.config, client.Options{
			DialGateway: func(ctx context.Context, gateway client.Gateway, address string) (net.Conn, error) {
				dialCount.Add(1)
				return n.dialGateway(ctx, gateway, address)
			},
		})
		require.NoError(t, err)
		defer connected.Close()
		require.Equal(t, client.StatusSettled, executeTransaction(t, connected, n.signTransfer(0, 1)).Status)
		require.EqualValues(t, 1, dialCount.Load())
		require.NoError(t, connected.Prepare(t.Context(), 0))
		time.Sleep(time.Second)
		require.EqualValues(t, 1+gatewaysPerShard, dialCount.Load())
	})
}
