package httplimit

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
)

func newLimiter() *Limiter {
	return New(Config{
		RequestsPerSecond: 2, ExemptNetworks: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")},
		WriteRefusal: func(writer http.ResponseWriter, _ *http.Request, refusal *api.Refusal) {
			_, _ = io.WriteString(writer, refusal.GetCode().String())
		},
	})
}

// newRequest returns a request that is only passed to a handler, and never sent.
func newRequest(client *Client, path string, contentLength int64, body io.Reader) *http.Request {
	request := httptest.NewRequestWithContext(context.WithValue(context.Background(), clientKey{}, client), http.MethodPost, path, body)
	request.ContentLength = contentLength
	return request
}

func serveRequest(handler http.Handler, request *http.Request) string {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, request)
	return recorder.Body.String()
}

func TestRateIsLimitedPerAddressOrIPv6Network(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newLimiter()
		handler := limiter.WrapHandler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		countAdmitted := func(address string) (count int) {
			for range 20 {
				if serveRequest(handler, newRequest(limiter.findClient(netip.MustParseAddr(address)), "/", 0, nil)) == "" {
					count++
				}
			}
			return count
		}
		const burst = 2 * burstSeconds
		require.Equal(t, []int{burst, burst, burst, 0, burst, 20}, []int{
			countAdmitted("192.0.2.1"), countAdmitted("192.0.2.2"),
			countAdmitted("2001:db8::1"), countAdmitted("2001:db8::2"), countAdmitted("2001:db8:0:1::1"), countAdmitted("10.1.1.1"),
		})
		time.Sleep(time.Second)
		require.Equal(t, 2, countAdmitted("192.0.2.1"))
	})
}

func TestOneClientCannotExhaustABudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, release := newLimiter(), make(chan struct{})
		blocking := limiter.WrapHandler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-release }))
		immediate := limiter.WrapHandler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		busy := limiter.findClient(netip.MustParseAddr("10.0.0.1"))
		other := limiter.findClient(netip.MustParseAddr("10.0.0.1"))
		const path = api.GatewayServiceSubmitProcedure
		for range 100 {
			go serveRequest(blocking, newRequest(busy, path, api.MaxRequestBytes, nil))
		}
		synctest.Wait()
		require.InDelta(t, budgetBytes[classSubmit]/2, limiter.budgets[classSubmit].usedBytes, 2*bodyExpansion*api.MaxRequestBytes)
		require.Equal(t, "REFUSAL_CODE_OVERLOADED", serveRequest(immediate, newRequest(busy, path, api.MaxRequestBytes, nil)))
		require.Empty(t, serveRequest(immediate, newRequest(other, path, api.MaxRequestBytes, nil)))
		require.Empty(t, serveRequest(immediate, newRequest(busy, api.GatewayServiceWatchCreditsProcedure, api.MaxRequestBytes, nil)))
		close(release)
		synctest.Wait()
		require.Zero(t, limiter.budgets[classSubmit].usedBytes)
	})
}

func TestOversizeBodyIsRefusedWithOrWithoutALength(t *testing.T) {
	limiter := newLimiter()
	var readErr error
	handler := limiter.WrapHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, readErr = io.Copy(io.Discard, request.Body)
	}))
	client := limiter.findClient(netip.MustParseAddr("10.0.0.1"))
	body := strings.NewReader(strings.Repeat("x", 2*maxBodyBytes))
	require.Equal(t, "REFUSAL_CODE_TOO_LARGE", serveRequest(handler, newRequest(client, "/", body.Size(), body)))
	require.Equal(t, 2*maxBodyBytes, body.Len(), "nothing is read")
	serveRequest(handler, newRequest(client, "/", -1, body))
	require.Equal(t, api.RefusalCode_REFUSAL_CODE_TOO_LARGE, api.FindRefusal(readErr).GetCode())
	require.Zero(t, limiter.budgets[classRead].usedBytes)
}

// pipeWriter is a response on a connection whose other end reads nothing.
type pipeWriter struct {
	http.ResponseWriter
	net.Conn
}

func (w pipeWriter) Write(data []byte) (int, error) { return w.Conn.Write(data) }

func TestWriteToAStuckReaderTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newLimiter()
		connection, _ := net.Pipe()
		startedAt := time.Now()
		limiter.WrapHandler(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, err := writer.Write([]byte("unread"))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		})).ServeHTTP(pipeWriter{httptest.NewRecorder(), connection},
			newRequest(limiter.findClient(netip.MustParseAddr("10.0.0.1")), "/", 0, nil))
		require.Equal(t, WriteTimeout, time.Since(startedAt))
	})
}

func TestOccasionalInvalidTransactionsDoNotMakeAClientSuspect(t *testing.T) {
	var client Client
	for range 1000 {
		client.RecordTransactions(95, 5)
	}
	require.False(t, client.IsSuspect())
	client.RecordTransactions(0, 1_000_000)
	require.True(t, client.IsSuspect())
	client.RecordTransactions(maxPenalty, 0)
	require.False(t, client.IsSuspect())
}

func TestUnreadResponsesCountTowardsTheBudget(t *testing.T) {
	limiter := New(Config{RequestsPerSecond: 1})
	client := limiter.findClient(netip.MustParseAddr("10.0.0.1"))
	largestBytes := int(budgetBytes[classRead] / responseExpansion)
	limiter.WrapHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		require.NoError(t, ChargeResponse(request.Context(), largestBytes/4))
		refusal := api.FindRefusal(ChargeResponse(request.Context(), largestBytes))
		require.Equal(t, api.RefusalCode_REFUSAL_CODE_OVERLOADED, refusal.GetCode())
		require.NoError(t, ChargeResponse(request.Context(), 0))
		require.EqualValues(t, requestOverheadBytes, client.usedBytes[classRead])
	})).ServeHTTP(httptest.NewRecorder(), newRequest(client, "/", 0, nil))
	require.Zero(t, limiter.budgets[classRead].usedBytes)
}
