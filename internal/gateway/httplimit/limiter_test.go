package httplimit

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
)

const (
	overloaded = "REFUSAL_CODE_OVERLOADED"
	submitPath = api.GatewayServiceSubmitProcedure
)

// newLimiter returns a limiter whose one core takes exactly the estimated time for the admitted work.
func newLimiter(t *testing.T, requestsPerSecond int) *Limiter {
	limiter, err := New(Config{
		CoreCount: 1, RequestsPerSecond: requestsPerSecond, ProxyNetworks: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")},
		WriteRefusal: func(writer http.ResponseWriter, _ *http.Request, refusal *api.Refusal) {
			_, _ = io.WriteString(writer, refusal.GetCode().String())
		},
	})
	require.NoError(t, err)
	require.NoError(t, limiter.Close())
	limiter.scheduler.waitForIdleProcessor = func() { time.Sleep(admissionQuantum - limiter.scheduler.allowance) }
	return limiter
}

func connectClient(limiter *Limiter, address string) *connectionState {
	return limiter.newConnectionState(netip.AddrPortFrom(netip.MustParseAddr(address), 1))
}

func connectNumberedClient(limiter *Limiter, index int) *connectionState {
	return connectClient(limiter, fmt.Sprintf("2001:db8:%x::1", index))
}

// newRequest returns a request that is only passed to a handler, and never sent.
func newRequest(ctx context.Context, connection *connectionState, path string, body io.Reader) *http.Request {
	request := httptest.NewRequestWithContext(context.WithValue(ctx, connectionKey{}, connection), http.MethodPost, path, body)
	request.ProtoMajor = 2
	return request
}

func newBody(byteCount int) *strings.Reader { return strings.NewReader(strings.Repeat("x", byteCount)) }

// serveRequest returns the code of the limiter's refusal, or what handle writes.
func serveRequest(limiter *Limiter, request *http.Request, handle http.HandlerFunc) string {
	recorder := httptest.NewRecorder()
	limiter.wrapHandler(handle).ServeHTTP(recorder, request)
	return recorder.Body.String()
}

func respondAtOnce(http.ResponseWriter, *http.Request) {}

func waitUntilCancelled(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }

func TestConfiguredRateIsLimitedPerAddressOrIPv6NetworkAlsoBehindAProxy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newLimiter(t, 2)
		countAdmitted := func(address string, forwardedFor ...string) (count int) {
			client := connectClient(limiter, address)
			for range 20 {
				request := newRequest(t.Context(), client, "/", nil)
				request.Header["X-Forwarded-For"] = forwardedFor
				if serveRequest(limiter, request, respondAtOnce) == "" {
					count++
				}
			}
			return count
		}
		const burst = 2 * rateBurstSeconds
		require.Equal(t, []int{burst, burst, burst, 0, burst, 20}, []int{
			countAdmitted("192.0.2.1"), countAdmitted("192.0.2.2"),
			countAdmitted("2001:db8::1"), countAdmitted("2001:db8::2"), countAdmitted("2001:db8:0:1::1"), countAdmitted("10.1.1.1"),
		})
		require.Equal(t, burst, countAdmitted("10.1.1.1", "192.0.2.1, 192.0.2.3"), "the proxy appended the last address")
		require.Zero(t, countAdmitted("10.1.1.1", "192.0.2.4", "192.0.2.3, 10.2.2.2"), "behind two proxies")
		require.Zero(t, countAdmitted("192.0.2.1", "192.0.2.5"), "only a proxy may forward")
		for _, field := range []string{"192.0.2.1:50123", "[2001:db8::1]:50123", "[2001:db8::1]", "::ffff:192.0.2.1"} {
			require.Zero(t, countAdmitted("10.1.1.1", field), field)
		}
		require.Equal(t, []int{burst, 0}, []int{countAdmitted("10.1.1.1", "192.0.2.6, unknown"), countAdmitted("10.1.1.1", "_hidden")})
		time.Sleep(time.Second)
		require.Equal(t, 2, countAdmitted("192.0.2.1"))
	})
}

func TestClientThatFillsABudgetYieldsAnEqualShareAndNoOtherBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newLimiter(t, 0)
		ctx, cancel := context.WithCancel(t.Context())
		const path, streamCount = api.GatewayServiceWatchHeadersProcedure, 2048
		var openCounts [4]atomic.Int64
		var revokedCount atomic.Int64
		for index := range openCounts {
			// The networks belong to two IPv6 sites.
			client := connectClient(limiter, fmt.Sprintf("2001:db8:%d:%d::1", index/3, index))
			for range streamCount {
				go serveRequest(limiter, newRequest(ctx, client, path, nil), func(_ http.ResponseWriter, request *http.Request) {
					openCounts[index].Add(1)
					<-request.Context().Done()
					openCounts[index].Add(-1)
					if api.FindRefusal(context.Cause(request.Context())).GetCode().String() == overloaded {
						revokedCount.Add(1)
					}
				})
			}
			time.Sleep(time.Minute)
		}
		require.Equal(t, []int64{streamCount / 2, 0, 0, streamCount / 2, streamCount / 2},
			[]int64{openCounts[0].Load(), openCounts[1].Load(), openCounts[2].Load(), openCounts[3].Load(), revokedCount.Load()})
		busy := connectNumberedClient(limiter, 0)
		require.Equal(t, overloaded, serveRequest(limiter, newRequest(ctx, busy, path, nil), respondAtOnce))
		require.Empty(t, serveRequest(limiter, newRequest(ctx, busy, api.GatewayServiceStreamEntriesProcedure, nil), respondAtOnce))
		cancel()
		synctest.Wait()
		require.Zero(t, limiter.budgets[classHeaders].GetUsage())
	})
}

func TestLargestSubmissionsOfOneConnectionExcludeNoOtherConnectionOrKind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestBytes = requestOverheadBytes + bodyExpansion*api.MaxRequestBytes
		limiter, address := newLimiter(t, 0), netip.MustParseAddr("10.0.0.1")
		busy := limiter.newConnectionState(netip.AddrPortFrom(address, 1))
		other := limiter.newConnectionState(netip.AddrPortFrom(address, 2))
		ctx, cancel := context.WithCancel(t.Context())
		serveLargest := func(client *connectionState, path string, handle http.HandlerFunc) string {
			return serveRequest(limiter, newRequest(ctx, client, path, newBody(api.MaxRequestBytes)), handle)
		}
		admittedCount := budgets[classSubmit].capacityBytes / requestBytes
		for range admittedCount + 1 {
			go serveLargest(busy, submitPath, waitUntilCancelled)
			time.Sleep(10 * time.Millisecond)
		}
		require.Equal(t, admittedCount*requestBytes, limiter.budgets[classSubmit].GetUsage())
		require.Equal(t, overloaded, serveLargest(busy, submitPath, respondAtOnce))
		require.Empty(t, serveLargest(busy, api.GatewayServiceWatchCreditsProcedure, respondAtOnce))
		require.Empty(t, serveLargest(other, submitPath, respondAtOnce))
		cancel()
		synctest.Wait()
		require.Zero(t, limiter.budgets[classSubmit].GetUsage())
	})
}

func TestIncompleteBodiesAreChargedWhatTheySentAndExcludeNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, sentBytes = 1000, 100
		limiter := newLimiter(t, 0)
		openRequests := func(requestsPerClient int) {
			for index := range clientCount * requestsPerClient {
				unsent, sender := io.Pipe()
				t.Cleanup(func() { sender.CloseWithError(io.ErrUnexpectedEOF) })
				request := newRequest(t.Context(), connectNumberedClient(limiter, index%clientCount), submitPath,
					io.MultiReader(newBody(sentBytes), unsent))
				request.ContentLength = api.MaxRequestBytes
				go serveRequest(limiter, request, respondAtOnce)
			}
			time.Sleep(time.Duration(requestsPerClient) * 3 * time.Second)
			synctest.Wait()
		}
		openRequests(1)
		require.EqualValues(t, clientCount*(requestOverheadBytes+bufferExpansion*sentBytes), limiter.budgets[classIncomplete].GetUsage())
		openRequests(8)
		require.InDelta(t, budgets[classIncomplete].capacityBytes, limiter.budgets[classIncomplete].GetUsage(), 2*requestOverheadBytes)
		require.Zero(t, limiter.budgets[classSubmit].GetUsage())
		largest := newRequest(t.Context(), connectClient(limiter, "192.0.2.1"), submitPath, newBody(api.MaxRequestBytes))
		require.Empty(t, serveRequest(limiter, largest, respondAtOnce))
	})
}

func TestHeldLongPollsDoNotExcludeALargerRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, path = 1000, api.GatewayServiceWatchCreditsProcedure
		limiter := newLimiter(t, 0)
		for index := range 5 * clientCount {
			request := newRequest(t.Context(), connectNumberedClient(limiter, index%clientCount), path, newBody(8<<10))
			go serveRequest(limiter, request, waitUntilCancelled)
		}
		time.Sleep(30 * time.Second)
		require.InEpsilon(t, budgets[classCredits].capacityBytes, limiter.budgets[classCredits].GetUsage(), 0.001)
		full := newRequest(t.Context(), connectClient(limiter, "192.0.2.1"), path, newBody(50*api.MaxRequestElements))
		require.Empty(t, serveRequest(limiter, full, respondAtOnce))
	})
}

func TestOversizeBodyIsRefusedWithOrWithoutALength(t *testing.T) {
	limiter := newLimiter(t, 2)
	client, body := connectClient(limiter, "10.0.0.1"), newBody(2*maxBodyBytes)
	request := newRequest(t.Context(), client, "/", body)
	require.Equal(t, "REFUSAL_CODE_TOO_LARGE", serveRequest(limiter, request, respondAtOnce))
	require.Equal(t, 2*maxBodyBytes, body.Len(), "nothing is read")
	request.ContentLength = -1
	require.Equal(t, "REFUSAL_CODE_TOO_LARGE", serveRequest(limiter, request, respondAtOnce))
	require.Zero(t, limiter.budgets[classIncomplete].GetUsage())
}

func TestUnreadResponsesCountTowardsTheBudget(t *testing.T) {
	limiter := newLimiter(t, 0)
	largestBytes := int(budgets[classRead].capacityBytes / responseExpansion)
	request := newRequest(t.Context(), connectClient(limiter, "10.0.0.1"), "/", nil)
	require.Empty(t, serveRequest(limiter, request, func(_ http.ResponseWriter, request *http.Request) {
		require.NoError(t, ChargeResponse(request.Context(), largestBytes/4))
		require.Equal(t, overloaded, api.FindRefusal(ChargeResponse(request.Context(), largestBytes)).GetCode().String())
		require.NoError(t, ChargeResponse(request.Context(), 0))
		require.EqualValues(t, requestOverheadBytes, limiter.budgets[classRead].GetUsage())
	}))
	require.Zero(t, limiter.budgets[classRead].GetUsage())
}
