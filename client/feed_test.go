package client_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/cli/wallet/proxy"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

// startFeed follows an account of shard 0 until the test ends.
func startFeed(t *testing.T, n *mockNetwork) (payee *client.Account, entries chan *protocol.Receipt, conditions chan error) {
	payee = openAccount(n.newClient(client.Options{}), n.GetAccount(0, 2))
	entries, conditions = make(chan *protocol.Receipt, 16), make(chan error, 16)
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	go func() {
		_ = payee.FollowFeed(ctx, 0, client.FeedCallbacks{
			OnEntry:  func(entry *protocol.Receipt) error { entries <- entry; return nil },
			OnStatus: func(condition error) { conditions <- condition },
		})
	}()
	return payee, entries, conditions
}

func setShardFault(n *mockNetwork, fault gatewayFault) {
	for _, gateway := range n.shards[0].gateways {
		gateway.fault.Store(&fault)
	}
}

func countFeeds(n *mockNetwork) (count int64) {
	for _, gateway := range n.shards[0].gateways {
		count += gateway.feedCount.Load()
	}
	return count
}

func TestFeedTellsAQuietAccountFromAStallAndFromARefusal(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		_, _, conditions := startFeed(t, n)
		time.Sleep(time.Minute)
		require.Empty(t, conditions)

		n.shards[0].isStalled.Store(true)
		time.Sleep(time.Minute)
		require.Len(t, conditions, 1)
		require.ErrorIs(t, <-conditions, client.ErrShardStalled)
		n.shards[0].isStalled.Store(false)
		require.NoError(t, <-conditions)

		setShardFault(n, gatewayFault{feedRefusal: api.NewRefusal(api.RefusalCode_REFUSAL_CODE_OVERLOADED, "too many feeds")})
		time.Sleep(time.Minute)
		require.Len(t, conditions, 1)
		condition := <-conditions
		require.ErrorIs(t, condition, client.ErrFeedUnavailable)
		require.ErrorContains(t, condition, "too many feeds")
		setShardFault(n, gatewayFault{})
		require.NoError(t, <-conditions)
	})
}

func TestProxyFeedReportsAStallOnlyOnRequest(t *testing.T) {
	for query, expected := range map[string]string{
		"": `^ {3,4}$`, "?status=true": `^({"feed_status":"stalled","message":".+"}\n){1,2}({"feed_status":"current"}\n){2,3}$`,
	} {
		runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
			account := openAccount(n.newClient(client.Options{}), n.GetAccount(0, 2))
			handler := proxy.NewHandler(proxy.Config{Account: account, Token: "token", Timeout: time.Minute})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			n.shards[0].isStalled.Store(true)
			time.AfterFunc(30*time.Second, func() { n.shards[0].isStalled.Store(false) })
			request, response := httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/feed"+query, nil), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer token")
			require.PanicsWithValue(t, http.ErrAbortHandler, func() { handler.ServeHTTP(response, request) })
			require.Regexp(t, expected, response.Body.String())
		})
	}
}

func TestFeedKeepsItsStreamThroughALongIntervalThatTwoGatewaysAnnounce(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		setShardFault(n, gatewayFault{proofInterval: 55 * time.Second})
		_, _, conditions := startFeed(t, n)
		time.Sleep(5 * time.Minute)
		require.EqualValues(t, 2, countFeeds(n))
		require.Empty(t, conditions)

		n.shards[0].isStalled.Store(true)
		require.ErrorIs(t, <-conditions, client.ErrShardStalled)
		initialCount := countFeeds(n)
		time.Sleep(5 * time.Minute)
		require.LessOrEqual(t, countFeeds(n)-initialCount, int64(6), "a stalled feed must not poll")
	})
}

func TestOneGatewayCannotDelayAFeedByAnnouncingALongInterval(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		payee, entries, _ := startFeed(t, n)
		time.Sleep(5 * time.Second)
		for _, gateway := range n.shards[0].gateways {
			if gateway.feedCount.Load() > 0 {
				gateway.fault.Store(&gatewayFault{proofInterval: 55 * time.Second, isWithholding: true})
			}
		}
		time.Sleep(5 * time.Second)
		_, err := openAccount(n.newClient(client.Options{}), n.GetAccount(0, 1)).
			Pay(t.Context(), client.Payment{Recipient: payee.GetAddress(), Amount: 1})
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		require.Len(t, entries, 1)
	})
}

// restartingSigner fails while isDown is set.
type restartingSigner struct {
	client.Signer
	isDown atomic.Bool
}

func (s *restartingSigner) Sign(ctx context.Context, message []byte) (protocol.Signature, error) {
	if s.isDown.Load() {
		return protocol.Signature{}, syscall.ECONNREFUSED
	}
	return s.Signer.Sign(ctx, message)
}

func TestFeedOutlastsARestartOfItsSigner(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		owner := n.GetAccount(0, 2)
		signer := &restartingSigner{Signer: client.NewKeySigner(owner.Key)}
		account := n.newClient(client.Options{}).OpenAccount(client.AccountConfig{Address: owner.Address, Signer: signer})
		time.AfterFunc(11*time.Minute, func() { // The next stream needs a new token.
			signer.isDown.Store(true)
			n.shards[0].stallFor(30 * time.Second)
			time.AfterFunc(30*time.Second, func() { signer.isDown.Store(false) })
		})
		ctx, cancel := context.WithTimeout(t.Context(), 13*time.Minute)
		defer cancel()
		require.ErrorIs(t, account.FollowEntries(ctx, 0, func(*protocol.Receipt) error { return nil }),
			context.DeadlineExceeded)
	})
}

func TestStallDoesNotLengthenTheWaitOfAFeedForAFrozenGateway(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		payee, entries, _ := startFeed(t, n)
		payer := n.openHost()
		time.Sleep(5 * time.Second)
		n.shards[0].isStalled.Store(true)
		time.Sleep(50 * time.Second)
		n.shards[0].gateways[0].fault.Store(&gatewayFault{isPaused: true})
		time.Sleep(10 * time.Second)
		n.shards[0].isStalled.Store(false)
		_, err := payer.Pay(t.Context(), client.Payment{Recipient: payee.GetAddress(), Amount: 1})
		require.NoError(t, err)
		paidAt := time.Now()
		<-entries
		require.Less(t, time.Since(paidAt), 5*time.Second)
	})
}

func TestReadOutlastsALackOfFileDescriptors(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		availableAt := time.Now().Add(15 * time.Second)
		connected, err := client.New(n.config, client.Options{
			DialGateway: func(ctx context.Context, gateway client.Gateway, address string) (net.Conn, error) {
				if time.Now().Before(availableAt) {
					return nil, &net.OpError{Op: "dial", Err: syscall.EMFILE}
				}
				return n.dialGateway(ctx, gateway, address)
			},
		})
		require.NoError(t, err)
		defer connected.Close()
		_, err = openAccount(connected, n.GetAccount(0, 1)).GetBalance(t.Context())
		require.NoError(t, err)
	})
}
