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
func (n *mockNetwork) captureLag() *gatewayFault {
	token, err := n.openHost().IssueToken(n.t.Context(), protocol.ScopeBalance)
	require.NoError(n.t, err)
	view, err := n.shards[0].FetchAccount(n.t.Context(), token, 0, 0)
	require.NoError(n.t, err)
	return &gatewayFault{laggingView: view}
}

func TestOneGatewayCannotReplayAFutureBlockWhenItsTimeComes(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{EpochDuration: 24 * time.Hour}, func(t *testing.T, n *mockNetwork) {
		blockTime := time.Now().Add(time.Minute)
		n.shards[0].Update(func(chain *ledgertest.Chain) { chain.AppendBlockAt(protocol.NewTimestamp(blockTime), protocol.Body{}) })
		replay := n.captureLag()
		requirePayment(t, n.openHost(), n.newPayment("", 0), client.StatusSettled)
		time.Sleep(time.Until(blockTime))
		n.shards[0].gateways[0].fault.Store(replay)
		for range 40 { // Each client asks a random gateway first.
			host := n.openHost()
			for range 2 {
				balance, err := host.GetBalance(t.Context())
				require.NoError(t, err)
				require.EqualValues(t, initialBalance-10, balance.Account.Balance)
			}
		}
	})
}

func TestBalanceUnderAFutureBlockTimeIsCurrentOnlyIfTheShardAdvances(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{EpochDuration: 24 * time.Hour}, func(t *testing.T, n *mockNetwork) {
		n.shards[0].Update(func(chain *ledgertest.Chain) {
			chain.AppendBlockAt(protocol.NewTimestamp(time.Now().Add(time.Hour)), protocol.Body{})
		})
		n.shards[0].gateways[0].fault.Store(n.captureLag())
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

func TestBalanceIncludesAPaymentOfAnotherClientWithTheSameStore(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		time.Sleep(2 * idleBlockInterval)
		wallet, owner, lag := n.newPhone(), n.GetAccount(0, 1), n.captureLag()
		running := wallet.openClient()
		_, err := running.GetHeader(t.Context(), 0)
		require.NoError(t, err)
		payment := n.newPayment("", 0)
		payment.Nonce = 1
		requirePayment(t, openAccount(wallet.openClient(), owner), payment, client.StatusSettled)
		n.shards[0].setFaults(lag)
		for _, connected := range []*client.Client{running, wallet.openClient()} {
			_, err := openAccount(connected, owner).GetBalance(t.Context())
			require.ErrorIs(t, err, lightclient.ErrBehind)
		}
	})
}

func TestRunningClientHaltsOnEvidenceThatAnotherHasStored(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		wallet, owner := n.newPhone(), n.GetAccount(0, 1)
		reader, payer := wallet.openClient(), wallet.openClient()
		for _, connected := range []*client.Client{reader, payer} {
			requirePayment(t, openAccount(connected, owner), n.newPayment("", 0), client.StatusSettled)
		}
		checkpoint, err := reader.GetCheckpoint(0)
		require.NoError(t, err)
		halted := *checkpoint
		halted.Evidence = &lightclient.Evidence{Trusted: halted.Document}
		require.NoError(t, wallet.store.SaveCheckpoint(&halted))
		_, err = openAccount(reader, owner).GetBalance(t.Context())
		require.ErrorAs(t, err, new(*lightclient.ConflictError))
		_, err = payer.Execute(t.Context(), client.Submission{Transaction: n.signTransfer(0, 1)})
		require.ErrorAs(t, err, new(*lightclient.ConflictError))
	})
}

func TestFeedResumesAfterAnEntryThatOnlyStaleGatewaysLack(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		time.Sleep(2 * idleBlockInterval)
		lag := n.captureLag()
		for range 2 {
			requirePayment(t, n.openHost(), n.newPayment("", 0), client.StatusSettled)
		}
		time.Sleep(15 * time.Second)
		n.shards[0].setFaults(lag)
		require.ErrorAs(t, n.openHost().CheckSequence(t.Context(), 1), new(*lightclient.StaleError))
		time.AfterFunc(time.Minute, func() { n.shards[0].setFaults(nil) })
		errReceived, conditions := errors.New("received"), []error{}
		require.ErrorIs(t, n.openHost().FollowFeed(t.Context(), 1, client.FeedCallbacks{
			OnEntry:  func(*protocol.Receipt) error { return errReceived },
			OnStatus: func(condition error) { conditions = append(conditions, condition) },
		}), errReceived)
		require.ErrorIs(t, conditions[0], client.ErrShardStalled)
	})
}

func TestStallAtAnEpochBoundaryKeepsResultsAndShowsTheStaleBalance(t *testing.T) {
	runOnNetwork(t, feeOptions, func(t *testing.T, n *mockNetwork) {
		requirePayment(t, n.openHost(), n.newPayment("invoice", 1), client.StatusSettled)
		time.Sleep(2*feeEpochDuration - 5*time.Second)
		n.shards[1].isStalled.Store(true)
		time.Sleep(6 * time.Second)
		n.shards[1].produceBlock(n.shards) // It closes epoch 1.
		time.Sleep(15 * time.Second)
		first, second := n.newPhone(), n.newPhone()
		result, err := openAccount(first.openClient(), n.GetAccount(0, 1)).LookUpKey(t.Context(), "invoice")
		require.NoError(t, err)
		require.Equal(t, client.StatusSettled, result.Status, "%v", result.Err)

		adopted, err := first.store.LoadCheckpoint(n.ID, 1)
		require.NoError(t, err)
		adopted.Closing = nil
		require.NoError(t, second.store.SaveCheckpoint(adopted))
		_, err = openAccount(second.openClient(), n.GetAccount(1, 2)).GetBalance(t.Context())
		require.ErrorAs(t, err, new(*lightclient.StaleError))
	})
}

func TestRepeatedCallsShareThePaymentThatTheFirstLeftPending(t *testing.T) {
	for stalledShard, expected := range []client.Status{client.StatusUnknown, client.StatusDebited} {
		runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
			host, payment := openAccount(n.newClient(client.Options{MaxPending: 1}), n.GetAccount(0, 1)), n.newPayment("invoice", 1)
			n.shards[stalledShard].isStalled.Store(true)
			for range 5 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				result, err := host.Pay(ctx, payment)
				cancel()
				require.ErrorIs(t, err, context.DeadlineExceeded)
				require.Equal(t, expected, result.Status)
				require.NotZero(t, result.ID)
			}
			time.AfterFunc(client.DefaultValidity, func() { n.shards[stalledShard].isStalled.Store(false) })
			requirePayment(t, host, payment, client.StatusSettled)
		})
	}
}

func TestSilentGatewayDoesNotDelayAReadAfterAStall(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		host := n.openHost()
		require.NoError(t, host.SyncKeys(t.Context()))
		n.shards[0].isStalled.Store(true)
		n.shards[0].gateways[0].fault.Store(&gatewayFault{isPaused: true})
		time.Sleep(15 * time.Second)
		time.AfterFunc(5*time.Second, func() { n.shards[0].isStalled.Store(false) })
		startedAt := time.Now()
		require.NoError(t, host.SyncKeys(t.Context()))
		require.Less(t, time.Since(startedAt), 8*time.Second)
	})
}

func TestRepeatedExecutionsShareTheTransferThatTheFirstLeftPending(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		connected, submission := n.newClient(client.Options{MaxPending: 1}), client.Submission{Transaction: n.signTransfer(1, 1)}
		n.shards[1].isStalled.Store(true)
		for range 3 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			result, _ := connected.Execute(ctx, submission)
			cancel()
			require.Equal(t, client.StatusDebited, result.Status)
		}
	})
}
