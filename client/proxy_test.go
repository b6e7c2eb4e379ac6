package client_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/cli/wallet/proxy"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
)

// These tests of the verifying proxy need the mock network.

func newProxy(account *client.Account) http.Handler {
	return proxy.NewHandler(proxy.Config{Account: account, Token: "token", Timeout: time.Minute})
}

func postToProxy(ctx context.Context, handler http.Handler, path, body string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequestWithContext(ctx, http.MethodPost, path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header = http.Header{"Authorization": {"Bearer token"}, "Idempotency-Key": {"invoice"}}
	handler.ServeHTTP(response, request)
	return response
}

func TestProxyKeepsTheFeeLimitOfTheRequestsArrival(t *testing.T) {
	for _, path := range []string{"/v1/payments", "/v1/keys/invoice/cancel"} {
		runOnNetwork(t, feeOptions, func(t *testing.T, n *mockNetwork) {
			requirePayment(t, n.openHost(), n.newPayment("earlier", 0), client.StatusSettled)
			connected := n.newClient(client.Options{})
			_, err := connected.GetTariff(t.Context(), 0)
			require.NoError(t, err)
			n.scheduleFee(5000)
			time.Sleep(feeEpochDuration - 2*time.Second)
			n.shards[0].setFaults(&gatewayFault{keyDelay: 3 * time.Second}) // The check of the key outlasts the epoch.
			body := ""
			if path == "/v1/payments" {
				body = fmt.Sprintf(`{"recipient": "%s", "amount": 10}`, n.GetAccount(0, 2).Address)
			}
			response := postToProxy(t.Context(), newProxy(openAccount(connected, n.GetAccount(0, 1))), path, body)
			require.Contains(t, response.Body.String(), "fee_above_limit")
		})
	}
}

func TestCancellationsOfADebitedPaymentLeaveProxySlotsFree(t *testing.T) {
	const requestCount, maxOverdueCredits = 1100, 1024
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		account := n.openHost()
		n.shards[1].isStalled.Store(true)
		payCtx, endPayment := context.WithTimeout(t.Context(), 2*time.Second)
		defer endPayment()
		result, _ := account.Pay(payCtx, n.newPayment("invoice", 1))
		require.Equal(t, client.StatusDebited, result.Status)
		handler := newProxy(account)
		var requests sync.WaitGroup
		var debitedCount atomic.Int64
		ctx, cancel := context.WithCancel(t.Context())
		for range requestCount {
			requests.Go(func() {
				if strings.Contains(postToProxy(ctx, handler, "/v1/keys/invoice/cancel", "").Body.String(), `"debited"`) {
					debitedCount.Add(1)
				}
			})
		}
		time.Sleep(10 * time.Second)
		endedCount := debitedCount.Load()
		cancel()
		requests.Wait()
		require.EqualValues(t, requestCount-maxOverdueCredits, endedCount)
	})
}

func TestStatementOverHTTP10IsCompleteOrAnError(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		account := n.openHost()
		payEachSecond(t, n, account, 600)
		n.shards[0].setFaults(&gatewayFault{entryDelay: time.Millisecond})
		listener, server := &pipeListener{make(chan net.Conn), make(chan struct{})}, &http.Server{Handler: newProxy(account)}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		for _, expectedStatus := range []int{http.StatusOK, http.StatusServiceUnavailable} {
			if expectedStatus != http.StatusOK {
				time.AfterFunc(500*time.Millisecond, func() {
					for _, gateway := range n.shards[0].gateways {
						_ = gateway.server.Close()
					}
				})
			}
			near, far := net.Pipe()
			listener.conns <- far
			_, err := io.WriteString(near, "GET /v1/statement HTTP/1.0\r\nAuthorization: Bearer token\r\n\r\n")
			require.NoError(t, err)
			response, err := http.ReadResponse(bufio.NewReader(near), nil)
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, expectedStatus, response.StatusCode)
			require.True(t, json.Valid(body))
			require.EqualValues(t, len(body), response.ContentLength)
		}
	})
}

func TestErrorPageOfAReverseProxyIsAnOutage(t *testing.T) {
	genesis := ledgertest.NewNetwork(ledgertest.Options{}).Genesis
	for _, status := range []int{http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "text/html")
			writer.WriteHeader(status)
		}))
		defer server.Close()
		network, err := client.NewNetwork(genesis, []client.Gateway{{URL: server.URL, Operator: "test"}})
		require.NoError(t, err)
		connected, err := client.New(network, client.Options{})
		require.NoError(t, err)
		defer connected.Close()
		_, err = connected.GetTariff(t.Context(), 0)
		require.True(t, client.IsOutage(err), "%v", err)
	}
}
