package failover

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type mockEndpoint struct {
	health       Health
	latency      time.Duration
	err          error
	requestCount atomic.Int64
}

func (e *mockEndpoint) GetHealth() *Health { return &e.health }
func (e *mockEndpoint) String() string     { return "endpoint" }

func sendMockRequest(ctx context.Context, endpoint *mockEndpoint) (*mockEndpoint, error) {
	endpoint.requestCount.Add(1)
	Sleep(ctx, endpoint.latency)
	return endpoint, endpoint.err
}

func TestGatherAsksOneMoreEndpointPerFailureOrDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		endpoints := []*mockEndpoint{{latency: time.Hour}, {err: errors.New("refused")}, {}, {}, {}}
		startedAt := time.Now()
		require.NoError(t, Plan[*mockEndpoint, *mockEndpoint]{
			Endpoints: endpoints, RequiredCount: 2, HedgeDelay: time.Second, SendRequest: sendMockRequest,
			AcceptResponse: func(_, _ *mockEndpoint) error { return nil },
		}.Gather(t.Context()))
		require.Equal(t, time.Second, time.Since(startedAt))
		require.Zero(t, endpoints[4].requestCount.Load())
		require.Same(t, endpoints[0], OrderEndpoints(endpoints)[4], "the overtaken endpoint is in backoff")
	})
}

func TestHedgesAgainstSlowEndpointsBackOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := &mockEndpoint{latency: 7 * time.Second}
		endpoints := slices.Repeat([]*mockEndpoint{slow}, 10)
		_, err := Plan[*mockEndpoint, *mockEndpoint]{
			Endpoints:   endpoints,
			HedgeDelay:  time.Second,
			SendRequest: sendMockRequest,
		}.RequestFirst(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 4, slow.requestCount.Load(), "at 0, 1, 2 and 4 s")
	})
}

func TestRunQueueOfTheProcessPostponesAHedge(t *testing.T) {
	const busyCount, turnDuration = 20, time.Millisecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for range busyCount {
		go func() {
			for ; t.Context().Err() == nil; runtime.Gosched() {
				for startedAt := time.Now(); time.Since(startedAt) < turnDuration; {
					continue
				}
			}
		}()
	}
	var maxDuration time.Duration
	for range 3 { // The scheduler lets a goroutine pass the queue once in 61 turns.
		startedAt := time.Now()
		require.NoError(t, Plan[*mockEndpoint, *mockEndpoint]{
			Endpoints: []*mockEndpoint{{latency: time.Hour}, {}}, RequiredCount: 1, HedgeDelay: time.Millisecond,
			SendRequest: sendMockRequest, AcceptResponse: func(_, _ *mockEndpoint) error { return nil },
		}.Gather(t.Context()))
		maxDuration = max(maxDuration, time.Since(startedAt))
	}
	require.Greater(t, maxDuration, runQueuePassCount*minRunQueueDelay)
	require.Zero(t, MeasureLocalDelay(time.Now().Add(-time.Hour)), "the queue explains no delay of an hour")
}

func TestSilentEndpointDelaysFewRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		endpoints := []*mockEndpoint{{latency: time.Hour}, {}}
		plan := Plan[*mockEndpoint, *mockEndpoint]{Endpoints: endpoints, HedgeDelay: time.Second, SendRequest: sendMockRequest}
		sendRequests := func(duration time.Duration) {
			for range duration / (10 * time.Millisecond) {
				go func() { _, _ = plan.RequestFirst(t.Context()) }()
				time.Sleep(10 * time.Millisecond)
			}
		}
		sendRequests(3 * time.Second)
		endpoints[0].requestCount.Store(0)
		sendRequests(40 * time.Second)
		require.Positive(t, endpoints[0].requestCount.Load())
		require.LessOrEqual(t, endpoints[0].requestCount.Load(), int64(40*time.Second/maxBackoff))
	})
}

func TestEqualCausesAreReportedOnce(t *testing.T) {
	refused := errors.New("refused")
	endpoints := []*mockEndpoint{{err: refused}, {err: refused}}
	_, err := Plan[*mockEndpoint, *mockEndpoint]{
		Endpoints:   endpoints,
		HedgeDelay:  time.Hour,
		SendRequest: sendMockRequest,
	}.RequestFirst(t.Context())
	require.ErrorIs(t, err, refused)
	require.EqualError(t, err, "refused (endpoint, endpoint)")
}

type delayError time.Duration

func (delayError) Error() string                  { return "overloaded" }
func (e delayError) GetRetryAfter() time.Duration { return time.Duration(e) }

func TestFindRetryAfterReturnsTheShortestBoundedDelay(t *testing.T) {
	require.Zero(t, FindRetryAfter(errors.Join(errors.New("refused"), delayError(0))))
	require.Equal(t, maxRetryAfter, FindRetryAfter(delayError(time.Hour)))
	require.Equal(t, time.Second,
		FindRetryAfter(errors.Join(delayError(0), delayError(time.Hour), fmt.Errorf("wrapped: %w", delayError(time.Second)))))
}
