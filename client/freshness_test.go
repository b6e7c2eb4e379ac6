package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// captureLag returns the fault of a gateway that keeps serving the payer's present state.
func (n *mockNetwork) captureLag(checkpointHeight uint64) *gatewayFault {
	token, err := n.openHost().IssueToken(n.t.Context(), protocol.ScopeBalance)
	require.NoError(n.t, err)
	view, err := n.shards[0].FetchAccount(n.t.Context(), token, checkpointHeight, 0)
	require.NoError(n.t, err)
	return &gatewayFault{laggingView: view}
}

func TestBalanceUnderAFutureBlockTimeIsCurrentOnlyIfTheShardAdvances(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{EpochDuration: 24 * time.Hour}, func(t *testing.T, n *mockNetwork) {
		n.shards[0].Update(func(chain *ledgertest.Chain) {
			chain.AppendBlockAt(protocol.NewTimestamp(time.Now().Add(time.Hour)), protocol.Body{})
		})
		n.shards[0].gateways[0].fault.Store(n.captureLag(0))
		running := n.openHost()
		requirePayment(t, running, n.newPayment("", 0), client.StatusSettled)
		time.Sleep(25 * time.Second)
		for range 20 {
			balance, err := n.openHost().GetBalance(t.Context())
			require.NoError(t, err)
			require.EqualValues(t, initialBalance-10, balance.Account.Balance)
		}

		ctx, cancel := context.WithCancelCause(t.Context())
		defer cancel(nil)
		go func() { _ = running.FollowFeed(ctx, 1, client.FeedCallbacks{OnStatus: cancel}) }()
		time.Sleep(time.Minute)
		require.NoError(t, context.Cause(ctx))
		n.shards[0].isStalled.Store(true)
		time.Sleep(15 * time.Second)
		for _, host := range []*client.Account{running, n.openHost()} {
			_, err := host.GetBalance(t.Context())
			stale, isStale := errors.AsType[*lightclient.StaleError](err)
			require.True(t, isStale, "%v", err)
			require.EqualValues(t, initialBalance-10, stale.Balance.Account.Balance)
		}
		require.ErrorIs(t, context.Cause(ctx), client.ErrShardStalled)
	})
}
